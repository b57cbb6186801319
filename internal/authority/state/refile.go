package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/varint"
)

// refiling brings the pools' indexes up to date with a change that can concern every session: a key that is no longer
// valid, or a pool's new cap. It goes in steps, before any dealing, and the indexes have the earlier facts for the
// sessions that it has yet to reach. A machine that is loaded meanwhile must build the same indexes, so it is in the snapshot.
type refiling struct {
	// next is the first session that it has yet to reach, or 0 if there is nothing to do.
	next sessionID
	// pool had the cap maxPerWorker. If it is nil, then key was valid.
	pool         *pool
	maxPerWorker uint32
	key          uint64
}

// Passing over a session that a change does not concern costs this much.
const passCost = 1

func (r *refiling) concerns(s *session) bool {
	if r.pool != nil {
		return s.holdingIn(r.pool) != nil
	}
	return s.key == r.key
}

func (r *refiling) awaits(s *session) bool { return r.next != 0 && s.id >= r.next }

// beginRefiling follows the change. A few hundred sessions are done at once.
func (m *Machine) beginRefiling(r refiling) {
	m.finishRefiling()
	r.next = 1
	if m.refiling = r; !m.has(refilingInSteps) {
		m.finishRefiling()
	}
	m.refile(stepBudget)
}

func (m *Machine) finishRefiling() { m.refile(len(m.sessions) * (passCost + sessionCost)) }

// refile returns the budget that is left, which is none unless it has finished.
func (m *Machine) refile(budget int) int {
	for r := &m.refiling; r.next != 0 && budget > 0; budget -= passCost {
		if int(r.next) >= len(m.sessions) {
			*r = refiling{}
			break
		}
		if s := m.sessions[r.next]; s != nil && r.concerns(s) {
			m.editSession(s)
			budget -= sessionCost
		}
		r.next++
	}
	return budget
}

// fileHoldings files a session in its pools' indexes.
func (m *Machine) fileHoldings(s *session) {
	r := &m.refiling
	fit := s.fitButForKey() && (m.keyIsValid(s.key) || r.awaits(s) && r.pool == nil && r.key == s.key)
	for _, h := range s.holdings[1:] {
		maxPerWorker := h.pool.maxPerWorker
		if r.awaits(s) && r.pool == h.pool {
			maxPerWorker = r.maxPerWorker
		}
		h.pool.file(h, fit, h.pool.maxLoadAt(maxPerWorker))
	}
}

func (m *Machine) appendRefiling(b []byte) []byte {
	r := m.refiling
	return varint.Append(b, uint64(r.next), uint64(slices.Index(m.pools, r.pool)+1), uint64(r.maxPerWorker), r.key)
}

func (ld *loader) readRefiling() {
	d := ld.from
	ld.refiling.next = sessionID(d.upTo(maxSessions + 1))
	if number := d.upTo(uint64(len(ld.pools))); number > 0 {
		ld.refiling.pool = ld.pools[number-1]
	}
	ld.refiling.maxPerWorker, ld.refiling.key = d.uint32(), d.any()
}
