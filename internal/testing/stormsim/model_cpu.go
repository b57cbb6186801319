package stormsim

import (
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A model of Linux's scheduler and of Go's. Processes share their machine's cores evenly, in slices. A process runs its tasks
// in order, on as many cores as it gets, and those of timers first. A task runs at once and is charged as it goes, and
// what it sends leaves when the CPU so far would have passed.
//
// It leaves out locks, caches and steal.
const (
	kernelSlice = 4 * time.Millisecond
	// A goroutine that has more to do keeps its thread for goSlice.
	goSlice = 10 * time.Millisecond
	// No task is interrupted, so one that has taken longTask should resume in another.
	longTask = time.Millisecond
	// Short tasks are run together for this long, which spares the loop.
	leastTurn = 50 * time.Microsecond
	// A process spends one part in collectorShare on its garbage.
	collectorShare = 20
)

type machine struct {
	*world
	cores, busy int
	slowdown    float64
	processes   []*process
	floor       time.Duration // the share of the latest process that was picked
}

type core struct {
	*machine
	process *process
	until   time.Duration
	step    func()
}

type process struct {
	*world
	machine      *machine
	meter        Counter // of its CPU
	paused, dead bool

	first, rest fifo[func()]
	share       time.Duration // the CPU that it has had, as far as fairness remembers
	spent       time.Duration // in the present turn
	streak      time.Duration // since it last took a task from rest
	collectIn   time.Duration // the CPU until the next burst of the collector
	reading     clock.Instant // the latest of its clock

	pipes, written []*pipe // all from it, and those that the present task has written to
}

func (m *machine) newProcess(meter Counter) *process {
	p := &process{world: m.world, machine: m, meter: meter}
	m.processes = append(m.processes, p)
	return p
}

func (p *process) runnable() bool { return !p.paused && !p.dead && p.first.len()+p.rest.len() > 0 }

// spawn stands for a goroutine that becomes ready.
func (p *process) spawn(task func()) { p.enqueue(&p.rest, task) }

// resume stands for a goroutine that goes on, or that hands its thread to another.
func (p *process) resume(task func()) {
	if p.streak < goSlice {
		p.follow(&p.first, task)
	} else {
		p.follow(&p.rest, task)
	}
}

// follow keeps other cores from beginning a task before the present one's time has passed.
func (p *process) follow(q *fifo[func()], task func()) {
	if p.machine.cores == 1 {
		p.enqueue(q, task)
	} else {
		p.at(p.time(), func() { p.enqueue(q, task) })
	}
}

// collect takes one of the process's threads for so long.
func (p *process) collect(left time.Duration) {
	p.follow(&p.first, func() {
		if p.charge(min(left, longTask)); left > longTask {
			p.collect(left - longTask)
		}
	})
}

// around draws from an exponential distribution.
func (w *world) around(mean time.Duration) time.Duration {
	return time.Duration(w.rand.ExpFloat64() * float64(mean))
}

func (p *process) enqueue(q *fifo[func()], task func()) {
	if !p.dead {
		q.push(task)
		p.wake()
	}
}

func (p *process) wake() {
	m := p.machine
	if p.share = max(p.share, m.floor-kernelSlice); m.busy < m.cores && p.runnable() {
		m.busy++
		c := &core{machine: m}
		c.step = c.run
		p.at(p.time(), c.step)
	}
}

func (m *machine) pick() (next *process) {
	for _, p := range m.processes {
		if p.runnable() && (next == nil || p.share < next.share) {
			next = p
		}
	}
	if next != nil {
		m.floor = max(m.floor, next.share)
	}
	return next
}

func (c *core) run() {
	p := c.process
	if p == nil || !p.runnable() || c.now >= c.until {
		p, c.until = c.pick(), c.now+kernelSlice
	}
	if p == nil || c.busy > c.cores {
		c.busy--
		return
	}
	if p != c.process {
		c.process = p
		p.charge(c.costs.Switch)
	}
	for more := true; more; more = p.runnable() && p.spent < leastTurn {
		p.runTask()
	}
	if p.collectIn -= p.spent; p.collectIn < 0 && c.costs.Collection > 0 {
		p.collectIn = p.around(time.Duration(collectorShare * c.slowdown * float64(c.costs.Collection)))
		p.collect(p.around(c.costs.Collection))
	}
	c.after(p.spent, c.step)
	c.add(p.meter, int(p.spent))
	p.share, p.spent = p.share+p.spent, 0
}

func (p *process) runTask() {
	if p.first.len() > 0 {
		p.first.pop()()
	} else {
		p.streak = 0
		p.rest.pop()()
	}
	for _, out := range p.written {
		out.flush()
	}
	p.written = p.written[:0]
}

func (p *process) charge(cost time.Duration) {
	cost = time.Duration(float64(cost) * p.machine.slowdown)
	p.spent, p.streak = p.spent+cost, p.streak+cost
}

// time includes what the present turn has spent.
func (p *process) time() time.Duration { return p.now + p.spent }

// Now always moves, as a real clock does. Consensus would otherwise take it for frozen.
func (p *process) Now() clock.Instant {
	p.reading = max(p.reading+1, instant(p.time()))
	return p.reading
}

func (p *process) Boot() clock.Instant { return p.Now() }
func (p *process) Steady() clock.Clock { return p }

func (p *process) AfterFunc(d time.Duration, f func()) clock.Timer {
	t := &timer{plan: p.wakeAfter, fire: f}
	t.Reset(d)
	return t
}

func (p *process) wakeAfter(d time.Duration, task func()) {
	p.at(p.time()+d, func() { p.enqueue(&p.first, task) })
}

// spawnAfter stands for a wait in the kernel, after which a goroutine queues like any other.
func (p *process) spawnAfter(d time.Duration, task func()) {
	p.at(p.time()+d, func() { p.spawn(task) })
}

// every stands for clock.Every.
func (p *process) every(d time.Duration, task func()) {
	var again func()
	again = func() {
		task()
		p.wakeAfter(d, again)
	}
	p.wakeAfter(time.Duration(p.rand.Int64N(int64(d))), again)
}
