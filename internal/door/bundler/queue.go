package bundler

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

// queue joins one set's core to a lock, a clock and goroutines. Packing, sending and answering happen outside the lock.
type queue struct {
	storing
	clock clock.Clock
	// movingUntil is the beat from which Moving is false.
	movingUntil atomic.Int64

	mu      priority.Mutex
	core    core
	term    uint64        // of the leader
	sending bool          // a goroutine is passing packed bundles on
	readAt  clock.Instant // the end of the last round of reading
	// If timed is set, the timer fires at wakeAt.
	timer  clock.Timer
	timed  bool
	wakeAt clock.Instant
}

func (s *Bundler) newQueue(set wire.SetID) *queue {
	q := &queue{storing: storing{bundler: s, set: set}, clock: s.cfg.Clock}
	q.pipeline = sets.NewPipeline[*bundle](s.id+uint64(set), &q.storing)
	return q
}

// take takes or refuses each offer, and returns what all credits have in common. Unless send is set, sendDue must follow.
func (q *queue) take(offers []offer, appends []Tagged, send bool) wire.Credit {
	refusal, now := q.refusal(), q.clock.Now()
	var first *bundle
	queued := q.mu.LockLow()
	if refusal == 0 {
		q.core.take(offers, appends, now)
	}
	for i := 0; refusal != 0 && i < len(offers); i++ {
		q.core.refuse(&offers[i], refusal, now)
	}
	if send {
		first = q.startAllButOne(q.clock.Now(), 0, queued)
	}
	credit := q.credit()
	q.mu.UnlockLow(queued)

	start := 0
	for i := range offers {
		o := &offers[i]
		if o.refused == wire.DiskFull || o.refused != 0 && q.diskFull.Load() {
			q.bundler.full.Add(uint64(o.end - start))
		} else if o.refused != 0 {
			q.bundler.busy.Add(uint64(o.end - start))
		}
		start = o.end
	}
	q.ship(first)
	return credit
}

// refusal says why the set takes no appends at all. A stopped set's are turned back at once, and with their own status.
// Were they kept waiting, or turned back as by a busy door, their clients would hold back the appends for other sets too.
func (q *queue) refusal() wire.Status {
	switch {
	case slices.Contains(q.bundler.layout.Load().stopped, uint32(q.set)):
		return wire.SetStopped
	case q.diskFull.Load() || q.bundler.cfg.Upstream.DiskFull():
		return wire.DiskFull
	}
	return 0
}

// credit returns what all credits have in common. It needs the lock.
func (q *queue) credit() wire.Credit {
	return wire.Credit{Set: q.set, Mark: q.core.erasure.mark}
}

// sendDue follows a round of reading. What is due before the middle of the next round goes now.
func (q *queue) sendDue() {
	queued := q.mu.LockLow()
	now := q.clock.Now()
	period := min(now.Sub(q.readAt).Abs(), RoundPeriod) // without a crowd, rounds follow each other at once
	q.readAt = now
	first := q.startAllButOne(now, period/2, queued)
	q.mu.UnlockLow(queued)
	q.ship(first)
}

// startAllButOne leaves a reader one bundle to ship, which is quicker than waking a thread. One that had to queue for the lock
// goes back to its clients instead.
func (q *queue) startAllButOne(now clock.Instant, early time.Duration, queued bool) (first *bundle) {
	if !queued {
		first, _ = q.core.due(now, early)
	}
	q.startAll(now, early)
	return first
}

// startAll gives each piece of work that is due a goroutine. It needs the lock.
func (q *queue) startAll(now clock.Instant, early time.Duration) {
	b, wait := q.core.due(now, early)
	for ; b != nil; b, wait = q.core.due(now, early) {
		q.startShipping(b)
	}
	q.wakeAfter(now, wait)
	asked, wait := q.core.dueQuestion(now, early)
	for ; asked != nil; asked, wait = q.core.dueQuestion(now, early) {
		go q.screen(asked)
	}
	q.wakeAfter(now, wait)
}

func (q *queue) startShipping(b *bundle) {
	if start := q.bundler.cfg.Go; start != nil {
		start(func() { q.ship(b) })
	} else {
		go q.ship(b)
	}
}

// wakeAfter sees to what would otherwise wait for the next append or answer, if the load has paused.
func (q *queue) wakeAfter(now clock.Instant, wait time.Duration) {
	at := now.Add(wait + timerOverdue)
	if wait <= 0 || q.timed && q.wakeAt <= at {
		return
	}
	if q.timed, q.wakeAt = true, at; q.timer != nil {
		q.timer.Reset(at.Sub(now))
		return
	}
	q.timer = q.clock.AfterFunc(at.Sub(now), func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.timed = false
		q.startAll(q.clock.Now(), 0)
	})
}

// ship packs a bundle, if there is one, and sends those whose turn has come.
func (q *queue) ship(b *bundle) {
	if b == nil {
		return
	}
	b.queue = q
	q.bundler.taken.Add(uint64(b.builder.Size()))
	q.pack(b)
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.core.packed(b); q.sending {
		return
	}
	q.sending = true
	for b = q.core.nextPacked(); b != nil; b = q.core.nextPacked() {
		q.mu.Unlock()
		if !q.send(b) {
			b.turnBack()
		}
		q.mu.Lock()
		q.startAll(q.clock.Now(), 0)
	}
	q.sending = false
}

// answer takes a status for each of a bundle's appends.
func (q *queue) answer(b *bundle, statuses []byte) {
	for i, status := range statuses {
		b.replies.acks[i].Status = wire.Status(status)
	}
	q.mu.Lock()
	now := q.clock.Now()
	if q.core.answered(b, int(q.bundler.clients.Load()), now); q.core.governor.Pause() > 0 {
		q.bundler.pacedUntil.Store(q.bundler.beats.Load() + int64(wire.LongestPause/wire.Beat))
	}
	credit := q.credit()
	q.startAll(now, 0)
	q.mu.Unlock()

	q.noteMoving()
	q.bundler.noteWait(b, now)
	b.replies.deliver(credit, now, q.bundler.isCrowded(), q.clock)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.core.recycle(b)
}

func (q *queue) holds(from Sender) bool {
	defer q.mu.UnlockLow(q.mu.LockLow())
	return from.shareIn(q.set).cost > 0
}

// follow takes the leader's word on the latest erasure, and on how far the set is behind with sealing and with merging.
func (q *queue) follow(t *pb.Topology) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.core.erasure = erasureOf(t); q.term != t.GetTerm() {
		q.term = t.GetTerm()
		q.core.governor.NewLeader()
	}
	if all := t.GetLayout().GetSets(); int(q.set) < len(all) {
		q.core.brake.setBacklog(float64(all[q.set].GetBacklog()))
	}
	if all := t.GetMergeBacklogs(); int(q.set) < len(all) { // or else a new leader has yet to ask
		q.core.brake.setMergeBacklog(all[q.set], t.GetLayout().GetWindowBytes())
	}
	q.startAll(q.clock.Now(), 0)
}

func (q *queue) trim() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.core.trim()
}
