package replica

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/lanes"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// ownLink stands in an entry's header for the server itself. Doors' links count from 1.
const ownLink = 0

// leader is what a replica needs to put entries in the log and answer for them.
type leader struct {
	// lastTerm is the latest term in which this process led. The entries of that term are its own
	// proposals, so the link numbers in their headers are its own too.
	lastTerm atomic.Uint64
	// appliedTerm is the latest such term of which it has applied an entry, and so all that came before.
	appliedTerm   atomic.Uint64
	dealing       atomic.Bool
	shortestLease atomic.Int64

	mu        sync.Mutex
	lanes     lanes.Lanes
	proposals uint64
	proposed  map[uint64]chan<- *pb.Response
}

func (r *Replica) newRaftView(v consensus.View) *controller.RaftView {
	ctx, end := context.WithCancel(r.ctx)
	return &controller.RaftView{View: v, Ctx: ctx, End: end}
}

// Changed implements consensus.App.
func (a app) Changed(v consensus.View) {
	var term uint64
	if v.Leading {
		term = v.Term
		a.leader.lastTerm.Store(term)
	}
	a.leader.mu.Lock()
	a.leader.lanes.Lead(term)
	a.leader.mu.Unlock()

	if old := a.raft.Load(); old.Term == v.Term && old.Leader == v.Leader {
		a.raft.Store(&controller.RaftView{View: v, Ctx: old.Ctx, End: old.End})
	} else {
		a.raft.Store(a.newRaftView(v))
		old.End()
	}
	a.announce()
	a.controller.Wake()
}

// Propose implements consensus.App.
func (a app) Propose(term uint64, now clock.Instant, outran time.Duration) [][]byte {
	l := &a.leader
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lanes.Term() != term {
		return nil
	}
	if wait, entries := a.inquire(term, now); wait {
		return entries
	}
	l.lanes.ShortestLease, l.lanes.Outran = time.Duration(l.shortestLease.Load()), outran
	next := l.lanes.Next(now, l.dealing.Load())
	if first := a.firstEpoch(term); first != nil {
		return append(first, next...)
	}
	return next
}

// enqueue takes an entry that was meant for the leader of a term. If the replica is not that, it
// drops the entry: the sender hears of the next leader and sends it there.
func (r *Replica) enqueue(link uint32, term uint64, entry []byte) error {
	e, err := wire.ParseEntry(entry)
	if err != nil {
		return err
	}
	if e.Version < version.First {
		return fmt.Errorf("%w %d in a door's bundle", wire.ErrVersion, e.Version)
	}
	if _, err := e.Check(uint8(r.version.Load())); err != nil { // once in the log, it would stop every server
		return err
	}
	entry = bytes.Clone(entry)
	wire.StampEntry(entry, link, r.cfg.Clock.Wall().UnixMilli())
	l := &r.leader
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case term != l.lanes.Term() || term == 0:
	case !l.lanes.Add(e.Kind, entry):
		return fmt.Errorf("the leader has no room for an entry of kind %d", e.Kind)
	case e.Kind == wire.KindRenewals:
		if held, is := l.lanes.Held(r.cfg.Clock.Now()); is {
			r.cfg.Clock.AfterFunc(held.Patience(held.ShortestLease), func() { r.answerEarly(term, entry, held) })
		}
	}
	return nil
}

// submit commits a command of the server's own, if it still leads in the term of s, in which it decided on the
// command. After an error the command may still commit.
func (r *Replica) submit(ctx context.Context, s *controller.RaftView, req *pb.Request) error {
	l := &r.leader
	if !s.Leading {
		return r.unavailable("is not the leader")
	}
	answered := make(chan *pb.Response, 1)
	l.mu.Lock()
	l.proposals++
	number := l.proposals
	if l.proposed == nil {
		l.proposed = map[uint64]chan<- *pb.Response{}
	}
	l.proposed[number] = answered
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.proposed, number)
	}()

	if err := r.enqueue(ownLink, s.Term, wire.CommandsEntry(wire.KindCommands, number, req)); err != nil {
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
	l := &r.leader
	l.mu.Lock()
	l.lanes.Applied(applied.Term, e.Kind, len(applied.Data))
	responses, answerable := l.lanes.Answer(e.Kind, applied.Data, out.Responses)
	if answered := l.proposed[e.Number]; answered != nil && e.Link == ownLink && len(out.Responses) == 1 {
		answered <- out.Responses[0]
	}
	l.mu.Unlock()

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
