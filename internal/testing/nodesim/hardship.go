package nodesim

import (
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// A hardship is one fault that is not undone until the cluster has shown that it works in spite of it. The storm's faults
// end within seconds, so they cannot tell a cluster that works around a fault from one that waits for its end.
//
// Each begins on a healthy cluster under load, and does nothing if that cluster cannot be expected to bear it.
var hardships = map[string]func(*world, dice){
	"hung disk": (*world).bearHungDisk,
	"slow door": (*world).bearSlowDoor,
	"slow node": (*world).bearSlowNode,
	"dead node": (*world).bearDeadNode,
	"full set":  (*world).bearFullSet,
	"no TCP":    (*world).bearNoTCP,
}

// spareNode returns a node whose set has a majority without it, or nil.
func (w *world) spareNode(d dice) (n *node) {
	w.locked(func() {
		if s := (storm{w, d}); len(s.victims()) > 0 {
			if nodes := s.someSet(); len(nodes) >= 3 {
				n = s.favourLeader(nodes)
			}
		}
	})
	return n
}

// bearHungDisk has every call to one disk hang, from some moment in the middle of its work.
func (w *world) bearHungDisk(d dice) {
	n := w.spareNode(d)
	if n == nil {
		return
	}
	w.notef("the disk of %v is about to hang", n)
	w.locked(func() {
		n.data.trap = &trap{pick(d, reading, reading, changing, syncing), pick(d, catalog.Dir, catalog.Dir, bundlelog.Dir, ""), d.IntN(6)}
	})
	w.sleep(2 * time.Second)
	w.workWithout(d, n)
	w.locked(func() { n.data.trap, n.data.hung = nil, false })
}

// bearSlowNode delays all that one node sends, or all of its syncs. If it leads, it must hand over.
func (w *world) bearSlowNode(d dice) {
	n := w.spareNode(d)
	if n == nil {
		return
	}
	delay := pick(d, &n.delay, &n.data.syncDelay)
	w.locked(func() { *delay = 100*time.Millisecond + 5*(w.setup.Latency+w.setup.Sync) })
	w.notef("%v is slow: what it sends by %v, and its syncs by %v", n, n.delay, n.data.syncDelay)
	w.within("a leader other than the slow "+n.name, func() {
		operator{w: w}.awaitStatus(func(s driftproof.Status) bool { return s.Leader != 0 && s.Leader != n.id })
	})
	w.workWithout(d, n)
	w.locked(func() { *delay = 0 })
}

func (w *world) bearDeadNode(d dice) {
	n := w.spareNode(d)
	if n == nil {
		return
	}
	w.locked(func() {
		n.keptDown = true
		n.kill(d.chance(0.5))
	})
	w.workWithout(d, n)
	w.locked(func() { n.keptDown = false })
}

// workWithout requires appends, reads and a backup, which needs its window sealed, of the other nodes.
func (w *world) workWithout(d dice, n *node) {
	others := slices.DeleteFunc(w.cluster.serversNow(), func(o *node) bool { return o == n })
	door := pick(d, others...)
	c := w.cluster.connectTo(door)
	defer c.Close()
	w.within("appends without "+n.name, func() { w.probe(d, c) })
	w.within("a backup without "+n.name, func() { w.insistOnBackup(d, others) })
	w.within("a read without "+n.name, func() {
		w.read(context.Background(), "a reader without "+n.name, c, pick(d, allShards...), driftproof.ReadOptions{}, nil)
	})
}

// bearSlowDoor delays all that one door sends, while a steady writer at some door keeps the sets busy.
func (w *world) bearSlowDoor(d dice) {
	o, delay := operator{w: w, dice: d}, pick(d, 100*time.Millisecond, 250*time.Millisecond)
	n := o.anyDoor()
	w.notef("all that %v sends is %v late", n, delay)
	slow, other := w.cluster.connectTo(n), w.cluster.connectTo(o.anyDoor())
	defer slow.Close()
	defer other.Close()
	ctx, stop := context.WithCancel(context.Background())
	w.spawn("the steady writer to stop", func() {
		l := w.acquire(other, busyShard, time.Minute)
		for w.observer.rest(ctx, 10*time.Millisecond) {
			w.must(w.appendSome(d, l), "appending to "+busyShard)
		}
		w.must(l.Release(context.Background()), "releasing "+busyShard)
	})
	w.locked(func() { n.delay = delay })
	w.within("appends through the slow door of "+n.name, func() {
		w.probe(d, slow)
		stop()
	})
	w.locked(func() { n.delay = 0 })
}

// bearFullSet requires that the group goes on reading, and so saving its positions, while a set of storage nodes takes no appends.
func (w *world) bearFullSet(d dice) {
	if len(w.cluster.sets) == 0 {
		return
	}
	s := pick(d, w.cluster.sets...)
	fill := func(until time.Duration) {
		for _, n := range w.cluster.nodesOf(s) {
			w.locked(func() { n.data.tightUntil = until })
		}
	}
	w.notef("the disks of set %d are nearly full", s.id)
	fill(forever)
	for range 3 {
		w.sleep(time.Second)
		w.within("the group to go on beside a full set", w.group.catchUp)
	}
	fill(0)
}

// bearNoTCP requires that datagrams alone keep a lease, even if doors restart meanwhile.
func (w *world) bearNoTCP(d dice) {
	const lease = 10 * time.Second
	ctx := context.Background()
	p, c := w.newClient("a worker with no TCP")
	defer c.Close()
	var l *driftproof.Lease
	w.within("a lease to keep by datagrams", func() { l = w.acquire(c, probeShard, lease) })
	w.sleep(lease / 2)
	w.locked(func() {
		s := storm{w, d}
		p.host.noTCP = true
		s.reset(p.host, 1)
		for _, n := range w.cluster.nodesThat((*node).isDoor) {
			if !w.setup.Sheltered && d.chance(0.9) {
				w.after(d.upTo(time.Second), func() { n.kill(d.chance(0.3)) })
			}
		}
	})
	w.sleep(lease * 3 / 2)
	w.within("datagrams alone to keep a lease", func() {
		for !l.Held() {
			w.sleep(100 * time.Millisecond)
		}
	})
	w.locked(func() { p.host.noTCP = false })
	w.within("an append once TCP is back", func() {
		w.must(w.appendSome(d, l), "appending once TCP is back")
		w.must(l.Release(ctx), "releasing once TCP is back")
	})
}

// acquire takes a shard in a session of its own.
func (w *world) acquire(c *driftproof.Client, shard string, lease time.Duration) *driftproof.Lease {
	ctx, began := context.Background(), w.ledger.now()
	s, err := w.newSession(c, driftproof.SessionConfig{Lease: lease})
	w.must(err, "opening a session")
	l, err := s.Acquire(ctx, shard)
	w.must(err, "acquiring a free shard")
	w.ledger.granted(l, began)()
	return l
}

func (w *world) probe(d dice, c *driftproof.Client) {
	l := w.acquire(c, probeShard, time.Minute)
	for range 4 {
		w.must(w.appendSome(d, l), "appending to "+probeShard)
	}
	w.must(l.Release(context.Background()), "releasing "+probeShard)
}
