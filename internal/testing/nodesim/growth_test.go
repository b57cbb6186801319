package nodesim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

// neverCut is a window that these stories do not fill, so that their events stay unsealed.
const neverCut = 256 << 20

// passSnapshots appends until each of the servers has taken another snapshot.
func (w *world) passSnapshots(d dice, l *driftproof.Lease, servers ...*node) {
	var before [][]string
	for _, n := range servers {
		before = append(before, w.snapshotsOf(n))
	}
	for i, n := range servers {
		w.within("a snapshot of "+n.name, func() {
			for slices.Equal(before[i], w.snapshotsOf(n)) {
				w.must(w.appendSome(d, l), "appending")
			}
		})
	}
}

func (w *world) readProbe(c *driftproof.Client, l *driftproof.Lease) {
	w.within("a read of every event", func() {
		var next seq
		w.read(context.Background(), "the reader", c, probeShard, driftproof.ReadOptions{}, func(n seq) { next = n })
		w.assert(next == l.Next(), "the stream ends before %d, and not before %d", next, l.Next())
	})
}

func TestANewServerVotesOnlyOnceItHasTheEvents(t *testing.T) {
	tellWithWindows(t, neverCut, func(w *world, d dice) {
		c := w.cluster.connectTo(w.cluster.nodes[w.setup.Servers])
		admin, l := operator{w: w, p: w.observer, c: c, dice: d}, w.acquire(c, probeShard, time.Minute)
		w.passSnapshots(d, l, w.cluster.serversNow()...)
		n := admin.addServer(true)
		w.assert(!w.vote(10*time.Second, n), "%v votes, and has none of the events", n)
		w.store(d, l)
		w.starve(false, n)
		w.assert(w.vote(30*time.Second, n), "%v does not vote, though it can copy the events", n)
		var learning bool
		w.locked(func() { learning = n.learning })
		w.assert(!learning, "%v is still taken for a learner, whose runs may go", n)
		w.within("a healthy cluster", w.awaitHealth)
		w.readProbe(c, l)
	})
}

func TestALearnerThatCannotCopyGivesWayToOneThatCan(t *testing.T) {
	tellWithWindows(t, neverCut, func(w *world, d dice) {
		c := w.cluster.connectTo(w.cluster.nodes[w.setup.Servers])
		admin, l := operator{w: w, p: w.observer, c: c, dice: d}, w.acquire(c, probeShard, time.Minute)
		w.passSnapshots(d, l, w.cluster.serversNow()...)
		stuck := admin.addServer(true)
		w.within("the learner to join set 0", func() { admin.awaitStatus(func(s driftproof.Status) bool { return lists(s, stuck) }) })
		sound := admin.addServer(false)
		w.assert(w.vote(30*time.Second, sound), "%v does not vote, though it can copy the events", sound)
		w.assert(!w.vote(5*time.Second, stuck), "%v votes, and has none of the events", stuck)
		var dropped [2]bool
		w.locked(func() { dropped = [2]bool{stuck.dropped, sound.dropped} })
		w.assert(dropped == [2]bool{true, false}, "of %v and %v, these have been taken out of set 0: %v", stuck, sound, dropped)
		w.starve(false, stuck)
		w.within("a healthy cluster", w.awaitHealth)
		w.readProbe(c, l)
	})
}

// The learner is then one of set 0, whose majority it must not take away.
func TestALearnerThatDiesWhileItCopiesStopsNoSeal(t *testing.T) {
	tellWithWindows(t, neverCut, func(w *world, d dice) {
		c, servers := w.cluster.connectTo(w.cluster.nodes[w.setup.Servers]), w.cluster.serversNow()
		admin, l := operator{w: w, p: w.observer, c: c, dice: d}, w.acquire(c, probeShard, time.Minute)
		w.passSnapshots(d, l, servers...)
		n := admin.addServer(true)
		w.within("the learner to join set 0", func() { admin.awaitStatus(func(s driftproof.Status) bool { return lists(s, n) }) })
		majority := len(servers)/2 + 1
		w.keepDown(true, n)
		w.keepDown(true, servers[majority:]...)
		w.within("a backup", func() { w.insistOnBackup(d, servers[:majority]) })
	})
}

// Four of five servers are refilled from snapshots while the fifth is away, and none gets to copy the events.
func TestASnapshotDoesNotReplaceTheLastCopy(t *testing.T) {
	tellWithWindows(t, neverCut, func(w *world, d dice) {
		c := w.cluster.connectTo(w.cluster.nodes[w.setup.Servers])
		admin, l := operator{w: w, p: w.observer, c: c, dice: d}, w.acquire(c, probeShard, time.Minute)
		for len(w.cluster.serversNow()) < 5 {
			admin.addServer(false)
		}
		w.within("a healthy cluster", w.awaitHealth)
		servers := w.cluster.serversNow()
		away, others := servers[0], servers[1:]
		w.store(d, l)
		w.sleep(time.Second)
		w.keepDown(true, away)

		// Commands make the log grow, and add no event.
		for _, n := range others {
			w.within("a snapshot of "+n.name, func() {
				for before := w.snapshotsOf(n); slices.Equal(before, w.snapshotsOf(n)); {
					w.must(c.Admin().PutPool(context.Background(), driftproof.Pool{Name: pool, Shards: 1}), "making the log grow")
				}
			})
		}
		w.starve(true, others...)
		for _, n := range others {
			w.locked(func() {
				n.kill(true)
				wipe(n)
			})
			w.sleep(time.Second)
			w.assert(w.vote(time.Minute, n), "%v is not refilled", n)
		}
		before := w.snapshotsOf(away)
		w.keepDown(false, away)
		w.within("a snapshot to replace the log of "+away.name, func() {
			for slices.Equal(before, w.snapshotsOf(away)) {
				w.sleep(100 * time.Millisecond)
			}
		})
		w.sleep(time.Second)
		w.locked(func() { away.kill(true) }) // so that no cache stands in for the disk
		w.starve(false, others...)
		w.within("a healthy cluster", w.awaitHealth)
		w.readProbe(c, l)
	})
}
