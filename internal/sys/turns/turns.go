// Package turns shares a fixed number of processors among readers, so that any number of them
// leaves the rest of the machine to appends, and none can crowd out another.
package turns

import (
	"container/heap"
	"container/list"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

// MaxAside bounds the work that waits for something slow in the middle of a turn, since each may hold a page.
const MaxAside = 64

// ErrTooManyAside is the refusal past MaxAside.
var ErrTooManyAside = fmt.Errorf("%d reads are already waiting for it", MaxAside)

// Scheduler gives out turns by start-time fair queueing: the next goes to the waiting Class that has used the least time, and in
// that to the flow that has. Neither earns anything while it is idle. A flow's own turns go in order.
type Scheduler[K comparable] struct {
	clock clock.Clock
	slots int

	mu       sync.Mutex
	free     int
	renewals int // counts the calls of Renew
	aside    int
	onDisk   atomic.Int32
	now      time.Duration // the use of the class that was served last
	classes  [len(costs)]class
	flows    map[classKey[K]]*flow
	owed     time.Duration // what has been charged, and not yet rested for
	// rests has the timer of each slot that rests. askedAt is when a turn was last asked for during one.
	rests   map[*clock.Timer]struct{}
	askedAt clock.Instant
}

type classKey[K comparable] struct {
	class Class
	key   K
}

type flow struct {
	class   *class
	used    time.Duration
	turns   int       // waiting, running or aside
	waiters list.List // of waiter
	at      int       // in the heap, while it has waiters
}

// waiter is told under which renewal it has got its slot.
type waiter chan int

// New returns a Scheduler that runs so many turns at a time.
func New[K comparable](c clock.Clock, slots int) *Scheduler[K] {
	s := &Scheduler[K]{clock: c, slots: slots, free: slots, flows: map[classKey[K]]*flow{}, rests: map[*clock.Timer]struct{}{}}
	for i, cost := range costs {
		s.classes[i].cost = cost
	}
	return s
}

// Do runs work in a turn of the flow, unless ctx ends first. The work should be short, and must
// use Aside, with the context that it is given, to wait for another machine.
func (s *Scheduler[K]) Do(ctx context.Context, key K, work func(context.Context) error) error {
	return s.DoAs(ctx, Queries, key, work)
}

// DoAs is Do for work of any class.
func (s *Scheduler[K]) DoAs(ctx context.Context, c Class, name K, work func(context.Context) error) error {
	key := classKey[K]{c, name}
	s.mu.Lock()
	f := s.flows[key]
	if f == nil {
		f = &flow{class: &s.classes[c]}
		s.flows[key] = f
	}
	f.turns++
	s.mu.Unlock()
	t := &turn[K]{Scheduler: s, flow: f, nested: ctx.Value(turnInContext{}) != nil}
	if c == History || c == LateGroups {
		t.pacer = priority.NewPacer(nil)
	}
	defer func() {
		t.pause()
		s.mu.Lock()
		defer s.mu.Unlock()
		if f.turns--; f.turns == 0 {
			delete(s.flows, key)
		}
	}()
	if err := t.resume(ctx); err != nil {
		return err
	}
	return work(context.WithValue(ctx, turnInContext{}, t))
}

// Renew makes every slot free, and goes on without the turns that are running. They may never end, as on a disk that hangs.
func (s *Scheduler[K]) Renew() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.rests)
	s.free, s.renewals = s.slots, s.renewals+1
	s.grant()
}

// giveBack frees a slot, unless Renew has done so since it was taken.
func (s *Scheduler[K]) giveBack(renewal int) {
	if renewal == s.renewals {
		s.free++
		s.grant()
	}
}

// A slot rests only for so much at a time: timers are too coarse for less, and a clock that jumps must not stop the readers.
const shortestRest, longestRest = 2 * time.Millisecond, 100 * time.Millisecond

// Charge counts processor time that a turn causes outside any turn, as by encrypting its page and collecting its garbage.
// One of the turns that end next leaves its slot unused for that long.
func (s *Scheduler[K]) Charge(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.owed = min(s.owed+max(d, 0), longestRest)
}

