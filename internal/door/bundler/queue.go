package bundler

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/remote"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

// Batching follows load. A bundle fills until its spacing has passed, or it is
// large enough to cost little for each event.
const (
	// LargeBundle is that size.
	LargeBundle = 256 << 10
	// No bundle goes while this much is on its way. A link to a storage node that keeps up thus never fills.
	maxInFlight = remote.LinkBacklog / 2
	// So many large bundles are compressed at once. One core packs about 300 MB/s.
	maxPacking = 4
)

// Push-back. Below CalmBytes unanswered a door takes everything. Above, a connection gets at most
// an even share of SharedBytes, so that a flood is turned back and its neighbours are not. The door
// answers Busy rather than stop reading, because renewals come in on the same connections.
//
// A connection that was turned back stays so until all that the door took from it is answered. What it
// sent behind the refused append would otherwise be written to the log, only to be found out of order.
const (
	CalmBytes   = 32 << 20
	SharedBytes = 64 << 20
	maxBytes    = 128 << 20
)

// queue packs clients' appends for one set into bundles. The bounds above hold for each queue.
type queue struct {
	storing
	clock clock.Clock

	mu            priority.Mutex
	filling       []*bundle // oldest first; only the last takes more
	inFlight      int       // bundles sent and not answered
	inFlightBytes int
	// packing are the bundles between filling and the set, oldest first. They leave in that order.
	packing  []*bundle
	timed    bool          // a timer will call sendOverdue
	sending  bool          // a goroutine is passing packed bundles on
	bytes    int           // unanswered
	readAt   clock.Instant // the end of the last round of reading
	sentAt   clock.Instant // when the last bundle was claimed
	throttle throttle
	senders  int // with unanswered bytes
	tiny     int // unanswered events that tinyEvents counts
	// free holds answered bundles. The first `unused` of them have not been taken since the last trim.
	free   []*bundle
	unused int
}

func (s *Bundler) newQueue(set wire.SetID) *queue {
	q := &queue{storing: storing{bundler: s, set: set}, clock: s.cfg.Clock}
	q.pipeline = sets.NewPipeline[*bundle](s.id+uint64(set), &q.storing)
	return q
}

// add takes the appends of one frame of the given size, or returns the status that refuses them all.
func (q *queue) add(c *Sender, appends []Tagged, size int) wire.Status {
	if q.diskFull.Load() || q.bundler.cfg.Upstream.DiskFull() {
		q.bundler.full.Add(uint64(len(appends)))
		return wire.DiskFull
	}
	if len(appends) == 0 {
		return 0
	}
	tiny := tinyEvents(appends)
	queued := q.mu.LockLow()
	defer q.mu.UnlockLow(queued)
	defer q.cutCredit(c)
	c.turnedBack = c.turnedBack && c.bytes > 0 || q.bytes >= maxBytes || q.bytes >= CalmBytes && c.bytes > SharedBytes/q.senders ||
		tiny > 0 && q.tiny >= maxTiny
	if c.turnedBack {
		q.bundler.busy.Add(uint64(len(appends)))
		return wire.Busy
	}
	if c.bytes == 0 {
		q.senders++
	}
	c.bytes += size
	q.bytes += size
	q.tiny += tiny

	var b *bundle
	for i := range appends {
		if b == nil || b.builder.Size() >= LargeBundle {
			b = q.open()
			b.spans = append(b.spans, span{from: c})
		}
		t := &appends[i]
		b.builder.Add(&t.Append, t.Coded)
		b.acks = append(b.acks, t.ack())
		b.spans[len(b.spans)-1].count++
	}
	b.spans[len(b.spans)-1].bytes, b.spans[len(b.spans)-1].tiny = size, tiny
	if !c.inRounds {
		q.sendFromReader(queued, 0)
	}
	return 0
}

// sendDue follows a round of reading. What is due before the middle of the next round goes now.
func (q *queue) sendDue() {
	queued := q.mu.LockLow()
	defer q.mu.UnlockLow(queued)
	// Without a crowd, rounds follow each other at once.
	now := q.clock.Now()
	period := min(now.Sub(q.readAt).Abs(), RoundPeriod)
	q.readAt = now
	q.sendFromReader(queued, period/2)
}

