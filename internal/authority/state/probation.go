package state

import "time"

// A worker that crashes in a loop joins again and again, and each of its sessions looks fit for half a
// lease after its death. As the least loaded members, they would be dealt each other's shards for ever.
//
// Nothing says that two sessions are the same worker. So for a while after a young member falls silent, whoever joins
// the pool is on probation: it is dealt nothing, and counts toward no share,
// until it has outlived the session that it may have replaced. journal/sick-workers.md has the options.

// In leases of the member concerned: how long it is young, and how long its silence then puts newcomers on probation.
const youngLeases, probationLeases = 3, 6

// age is how long the member is known to have lived since it joined, or since its probation ended.
func (h *holding) age() time.Duration { return max(h.session.renewed-h.since, 0) }

// established says whether the member has shown that it can work.
func (h *holding) established() bool { return !h.onProbation && h.age() >= h.session.lease }

// probationLeft is the part of its probation that it has yet to live through. A session that died
// before it joined has ended by then, at the default drift bound.
func (h *holding) probationLeft() time.Duration { return h.session.lease*3/2 + h.penalty - h.age() }

// probationEndsFirst orders a pool's members on probation.
func probationEndsFirst(a, b *holding) bool {
	return a.indexed.probationLeft < b.indexed.probationLeft ||
		(a.indexed.probationLeft == b.indexed.probationLeft && a.session.id < b.session.id)
}

func (p *pool) admitsOnProbation(now time.Duration) bool { return now < p.probationUntil }

// noteSilence follows a session's becoming overdue.
func (m *Machine) noteSilence(s *session) {
	for _, h := range s.holdings[1:] {
		if m.has(probation) && h.member && h.age() < youngLeases*s.lease {
			h.pool.probationUntil = max(h.pool.probationUntil, m.clock.now+probationLeases*s.lease)
		}
	}
}

// mustAdmit says whether the first member on probation is to be let in. Probation ends early if there
// is no established member to prefer, if free shards have nowhere else to go, or if it would leave a
// minority with all the work. For the last, the member must have lived for half a lease, and it does
// not count itself, so that the sessions of one worker never make that majority. One whose handlers fail does not get in that way.
func (p *pool) mustAdmit() bool {
	if p.probation.Len() == 0 {
		return false
	}
	h := p.probation.top()
	return h.probationLeft() <= 0 || p.established == 0 || (p.freeBlocks() > 0 && p.leastLoaded.Len() == 0) ||
		(h.penalty == 0 && h.age() >= h.session.lease/2 && p.probation.Len() > p.mostLoaded.Len()+1)
}

// admit ends the first probation. To the rest of the pool, that is when the member joins.
func (m *Machine) admit(p *pool) {
	h := p.probation.top()
	m.editSession(h.session)
	m.noteChurn(p, false)
	h.onProbation, h.since, h.failingUntil = false, m.clock.now, 0
}
