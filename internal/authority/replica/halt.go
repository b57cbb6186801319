package replica

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// If every server's disk goes back and no witness is left, the servers cannot tell. A storage node, a gateway or a server's own
// record may. So the first leader after any start logs nothing until it has asked them, and no server answers a read
// until then. Any leader halts the cluster when it is shown a commit that its log lacks.

// longestInquiry bounds the first leader's wait. It covers a poll that times out, and then that of a far node.
const longestInquiry = 3 * sets.ReportTimeout

// halting is a leader's check of its log against what others have seen.
type halting struct {
	// unproven says that no leader is known to have asked the other nodes since this process started.
	unproven atomic.Bool
	checking atomic.Bool // NoteSeen is at work
	due      atomic.Pointer[dueHalt]
	// proposedIn is the latest term in which this server has proposed a halt.
	proposedIn atomic.Uint64
	// checkedIn is the latest term in which the gateways' marks and the record have been looked at.
	checkedIn atomic.Uint64
	// The inquiry of a term began at a time. These need the leader's lock.
	term  uint64
	began clock.Instant
}

// dueHalt is a halt that the leader of a term has yet to propose.
type dueHalt struct {
	term uint64
	*pb.Halt
}

// inquire returns whether the lanes must wait, and what enters the log meanwhile. It is called inside the consensus loop.
func (r *Replica) inquire(term uint64, now clock.Instant) (wait bool, entries [][]byte) {
	h := &r.epochs.halt
	if due := h.due.Swap(nil); due != nil && due.term == term {
		h.proposedIn.Store(term)
		return true, [][]byte{r.raiseForEpochs(), r.ownCommand(&pb.Request{Body: &pb.Request_Halt{Halt: due.Halt}})}
	} else if halts := h.proposedIn.Load() == term; halts || !h.unproven.Load() {
		return halts, nil
	}
	if h.term != term {
		h.term, h.began = term, now
	}
	// A state below version 4 must first be raised through the lanes. Each step here ends only after it has begun the next, so their order matters.
	asked := h.checkedIn.Load() == term && (r.version.Load() < version.V4 || r.controller.HeardAll()) && !h.checking.Load() && h.due.Load() == nil
	if asked || now.Sub(h.began).Abs() > longestInquiry {
		h.unproven.Store(false)
	}
	return h.unproven.Load(), nil
}

// readBarrier is barrier for a client's question. A majority is not enough for that while the log may have gone back.
func (r *Replica) readBarrier(ctx context.Context) error {
	if err := r.barrier(ctx); err != nil {
		return err
	}
	h := &r.epochs.halt
	return r.waitUntil(ctx, "cannot tell that the servers' log has every commit: see `driftproof status`", func() bool {
		return !h.unproven.Load() && h.proposedIn.Load() != r.raft.Load().Term && r.machine.Halted() == nil
	})
}

// noteInquired takes an entry that has been applied. One with data shows that its leader's inquiry has ended, which the mere election does not.
// Nor does a command of the leader's own, since one comes just before a halt.
func (r *Replica) noteInquired(e consensus.Entry) {
	if h := &r.epochs.halt; h.unproven.Load() && len(e.Data) > 0 {
		parsed, err := wire.ParseEntry(e.Data)
		own := err != nil || parsed.Kind == wire.KindCommands && parsed.Link == ownLink
		if s := r.raft.Load(); !own && s.Leader != 0 && e.Term == s.Term && !r.proposed(e) {
			h.unproven.Store(false)
		}
	}
}

// checkRecord follows a leader's first entry. The record has a higher floor only if a whole recovery was lost.
func (r *Replica) checkRecord(term uint64) {
	if floor := r.epochs.remembered.Load().GetTokenFloor(); floor != 0 && r.epochs.halt.unproven.Load() {
		r.NoteSeen(fmt.Sprint("the record of server ", r.cfg.ID), &pb.LogMark{TokenFloor: floor})
	}
	r.epochs.halt.checkedIn.Store(term)
	r.controller.Wake()
}

// NoteSeen takes a commit that another node has seen. If this server leads and its log lacks that, it halts the cluster. It
// does not block, and may ignore the mark while it checks another, so the caller should say it again.
func (r *Replica) NoteSeen(who string, seen *pb.LogMark) {
	s, h := r.raft.Load(), &r.epochs.halt
	lacks := func() (lacking bool) {
		_, _ = r.viewAs(s, func(m *state.Machine) error {
			lacking = m.Lacks(seen) && m.Halted() == nil
			return nil
		})
		return lacking
	}
	if !s.Leading || !lacks() || !h.checking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer h.checking.Store(false)
		// The mark may be from a later leader, or from a server that has applied more than this one.
		if r.barrier(s.Ctx) != nil || s.Ctx.Err() != nil || !lacks() {
			return
		}
		halt := &pb.Halt{SeenBy: who, Seen: seen}
		r.cfg.Logger.Error(state.HaltReason(halt), "entry", seen.GetIndex(), "epoch", epoch.Name(seen.GetEpoch()))
		h.due.Store(&dueHalt{s.Term, halt})
		r.node.Wake()
	}()
}
