package nodesim

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// epoch is the wall time at which every run begins.
var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// A process is one run of a program on a host, and that program's clock.Clock and socket.Network.
//
// A paused process stops at its next use of a timer, the network or a disk. A killed one is paused for good,
// so none of its code runs to clean up.
type process struct {
	w    *world
	host *host
	dice dice
	// name labels the goroutines of a node, in a list of stacks.
	name string

	pauses  int
	dead    bool
	resumed sync.Cond
	conns   []*conn
	port    *port          // its door's
	server  *server.Server // if it is one, and has started

	// The clock read local at the true time since, and has run at rate from then on.
	local, since time.Duration
	rate         float64
	timers       []*timer
	// hiccups is the chance that a goroutine loses its core for a while when it reads the clock.
	hiccups float64
	// clock is what the program sees of that: as in a real process, a clock that may step back goes through clock.Forward.
	clock clock.Clock
	end   context.CancelFunc
}

// rawClock is a process's clock with all its faults.
type rawClock struct{ *process }

func (w *world) newProcess(h *host) *process {
	p := &process{w: w, host: h, dice: h.dice, local: time.Hour + h.dice.upTo(time.Hour), since: w.now(), rate: h.dice.clockRate()}
	p.resumed.L, p.name = &w.mu, fmt.Sprintf("%v since %.4f", h, p.since.Seconds())
	ctx, end := context.WithCancel(context.Background())
	if p.clock, p.end = (rawClock{p}), end; w.setup.WildClocks && w.observer != nil {
		p.clock = clock.Forward(ctx, p.clock)
	}
	w.locked(func() { h.process = p })
	return p
}

// clockRate is within the drift bound, and most often at its edge.
func (d dice) clockRate() float64 { return pick(d, 0.9, 1.1, 0.9+0.2*d.Float64()) }

// awake returns once the process may run. It needs w.mu.
func (p *process) awake() {
	for p.pauses > 0 || p.dead {
		p.resumed.Wait()
	}
}

// kill needs w.mu. If the host loses power too, nobody closes the connections, and their other ends must time out.
func (p *process) kill(power bool) {
	if p.dead {
		return
	}
	p.dead = true
	p.w.deadLabels.Store(fmt.Sprintf(`{"in":%q}`, p.name), true)
	p.end()
	for _, t := range p.timers {
		p.w.cancel(t.event)
	}
	for addr, l := range p.w.net.listeners {
		if l.process == p {
			delete(p.w.net.listeners, addr)
		}
	}
	for _, c := range slices.Clone(p.conns) {
		if power {
			c.vanish()
		} else {
			c.close()
		}
	}
}

func (p *process) reading() time.Duration {
	return p.local + time.Duration(float64(p.w.now()-p.since)*p.rate)
}

// setClock steps the clock and changes its rate. It needs w.mu.
func (p *process) setClock(step time.Duration, rate float64) {
	p.local, p.since, p.rate = p.reading()+step, p.w.now(), rate
	for _, t := range p.timers {
		t.schedule()
	}
}

// Now implements clock.Clock.
func (p *process) Now() clock.Instant { return p.clock.Now() }

func (p rawClock) Now() clock.Instant {
	if p.dice.chance(p.hiccups) {
		p.w.sleep(p.dice.upTo(time.Millisecond, 30*time.Millisecond))
	} else if p.dice.chance(0.02) {
		runtime.Gosched()
	}
	p.w.mu.Lock()
	defer p.w.mu.Unlock()
	return clock.Instant(p.reading())
}

// Boot implements clock.Clock.
func (p *process) Boot() clock.Instant { return rawClock{p}.Now() }

// Wall implements clock.Clock.
func (p *process) Wall() time.Time {
	p.w.mu.Lock()
	defer p.w.mu.Unlock()
	return epoch.Add(p.w.now() + p.host.wallError)
}

// Steady is for clock.Steady.
func (p *process) Steady() clock.Clock { return p.w.observer }

// AfterFunc implements clock.Clock.
func (p *process) AfterFunc(d time.Duration, f func()) clock.Timer { return p.clock.AfterFunc(d, f) }

func (p rawClock) AfterFunc(d time.Duration, f func()) clock.Timer {
	t := &timer{p: p.process, f: f, place: -1}
	t.Reset(d)
	return t
}

// rest sleeps on the process's clock, and reports whether ctx is still live.
func (p *process) rest(ctx context.Context, d time.Duration) bool {
	return clock.Sleep(ctx, p, d) == nil && ctx.Err() == nil
}

type timer struct {
	p     *process
	f     func()
	due   time.Duration // on the process's clock
	place int           // in p.timers, or -1
	event *event
}

func (t *timer) Reset(d time.Duration) bool {
	p := t.p
	p.w.mu.Lock()
	defer p.w.mu.Unlock()
	was := t.unset()
	t.due, t.place = p.reading()+min(d, 1e6*time.Hour), len(p.timers)
	p.timers = append(p.timers, t)
	t.schedule()
	return was
}

func (t *timer) Stop() bool {
	t.p.w.mu.Lock()
	defer t.p.w.mu.Unlock()
	return t.unset()
}

func (t *timer) unset() bool {
	if t.place < 0 {
		return false
	}
	p, last := t.p, len(t.p.timers)-1
	p.w.cancel(t.event)
	p.timers[t.place], p.timers[last].place = p.timers[last], t.place
	p.timers, t.place = p.timers[:last], -1
	return true
}

func (t *timer) schedule() {
	p := t.p
	p.w.cancel(t.event)
	if left := t.due - p.reading(); !p.dead && (p.rate > 0 || left <= 0) {
		// A real timer is always a little late.
		t.event = p.w.after(time.Duration(min(float64(max(left, 0))/max(p.rate, 0.01), 1e18))+time.Microsecond, t.fire)
	}
}

func (t *timer) fire() {
	t.unset()
	go func() {
		t.p.w.locked(t.p.awake)
		t.f()
	}()
}
