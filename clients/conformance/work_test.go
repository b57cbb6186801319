package conformance

import (
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
)

func (w *world) pool(shards, block int) {
	w.must(w.client.Admin().PutPool(w.ctx, driftproof.Pool{Name: "scans", Shards: shards, Block: block}))
}

func (d *driver) stopWork(working call) {
	d.world.Helper()
	d.do(command{Op: "stop"})
	working.succeeds()
}

// awaitProgress returns once the driver's handlers have been told of new events in so many shards.
func (d *driver) awaitProgress(shards int) {
	d.world.Helper()
	before := len(d.confirmations())
	d.world.await(fmt.Sprint("a worker stores to ", shards, " shards"), func() bool {
		seen := map[string]bool{}
		for _, r := range d.confirmations()[before:] {
			seen[r.Stored] = true
		}
		return len(seen) >= shards
	})
}

func aFailingHandlerIsRunAgain(w *world) {
	w.pool(1, 1)
	d := w.driver(longLease)
	d.start(command{Op: "work", Pool: "missing"}).fails("not_found")
	working := d.start(command{Op: "work", Pool: "scans", Items: 2, Fail: 3})
	w.await("the items are stored", func() bool { return len(d.confirmations()) > 0 })
	d.stopWork(working)
	w.equal("held after the stop", w.describe("scans/0").Held, false)
	w.equal("the stream", w.text("scans/0"), "[scan 1 scan 2]")
}

// A stop gives up only after a whole lease with no renewal. Here the lease is suspended just as the stop's first lease ends.
func aShortSuspensionDoesNotCutAStopShort(w *world) {
	const lease = longLease / 2
	w.pool(1, 1)
	d := w.driver(lease)
	working := d.start(command{Op: "work", Pool: "scans", Items: 1, LingerMs: (lease + time.Second).Milliseconds()})
	w.await("the item is stored", func() bool { return len(d.confirmations()) > 0 })
	d.do(command{Op: "stop"})
	time.Sleep(lease - time.Second)
	d.hold(everything)
	d.stepClock(time.Minute)
	time.Sleep(2 * time.Second)
	d.hold(nothing)
	working.succeeds()
	w.equal("held after the stop", w.describe("scans/0").Held, false)
}

func aRetiredPoolTurnsItsWorkersAway(w *world) {
	w.pool(1, 1)
	working := w.driver(longLease).start(command{Op: "work", Pool: "scans"})
	w.await("it has the shard", func() bool { return w.describe("scans/0").Held })
	w.must(w.client.Admin().RetirePool(w.ctx, "scans"))
	working.fails("not_found")
	w.must(w.client.Admin().DeletePool(w.ctx, "scans"))
}

func aStuckHandlerGivesUpItsShard(w *world) {
	w.pool(1, 1)
	stuck, next := w.driver(shortLease), w.driver(longLease)
	working := stuck.start(command{Op: "work", Pool: "scans", Items: 1, LingerMs: time.Hour.Milliseconds()})
	w.await("the item is stored", func() bool { return len(stuck.confirmations()) > 0 })
	stuck.do(command{Op: "stop"})
	next.start(command{Op: "work", Pool: "scans", Items: 2})
	w.await("another worker goes on", func() bool { return len(next.confirmations()) > 0 })
	w.equal("the stream", w.text("scans/0"), "[scan 1 scan 2]")
	w.equal("work has returned before its handler", len(working.replied) > 0, false)
}

// This is a worker that cannot reach its source, and whose handlers time out.
func aWorkerThatFailsSlowlyLosesItsShards(w *world) {
	const shards = 4
	w.pool(shards, 1)
	w.driver(longLease).start(command{Op: "work", Pool: "scans", Fail: math.MaxInt32, LingerMs: 11_000})
	w.await("it has the shards", func() bool { return w.describe("scans/0").Held })
	healthy := w.driver(longLease)
	healthy.start(command{Op: "work", Pool: "scans", Items: 1})
	w.await("the other worker has stored to every shard", func() bool { return len(healthy.confirmations()) == shards })
}

// Datagrams may keep the session of a worker that has no connection, but it could not take a dead worker's shards.
func aWorkerWithOnlyUDPIsDealtNothing(w *world) {
	const shards = 6
	w.pool(shards, 1)
	work := command{Op: "work", Pool: "scans", Items: math.MaxInt32}
	dead, cutOff, healthy := w.driver(shortLease), w.driver(shortLease), w.driver(shortLease)
	cutOff.relayDatagrams(w.cluster.Servers())
	for _, d := range []*driver{dead, cutOff, healthy} {
		d.start(work)
		d.awaitProgress(shards / 3)
	}
	w.await("the shards are spread", func() bool { return len(w.shardsOf(dead)) == shards/3 && len(w.shardsOf(cutOff)) == shards/3 })
	orphans := w.shardsOf(dead)
	cutOff.hold(everything)
	dead.Kill()
	w.await("the healthy worker has the dead one's shards", func() bool {
		for shard := range w.shardsOf(cutOff) {
			w.equal(shard+" went to the worker that is cut off", orphans[shard], false)
		}
		taken := w.shardsOf(healthy)
		return !slices.ContainsFunc(slices.Collect(maps.Keys(orphans)), func(shard string) bool { return !taken[shard] })
	})
}

