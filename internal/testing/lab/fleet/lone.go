package fleet

import (
	"context"
	"time"
)

// A machine with one worker has the shape of a real one, and a host may run thousands. Looking for
// due events at a fixed pace would cost more than sending them, and add to their waits. So it sleeps
// until its next event is due, or until a hook has news.

// lonePace is the shortest sleep of such a machine. Events that fall due within it share an append.
const lonePace = time.Millisecond

func (m *machine) lone() bool { return len(m.workers) == 1 }

// rouse ends the sleep of a lone worker's generator.
func (m *machine) rouse() {
	m.news.Ring()
}

// sleepAlone follows a pass that began at now, in the source's time, and took so long.
func (g *generator) sleepAlone(ctx context.Context, timer *time.Timer, now, took time.Duration) {
	wait := g.wheel.next(now, g.sampler.pause())
	if g.behind.length > 0 {
		wait = min(wait, catchUpPace)
	}
	timer.Reset(max(wait, lonePace) - took)
	select {
	case <-timer.C:
	case <-g.news:
	case <-ctx.Done():
	}
}
