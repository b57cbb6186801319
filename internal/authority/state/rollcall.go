package state

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// A successor can prove only that no process under its own kernel has a session. If that kernel is a clone, the original may live.
// So the service calls the roll before a takeover: a worker that hears that renews, and keeps its session. See journal/takeover.md.

// rollCallLasts is time for two round trips across a continent. A takeover has one second in all.
const rollCallLasts = 200 * time.Millisecond

// findingADoorTakes is time for an idle client to notice that its door has fallen silent, and to move to another.
const findingADoorTakes = 5 * time.Second

// called says whether the session ends soon unless it is renewed.
func (s *session) called() bool { return s.calledUntil != 0 }

func (ss *sessionTable) setCalledUntil(s *session, until time.Duration) {
	ss.called += one(until != 0) - one(s.called())
	s.calledUntil = until
}

func (m *Machine) callRoll(s *session, lastRenewal uint64) error {
	if s.number > lastRenewal {
		return refused("the session has been renewed since its worker's last known renewal, so a copy of that worker may be running")
	} else if s.called() {
		return nil
	} else if s.log.full() {
		return refused("the session has too many changes that it has not applied, so it ends only with its lease")
	}
	m.record(s, change{kind: pb.Change_KIND_ROLL_CALL})
	s.number = lastRenewal // so that the dead worker's renewals that are still on their way count as late
	m.setCalledUntil(s, m.clock.now+rollCallLasts)
	m.noteSilence(s) // or a worker that crashes in a loop would get its shards back for ever
	return nil
}

// noteAnswer ends a roll call that a renewal has acknowledged, whatever its number: the dead copy may have used that already.
func (ss *sessionTable) noteAnswer(s *session) {
	if s.called() && !slices.ContainsFunc(s.log.changes, func(c change) bool { return c.kind == pb.Change_KIND_ROLL_CALL }) {
		ss.setCalledUntil(s, 0)
	}
}

// endRollCall ends a session that has stayed silent, unless a failure of the service since its last renewal may be the cause.
func (m *Machine) endRollCall(s *session) {
	if gap := m.clock.gap; gap > 0 && gap >= s.renewed && m.clock.now < gap+findingADoorTakes {
		m.setCalledUntil(s, gap+findingADoorTakes)
	} else {
		m.endSession(s)
	}
}

// awaitsRollCall says whether an acquire would find a shard busy that is probably about to be free.
func (m *Machine) awaitsRollCall(s *session, r *pb.AcquireRequest) bool {
	return m.called > 0 && !r.GetWait() && slices.ContainsFunc(r.GetShards(), func(name string) bool {
		id, ok := m.Lookup(name)
		return ok && m.shard(id).phase != vacant && m.sessions[m.shard(id).holder].called() && m.checkAcquire(s, name) == nil
	})
}
