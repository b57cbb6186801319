package stormsim

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Each worker has a client, a session and one shard of its own, or its part of a pool. Events fall due whatever the service does. Those that the
// client does not take wait in their shard's backlog, and go as one batch.
const (
	offerEvery = 500 * time.Microsecond
	// Each backlog is offered to its client again within retryEvery, and events beyond longestBacklog are shed.
	retryEvery, longestBacklog = 100 * time.Millisecond, 64
	// No path carries an event of this size.
	largeEvent = 16 << 10
	// victims is how many workers a fault strikes.
	victims  = 10
	poolName = "pool"
)

type fleet struct {
	workers []*worker
	shards  []*shard // by the number that is their name
	size    int      // once all that are planned have started
	up      int      // shards that have been granted
	rate    int
	expired uint64 // sessions, at the server that has applied most
	owed    float64
	retried int // the shard whose backlog was last offered again
	events  [longestBacklog][]byte
}

type worker struct {
	*world
	client client
	struck bool // by a fault, so that its losses and waits do not count
	grants []*grant
}

type shard struct {
	grants     []*grant // the latest last
	backlog    int
	since      time.Duration // when the first of the backlog fell due
	orphanedAt time.Duration // when its worker was struck, until it has another
}

func (w *world) makeEvents() {
	for i := range w.events {
		w.events[i] = fmt.Appendf(nil, `________{"parcel":"%016x%016x","depot":%d,"status":"in transit","note":"%s"}`,
			w.rand.Uint64(), w.rand.Uint64(), w.rand.IntN(3000), strings.Repeat("scan ", 22))
		if w.config.EventSize > 0 {
			w.events[i] = make([]byte, w.config.EventSize)
			w.scramble(w.events[i])
		}
	}
}

// scramble keeps an event from being compressed.
func (w *world) scramble(event []byte) {
	for ; len(event) >= 8; event = event[8:] {
		binary.LittleEndian.PutUint64(event, w.rand.Uint64())
	}
}

func (w *world) makePool() {
	if w.config.Pool == 0 {
		return
	}
	for range w.shardCount() {
		w.shards = append(w.shards, &shard{})
	}
	d, spec := w.doorAt[w.serverAddrs[0]], &pb.PoolSpec{Name: poolName, Shards: uint32(len(w.shards)), ByCount: true}
	d.spawn(func() { d.forward(&conn{}, &pb.Request{Body: &pb.Request_PutPool{PutPool: spec}}, func([]byte) {}) })
}

// shardCount returns how many there are once all planned workers have started.
func (w *world) shardCount() int {
	if w.config.Pool > 0 {
		return w.scaled(w.config.Pool)
	}
	return w.size
}

// grow starts workers at even times, until the fleet has that many.
func (w *world) grow(to int, over time.Duration, warm bool) {
	to = w.scaled(to)
	more := to - w.size
	for i := range more {
		w.after(over*time.Duration(i)/time.Duration(more), func() {
			k := &worker{world: w}
			var via *thinLink
			if share := w.config.ThinLink.Workers; share > 0 && w.rand.Float64() < share {
				via = w.thin
			}
			k.client = w.newClient(k, via, w.rand.Float64() >= w.config.WithoutUDP, warm)
			if w.workers = append(w.workers, k); w.config.Pool > 0 {
				k.client.join(poolName)
			} else {
				k.client.acquire(strconv.Itoa(len(w.shards)))
				w.shards = append(w.shards, &shard{})
			}
		})
	}
	w.size = max(w.size, to)
}

// offer runs in each offerEvery.
func (w *world) offer() {
	w.after(offerEvery, w.offer)
	if len(w.shards) == 0 {
		return
	}
	rate := float64(w.rate*len(w.shards)) / float64(w.shardCount()*w.config.Scale)
	for w.owed += rate * offerEvery.Seconds(); w.owed >= 1; w.owed-- {
		place := w.rand.Float64()
		if w.config.Skew != 0 {
			place = math.Pow(place, 1+w.config.Skew)
		}
		w.fallDue(w.shards[int(place*float64(len(w.shards)))])
	}
	for range len(w.shards)/int(retryEvery/offerEvery) + 1 {
		w.retried = (w.retried + 1) % len(w.shards)
		w.sendBacklog(w.shards[w.retried])
	}
}

