package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// The lost history had gone further than the floor, so its token is granted again.
func TestALostGrantIsNotTakenForALaterOne(t *testing.T) {
	r := newRigWithEpoch(t)
	opened := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 1000}).GetUpdate()
	r.must(&pb.AcquireRequest{Session: opened.GetSession(), Counter: 1, Shards: []string{"a"}})
	kept := r.m.Token(0)
	r.recover(&pb.Recovery{LongestLeaseMs: new(uint32(0))})
	_, s := r.untilOpen(2)
	r.must(&pb.AcquireRequest{Session: s, Counter: 1, Shards: []string{"a"}})
	again := r.m.Token(0)
	for _, c := range []struct {
		epoch uint64
		shard wire.ShardID
		token wire.Token
		lost  bool
	}{{opened.GetEpoch(), 0, kept, false}, {opened.GetEpoch(), 0, again, true}, {opened.GetEpoch(), 5, kept, true}, {2, 0, again, false}, {77, 0, again, true}} {
		if got := r.m.LostGrant(c.epoch, c.shard, c.token); got != c.lost || c.epoch == 0 {
			t.Errorf("%+v gave %v", c, got)
		}
	}
}

func TestAnotherLeadersLogIsSharedOnlyAsFarAsItWasCommitted(t *testing.T) {
	log := LogView{Index: 50, Epochs: epoch.Chain{{Id: 1, Fork: 1}, {Id: 2, Fork: 30, Committed: 25, Vouches: []uint64{9}}},
		lineage: Lineage{[]logMark{{1, 7}, {31, 8}}}}
	for _, c := range []struct {
		mark     *pb.LogMark
		standing Standing
		shared   uint64
	}{
		{&pb.LogMark{}, Kept, 0},
		{&pb.LogMark{Epoch: 1, Index: 30, Lineage: 7}, Kept, 0},
		{&pb.LogMark{Epoch: 1, Index: 40, Lineage: 7}, Forked, 30},
		{&pb.LogMark{Epoch: 1, Index: 40, Lineage: 5}, Forked, 25},
		{&pb.LogMark{Epoch: 1, Index: 28, Lineage: 5}, Forked, 25},
		{&pb.LogMark{Epoch: 1, Index: 20, Lineage: 5}, Foreign, 0},
		{&pb.LogMark{Epoch: 2, Index: 40, Lineage: 5}, Foreign, 0},
		{&pb.LogMark{Epoch: 2, Index: 51, Lineage: 8}, Ahead, 0},
		{&pb.LogMark{Epoch: 3, Index: 20, Lineage: 7}, UnknownEpoch, 0},
	} {
		if standing, shared := log.Judge(c.mark); standing != c.standing || shared != c.shared {
			t.Errorf("%v has the standing %d, and shares %d", c.mark, standing, shared)
		}
	}
}

// The logs parted after entry 20. The servers went on under two leaders, and the halt took the second for the fork.
func TestAForkThatAHaltGuessedProvesNothing(t *testing.T) {
	log := LogView{Index: 60, Epochs: epoch.Chain{{Id: 1, Fork: 1}, {Id: 2, Fork: 30, Committed: 30, Index: 50, Vouches: []uint64{9}}},
		lineage: Lineage{[]logMark{{1, 7}, {21, 8}, {31, 9}, {48, 10}}}}
	if shares, known := log.shares(&pb.LogMark{Epoch: 1, Index: 40, Lineage: 7}); !known || shares != 20 {
		t.Errorf("the last leader that both had shares %d: %v", shares, known)
	}
	if shares, known := log.shares(&pb.LogMark{Epoch: 1, Index: 40, Lineage: 5}); known {
		t.Errorf("a leader that this log never had shares %d", shares)
	}
}
