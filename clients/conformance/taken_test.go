package conformance

import (
	"fmt"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
)

// A call refuses its events or takes them. Taken events are stored once and in order, or the caller is told.

// producer starts a driver whose producer publishes to a new inbox.
func (w *world) producer(lease time.Duration, env ...string) *driver {
	w.must(w.client.Admin().PutInbox(w.ctx, driftproof.Inbox{Name: "arrivals", Partitions: 1}))
	d := w.driver(lease, env...)
	d.do(command{Op: "producer", Pool: "arrivals"})
	return d
}

// hasProduced checks that the inbox has the events from 1 to last.
func (w *world) hasProduced(last int) {
	w.Helper()
	events := w.text("arrivals/0")
	for i, e := range events {
		w.equal("an event", strings.TrimSpace(e), i+1)
	}
	w.equal("the number of events", len(events), last)
}

func (d *driver) awaitTaken(count int) {
	d.world.await(fmt.Sprint(count, " events are taken"), func() bool { return len(d.confirmations()) >= count })
}

// suspended starts a driver that holds "dock", and whose calls must wait until its network lets them pass.
func (w *world) suspended() *driver {
	d := w.driver(longLease)
	d.acquire("dock")
	d.hold(everything)
	d.stepClock(time.Minute)
	w.equal("held", d.holds("dock"), false)
	return d
}

func waitingAppendsKeepTheirOrder(w *world) {
	d := w.suspended()
	var calls []call
	for i, op := range []string{"send", "append", "send", "send", "append"} {
		n := fmt.Sprint(i + 1)
		calls = append(calls, d.start(command{Op: op, Shard: "dock", Cursor: n, Events: []string{n}}))
		time.Sleep(timeToBegin)
	}
	d.hold(nothing)
	for _, c := range calls {
		c.succeeds()
	}
	w.equal("the stream", w.text("dock"), "[1 2 3 4 5]")
}

func aFlushCoversASendThatWaits(w *world) {
	d := w.suspended()
	d.start(command{Op: "send", Shard: "dock", Events: []string{"a"}})
	time.Sleep(timeToBegin)
	flush := d.start(command{Op: "flush", Shard: "dock"})
	time.Sleep(timeToBegin)
	d.hold(nothing)
	w.equal("the flush", flush.succeeds().Next, 2)
}

func waitingPublishesKeepTheirOrder(w *world) {
	d := w.producer(longLease)
	d.hold(everything)
	var full []string
	for n := 1; n <= 4; n++ {
		full = append(full, fmt.Sprint(n, strings.Repeat(" ", driftproof.MaxEventBytes-1)))
	}
	var calls []call
	for _, c := range []command{{Op: "publish", Events: full}, {Op: "produce", Items: 1}, {Op: "flush_producer"}, {Op: "publish", Events: []string{"last"}}} {
		calls = append(calls, d.start(c))
		d.stepClock(0) // so it has read the command
		time.Sleep(timeToBegin)
	}
	d.hold(nothing)
	w.equal("the flush covers the send", calls[2].succeeds().Next > 5, true)
	calls[3].succeeds()
	w.equal("the calls that waited", w.text("arrivals/0")[4:], "[1 last]")
}

func aCancelledSendHasSentNothing(w *world) {
	d := w.producer(longLease)
	d.hold(everything)
	producing := d.start(command{Op: "produce", Items: 50, Size: 100_000, EventMs: 50})
	d.awaitTaken(41)
	time.Sleep(timeToBegin)
	d.hold(nothing)
	producing.succeeds()
	d.do(command{Op: "close"})
	w.hasProduced(50)
}

func aCloseStoresAllThatWasTaken(w *world) {
	d := w.producer(longLease)
	d.lag.Store(int64(20 * time.Millisecond))
	producing := d.start(command{Op: "produce", Size: 100})
	d.awaitTaken(100)
	d.do(command{Op: "close"})
	w.equal("the last send", producing.outcome().Error, "closed")
	w.hasProduced(len(d.confirmations()))
	w.equal("a later publish", d.start(command{Op: "publish", Events: []string{"late"}}).outcome().Error, "closed")
}

func aCloseWaitsWhileEventsAreStored(w *world) {
	d := w.producer(shortLease)
	d.rate.Store(200_000)
	d.do(command{Op: "produce", Items: 130, Size: 10_000})
	d.do(command{Op: "close"})
	w.hasProduced(130)
}

