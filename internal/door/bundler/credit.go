package bundler

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A door tells each connection how many bytes of appends it may have unanswered in each set: its credit. A backlog
// thus waits in the clients, unsent, and nothing is refused and sent again. Clients then go at the pace at which
// that set and the leader answer, whatever slows those. See journal/credit.md.

// CreditBytes is what a queue shares out. It must cover what a crowd has unanswered when answers take a second, or a
// hot shard among them gets nothing. Beyond it the queue refuses a connection that has twice its credit.
const CreditBytes = CalmBytes

// fairCredit is half of what is free, as in the dynamic thresholds of a switch's shared buffer, and at least an even share.
func (q *queue) fairCredit() int {
	return min(max((CreditBytes-q.bytes)/2, CreditBytes/max(q.senders, 1)), wire.MaxCredit)
}

// cutCredit does not wait for an answer to stop a connection that is taking too much. In a surge the answers are
// seconds behind, and by then the queue would be full. The queue is locked.
func (q *queue) cutCredit(c *Sender) {
	if credit := q.fairCredit(); c.out != nil && c.bytes >= credit/2 && credit <= cmp.Or(c.credit, wire.MaxCredit)/2 {
		c.credit = credit
		c.out.Send(wire.TypeCredit, wire.Credit{Set: q.set, Bytes: credit}.AppendTo)
	}
}

// creditFor takes the answer to so many bytes, and returns the credit that goes with it, or 0 if the last still holds.
// It only doubles each time, or a crowd would all take the same free room. The queue is locked.
//
// A surge spends credit that was given in the calm, before the door can cut it. So a connection gets more than its share
// of all connections only while it uses that. Powers of two keep the credit from changing with every answer.
func (q *queue) creditFor(c *Sender, answered int, now clock.Instant) int {
	c.used.add(answered, now)
	share := SharedBytes / max(int(q.bundler.connections.Load()), 1)
	credit := min(q.fairCredit(), 1<<bits.Len(uint(max(share/2, 2*c.bytes, c.used.bytes))))
	if c.credit > 0 {
		credit = min(credit, max(2*c.credit, 1<<bits.Len(uint(c.bytes)))) // one batch may exceed it
	}
	if c.out == nil || credit == c.credit {
		return 0
	}
	c.credit = credit
	return credit
}

// use is about how many of a connection's bytes were answered in the last useLasts. What it has unanswered is no measure
// of the credit that it needs: that is next to nothing at the end of each burst, and leaves out all that is on the way.
type use struct {
	bytes int
	at    clock.Instant
}

const useLasts = time.Second

func (u *use) add(bytes int, now clock.Instant) {
	faded := float64(min(now.Sub(u.at).Abs(), useLasts)) / float64(useLasts)
	u.bytes, u.at = int(float64(u.bytes)*(1-faded))+bytes, now
}

// tellCredit stages a span's credit, which then shares a packet with its acks.
func (q *queue) tellCredit(s span) {
	if s.credit > 0 {
		s.from.out.Stage(wire.TypeCredit, wire.Credit{Set: q.set, Bytes: s.credit}.AppendTo)
	}
}
