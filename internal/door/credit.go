package door

import (
	"cmp"
	"math/bits"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// A door tells each connection how many bytes of appends it may have unanswered in each set: its credit. A backlog
// thus waits in the clients, unsent, and nothing is refused and sent again. Clients then go at the pace at which
// that set and the leader answer, whatever slows those. See journal/credit.md.
//
// creditBytes is what a lane shares out. It must cover what a crowd has unanswered when answers take a second, or a
// hot shard among them gets nothing. Beyond it the lane refuses a connection that has twice its credit.
const creditBytes = calmBytes

// fairCredit is half of what is free, as in the dynamic thresholds of a switch's shared buffer, and at least an even share.
func (l *appendLane) fairCredit() int {
	return min(max((creditBytes-l.bytes)/2, creditBytes/max(l.senders, 1)), wire.MostCredit)
}

// cutCredit does not wait for an answer to stop a connection that is taking too much. In a surge the answers are
// seconds behind, and by then the lane would be full. The lane is locked.
func (l *appendLane) cutCredit(c *sender) {
	if credit := l.fairCredit(); c.out != nil && c.bytes >= credit/2 && credit <= cmp.Or(c.credit, wire.MostCredit)/2 {
		c.credit = credit
		c.out.Send(wire.TypeCredit, wire.Credit{Set: l.set, Bytes: credit}.AppendTo)
	}
}

// creditFor returns the credit that goes with an answer, or 0 if the last still holds. It only doubles each time,
// or a crowd would all take the same free room. The lane is locked.
//
// A surge spends credit that was given in the calm, before the door can cut it. So a connection gets more than its share
// of all connections only while it uses that. Powers of two keep the credit from changing with every answer.
func (l *appendLane) creditFor(c *sender) int {
	share := sharedBytes / max(int(l.sets.door.connections.Load()), 1)
	credit := min(l.fairCredit(), 1<<bits.Len(uint(max(share/2, 2*c.bytes))))
	if c.credit > 0 {
		credit = min(credit, 2*c.credit)
	}
	if c.out == nil || credit == c.credit {
		return 0
	}
	c.credit = credit
	return credit
}

// tellCredit stages a span's credit, which then shares a packet with its acks.
func (l *appendLane) tellCredit(s span) {
	if s.credit > 0 {
		s.from.out.Stage(wire.TypeCredit, wire.Credit{Set: l.set, Bytes: s.credit}.AppendTo)
	}
}