func aCloseWaitsForOneSlowSend(w *world) {
	d := w.producer(shortLease)
	d.rate.Store(200_000)
	d.do(command{Op: "produce", Items: 1, Size: 1_000_000})
	d.do(command{Op: "close"})
	w.hasProduced(1)
}

func aCloseGivesUpWithoutProgress(w *world) {
	d := w.producer(shortLease)
	d.hold(everything)
	d.do(command{Op: "produce", Items: 1})
	w.equal("the close fails", d.start(command{Op: "close"}).outcome().Error != "", true)
}

func aCloseGivesUpOnAStoppedSet(w *world) {
	cluster := w.twoSets()
	w.must(w.client.Admin().DrainSet(w.ctx, 0))
	addrs := "DRIFTPROOF_ADDR=" + strings.Join(cluster.Addrs(), ",")
	d, worker := w.driver(shortLease, addrs), w.driver(shortLease, addrs)
	w.pool(1, 1)
	working := worker.start(command{Op: "work", Pool: "scans", Items: 1 << 30})
	worker.awaitTaken(1)
	d.acquire("dock")
	d.append("dock", "", "a").succeeds()
	for _, n := range cluster.Storage {
		n.Kill()
	}
	d.do(command{Op: "send", Shard: "dock", Events: []string{"b"}})
	time.Sleep(timeToBegin)
	worker.do(command{Op: "stop"})
	w.equal("the close fails", d.start(command{Op: "close"}).outcome().Error != "", true)
	working.fails("unavailable")
}

func aCloseReportsLostAppends(w *world) {
	for _, when := range []string{"during", "before", "reported"} {
		d := w.driver(longLease)
		token := d.acquire(when).Token
		d.hold(everything)
		w.must(w.client.Admin().Revoke(w.ctx, when, token))
		d.do(command{Op: "send", Shard: when, Events: []string{"a"}})
		want := "lost not_stored"
		if when != "during" {
			d.hold(nothing)
			time.Sleep(timeToBegin)
		}
		if when == "reported" {
			d.start(command{Op: "flush", Shard: when}).fails(want)
			want = ""
		}
		closing := d.start(command{Op: "close"})
		time.Sleep(timeToBegin / 5)
		d.hold(nothing)
		closing.fails(want)
	}
}

func eachCloseThatWaitsGetsTheOutcome(w *world) {
	closeTwice := func(d *driver, then func()) []reply {
		first := d.start(command{Op: "close"})
		time.Sleep(timeToBegin / 5)
		second := d.start(command{Op: "close"})
		d.stepClock(0) // so it has read the command
		time.Sleep(timeToBegin)
		then()
		return []reply{first.outcome(), second.outcome()}
	}
	d := w.producer(shortLease)
	d.hold(everything)
	d.do(command{Op: "produce", Items: 1})
	for _, r := range closeTwice(d, func() {}) {
		w.equal("a close that gives up fails", r.Error != "", true)
	}

	d = w.driver(longLease)
	token := d.acquire("dock").Token
	d.hold(everything)
	w.must(w.client.Admin().Revoke(w.ctx, "dock", token))
	d.do(command{Op: "send", Shard: "dock", Events: []string{"a"}})
	for _, r := range closeTwice(d, func() { d.hold(nothing) }) {
		w.equal("a close that finds a lost append", r.Error, "lost")
	}
}

func aCloseReportsAStoppedProducer(w *world) {
	key, secret, err := w.client.Admin().CreateKey(w.ctx, driftproof.Key{Name: "gate", Role: driftproof.RoleWrite})
	w.must(err)
	d := w.producer(longLease, "DRIFTPROOF_KEY="+secret)
	d.hold(everything)
	d.do(command{Op: "produce", Items: 1})
	w.must(w.client.Admin().RevokeKey(w.ctx, key.ID))
	d.hold(nothing)
	time.Sleep(timeToBegin)
	w.equal("the close", d.start(command{Op: "close"}).outcome().Error, "unauthenticated")
}

func aHandlerMayClose(w *world) {
	w.pool(1, 1)
	d := w.producer(shortLease)
	d.lag.Store(int64(20 * time.Millisecond))
	d.do(command{Op: "work_and_close", Pool: "scans", Items: 2000})
	w.equal("the appends", len(w.text("scans/0")), 2000)
	w.equal("the publishes", len(w.text("arrivals/0")), 2000)
}