// Spread does n pieces of a turn's work, side by side as far as slots are free. It takes none that anybody waits for,
// and between two pieces it gives way as Yield does.
func (s *Scheduler[K]) Spread(ctx context.Context, n int, piece func(i int)) {
	s.mu.Lock()
	helpers, renewal := max(min(s.free, n-1), 0), s.renewals
	s.free -= helpers
	s.mu.Unlock()
	var taken atomic.Int32
	next := func() (more bool) {
		i := int(taken.Add(1))
		if i <= n {
			piece(i - 1)
		}
		return int(taken.Load()) < n
	}
	var helping sync.WaitGroup
	for range helpers {
		helping.Go(func() {
			for next() && !s.anyWaits() {
				continue
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.giveBack(renewal)
		})
	}
	for next() {
		_ = Yield(ctx) // the pieces are all done even so
	}
	helping.Wait()
}

func (s *Scheduler[K]) anyWaits() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.nextClass(nil) != nil
}

type turnInContext struct{}

// Aside runs wait without holding a turn, if ctx has one. Only the turn's own goroutine may call it.
func Aside(ctx context.Context, wait func() error) error { return step(ctx, false, wait) }

// Away is Aside for a wait that the work expected. If the turn lies inside one of another Scheduler, that
// one bounds such waits, and MaxAside does not.
func Away(ctx context.Context, wait func() error) error { return step(ctx, true, wait) }

// maxOnDisk bounds the work that waits for the local disk without a turn. It is counted apart, so that it cannot use up MaxAside.
const maxOnDisk = 32

// ForDisk is Aside for a read of the local disk. If too many wait already, it keeps the turn, and is not refused.
func ForDisk(ctx context.Context, wait func() error) error {
	if t, ok := ctx.Value(turnInContext{}).(interface {
		waitForDisk(context.Context, func() error) error
	}); ok {
		return t.waitForDisk(ctx, wait)
	}
	return wait()
}

// Yield lets a flow that has used less time go first, if one waits. Long work calls it now and then, so that short work never waits long.
// History also offers its core to the rest of the machine, as a merge does.
func Yield(ctx context.Context) error {
	if t, ok := ctx.Value(turnInContext{}).(interface{ yield(context.Context) error }); ok {
		return t.yield(ctx)
	}
	return nil
}

// yieldBytes are about what long work goes through between two calls of Yield.
const yieldBytes = 256 << 10

func (t *turn[K]) yield(ctx context.Context) error {
	if t.pacer != nil {
		t.pacer.Worked(yieldBytes)
	}
	if t.keepsOthersWaiting() {
		return t.waitForDisk(ctx, func() error { return nil })
	}
	return nil
}

func (t *turn[K]) keepsOthersWaiting() bool {
	took := t.clock.Now().Sub(t.began)
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.flow.class
	if next := t.nextClass(own); next != nil && next.used < own.used+took*own.cost {
		return t.running
	}
	const leastTwo = 3 // of a heap are among so many
	return t.running && slices.ContainsFunc(own.waiting[:min(len(own.waiting), leastTwo)], func(f *flow) bool { return f != t.flow && f.used < t.flow.used+took })
}

// Held reports whether ctx has a turn.
func Held(ctx context.Context) bool { return ctx.Value(turnInContext{}) != nil }

func step(ctx context.Context, expected bool, wait func() error) error {
	if t, ok := ctx.Value(turnInContext{}).(interface {
		stepAside(context.Context, bool, func() error) error
	}); ok {
		return t.stepAside(ctx, expected, wait)
	}
	return wait()
}

type turn[K comparable] struct {
	*Scheduler[K]
	flow    *flow
	pacer   *priority.Pacer // of History and LateGroups
	nested  bool
	running bool
	hasRun  bool
	renewal int
	began   clock.Instant
}

func (t *turn[K]) stepAside(ctx context.Context, expected bool, wait func() error) error {
	if !expected || !t.nested {
		defer t.countAside(-1)
		if t.countAside(1) > MaxAside {
			return ErrTooManyAside
		}
	}
	return t.without(ctx, wait)
}

