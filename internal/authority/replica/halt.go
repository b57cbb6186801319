package replica

import (
	"context"
	"fmt"

	"github.com/driftproof/driftproof/internal/authority/commit"
	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// If every server's disk goes back, and no witness or record is left, the servers cannot tell. A storage node or a gateway may.
// So after any start the log is unproven until a leader has asked them, and gives out nothing: no entry, no answer to a read,
// no ledger and no mark. Any leader halts the cluster when it is shown a commit that its log lacks.

// inquire returns whether the lanes must wait, and what enters the log meanwhile. It is called inside the consensus loop.
func (r *Replica) inquire(term uint64, now clock.Instant) (wait bool, entries [][]byte) {
	step := r.inquiry.step(term, now, r.AppliedEpochs, r.checkVersion)
	if step.raise {
		entries = append(entries, r.raiseForEpochs())
	}
	if step.halt != nil {
		entries = append(entries, r.ownCommand(&pb.Request{Body: &pb.Request_Halt{Halt: step.halt}}))
	}
	return step.wait, entries
}

// giveUpInquiry follows a vouch. A leader that no set has answered cannot prove its log, so it halts the cluster, and the vouches
// then begin a recovery. It fails for as long as this server leads and asks, so that the vouch is given again.
func (r *Replica) giveUpInquiry() error {
	s, q := r.raft.Load(), &r.inquiry
	if !s.Leading || !q.followsReboot() {
		return nil
	}
	halt := &pb.Halt{SeenBy: state.SilentSets}
	if q.checkedIn.Load() == s.Term {
		_, _ = r.viewAs(s, func(m *state.Machine) error {
			halt.Seen = m.MarkBeforeElections()
			return nil
		})
	}
	if halt.Seen != nil {
		q.giveUp(s.Term, halt)
	}
	r.node.Wake()
	return r.unavailable("has yet to hear what the other nodes know to be committed")
}

// noteVotes follows each change of the view, before anyone acts on it. A leader's own witness shows that its disk has not gone
// back, but only its voters' show that its log has every commit. It is called inside the consensus loop.
func (r *Replica) noteVotes(old, v consensus.View) {
	r.inquiry.votersUnwitnessed.Store(v.Unwitnessed)
	if v.Unwitnessed && (!old.Leading || old.Term != v.Term) {
		r.inquiry.reopen(v.Term)
		r.doors.dropGateways() // each says only in its hello what it has seen
	}
}

// followProofs gives out what was held back.
func (r *Replica) followProofs() {
	for {
		select {
		case <-r.inquiry.proven:
		case <-r.ctx.Done():
			return
		}
		r.applied.Fire()
		r.announce()
		r.controller.SendLedgers()
		r.node.Proven()
	}
}

// readBarrier is barrier for a client's question. A majority is not enough for that while the log may have gone back.
func (r *Replica) readBarrier(ctx context.Context) error {
	if err := r.barrier(ctx); err != nil {
		return err
	}
	return r.waitProven(ctx)
}

func (r *Replica) waitProven(ctx context.Context) error {
	q := &r.inquiry
	return r.waitUntil(ctx, "cannot tell that the servers' log has every commit: see `driftproof status`", func() bool {
		s := r.raft.Load()
		return !q.unproven.Load() && q.servedIn.Load() >= s.DoubtedIn && q.haltedIn.Load() != s.Term && r.machine.Halted() == nil
	})
}

// noteInquired takes an entry that has been applied. One with data shows that its leader's inquiry has ended, which the mere election does not.
// Nor does a command of the leader's own, since one comes just before a halt.
func (r *Replica) noteInquired(e consensus.Entry) {
	q := &r.inquiry
	if e.Term > q.servedIn.Load() && len(e.Data) > 0 {
		if parsed, err := wire.ParseEntry(e.Data); err == nil && (parsed.Kind != wire.KindCommands || parsed.Link != commit.OwnLink) {
			q.servedIn.Store(e.Term)
		}
	}
	q.seekProof()
}

// takeLeadersProofs ends a follower's doubt. Its leader must have ended its inquiry, and must have been confirmed by a majority since
// this server started. Entries alone show only the first: a leader that was paused still sends those of before its pause.
func (r *Replica) takeLeadersProofs() {
	for q := &r.inquiry; ; {
		select {
		case <-q.provable:
		case <-r.ctx.Done():
			return
		}
		if s := r.raft.Load(); q.unproven.Load() && s.Sure && s.Leader != 0 && !s.Leading && q.servedIn.Load() == s.Term {
			if _, err := r.node.ReadIndex(s.Ctx); err == nil && s.Ctx.Err() == nil {
				q.takeProof(s.Term)
			}
		}
	}
}

// checkRecord follows a leader's first entry. The record has a higher floor only if a whole recovery was lost.
func (r *Replica) checkRecord(term uint64) {
	if floor := r.memory.remembered.Load().GetTokenFloor(); floor != 0 && r.inquiry.unproven.Load() {
		r.NoteSeen(fmt.Sprint("the record of server ", r.cfg.ID), &pb.LogMark{TokenFloor: floor})
	}
	r.inquiry.driftPPM.Store(r.machine.DriftPPM()) // only this goroutine changes the machine
	r.inquiry.checkedIn.Store(term)
	r.controller.Wake()
}

// NoteSeen takes a commit that another node has seen. If this server leads and its log lacks that, it halts the cluster. It
// does not block, and may ignore the mark while it checks another, so the caller should say it again.
func (r *Replica) NoteSeen(who string, seen *pb.LogMark) {
	s, q := r.raft.Load(), &r.inquiry
	lacks := func() (lacking bool) {
		_, _ = r.viewAs(s, func(m *state.Machine) error {
			lacking = m.Lacks(seen) && m.Halted() == nil
			return nil
		})
		return lacking
	}
	if !s.Leading || !lacks() || !q.checking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer q.checking.Store(false)
		// The mark may be from a later leader, or from a server that has applied more than this one.
		for r.barrier(s.Ctx) != nil && s.Ctx.Err() == nil {
			_ = clock.Sleep(s.Ctx, r.cfg.Clock, beat)
		}
		if s.Ctx.Err() != nil || !lacks() {
			return
		}
		halt := &pb.Halt{SeenBy: who, Seen: seen}
		r.cfg.Logger.Error(state.HaltReason(halt), "entry", seen.GetIndex(), "epoch", epoch.Name(seen.GetEpoch()))
		q.due.Store(&dueHalt{s.Term, halt})
		r.node.Wake()
	}()
}