func aWorkerWhoseLargePacketsAreLostGivesWay(w *world) {
	const shards = 2
	w.pool(shards, 1)
	work := command{Op: "work", Pool: "scans", Items: math.MaxInt32, Size: 2000}
	narrow := w.driver(shortLease)
	narrow.start(work)
	narrow.awaitProgress(shards)
	narrow.mtu.Store(1400)
	w.await("the narrow worker has lost its shards", func() bool { return len(w.shardsOf(narrow)) == 0 })
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(50 * time.Millisecond) {
		w.equal("shards that it was dealt again", len(w.shardsOf(narrow)), 0)
	}
	w.await("its log names the cause", func() bool {
		text, err := os.ReadFile(narrow.log)
		w.must(err)
		return strings.Contains(string(text), "check the network's MTU")
	})

	before := len(narrow.confirmations())
	narrow.mtu.Store(0)
	narrow.reset()
	w.await("it stores again", func() bool { return len(narrow.confirmations()) > before })
}

// shardsOf returns the shards that the service has given to a driver. A worker's name ends with its process id.
func (w *world) shardsOf(d *driver) map[string]bool {
	shards := map[string]bool{}
	for info, err := range w.client.Shards(w.ctx, "scans") {
		if w.must(err); info.Held && strings.HasSuffix(info.Worker, fmt.Sprint(":", d.PID())) {
			shards[info.Shard] = true
		}
	}
	return shards
}

func aBlockIsHandedOverWithNoRevoke(w *world) {
	const block = 4096
	w.pool(2*block, block)
	ada, bo := w.driver(longLease/3), w.driver(longLease/3)
	ada.delay.Store(int64(5 * time.Millisecond)) // so a call for each release would take two leases
	work := command{Op: "work", Pool: "scans", Items: 1}
	working := ada.start(work)
	w.await("the first worker has stored to every shard", func() bool { return len(ada.confirmations()) == 2*block })
	work.Items = 2
	bo.start(work)
	w.await("the second has one block", func() bool { return len(bo.confirmations()) == block })
	ada.stopWork(working)
	w.await("the second has both", func() bool { return len(bo.confirmations()) == 2*block })

	w.equal("revokes", w.metric(w.cluster.Leader(), "driftproof_revokes_total"), "0")
}

// The handler returns at the recall, and its release waits.
func aRecallWaitsForLateAnswers(w *world) { w.recallBehindASlowLink(math.MaxInt32) }

// The handler has sent its last item, and cannot see the recall before its own flush returns.
func aRecallWaitsForAHandlerThatIsFlushing(w *world) { w.recallBehindASlowLink(4) }

// recallBehindASlowLink recalls a shard whose worker has sent appends that its link needs two lease times for.
func (w *world) recallBehindASlowLink(items int) {
	const size = 800_000
	w.pool(1, 1)
	d := w.driver(shortLease)
	d.relayDatagrams(w.cluster.Servers())
	d.rate.Store(4 * size / int64(2*shortLease/time.Second))
	d.start(command{Op: "work", Pool: "scans", Items: items, Size: size})
	w.await("the appends are on their way", func() bool { return d.sent.Load() > size/4 })
	w.must(w.client.Admin().PausePool(w.ctx, "scans"))
	w.await("the shard is free", func() bool { return !w.describe("scans/0").Held })
	w.equal("revokes", w.metric(w.cluster.Leader(), "driftproof_revokes_total"), "0")
	w.equal("all that was sent is stored", w.describe("scans/0").Next > 4, true)
}

// workThroughFaults has three drivers, each with one more variable, share the work through lost replies,
// a pause, a stopped leader, a kill and a step of a clock.
func (w *world) workThroughFaults(work command, shards int, env [3]string) []*driver {
	ada, bo, cy := w.driver(shortLease, env[0]), w.driver(shortLease, env[1]), w.driver(shortLease, env[2])
	adaWorks := ada.start(work)
	ada.awaitProgress(shards)
	bo.start(work)
	bo.awaitProgress(shards / 2)

	for range 3 {
		ada.hold(replies)
		w.await("a reply is kept back", func() bool { return ada.withholds(replies) })
		ada.reset()
		ada.awaitProgress(shards / 2)
	}
	w.must(ada.Signal(syscall.SIGSTOP))
	bo.awaitProgress(shards)
	leader := w.cluster.Leader()
	w.cluster.Stop(leader)
	bo.awaitProgress(shards)
	w.cluster.Start(leader)
	w.must(ada.Signal(syscall.SIGCONT))
	bo.Kill()
	ada.awaitProgress(shards)
	ada.stepClock(-shortLease)
	cyWorks := cy.start(work)
	cy.awaitProgress(shards / 2)
	ada.stopWork(adaWorks)
	cy.awaitProgress(shards)
	cy.stopWork(cyWorks)
	return []*driver{ada, bo, cy}
}

func workStoresEachItemOnceThroughFaults(w *world) {
	const shards, right = 8, "DRIVER_CLOCK_RATE=1"
	w.pool(shards, 1)
	drivers := w.workThroughFaults(command{Op: "work", Pool: "scans", Items: math.MaxInt32}, shards, [3]string{right, right, right})

	streams := map[string][]driftproof.Event{}
	for i := range shards {
		shard := fmt.Sprint("scans/", i)
		streams[shard] = w.events(shard)
		var token driftproof.Token
		for _, e := range streams[shard] {
			if string(e.Data) != fmt.Sprint("scan ", e.Seq) || e.Token < token {
				w.Fatalf("%s holds %q as number %d, under token %d after %d", shard, e.Data, e.Seq, e.Token, token)
			}
			token = e.Token
		}
	}
	for _, d := range drivers {
		for _, r := range d.confirmations() {
			if events := streams[r.Stored]; int(r.Next) > len(events)+1 || events[r.Next-2].Token != r.Token {
				w.Fatalf("token %d of %s was told that number %d is its own and is stored, and it is not", r.Token, r.Stored, r.Next-1)
			}
		}
	}
}