func (t *turn[K]) waitForDisk(ctx context.Context, wait func() error) error {
	defer t.onDisk.Add(-1)
	if t.onDisk.Add(1) > maxOnDisk || !t.running {
		return wait()
	}
	return t.without(ctx, wait)
}

func (t *turn[K]) without(ctx context.Context, wait func() error) error {
	t.pause()
	err := wait()
	if stopped := t.resume(ctx); err == nil {
		err = stopped
	}
	return err
}

func (s *Scheduler[K]) countAside(more int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.aside += more
	return s.aside
}

func (t *turn[K]) resume(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	f, granted := t.flow, make(waiter, 1)
	t.mu.Lock()
	place := f.waiters.PushBack(granted)
	if t.hasRun { // it may hold a page
		f.waiters.MoveToFront(place)
	}
	if c := f.class; f.waiters.Len() == 1 {
		c.used, f.used = max(c.used, t.now), max(f.used, c.now)
		heap.Push(&c.waiting, f)
	}
	t.checkRests()
	t.grant()
	t.mu.Unlock()
	select {
	case t.renewal = <-granted:
	case <-ctx.Done():
		t.mu.Lock()
		defer t.mu.Unlock()
		select {
		case renewal := <-granted:
			t.giveBack(renewal)
		default:
			t.remove(f, place)
		}
		return ctx.Err()
	}
	t.running, t.hasRun, t.began = true, true, t.clock.Now()
	return nil
}

func (t *turn[K]) pause() {
	if !t.running {
		return
	}
	t.running = false
	// A clock that stands still or jumps must not let one flow keep its place, or lose it for long.
	now := t.clock.Now()
	took := min(max(now.Sub(t.began), time.Microsecond), time.Second)
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.flow.class
	if c.used, t.flow.used = c.used+took*c.cost, t.flow.used+took; t.flow.waiters.Len() > 0 {
		heap.Fix(&c.waiting, t.flow.at)
	}
	if t.owed < shortestRest || t.renewal != t.renewals || now == t.began { // a clock that stands still would never end the rest
		t.giveBack(t.renewal)
		return
	}
	rest := new(clock.Timer)
	t.rests[rest], *rest = struct{}{}, t.clock.AfterFunc(t.owed, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.endRest(rest)
	})
	t.owed = 0
}

func (s *Scheduler[K]) endRest(rest *clock.Timer) {
	if _, resting := s.rests[rest]; resting {
		delete(s.rests, rest)
		(*rest).Stop()
		s.free++
		s.grant()
	}
}

// checkRests ends them all if the clock has stopped since they began.
func (s *Scheduler[K]) checkRests() {
	if len(s.rests) == 0 {
		return
	}
	last := s.askedAt
	if s.askedAt = s.clock.Now(); s.askedAt == last {
		for rest := range s.rests {
			s.endRest(rest)
		}
	}
}

func (s *Scheduler[K]) grant() {
	for ; s.free > 0; s.free-- {
		c := s.nextClass(nil)
		if c == nil {
			return
		}
		f := c.waiting[0]
		s.now, c.now = max(s.now, c.used), max(c.now, f.used)
		s.remove(f, f.waiters.Front()) <- s.renewals
	}
}

// nextClass returns the waiting one that has used the least time, or nil.
func (s *Scheduler[K]) nextClass(except *class) (next *class) {
	for i := range s.classes {
		if c := &s.classes[i]; c != except && len(c.waiting) > 0 && (next == nil || c.used < next.used) {
			next = c
		}
	}
	return next
}

func (s *Scheduler[K]) remove(f *flow, place *list.Element) waiter {
	granted := f.waiters.Remove(place).(waiter)
	if f.waiters.Len() == 0 {
		heap.Remove(&f.class.waiting, f.at)
	}
	return granted
}

type flowHeap []*flow

func (h flowHeap) Len() int           { return len(h) }
func (h flowHeap) Less(i, j int) bool { return h[i].used < h[j].used }

func (h flowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].at, h[j].at = i, j
}

func (h *flowHeap) Push(f any) {
	f.(*flow).at = len(*h)
	*h = append(*h, f.(*flow))
}

func (h *flowHeap) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return f
}
