package dial

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A round trip may have met a queue, as most do while a fleet starts, so one does not prove a door far. A door that the client would
// prefer but for its distance is timed up to retimings more times, each after twice as long a wait. See journal/bugs/fleet-with-no-zone-spreads-unevenly.md.
const retimings = 6

// retime is the step of a client that has all that it needs.
func (p *planner) retime(ranked []candidate, at string, s State, now clock.Instant) Step {
	step := Step{Wait: p.nextChange(now)}
	var doubted []candidate
	if i := slices.IndexFunc(ranked, is(at)); i >= 0 {
		own := ranked[i]
		doubted = slices.DeleteFunc(ranked, func(c candidate) bool {
			return c.tier != own.tier+far || c.tier&far == 0 || c.hash > own.hash || c.ejected || p.history[c.addr].retimed >= retimings
		})
	}
	if len(doubted) == 0 {
		return step
	}
	addr := slices.MinFunc(doubted, func(a, b candidate) int { return cmp.Compare(p.history[a.addr].retimed, p.history[b.addr].retimed) }).addr
	if p.retimeAt == 0 {
		gap := firstEjection << p.history[addr].retimed
		p.retimeAt = now.Add(gap + time.Duration(p.rand.Int64N(int64(gap))))
	}
	if wait := max(p.retimeAt.Sub(now), s.DialIn); wait > 0 {
		return Step{Wait: min(cmp.Or(step.Wait, wait), wait)}
	}
	p.retimeAt = 0
	p.update(addr, func(h *history) { h.retimed++ })
	return Step{Dial: addr, timing: true}
}
