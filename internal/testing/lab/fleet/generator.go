package fleet

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/prefetch"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

const (
	// An append ends with the event that takes it to either of these.
	batchBytes, batchEvents = 128 << 10, 4096
	// backlogWindow is how many bytes of backlog a machine keeps unanswered. It is a small part of a
	// connection's window, so that the shards that are up to date do not queue behind the others.
	backlogWindow = 512 << 10
	// grantsAtOnce keeps a mass takeover from holding up the events that are due.
	grantsAtOnce = 512
)

// gate holds the shards that the client has turned away, until it says that it has room.
type gate struct {
	open    atomic.Bool // set by hooks, and cleared by the generator before it tries again
	waiting queue
	listed  bool // in generator.gates
}

// generator hands a machine's events to the client when they are due, whatever became of earlier
// ones. A holding with events left is in one of four places: the wheel, if none of them is due;
// behind, if more are due than one append takes; a gate; or fresh.
type generator struct {
	*machine
	pace    time.Duration
	wheel   *wheel
	fresh   []*holding // just granted
	due     []*holding // during offerDue
	behind  queue
	gates   []*gate
	sampler sampler

	lag     record.Histogram
	flushed record.Time
	// woken says that the machine has just slept through a whole lease. What it now sends late is
	// another worker's by now, and part of no wait.
	woken bool

	// The append being built.
	data, cursor []byte
	ends         []int // of each event in data
	dues         []time.Duration
	events       [][]byte
}

func newGenerator(m *machine) *generator {
	pace := paceOf(cmp.Or(m.HostMachines, m.Scenario.Fleet.Machines), cmp.Or(m.HostCores, runtime.NumCPU()))
	if m.lone() {
		pace = lonePace
	}
	return &generator{machine: m, pace: pace, wheel: newWheel(pace), sampler: newSampler(m)}
}

func (g *generator) run(ctx context.Context) {
	nap := newNap()
	defer nap.close()
	timer := time.NewTimer(0)
	defer timer.Stop()
	defer g.flush()
	defer g.passed.Store(0)
	for ctx.Err() == nil {
		start := record.Now()
		g.woken = g.overslept(start)
		if g.port != nil {
			g.port.receive()
		}
		now := g.elapsed(record.Now())
		held := g.held.Load() // read first: each lease that it counts is then in busy, or needs nothing

		g.sampler.sample(start)
		g.reopen(now)
		g.offerDue(now)
		g.admit(now)
		g.catchUp(now)
		if g.port != nil {
			g.port.send()
			// A pass takes a third of the pace. What has come or fallen due meanwhile need not wait for the rest.
			g.port.receive()
			g.offerDue(g.elapsed(record.Now()))
			g.port.send()
		}
		g.passed.Store(int64(start))

		waiting := len(g.fresh) + g.behind.length
		for _, gate := range g.gates {
			waiting += gate.waiting.length
		}
		g.record.SetStatus(start, held, g.confirmed.Load(), int64(waiting)+g.unanswered.Load())
		if start.Sub(g.flushed) > time.Second {
			g.flush()
		}
		wait, idle := g.pace, min(idlePaces*g.pace, maxPace)
		switch {
		case len(g.fresh) > 0:
			continue
		case g.lone():
			g.sleepAlone(ctx, timer, now, record.Now().Sub(start))
			continue
		case g.behind.length > 0:
			wait = min(wait, catchUpPace)
		case waiting > 0, g.port != nil:
		case now < 0:
			wait = idle
		default:
			wait = max(wait, g.wheel.idle(now, idle))
		}
		if left := start.Add(wait).Sub(record.Now()); g.port != nil && g.Injector == nil { // whose delays need their timers
			nap.sleepDeeply(left)
		} else {
			nap.sleep(left)
		}
	}
}

func (g *generator) flush() {
	g.flushed = record.Now()
	if d := g.lag.Drain(record.GeneratorLag); d != nil {
		g.record.Note(g.flushed, record.Note{Durations: d})
	}
}

func (g *generator) offerDue(now time.Duration) {
	g.wheel.expire(now, func(h *holding) {
		g.due = append(g.due, h)
		prefetch.Of(h.lease).Fetch()
		prefetch.Of(h.worker).Fetch()
	})
	inTurn(len(g.due), func(i int) *connection { return g.due[i].worker.conn }, func(i int) { g.offer(g.due[i], now) })
	g.due = g.due[:0]
}

// admit starts on new leases.
func (g *generator) admit(now time.Duration) {
	g.mu.Lock()
	g.fresh, g.granted = append(g.fresh, g.granted...), nil
	g.mu.Unlock()
	n := min(len(g.fresh), grantsAtOnce)
	for _, h := range g.fresh[:n] {
		g.offer(h, now)
	}
	if g.fresh = g.fresh[n:]; len(g.fresh) == 0 {
		g.fresh = nil
	}
}

