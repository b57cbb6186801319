package replica

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/authority/lanes"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A renewal cannot pass the appends that are already in the log, and on a slow link one of those takes longer than a
// lease. Nor can it enter the log during a handover. But the ticks wait too, so the session comes no nearer to its end,
// and its worker needs only to be told that.

// tellTimeLeft answers an entry of renewals before it commits. The entry stays in the log, and the door ignores its second answer.
func (r *Replica) tellTimeLeft(term uint64, entry []byte, held lanes.Held) {
	var commands pb.Commands
	e, _ := wire.ParseEntry(entry)
	if _, unanswered := r.leader.uncounted(held); !unanswered || wire.ParseMessage(e.Body, &commands) != nil ||
		slices.ContainsFunc(commands.GetRequests(), func(c *pb.Request) bool { return c.GetRenew() == nil }) {
		return
	}
	// The barrier's heartbeats have a connection of their own. They show that no later leader had begun to count, but only
	// if this server led throughout, since a follower's barrier passes too.
	if r.barrier(r.ctx) != nil || !r.node.LeadsIn(term) {
		return
	}
	uncounted, unanswered := r.leader.uncounted(held)
	if !unanswered {
		return
	}
	var responses []*pb.Response
	_, err := r.view(func(m *state.Machine) error {
		responses = m.TimeLeft(commands.GetRequests(), uncounted)
		return nil
	})
	if door := r.doors.get(e.Link); err == nil && door != nil {
		r.stageReached(door)
		door.out.SendCall(wire.TypeResults, e.Number, &pb.Responses{Responses: responses})
	}
}

func (l *leader) uncounted(held lanes.Held) (time.Duration, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lanes.Uncounted(held)
}
