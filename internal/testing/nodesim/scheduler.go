package nodesim

import (
	"bytes"
	"container/heap"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// scheduler keeps the true time, which moves on only when no goroutine of the program can run.
//
// It is not testing/synctest, where a goroutine that waits for a mutex keeps time from moving. There, a
// slow sync under a lock would hang the test.
type scheduler struct {
	// mu also guards the processes, the network and the disks' faults. Events run with it held.
	mu      sync.Mutex
	time    atomic.Int64
	queue   events
	added   uint64
	stopped atomic.Bool
	// printing says that a line of the story is being written. The runtime's counts can miss the end of that system call.
	printing atomic.Bool
}

type event struct {
	at    time.Duration
	order uint64
	place int // in the queue, or -1
	do    func()
}

type events []*event

func (q events) Len() int { return len(q) }
func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q events) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *events) Push(e any) {
	e.(*event).place = len(*q)
	*q = append(*q, e.(*event))
}

func (q *events) Pop() any {
	e := (*q)[len(*q)-1]
	*q, e.place = (*q)[:len(*q)-1], -1
	return e
}

func (s *scheduler) now() time.Duration { return time.Duration(s.time.Load()) }

// after needs s.mu, and do must not block.
func (s *scheduler) after(d time.Duration, do func()) *event {
	s.added++
	e := &event{at: s.now() + max(d, 0), order: s.added, do: do}
	heap.Push(&s.queue, e)
	return e
}

// cancel needs s.mu.
func (s *scheduler) cancel(e *event) {
	if e != nil && e.place >= 0 {
		heap.Remove(&s.queue, e.place)
	}
}

func (s *scheduler) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

// sleep waits for d of true time.
func (s *scheduler) sleep(d time.Duration) {
	woken := make(chan struct{})
	s.locked(func() { s.after(d, func() { close(woken) }) })
	<-woken
}

// run passes time until stopped is set. It takes over the program: with one thread, and with garbage collected
// only between events, the runtime's count of goroutines that could run is exact. A goroutine that stays in a
// system call, as for os/signal or a CPU profile, stops time.
func (s *scheduler) run() {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(-1)
	busy := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/not-in-go:goroutines"}}
	used := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	const spare = 64 << 20
	collectAt := uint64(spare)
	returning := false // a goroutine that comes back from a system call is in neither count for a moment
	for round := 0; !s.stopped.Load(); round++ {
		if round%256 == 0 {
			if metrics.Read(used); used[0].Value.Uint64() > collectAt {
				runtime.GC()
				metrics.Read(used)
				collectAt = used[0].Value.Uint64()*3/2 + spare
			}
		}
		runtime.Gosched()
		metrics.Read(busy)
		runnable, inCalls := busy[0].Value.Uint64() > 0, busy[1].Value.Uint64() > 0
		if returning = inCalls || returning && (runnable || anyBusy()); runnable || returning || s.printing.Load() || s.stopped.Load() {
			continue
		}
		s.mu.Lock()
		e := heap.Pop(&s.queue).(*event)
		s.time.Store(int64(e.at))
		e.do()
		s.mu.Unlock()
	}
}

// panicIfStill ends the program if virtual time stands still for two minutes of real time, as when a goroutine spins.
func (s *scheduler) panicIfStill(at time.Duration) {
	clock.System{}.AfterFunc(2*time.Minute, func() {
		if s.now() == at {
			debug.SetTraceback("all")
			panic("virtual time stands still")
		}
		s.panicIfStill(s.now())
	})
}

var stacks = make([]byte, 16<<20)

// anyBusy is a slow and exact way to tell whether another goroutine can run.
func anyBusy() bool {
	all := stacks[:runtime.Stack(stacks, true)]
	return bytes.Count(all, []byte(" [running")) > 1 || bytes.Contains(all, []byte(" [runnable")) || bytes.Contains(all, []byte(" [syscall"))
}
