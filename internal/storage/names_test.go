package storage

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestAConnectionCarriesOnlyTheNamesThatHaveChanged(t *testing.T) {
	var year []string
	for i := range 60_000 {
		year = append(year, fmt.Sprintf("%012d", i))
	}
	sender, receiver := carriedNames{}, carriedNames{}
	for i, c := range []struct {
		set   uint32
		names []string
		whole bool
	}{
		{1, year[:59_000], true},
		{1, year[:59_000], false},
		{2, year[:1000], true},
		{1, year[3:59_002], false},
		{1, slices.Concat(year[3:100], year[102:59_004]), false},
		{1, nil, false},
	} {
		u := &pb.LedgerUpdate{Set: c.set, Through: 9, State: &pb.SetState{Sealed: 7, Archived: c.names}}
		want, got := proto.CloneOf(u), new(pb.LedgerUpdate)
		sent, err := proto.Marshal(sender.shorten(u))
		must(t, err)
		must(t, proto.Unmarshal(sent, got))
		must(t, receiver.restore(got))
		if got.ArchivedSteps = nil; !proto.Equal(got, want) || !proto.Equal(u, want) || len(sent) > 100 != c.whole {
			t.Errorf("update %d took %d bytes, and has %d of %d names", i, len(sent), len(got.GetState().GetArchived()), len(c.names))
		}
	}
	if receiver.restore(&pb.LedgerUpdate{Set: 3, State: new(pb.SetState), ArchivedSteps: []uint32{5, 0, 0}}) == nil {
		t.Error("it took steps from names that it never had")
	}
}
