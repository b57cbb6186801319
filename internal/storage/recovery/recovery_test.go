package recovery

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

// Both logs begin with the leader whose sum is 1. The cluster's has the next at entry 101, where it was recovered.
func TestTheForkIsWhereEitherLogFirstHadAnotherLeader(t *testing.T) {
	recovered := func(id, fork uint64) []*pb.Epoch {
		return []*pb.Epoch{{Id: 1}, {Id: id, Fork: fork, Vouches: []uint64{id}}}
	}
	ledUntil := func(before uint64) []*pb.EarlierLineage { return []*pb.EarlierLineage{{Lineage: 1, Before: before}} }
	for name, c := range map[string]struct {
		folder []*pb.Epoch
		seen   *pb.LedgerLoan
		want   uint64
	}{
		"the first leader went on":              {nil, &pb.LedgerLoan{Index: 300, Lineage: 1}, 100},
		"another leader came later":             {nil, &pb.LedgerLoan{Index: 300, Lineage: 7, Earlier: ledUntil(201)}, 100},
		"the node followed older disks":         {nil, &pb.LedgerLoan{Index: 300, Lineage: 7, Earlier: ledUntil(41)}, 40},
		"the node entered an epoch of those":    {recovered(5, 40), &pb.LedgerLoan{Index: 80, Lineage: 7, Earlier: ledUntil(41)}, 40},
		"it has no lineage, and only the epoch": {recovered(5, 40), nil, 40},
	} {
		order := Order{RecoverCall: &pb.RecoverCall{From: c.folder, State: &pb.SetState{Epochs: recovered(3, 100)}, Earlier: ledUntil(101)}}
		if got := order.Fork(c.seen); got != c.want {
			t.Errorf("%s: the fork is %d, and should be %d", name, got, c.want)
		}
	}
}