func (q *queue) sendFromReader(queued bool, early time.Duration) {
	if !queued && q.claimEarly(early) {
		q.packOne()
	}
	if q.claimEarly(early) {
		go q.packAll() // the reader goes back to its clients
	}
}

// holds reports whether any of the sender's appends await the leader's answer.
func (q *queue) holds(c *Sender) bool {
	defer q.mu.UnlockLow(q.mu.LockLow())
	return c.bytes > 0
}

// open returns a bundle that has room.
func (q *queue) open() *bundle {
	if n := len(q.filling); n > 0 && q.filling[n-1].builder.Size() < LargeBundle {
		return q.filling[n-1]
	}
	if len(q.free) == 0 {
		q.free = append(q.free, &bundle{queue: q})
	}
	n := len(q.free) - 1
	b := q.free[n]
	q.free, q.unused = slices.Delete(q.free, n, n+1), min(q.unused, n)
	b.opened, b.clearFor, b.screened = q.clock.Now(), 0, nil
	q.filling = append(q.filling, b)
	return b
}

// trim drops half of the bundles that only a backlog needed. A sync.Pool would keep them for minutes,
// since a door makes so little garbage.
func (q *queue) trim() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.free = slices.Delete(q.free, 0, q.unused/2)
	q.unused = len(q.free)
}

// claim reports whether a bundle is due to be sent and the caller is the one to do it.
func (q *queue) claim() bool { return q.claimEarly(0) }

func (q *queue) claimEarly(by time.Duration) bool {
	if len(q.packing) >= maxPacking || len(q.filling) == 0 || q.inFlightBytes >= maxInFlight {
		return false
	}
	b, now := q.filling[0], q.clock.Now()
	wait, small := q.throttle.wait(now), b.builder.Size() < LargeBundle
	if small {
		wait = max(wait, spacing(q.inFlight)-now.Sub(q.sentAt)-by)
	}
	if wait > 0 && !q.timed {
		q.timed = true
		q.clock.AfterFunc(wait+timerOverdue, q.sendOverdue)
	}
	if wait > 0 || small && len(q.packing) > 0 {
		return false
	}
	q.throttle.send(b.builder.Size())
	q.bundler.taken.Add(uint64(b.builder.Size()))
	q.filling, q.packing = slices.Delete(q.filling, 0, 1), append(q.packing, b)
	q.inFlight, q.sentAt, b.taken, b.packed = q.inFlight+1, now, false, false
	return true
}

// sendOverdue sends what would otherwise wait for an answer, if the load has paused.
func (q *queue) sendOverdue() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.timed = false; q.claim() {
		go q.packAll()
	}
}

// packOne follows a claim. It lets go of the lock while it compresses and sends.
func (q *queue) packOne() {
	b := q.packing[slices.IndexFunc(q.packing, func(b *bundle) bool { return !b.taken })]
	b.taken = true
	q.mu.Unlock()
	q.pack(b)
	q.mu.Lock()
	if b.packed, q.inFlightBytes = true, q.inFlightBytes+b.size; q.sending {
		return
	}
	for q.sending = true; len(q.packing) > 0 && q.packing[0].packed; {
		b = q.packing[0]
		q.packing = slices.Delete(q.packing, 0, 1)
		q.mu.Unlock()
		q.send(b)
		q.mu.Lock()
	}
	q.sending = false
}

func (q *queue) packAll() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for ok := true; ok; ok = q.claim() {
		if q.claim() {
			go q.packAll()
		}
		q.packOne()
	}
}

// offer is add, except that a stopped set's appends are turned back at once. Were they kept waiting, or turned
// back as by a busy door, their clients would hold back the appends for other sets too.
func (q *queue) offer(from *Sender, appends []Tagged, size int) wire.Status {
	if !slices.Contains(q.bundler.layout.Load().stopped, uint32(q.set)) {
		return q.add(from, appends, size)
	}
	if q.diskFull.Load() {
		q.bundler.full.Add(uint64(len(appends)))
	} else {
		q.bundler.busy.Add(uint64(len(appends)))
	}
	return wire.SetStopped
}
