package state

import (
	"cmp"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// Work that could touch millions of shards is done in steps, so that appends go on between them.
// The costs are in units of roughly 50 ns. They decide results, so they are part of the log's format.
const (
	stepBudget  = 8192
	sweepCost   = 1  // freeing a pool's shard
	grantCost   = 3  // granting one
	recallCost  = 4  // recalling one, or handing a named shard on
	sessionCost = 16 // editing and indexing a session
)

// HasWork says whether a KindDeal entry would do anything.
func (m *Machine) HasWork() bool { return m.hasWork }

func (m *Machine) findWork() bool {
	if m.sessionIsDue() || m.ended.Len() > 0 || m.refiling.next != 0 {
		return true
	}
	for _, p := range m.pools {
		if p.mustResume(m.clock.now) || p.toRecall > 0 || p.mustAdmit() || p.canDeal(m.clock.now) || m.recallsNow(p) {
			return true
		}
	}
	return false
}

// work does one step. The schedule comes first, so that nothing is dealt to a worker that is overdue,
// and refiling does the same for a revoked key.
// Sweeping comes next, so that there are enough free shards to deal whole shares.
func (m *Machine) work() {
	budget := m.refile(m.runSchedule(stepBudget))
	m.reindex()
	for budget > 0 && m.ended.Len() > 0 {
		budget = m.sweep(m.ended.top(), budget) - sessionCost
		m.reindex()
	}
	for i := 0; i < len(m.pools) && budget > 0; i++ {
		budget = m.balance(m.pools[m.nextPool], budget)
		m.nextPool = (m.nextPool + 1) % len(m.pools)
	}
}

func (m *Machine) sessionIsDue() bool {
	return m.schedule.Len() > 0 && m.schedule.top().wake <= m.clock.now
}

// runSchedule does what service time has made due. Running out of budget only makes an expiry later,
// which is safe. Like the other steps, it returns the budget that is left.
func (m *Machine) runSchedule(budget int) int {
	for now := m.clock.now; budget > 0 && m.sessionIsDue(); budget -= sessionCost {
		s := m.schedule.top().session
		m.editSession(s)
		if m.excuseSilence(s); m.endsAt(s) <= now {
			m.totals.Expired++
			m.endSession(s)
		} else if s.called() && s.calledUntil <= now {
			m.endRollCall(s)
		} else if s.overdueAt() <= now {
			m.setOverdue(s, true)
			m.noteSilence(s)
		}
		for ; budget > 0 && s.timers.Len() > 0 && s.timers.top().at <= now; budget -= recallCost {
			m.fire(s.timers.removeAt(0))
		}
		m.reindex()
	}
	return budget
}

// sweep takes an ended session out of its queues and its shards, and then gives up its id.
func (m *Machine) sweep(s *session, budget int) int {
	m.editSession(s)
	budget -= s.places * recallCost
	for id, tickets := range s.waiting { // all of them, so the order cannot show
		for range tickets {
			m.dequeue(s, id, 0)
		}
	}
	for _, h := range s.holdings {
		cost := sweepCost
		if h.pool == nil {
			cost = recallCost
		}
		for ; len(h.shards) > 0; budget -= cost {
			if budget <= 0 {
				return budget
			}
			m.free(h, h.shards[len(h.shards)-1])
		}
	}
	m.sessions[s.id] = nil
	m.freeIDs.add(s.id)
	return budget
}

// timer ends a phase that waits: recalled, revoked or resting. For a held shard it ends a trial. It is never cancelled, but does
// nothing once its shard has moved on.
type timer struct {
	at    time.Duration
	token wire.Token
	shard wire.ShardID
	phase phase
	// extended is how much later at is than at first, because the worker was flushing.
	extended time.Duration
}

func firesFirst(a, b timer) bool {
	return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.shard, b.shard), cmp.Compare(a.token, b.token), cmp.Compare(a.phase, b.phase)) < 0
}

func (m *Machine) pending(t timer) bool {
	sh := m.shard(t.shard)
	return sh.token == t.token && sh.phase == t.phase
}

func (m *Machine) dropSpentTimers(s *session) {
	all := s.timers.items
	s.timers.items = nil
	for _, t := range all {
		if m.pending(t) {
			s.timers.add(t)
		}
	}
}

// setTimer ends a shard's present phase at a service time.
func (m *Machine) setTimer(s *session, id wire.ShardID, at time.Duration) {
	shards := 0
	for _, h := range s.holdings {
		shards += len(h.shards)
	}
	// A shard has one pending timer at most, so this bounds the heap.
	if s.timers.Len() > 2*shards+64 {
		m.dropSpentTimers(s)
	}
	sh := m.shard(id)
	s.timers.add(timer{at: at, token: sh.token, shard: id, phase: sh.phase})
}

func (m *Machine) fire(t timer) {
	switch {
	case !m.pending(t):
	case t.phase == held:
		m.cure(t.shard)
	case t.phase == recalled:
		if h := m.holdingOf(t.shard); !m.excuseRecall(h, t) {
			m.revoke(h, t.shard)
		}
	default:
		m.free(m.holdingOf(t.shard), t.shard)
	}
}
