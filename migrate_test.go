package driftproof_test

import (
	"context"
	"fmt"
	"iter"
	"strconv"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

// History is an old table with this many rows in each shard.
type History int

func (h History) After(_ string, key []byte) iter.Seq2[[]byte, [][]byte] {
	return func(yield func([]byte, [][]byte) bool) {
		last, _ := strconv.Atoi(string(key))
		for id := last + 1; id <= int(h) && yield(fmt.Append(nil, id), [][]byte{fmt.Append(nil, "row ", id)}); id++ {
			continue
		}
	}
}

// importShard is the example in docs/migrating.md.
func importShard(ctx context.Context, client *driftproof.Client, old History, shard string) error {
	lease, err := client.Acquire(ctx, shard)
	if err != nil {
		return err
	}
	defer lease.StartRelease()
	for key, rows := range old.After(shard, lease.Cursor()) {
		if err := lease.Send(ctx, key, rows...); err != nil {
			return err
		}
	}
	_, err = lease.Flush(ctx)
	return err
}

func TestAnImportResumes(t *testing.T) {
	client := driftprooftest.New(t, driftprooftest.Options{Servers: 1}).Client()
	for _, rows := range []History{0, 40, 40, 100} {
		if err := importShard(t.Context(), client, rows, "parcel"); err != nil {
			t.Fatal(err)
		}
	}
	var last driftproof.Seq
	for e, err := range client.Read(t.Context(), "parcel", driftproof.ReadOptions{}) {
		if last = e.Seq; err != nil || string(e.Data) != fmt.Sprint("row ", e.Seq) {
			t.Fatalf("number %d holds %q, %v", e.Seq, e.Data, err)
		}
	}
	if last != 100 {
		t.Fatalf("%d rows were imported", last)
	}
}
