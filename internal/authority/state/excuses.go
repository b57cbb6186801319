package state

import (
	"maps"
	"slices"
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
	// silenceUntil is for all sessions, and keySilenceUntil for those of one key. A tenant can make its own sessions straggle, so
	// a straggler speaks for the others only if the one before it, whose key is lastKey, had another.
	silenceUntil    time.Duration
	keySilenceUntil map[uint64]time.Duration
	lastKey         uint64
	// stoppedAt has, by set, the last tick at which it took no appends, or 0.
	stoppedAt []time.Duration
}

// noteObstacles follows the tick that has them.
func (e *excuses) noteObstacles(o wire.Obstacles, now time.Duration) {
	if o.KeptWaiting {
		e.silenceUntil = now + excuseLasts
	}
	for _, set := range o.StoppedSets {
		e.noteStopped(set, now)
	}
}

func (e *excuses) noteStopped(set byte, at time.Duration) {
	e.stoppedAt = append(e.stoppedAt, make([]time.Duration, max(int(set)+1-len(e.stoppedAt), 0))...)
	e.stoppedAt[set] = max(e.stoppedAt[set], at)
}

// followSlots keeps the time that a recall has left when its shard leaves a stopped set. from is nil if set 0 had all slots.
func (e *excuses) followSlots(from, to []byte) {
	for slot, set := range to {
		was := 0
		if from != nil {
			was = int(from[slot])
		}
		if was < len(e.stoppedAt) && e.stoppedAt[was] > 0 {
			e.noteStopped(set, e.stoppedAt[was])
		}
	}
}

func (e *excuses) silenceOf(s *session) time.Duration {
	return max(e.silenceUntil, e.keySilenceUntil[s.key])
}

// excusedKeys returns, in order, those whose own stragglers excuse their silence.
func (e *excuses) excusedKeys(now time.Duration) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(e.keySilenceUntil)), func(key uint64) bool { return e.keySilenceUntil[key] <= now })
}

func (e *excuses) excuseAnySilence(now time.Duration) bool {
	for _, until := range e.keySilenceUntil {
		if now < until {
			return true
		}
	}
	return now < e.silenceUntil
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
	e, later := &m.excuses, func(until time.Duration) time.Duration { return min(max(until, now)+more, now+excuseLasts) }
	if e.lastKey != 0 && e.lastKey != s.key {
		e.silenceUntil = later(e.silenceUntil)
	}
	if e.keySilenceUntil[s.key] == 0 {
		maps.DeleteFunc(e.keySilenceUntil, func(_ uint64, until time.Duration) bool { return until <= now })
	}
	e.keySilenceUntil[s.key], e.lastKey = later(e.keySilenceUntil[s.key]), s.key
}

// endsAt is the session's deadline, unless an excuse has put that off.
func (m *Machine) endsAt(s *session) time.Duration { return max(m.deadline(s), s.excusedUntil) }

// excuseSilence puts off the end of an edited session whose deadline has passed, by maxGrace in all.
func (m *Machine) excuseSilence(s *session) {
	if now := m.clock.now; m.deadline(s) <= now && now < m.excuses.silenceOf(s) && m.mayWrite(s) {
		s.excusedUntil = min(m.excuses.silenceOf(s), m.deadline(s)+maxGrace)
	}
}

// excuseRecall puts off a recall that is due, and reports whether it has. An excuse for silence shares the bound on a recall's extensions.
//
// A release waits for its appends. So the holder has a whole lease time after its set takes them again, however late that is:
// nobody else could use the shard meanwhile. An operator who pauses the pool does not wait for that.
func (m *Machine) excuseRecall(h *holding, t timer) bool {
	lease := h.session.lease
	if until := m.excuses.silenceOf(h.session); until > m.clock.now {
		by := min(until-t.at, longestFlush*lease-t.extended)
		t.at, t.extended = t.at+by, t.extended+by
	}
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
	e, keys := &m.excuses, m.excuses.excusedKeys(m.clock.now)
	b = varint.Append(b, uint64(e.silenceUntil), e.lastKey, uint64(len(keys)))
	for _, key := range keys {
		b = varint.Append(b, key, uint64(e.keySilenceUntil[key]))
	}
	b = varint.Append(b, uint64(len(e.stoppedAt)))
	for _, at := range e.stoppedAt {
		b = varint.Append(b, uint64(at))
	}
	return b
}

func (ld *loader) readExcuses() {
	d, e, latest := ld.from, &ld.excuses, uint64(ld.clock.now+excuseLasts)
	e.silenceUntil, e.lastKey = time.Duration(d.upTo(latest)), d.any()
	for n, last := d.count(), uint64(0); n > 0 && d.ok(); n-- {
		key, until := d.any(), time.Duration(d.upTo(latest))
		d.require(until > ld.clock.now && (key > last || len(e.keySilenceUntil) == 0), "an excuse is not valid")
		e.keySilenceUntil[key], last = until, key
	}
	for range d.upTo(sets.Max + 1) {
		e.stoppedAt = append(e.stoppedAt, time.Duration(d.upTo(uint64(ld.clock.now))))
	}
}
