package replica

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/authority/lanes"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A renewal cannot pass the appends that are already in the log, and on a slow link one of those takes longer than a
// lease. Nor can it enter the log during a handover. But the ticks wait too, so the session comes no nearer to its end,
// and its worker needs only to be told that.

// answerEarly answers an entry of renewals before it commits. The time left is less than a commit gives, so each renewal
// first waits as long as its own lease allows. The entry stays in the log, and a door takes each renewal's first answer.
func (r *Replica) answerEarly(term uint64, entry []byte, held lanes.Held) {
	var commands pb.Commands
	e, _ := wire.ParseEntry(entry)
	if _, unanswered := r.commits.Uncounted(held); !unanswered || wire.ParseMessage(e.Body, &commands) != nil ||
		slices.ContainsFunc(commands.GetRequests(), func(c *pb.Request) bool { return c.GetRenew() == nil }) {
		return
	}
	var waiting []time.Duration
	_, _ = r.viewReplayed(func(m *state.Machine) error { // if it fails, the entry waits for its commit
		waiting = m.LeaseTimes(commands.GetRequests())
		return nil
	})
	came := r.cfg.Clock.Now().Add(-held.Patience(held.ShortestLease))
	for len(waiting) > 0 {
		shortest := slices.Min(waiting)
		if left := came.Add(held.Patience(shortest)).Sub(r.cfg.Clock.Now()); left > 0 && !r.isStillHeldAfter(left, held) ||
			!r.tellTimeLeft(term, e, commands.GetRequests(), held, 2*shortest) {
			return
		}
		waiting = slices.DeleteFunc(waiting, func(lease time.Duration) bool { return lease < 2*shortest })
	}
}

// isStillHeldAfter looks at each beat, since the wait for a long lease could outlast the entry by minutes.
func (r *Replica) isStillHeldAfter(wait time.Duration, held lanes.Held) bool {
	for ; wait > 0; wait -= beat {
		if clock.Sleep(r.ctx, r.cfg.Clock, min(wait, beat)) != nil {
			return false
		} else if _, unanswered := r.commits.Uncounted(held); !unanswered {
			return false
		}
	}
	return true
}

// tellTimeLeft reports whether it could answer the renewals whose leases are below leasesBelow.
func (r *Replica) tellTimeLeft(term uint64, e wire.Entry, renewals []*pb.Request, held lanes.Held, leasesBelow time.Duration) bool {
	// The barrier's heartbeats have a connection of their own. They show that no later leader had begun to count, but only
	// if this server led throughout, since a follower's barrier passes too.
	if r.barrier(r.ctx) != nil || !r.node.LeadsIn(term) {
		return false
	}
	uncounted, unanswered := r.commits.Uncounted(held)
	if !unanswered {
		return false
	}
	var responses []*pb.Response
	_, err := r.view(func(m *state.Machine) error {
		responses = m.TimeLeft(renewals, uncounted, leasesBelow)
		return nil
	})
	door := r.doors.get(e.Link)
	if err != nil || door == nil {
		return false
	}
	r.stageReached(door)
	door.out.SendCall(wire.TypeResults, e.Number, &pb.Responses{Responses: responses})
	return true
}
