package state

import (
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// Datagrams keep the leases of a worker that has lost its connections, but they carry few changes and no appends.
// So such a worker is dealt nothing, and what it was dealt and could not fetch goes to others. journal/progress.md has the options.

// unreachable says whether only datagrams have renewed the session for half a lease.
func (s *session) unreachable() bool { return s.bypassed > s.lease/2 }

// noteBypass follows a renewal that came as a datagram, some time after the last renewal.
func (m *Machine) noteBypass(s *session, since time.Duration) {
	before := s.bypassed
	if s.bypassed += since; before >= s.lease || s.bypassed < s.lease {
		return
	}
	for _, c := range s.log.changes { // the worker has applied none of these
		if sh := m.shard(c.shard); c.kind == pb.Change_KIND_GRANTED && sh.token == c.token && sh.phase == held {
			if h := m.holdingOf(c.shard); h.pool != nil {
				m.revoke(h, c.shard)
			}
		}
	}
}
