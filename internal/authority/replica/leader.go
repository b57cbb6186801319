package replica

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/authority/commit"
	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func (r *Replica) newRaftView(v consensus.View) *controller.RaftView {
	ctx, end := context.WithCancel(r.ctx)
	return &controller.RaftView{View: v, Ctx: ctx, End: end}
}

// Changed implements consensus.App.
func (a app) Changed(v consensus.View) {
	var term uint64
	if v.Leading {
		term = v.Term
	}
	a.noteVotes(a.raft.Load().View, v)
	a.commits.Lead(term)

	if old := a.raft.Load(); old.Term == v.Term && old.Leader == v.Leader {
		a.raft.Store(&controller.RaftView{View: v, Ctx: old.Ctx, End: old.End})
	} else {
		a.raft.Store(a.newRaftView(v))
		old.End()
	}
	a.inquiry.seekProof()
	a.announce()
	a.controller.Wake()
}

// Propose implements consensus.App.
func (a app) Propose(term uint64, now clock.Instant, outran time.Duration) [][]byte {
	if a.commits.Term() != term {
		return nil
	}
	if wait, entries := a.inquire(term, now); wait {
		return entries
	}
	next := a.commits.Next(now, outran)
	if first := a.firstEpoch(term); first != nil {
		return append(first, next...)
	}
	return next
}

// enqueue takes an entry that was meant for the leader of a term.
func (r *Replica) enqueue(link uint32, term uint64, sent []byte) error {
	entry, err := commit.Admit(sent, link, uint8(r.version.Load()), r.cfg.Clock.Wall())
	if err != nil {
		return err
	}
	held, err := r.commits.Add(term, entry, r.cfg.Clock.Now())
	if held != nil {
		r.cfg.Clock.AfterFunc(held.Patience(held.ShortestLease), func() { r.answerEarly(term, entry, *held) })
	}
	return err
}

// submit commits a command of the server's own, if it still leads in the term of s, in which it decided on the
// command. After an error the command may still commit.
func (r *Replica) submit(ctx context.Context, s *controller.RaftView, req *pb.Request) error {
	if !s.Leading {
		return r.unavailable("is not the leader")
	}
	entry, answered, forget := r.commits.Command(req)
	defer forget()
	if err := r.enqueue(commit.OwnLink, s.Term, entry); err != nil {
		return err
	}
	r.node.Wake()
	select {
	case resp := <-answered:
		if resp.GetError() != nil {
			return resp.GetError()
		}
		return nil
	case <-s.Ctx.Done():
		return r.unavailable("is no longer the leader")
	case <-ctx.Done():
		return ctx.Err()
	}
}

// answer sends out the outcome of an entry that this process proposed.
func (r *Replica) answer(applied consensus.Entry, out *state.Outcome, behind bool) {
	e, err := wire.ParseEntry(applied.Data)
	if err != nil {
		// Raft's own entry, which begins each term. The last leader's final notices may never have left.
		r.doors.notify(r.unacked())
		r.checkGateways()
		r.checkRecord(applied.Term)
		return
	}
	r.commits.Free(applied.Term, e.Kind, len(applied.Data))
	responses, answerable := r.commits.Answer(applied.Data, out.Responses)
	// A door sends what is unanswered to the next leader.
	if door := r.doors.get(e.Link); door != nil && answerable && !r.isAhead(door) {
		if r.stageReached(door); e.Kind != wire.KindAppends && e.Kind != wire.KindHeads {
			door.out.SendCall(wire.TypeResults, e.Number, &pb.Responses{Responses: responses})
		} else {
			door.sendStatuses(e.Number, out.Statuses, behind)
		}
	}
	r.doors.notify(out.Notices)
}

func (r *Replica) unacked() (notices []wire.Notice) {
	_, _ = r.view(func(m *state.Machine) error {
		notices = m.Unacked()
		return nil
	})
	return notices
}