func (w *world) fallDue(s *shard) {
	if s.orphanedAt != 0 {
		return
	}
	if w.add(Offered, 1); s.backlog == longestBacklog {
		w.add(Shed, 1)
		return
	}
	if s.backlog++; s.backlog == 1 {
		s.since = w.now
	}
	w.sendBacklog(s)
}

func (w *world) sendBacklog(s *shard) {
	if s.backlog == 0 || len(s.grants) == 0 {
		return
	}
	g, first := s.grants[len(s.grants)-1], w.rand.IntN(longestBacklog+1-s.backlog)
	binary.LittleEndian.PutUint64(w.events[first], g.nextTag())
	events := w.events[first : first+s.backlog]
	if w.config.EventSize > 0 {
		events = events[:1]
	}
	if w.config.Large > 0 && w.rand.Float64() < w.config.Large {
		events = slices.Concat([][]byte{slices.Concat(events[0], make([]byte, largeEvent))}, events[1:])
	}
	if g.lease.append(g.nextTag(), events) {
		g.pending.push(batch{dueAt: s.since, events: len(events)})
		if s.backlog -= len(events); w.config.EventSize > 0 {
			w.scramble(events[0])
		}
	}
}

// strikeWorkers has a neighbour of each victim wait for its shard.
func (w *world) strikeWorkers(strike func(client)) {
	for i := range victims {
		place := (2*i + 1) * len(w.workers) / (2 * victims)
		if place > 0 && !w.workers[place].struck && !w.workers[place-1].struck && len(w.workers[place].grants) > 0 {
			victim := w.workers[place]
			victim.struck, w.shards[place].orphanedAt, w.shards[place].backlog = true, w.now, 0
			strike(victim.client)
			w.workers[place-1].client.acquire(strconv.Itoa(place))
		}
	}
}

func (k *worker) granted(name string, id wire.ShardID, token wire.Token, l lease) *grant {
	number, _ := strconv.Atoi(strings.TrimPrefix(name, poolName+"/"))
	s := k.shards[number]
	g := k.newGrant(k, s, id, token, l)
	if len(s.grants) == 0 {
		k.add(Started, 1)
		if k.up++; k.up == k.shardCount() {
			k.report.UpAfter = k.now - k.began
		}
	}
	if s.orphanedAt != 0 && !k.struck {
		k.report.Takeovers, s.orphanedAt = append(k.report.Takeovers, k.now-s.orphanedAt), 0
	}
	s.grants, k.grants = append(s.grants, g), append(k.grants, g)
	k.checkSoleHolder(g)
	return g
}

func (k *worker) released() { k.add(Releases, 1) }

func (k *worker) lost(*grant) {
	if k.struck {
		k.report.Fenced++
	} else {
		k.add(LostLeases, 1)
	}
}

func (k *worker) suspended() {
	if !k.struck {
		k.add(Suspensions, 1)
	}
}

func (k *worker) resumed() {
	for _, g := range k.grants {
		k.checkSoleHolder(g)
	}
}

func (k *worker) answered(g *grant, tag uint64, seq wire.Seq, stored bool) {
	if b, ok := k.checkAnswer(g, tag, seq, stored); ok && stored {
		k.add(Confirmed, b.events)
		for i := 0; i < b.events && !k.struck; i++ {
			k.second.Waits.Add(k.now - b.dueAt)
		}
	}
}

// noteUnfinished adds to the report what still waits at the end.
func (w *world) noteUnfinished() {
	r := w.report
	for _, s := range w.shards {
		if s.orphanedAt != 0 {
			r.Orphans++
		} else if s.backlog > 0 {
			r.Unanswered, r.LongestUnanswered = r.Unanswered+s.backlog*w.config.Scale, max(r.LongestUnanswered, w.now-s.since)
		}
	}
	for _, g := range w.grants {
		for _, b := range g.pending.all() {
			if !g.worker.struck {
				r.Unanswered, r.LongestUnanswered = r.Unanswered+b.events*w.config.Scale, max(r.LongestUnanswered, w.now-b.dueAt)
			}
		}
	}
	if w.up < w.shardCount() {
		r.UpAfter = 0
	}
}
