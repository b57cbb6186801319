package operations

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/pb"
)

// repeater is an HTTP worker that holds a stream and a block.
type repeater struct {
	cluster
	session      *pb.Session
	plain, block *pb.Change
}

func (c cluster) repeater() *repeater {
	check(c.t, c.client().Admin().PutPool(deadline(c.t), driftproof.Pool{Name: "p", Shards: 4, Partitions: 1}))
	var opened pb.SessionUpdate
	eventually(c.t, func() error {
		return postJSON(c.t, c.Servers[0], "OpenSession", &pb.OpenSessionRequest{LeaseMs: 600_000}, &opened)
	})
	r := &repeater{cluster: c, session: opened.GetSession()}
	eventually(c.t, func() error {
		return postJSON(c.t, c.Servers[0], "Acquire", &pb.AcquireRequest{Session: r.session, Counter: 1, Shards: []string{"dock"}}, &opened)
	})
	eventually(c.t, func() error {
		return postJSON(c.t, c.Servers[0], "JoinPool", &pb.JoinPoolRequest{Session: r.session, Counter: 2, Pool: "p", Blocks: true}, &opened)
	})
	eventually(c.t, func() error {
		if err := postJSON(c.t, c.Servers[0], "Changes", &pb.ChangesRequest{Session: r.session}, &opened); err != nil || len(opened.GetChanges()) < 2 {
			return fmt.Errorf("the changes are %v, with the error %v", opened.GetChanges(), err) //nolint:errorlint // it may be nil
		}
		return nil
	})
	r.plain, r.block = opened.GetChanges()[0], opened.GetChanges()[1]
	return r
}

// batch has an event for each byte.
func (r *repeater) batch(seq uint64, cursor, events string) *pb.Batch {
	b := &pb.Batch{ShardId: new(r.plain.GetShardId()), Token: r.plain.GetToken(), Seq: seq, Cursor: []byte(cursor)}
	for _, e := range []byte(events) {
		b.Events = append(b.Events, []byte{e})
	}
	return b
}

// save has one part for each word, such as "3a" for the event "a" of shard 3.
func (r *repeater) save(number uint64, cursor string, parts ...string) *pb.Batch {
	b := &pb.Batch{ShardId: new(r.block.GetShardId()), Token: r.block.GetToken(), Seq: 1, Save: number, Cursor: []byte(cursor)}
	for _, p := range parts {
		b.Parts = append(b.Parts, &pb.Part{PoolIndex: new(uint32(p[0] - '0')), Events: [][]byte{[]byte(p[1:])}})
	}
	return b
}

// answers sends batches together, and fails unless each is answered with the code, of which 0 is "stored".
func (r *repeater) answers(want pb.Code, batches ...*pb.Batch) {
	r.t.Helper()
	got := make([]pb.Code, len(batches))
	eventually(r.t, func() error {
		var resp pb.AppendManyResponse
		err := postJSON(r.t, r.Servers[0], "AppendMany", &pb.AppendManyRequest{Session: r.session, Batches: batches}, &resp)
		clear(got)
		for _, f := range resp.GetFailures() {
			if got[f.GetIndex()] = f.GetError().GetCode(); got[f.GetIndex()] == pb.Code_CODE_UNAVAILABLE {
				err = f.GetError()
			}
		}
		return err
	})
	for i, code := range got {
		if code != want {
			r.t.Errorf("the batch %v was answered %v, not %v", batches[i], code, want)
		}
	}
}

func (c cluster) eraseBefore(shard string, seq driftproof.Seq) {
	succeeds(c.t, c.command("trim", shard, "--before", fmt.Sprint(seq)))
	succeeds(c.t, c.command("erase"))
}

func TestALateRepeatIsToldFromAConflict(t *testing.T) {
	for name, sets := range map[string]int{"on the servers": 0, "on storage nodes": 1} {
		t.Run(name, func(t *testing.T) {
			c := startSets(t, local.Config{Servers: 1, StorageSets: sets})
			if sets > 0 {
				c.addSet(c.Storage)
				c.set("drain", "0")
			}
			r := c.repeater()
			stored := []*pb.Batch{r.batch(1, "", "a"), r.batch(2, "", "b"), r.batch(3, "1", "cc"), r.batch(5, "1", "cc"), r.batch(7, "2", "d"), r.batch(8, "3", "e"),
				r.save(1, "1", "0a", "1b", "0c"), r.save(2, "2"), r.save(3, "3", "1d"), r.save(4, "4", "2e", "0f"), r.save(5, "5", "0g"), r.save(6, "6", "0h")}
			others := []*pb.Batch{r.batch(1, "", "ab"), r.batch(1, "1", "a"), r.batch(3, "2", "cc"), r.batch(3, "1", "c"), r.batch(4, "1", "cc"), r.batch(7, "3", "d"),
				r.save(1, "2", "0a", "1b", "0c"), r.save(1, "1", "0a", "1x", "0c"), r.save(1, "1", "1b"), r.save(2, "2", "0a"), r.save(3, "3", "3d"),
				r.save(4, "4", "0f"), r.save(5, "5", "2g")}
			repeat := func() {
				t.Helper()
				r.answers(0, stored...)
				r.answers(pb.Code_CODE_CONFLICT, others...)
			}
			r.answers(0, stored...)
			repeat()

			// An erasure seals every window and drops the bundles, and enough events after it have the runs merged.
			put(t, c.client(), "other", 2)
			c.eraseBefore("other", 2)
			repeat()
			for i := range 12 {
				put(t, c.client(), "other", 1)
				succeeds(t, c.command("backup", "--new-folder", filepath.Join(t.TempDir(), fmt.Sprint(i))))
			}
			repeat()

			// What is erased cannot be compared, and so is neither confirmed nor called a conflict.
			c.eraseBefore("p/0", 2)
			r.answers(pb.Code_CODE_TRIMMED, r.save(1, "1", "0a", "1b", "0c"), r.save(1, "1", "0x"))
			r.answers(0, stored[8:]...)
		})
	}
}
