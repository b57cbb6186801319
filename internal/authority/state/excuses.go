package state

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/varint"
)

// A worker loses a lease by not renewing it, or by not releasing it when it is recalled. That proves little while something holds
// healthy workers up, so the service then waits. Holders are not told, and count as they always do, so a wait can only make a
// takeover later. See journal/excuses.md, and models/excuse.pml.
//
// A dead worker sends nothing more. So a straggler, whose renewal comes only just in time after tries that never arrived, shows
// that the living are being held up, whether in a door, in the network or on their own machines.
const (
	// Each straggler excuses silence for one more part in stragglerShare of its lease. In a fleet of more than stragglerFleet it
	// counts for that much less, unless only an excuse has saved it: the last of a crowd come far apart.
	stragglerShare, stragglerFleet = 10, 1000
	// An excuse for silence outlasts its cause by at most this long.
	excuseLasts = 3 * time.Second
)

// excuses are in service time.
type excuses struct {
	silenceUntil time.Duration
	// stoppedAt has, by set, the last tick at which it took no appends, or 0.
	stoppedAt []time.Duration
}

// noteObstacles follows the tick that has them.
func (e *excuses) noteObstacles(o wire.Obstacles, now time.Duration) {
	if o.KeptWaiting {
		e.silenceUntil = now + excuseLasts
	}
	for _, set := range o.StoppedSets {
		e.stoppedAt = append(e.stoppedAt, make([]time.Duration, max(int(set)+1-len(e.stoppedAt), 0))...)
		e.stoppedAt[set] = now
	}
}

// noteStraggler precedes a renewal that counts. A worker that was paused, or that renews seldom, has skipped no number.
func (m *Machine) noteStraggler(s *session, number uint64) {
	now, fleet := m.clock.now, len(m.bySecret)
	if !m.has(excusedWorkers) || fleet < graceFleet || number-s.number == 1 || now-s.renewed < s.lease*2/3 {
		return
	}
	more := s.lease / stragglerShare
	if now < m.deadline(s) {
		more = more * stragglerFleet / time.Duration(max(fleet, stragglerFleet))
	}
	m.excuses.silenceUntil = min(max(m.excuses.silenceUntil, now)+more, now+excuseLasts)
}

// endsAt is the session's deadline, unless an excuse has put that off.
func (m *Machine) endsAt(s *session) time.Duration { return max(m.deadline(s), s.excusedUntil) }

// excuseSilence puts off the end of an edited session whose deadline has passed, by maxGrace in all.
func (m *Machine) excuseSilence(s *session) {
	if now := m.clock.now; m.deadline(s) <= now && now < m.excuses.silenceUntil && m.mayWrite(s) {
		s.excusedUntil = min(m.excuses.silenceUntil, m.deadline(s)+maxGrace)
	}
}

// excuseRecall puts off a recall that is due, and reports whether it has. An excuse for silence shares the bound on a recall's extensions.
//
// A release waits for its appends. So the holder has a whole lease time after its set takes them again, however late that is:
// nobody else could use the shard meanwhile. An operator who pauses the pool does not wait for that.
func (m *Machine) excuseRecall(h *holding, t timer) bool {
	lease := h.session.lease
	by := max(min(m.excuses.silenceUntil-t.at, longestFlush*lease-t.extended), 0)
	t.at, t.extended = t.at+by, t.extended+by
	if set, at := int(new(m.router()).setOf(t.shard)), m.excuses.stoppedAt; set < len(at) && at[set] > 0 && h.pool != nil && h.pool.active() {
		t.at = max(t.at, at[set]+lease)
	}
	if t.at <= m.clock.now {
		return false
	}
	h.session.timers.add(t)
	return true
}

func (m *Machine) appendExcuses(b []byte) []byte {
	b = varint.Append(b, uint64(m.excuses.silenceUntil), uint64(len(m.excuses.stoppedAt)))
	for _, at := range m.excuses.stoppedAt {
		b = varint.Append(b, uint64(at))
	}
	return b
}

func (ld *loader) readExcuses() {
	d, e := ld.from, &ld.excuses
	e.silenceUntil = time.Duration(d.upTo(uint64(ld.clock.now + excuseLasts)))
	for range d.upTo(sets.Max + 1) {
		e.stoppedAt = append(e.stoppedAt, time.Duration(d.upTo(uint64(ld.clock.now))))
	}
}