// reopen offers the events of the shards at each open gate, until the client turns one away again.
func (g *generator) reopen(now time.Duration) {
	for _, gate := range g.gates {
		if !gate.open.Swap(false) {
			continue
		}
		waiting := gate.waiting
		gate.waiting = queue{}
		for waiting.length > 0 && gate.waiting.length == 0 {
			g.offer(waiting.pop(), now)
		}
		if gate.waiting.length > 0 {
			waiting.push(gate.waiting.pop())
		}
		gate.waiting = waiting
	}
	g.gates = slices.DeleteFunc(g.gates, func(gate *gate) bool {
		gate.listed = gate.waiting.length > 0
		return !gate.listed
	})
}

func (g *generator) hold(h *holding, at *gate) {
	h.timely = false
	at.waiting.push(h)
	if !at.listed {
		at.listed = true
		g.gates = append(g.gates, at)
	}
}

// catchUp gives each shard that is behind one more append, as far as backlogWindow allows. A shard
// that is losing ground gets one regardless, or the window would cap the load that is offered.
func (g *generator) catchUp(now time.Duration) {
	var passed queue
	for range g.behind.length {
		h := g.behind.pop()
		if g.backlog.Load() < backlogWindow || h.losesGround(now) {
			g.offer(h, now)
		} else {
			passed.push(h)
		}
	}
	for g.behind.length > 0 {
		passed.push(g.behind.pop())
	}
	g.behind = passed
}

// losesGround reports whether a shard's oldest due event has waited longer than h.age.
func (h *holding) losesGround(now time.Duration) bool {
	return h.age > 0 && h.stream.Due != source.Preloaded && now-h.stream.Due > h.age
}

// offer makes one append of a shard's due events, if it has any, and puts it where it belongs next. It makes as many
// as it takes for the shard to keep its place, or the length of a pass would cap a hot shard's rate.
func (g *generator) offer(h *holding, now time.Duration) {
	for more := h.stream.Due <= now; more; more = h.stream.Due <= now && (h.timely || h.losesGround(now)) {
		if !g.send(h, now) {
			return
		}
	}
	switch {
	case h.stream.Due == source.Never:
	case h.stream.Due > now:
		h.timely, h.age = true, 0
		g.wheel.add(h)
	default:
		if age := max(now-h.stream.Due, 1); h.age == 0 || age < h.age {
			h.age = age
		}
		h.timely = false
		g.behind.push(h)
	}
}

// send returns false if the holding now waits at a gate, or its lease is over. It does not ask
// whether the lease is held: a worker that wakes from a pause tries its late writes.
func (g *generator) send(h *holding, now time.Duration) bool {
	w := h.worker
	for _, gate := range [...]*gate{&w.suspended, &w.conn.full} {
		if gate.waiting.length > 0 {
			g.hold(h, gate)
			return false
		}
	}
	after := g.build(h.stream, now)
	backlog := 0
	if h.age > 0 && !h.losesGround(now) {
		backlog = len(g.data)
	}
	err := h.lease.TrySend(tag(h.id, backlog), g.cursor, g.events...)
	switch {
	case err == nil:
	case errors.Is(err, driftproof.ErrWindowFull):
		g.hold(h, &w.conn.full)
		return false
	case errors.Is(err, driftproof.ErrSuspended):
		g.hold(h, &w.suspended)
		return false
	case errors.Is(err, driftproof.ErrInvalid):
		g.record.Violation("the client refused a valid append: %v", err)
		return false
	default:
		return false
	}
	g.unanswered.Add(1)
	if backlog > 0 {
		g.backlog.Add(int64(backlog))
	}
	if h.timely && !g.woken {
		handed := g.elapsed(record.Now())
		for _, due := range g.dues {
			if g.source.Timed(due) {
				g.lag.Add(handed - due)
			}
		}
	}
	h.stream = after
	return true
}

// build prepares an append of the stream's due events, and returns the stream as it is after them.
func (g *generator) build(st source.Stream, now time.Duration) source.Stream {
	g.data, g.ends, g.dues, g.events = g.data[:0], g.ends[:0], g.dues[:0], g.events[:0]
	for st.Due <= now && len(g.data) < batchBytes && len(g.ends) < batchEvents {
		g.data = g.source.AppendPayload(g.data, st.Shard, st.N)
		g.ends, g.dues = append(g.ends, len(g.data)), append(g.dues, st.Due)
		g.source.Advance(&st)
	}
	start := 0
	for _, end := range g.ends {
		g.events = append(g.events, g.data[start:end])
		start = end
	}
	g.cursor = st.AppendCursor(g.cursor[:0])
	return st
}
