package storage

import (
	"math/rand/v2"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/recovery"
)

// goBack has the voter recover with another history, which it has sealed through a cut. The fork is where that history ends now.
func (v *voter) goBack(to *history, cut uint64) {
	v.history, v.sealed = to, cut
	v.applied.Store(to.last())
	id, fork := rand.Uint64()|1, to.last()
	if to.released == fork { // the entry that ends version 1 is the recovery's own
		fork--
	}
	v.epochs, v.forkEnds = v.epochs.With(&pb.Epoch{Id: id, Fork: fork, Index: to.last(), Vouches: []uint64{id}}), nil
	v.forkWindow, _ = to.cutsThrough(to.last())
	for id, s := range to.streams {
		if v.forkEnds = append(v.forkEnds, recovery.Stream{End: s.next()}); len(s.events) > 0 {
			v.forkEnds[id].LastAppend = to.lastAppend(wire.ShardID(id))
		}
	}
	for _, n := range v.nodes {
		n.sent = 0
	}
}

// order is what a leader would tell the node.
func (n *node) order() recovery.Order {
	state, h := n.setState(), n.history
	state.AsOf = n.applied.Load()
	order := recovery.Order{RecoverCall: &pb.RecoverCall{Set: uint32(n.voter.id), From: n.follower.epochs, State: state,
		Streams: uint32(len(h.streams)), Dated: n.forkEnds != nil, Window: n.forkWindow}}
	for _, e := range h.entries(n.sealed, state.AsOf) {
		if e.verdict != nil {
			order.Verdicts = append(order.Verdicts, e.verdict)
		}
	}
	order.Stream = func(id wire.ShardID) (s recovery.Stream) {
		if int(id) < len(n.forkEnds) {
			s = n.forkEnds[id]
		}
		if int(id) < len(h.streams) {
			s.First, s.Token = h.stream(id).first, h.stream(id).token
		}
		return s
	}
	order.Commit = func(found *pb.RolledForward) error {
		h.mu.Lock()
		defer h.mu.Unlock()
		for i, id := range found.GetShardIds() {
			h.streams[id].first, h.trimmed = max(h.streams[id].first, wire.Seq(found.GetBefore()[i])), h.last()
		}
		n.archived = append(n.archived, found.GetArchived()...)
		return nil
	}
	return order
}

// recover has the node enter the voter's epoch, if it has yet to.
func (n *node) recover() error {
	if !recovery.Due(n.follower.epochs, n.epochs) {
		return nil
	}
	host := n.node
	err := n.remote.Recover(n.t.Context(), n.order())
	if s, failed := host.set(n.voter.id); failed == nil {
		n.set, n.sent = s, 0
	}
	return err
}
