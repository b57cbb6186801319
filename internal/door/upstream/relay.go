package upstream

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// The lead takes seconds to move to a server that a cut-off door reaches, and a short lease would end meanwhile. So that door
// also sends its renewals to a server which still has a leader, and that server's door passes them on. A renewal may take any
// way and arrive twice, as its datagrams do. See journal/bugs/short-lease-ends-before-a-cut-off-leader-hands-over.md.

// relayBeats gives the servers the time to say that they have lost the leader too, so that a failover relays nothing.
const relayBeats = 2

// relayServer must be called at each beat, under u.mu. It returns the server through which renewals should go as well, or 0.
func (u *Upstream) relayServer() uint64 {
	if u.cutOffBeats++; u.leader != nil && u.leader.alive() {
		u.cutOffBeats = 0
	}
	if u.cutOffBeats < relayBeats {
		return 0
	}
	for i := range u.links {
		l := u.links[(i+u.cutOffBeats)%len(u.links)]
		if l.id != u.cfg.Server && l.ready() && !u.hasLeft(l.topology) {
			return l.id
		}
	}
	return 0
}

// AddRelayed takes a renewal from another door. It is not relayed again.
func (q *RenewalQueue) AddRelayed(req *pb.Request, reply Reply) {
	defer q.mu.UnlockLow(q.mu.LockLow())
	q.place(relayed, relayed, req, reply)
}

// relay sends a server each unanswered renewal that came on a connection, once. The first answer by either way counts.
func (q *RenewalQueue) relay(server uint64) {
	for _, c := range q.takeForRelay() {
		q.upstream.Queries.AddFor(server, c.request, func(response []byte) {
			if wire.CodeOf(response) != pb.Code_CODE_UNAVAILABLE {
				c.answer(response)
			}
		})
	}
}

func (q *RenewalQueue) takeForRelay() (commands []*command) {
	isDue := func(c *command) bool { return c.renewer.way == connected && !c.relayed && !c.answered.Load() }
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, c := range q.waiting {
		if isDue(c) { // a later renewal may take its place, so the two ways share a copy
			shared := &command{request: c.request, reply: c.reply}
			c.reply, c.relayed, commands = shared.answer, true, append(commands, shared)
		}
	}
	q.upstream.mu.Lock()
	defer q.upstream.mu.Unlock()
	for _, s := range q.upstream.inFlight {
		if b, ok := s.bundle.(*commandBundle); ok && b.queue == &q.CommandQueue {
			for _, c := range b.commands {
				if isDue(c) {
					c.relayed, commands = true, append(commands, c)
				}
			}
		}
	}
	return commands
}
