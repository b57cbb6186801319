package conformance

import (
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
)

func namedLeasesPassInTurn(w *world) {
	ada, bo := w.driver(longLease), w.driver(longLease)
	first := ada.acquire("dock")
	w.equal("the first number", ada.append("dock", "c1", "a", "").succeeds().Seq, 1)
	bo.start(command{Op: "acquire", Shard: "dock"}).fails("busy")
	queued := bo.start(command{Op: "acquire", Shard: "dock", Wait: true})
	w.await("the second is queued", func() bool { return w.describe("dock").Waiters == 1 })

	ada.do(command{Op: "send", Shard: "dock", Cursor: "c2", Events: []string{"b"}})
	ada.do(command{Op: "release", Shard: "dock"})
	w.equal("held after the release", ada.holds("dock"), false)
	ada.append("dock", "c3", "late").fails("released not_stored")
	second := queued.succeeds()
	w.equal("the second grant", []any{second.Token > first.Token, second.Next, second.Cursor, bo.holds("dock")}, "[true 4 c2 true]")
	w.equal("the stream", fmt.Sprintf("%q", w.text("dock")), `["a" "" "b"]`)
}

func waitersOfOneClientKeepTheirPlaces(w *world) {
	shared, other := w.driver(longLease), w.driver(longLease)
	token := shared.acquire("dock").Token
	var waiting []call
	for i, d := range []*driver{shared, shared, other, shared} {
		waiting = append(waiting, d.start(command{Op: "acquire", Shard: "dock", Wait: true}))
		w.await("the waiter is queued", func() bool { return w.describe("dock").Waiters == i+1 })
	}
	shared.start(command{Op: "acquire", Shard: "dock"}).fails("busy")
	holder := shared
	for _, next := range waiting {
		holder.do(command{Op: "release", Shard: "dock"})
		holder, token = next.driver, token+1
		w.equal("the next token", next.succeeds().Token, token)
	}
	aWaiterGetsItsPlaceOrIsRefused(w)
}

// A call that waits outside the service's queue would be overtaken. Every client has room for 64 in it.
func aWaiterGetsItsPlaceOrIsRefused(w *world) {
	const places = 64
	holder, shared := w.driver(longLease), w.driver(longLease)
	holder.acquire("gate")
	acquire := command{Op: "acquire", Shard: "gate", Wait: true}
	first := shared.start(acquire)
	w.await("the first is queued", func() bool { return w.describe("gate").Waiters == 1 })
	for range places - 1 {
		shared.start(acquire)
	}
	w.await("all are queued", func() bool { return w.describe("gate").Waiters == places })
	further := shared.start(acquire)
	w.await("one more is queued or refused", func() bool { return len(further.replied) > 0 || w.describe("gate").Waiters > places })
	if len(further.replied) > 0 {
		further.fails("busy")
	}
	holder.do(command{Op: "release", Shard: "gate"})
	first.succeeds()
}

func aWaitersSessionIsClosedWhenIdle(w *world) {
	const lease = longLease / 5
	sessions := func() int {
		status, err := w.client.Admin().Status(w.ctx)
		w.must(err)
		return int(status.Sessions)
	}
	d := w.driver(lease)
	d.acquire("dock")
	waiting := d.start(command{Op: "acquire", Shard: "dock", Wait: true})
	w.await("the waiter is queued, in a session of its own if its client needs one", func() bool { return w.describe("dock").Waiters == 1 })
	d.do(command{Op: "release", Shard: "dock"})
	waiting.succeeds()
	time.Sleep(2*lease + time.Second)
	d.append("dock", "", "a").succeeds() // it is not idle while it holds
	d.do(command{Op: "release", Shard: "dock"})
	w.await("only one session is left", func() bool { return sessions() == 1 })
}

func aReleaseAfterARevokeFreesTheShard(w *world) {
	d := w.driver(time.Hour)
	w.must(w.client.Admin().Revoke(w.ctx, "dock", d.acquire("dock").Token))
	w.await("the holder has heard of it", func() bool { return !d.holds("dock") })
	w.driver(longLease).start(command{Op: "acquire", Shard: "dock"}).fails("busy")
	d.start(command{Op: "release", Shard: "dock"}).fails("lost")
	_, err := w.client.Acquire(w.ctx, "dock")
	w.must(err)
}

func badAppendsTakeNoNumber(w *world) {
	d, largest := w.driver(longLease), strings.Repeat("x", driftproof.MaxEventBytes)
	d.start(command{Op: "acquire", Shard: "a\nb"}).fails("invalid")
	d.acquire("dock")
	d.append("dock", "c", "a").succeeds()
	for _, bad := range []call{
		d.append("dock", "", "no cursor"), d.append("dock", ""), d.append("dock", "c", largest+"x"),
		d.append("dock", strings.Repeat("c", driftproof.MaxCursorBytes+1), "a"),
		d.append("dock", "c", largest, largest, largest, largest, "x"),
		d.append("dock", "c", make([]string, driftproof.MaxAppendEvents+1)...),
	} {
		bad.fails("invalid not_stored")
	}
	w.equal("the largest append", d.append("dock", "c", largest, largest, largest, largest).succeeds().Seq, 2)
	w.equal("the longest append", d.append("dock", "c", make([]string, driftproof.MaxAppendEvents)...).succeeds().Seq, 6)
	w.equal("events read over many pages", len(d.do(command{Op: "read", Shard: "dock"}).Events), 5+driftproof.MaxAppendEvents)
}

func readsAndTheFeedResume(w *world) {
	d := w.driver(longLease)
	for _, shard := range []string{"dock", "yard"} {
		d.acquire(shard)
		d.append(shard, "", "a", "b").succeeds()
	}
	w.equal("an unwritten stream", d.do(command{Op: "read", Shard: "none"}).Events, "[]")
	w.equal("a read", d.do(command{Op: "read", Shard: "dock", From: 2}).Events, "[b]")
	page := d.do(command{Op: "feed", Prefix: "do*"})
	w.equal("the feed", page.Events, "[dock 1 a dock 2 b]")
	d.append("dock", "", "c").succeeds()
	w.equal("the resumed feed", d.do(command{Op: "feed", Prefix: "do*", Position: page.Position}).Events, "[dock 3 c]")
	_, err := w.client.Admin().Trim(w.ctx, "dock", 4)
	w.must(err)
	d.start(command{Op: "read", Shard: "dock", From: 1}).fails("trimmed")
	d.start(command{Op: "feed", Prefix: "do*", Position: page.Position}).fails("trimmed")
}

// appendUnheard returns once the service has stored an append, and the client cannot have heard so.
func (d *driver) appendUnheard(shard, cursor, event string) call {
	d.append(shard, "warm", "warm").succeeds() // so that no handshake is needed
	next := d.world.describe(shard).Next
	d.hold(replies)
	unheard := d.append(shard, cursor, event)
	d.world.await("the append is stored", func() bool { return d.world.describe(shard).Next > next })
	return unheard
}

func lostRepliesStoreOnce(w *world) {
	d := w.driver(longLease)
	d.acquire("dock")
	unheard := d.appendUnheard("dock", "c1", "a")
	d.do(command{Op: "send", Shard: "dock", Cursor: "c2", Events: []string{"b"}})
	acquiring := d.start(command{Op: "acquire", Shard: "yard"})
	w.await("the acquire is applied", func() bool { return w.describe("yard").Held })
	d.reset()
	w.equal("the append's number", unheard.succeeds().Seq, 2)
	w.equal("the flush", d.do(command{Op: "flush", Shard: "dock"}).Next, 4)
	w.equal("the stream", w.text("dock"), "[warm a b]")
	w.equal("the cursor", string(w.describe("dock").Cursor), "c2")
	w.equal("the token", acquiring.succeeds().Token, w.describe("yard").Token)
	w.equal("held", d.holds("yard"), true)
}

func aLostLeaseSettlesItsAppends(w *world) {
	d := w.driver(longLease)
	token := d.acquire("dock").Token
	stored := d.appendUnheard("dock", "c1", "stored")
	d.hold(everything)
	d.do(command{Op: "send", Shard: "dock", Cursor: "c2", Events: []string{"never arrives"}})
	w.must(w.client.Admin().Revoke(w.ctx, "dock", token))
	d.reset()
	w.equal("the stored append", stored.succeeds().Seq, 2)
	d.start(command{Op: "flush", Shard: "dock"}).fails("lost not_stored")
	w.equal("held", d.holds("dock"), false)
	w.equal("the stream", w.text("dock"), "[warm stored]")
}

// A driver starts its commands side by side, and nothing shows that an append has begun to wait.
const timeToBegin = 500 * time.Millisecond

// The append waits because the lease is suspended, so it has no number yet when the flush is called.
func aFlushCoversAnAppendThatWaits(w *world) {
	d := w.driver(longLease)
	token := d.acquire("dock").Token
	flushBehindAnAppend := func() (waiting, flush call) {
		d.hold(everything)
		d.stepClock(time.Minute)
		w.equal("held", d.holds("dock"), false)
		waiting = d.append("dock", "", "a")
		time.Sleep(timeToBegin)
		flush = d.start(command{Op: "flush", Shard: "dock"})
		time.Sleep(timeToBegin)
		return waiting, flush
	}
	waiting, flush := flushBehindAnAppend()
	d.hold(nothing)
	w.equal("the flush", flush.succeeds().Next, waiting.succeeds().Seq+1)

	waiting, flush = flushBehindAnAppend()
	w.must(w.client.Admin().Revoke(w.ctx, "dock", token))
	d.hold(nothing)
	waiting.fails("lost not_stored")
	flush.fails("lost not_stored")
	d.start(command{Op: "flush", Shard: "dock"}).fails("lost not_stored")
	w.equal("the stream", w.text("dock"), "[a]")
}

// A program may start appends, and leave it to a flush to tell how they went.
func aFlushTellsOfARefusedAppend(w *world) {
	d := w.driver(longLease)
	token := d.acquire("dock").Token
	d.append("dock", "c", "a").succeeds()
	d.append("dock", "", "no cursor").fails("invalid not_stored")
	w.must(w.client.Admin().Revoke(w.ctx, "dock", token))
	w.await("the holder has heard of it", func() bool { return !d.holds("dock") })
	w.equal("the flush", d.do(command{Op: "flush", Shard: "dock"}).Next, 2)
	d.append("dock", "c", "b").fails("lost not_stored")
	d.start(command{Op: "flush", Shard: "dock"}).fails("lost not_stored")

	d.acquire("yard")
	d.do(command{Op: "release", Shard: "yard"})
	d.append("yard", "", "late").fails("released not_stored")
	d.do(command{Op: "release", Shard: "yard"})
}

func aPausedHolderIsFenced(w *world) {
	d := w.driver(shortLease)
	d.acquire("dock")
	w.must(d.Signal(syscall.SIGSTOP))
	next, err := w.client.Acquire(w.ctx, "dock")
	w.must(err)
	_, err = next.Append([]byte("c"), []byte("new"))
	w.must(err)
	d.hold(everything) // only its clock can tell it
	held, late := d.start(command{Op: "held", Shard: "dock"}), d.append("dock", "c", "late")
	w.must(d.Signal(syscall.SIGCONT))
	w.equal("held after the pause", held.succeeds().Held, false)
	d.hold(nothing)
	late.fails("lost not_stored")
	w.must(next.Release(w.ctx))
	w.equal("the next grant", d.acquire("dock").Next, 2)
	w.equal("the stream", w.text("dock"), "[new]")
}

func aLateReplyExtendsNothing(w *world) {
	d := w.driver(shortLease)
	d.acquire("dock")
	d.hold(replies)
	w.await("the lease is suspended", func() bool { return !d.holds("dock") })
	d.hold(everything)
	d.stepClock(time.Hour) // whatever is on its way now confirms a renewal from an hour ago
	d.hold(requests)
	w.await("the replies are delivered", func() bool { return !d.withholds(replies) })
	for range 200 {
		w.equal("held", d.holds("dock"), false)
	}
}

func aClockStepSuspendsAndARenewalResumes(w *world) {
	d := w.driver(longLease / 2)
	token := d.acquire("dock").Token
	for _, step := range []time.Duration{time.Minute, -time.Minute} {
		w.await("the lease is held", func() bool { return d.holds("dock") })
		d.hold(everything)
		d.stepClock(step)
		w.equal(fmt.Sprint("held after a step of ", step), d.holds("dock"), false)
		waiting := d.append("dock", "", step.String())
		d.hold(nothing)
		waiting.succeeds()
	}
	w.equal("the token", w.describe("dock").Token, token)
	w.equal("the stream", w.text("dock"), "[1m0s -1m0s]")
}

// The sender never pauses by itself, and goes on for longer than a lease.
func aFloodKeepsItsLease(w *world) {
	d := w.driver(shortLease)
	d.acquire("dock")
	const items = 200_000
	for began, next := time.Now(), 1; time.Since(began) < 3*shortLease/2; {
		next += items
		w.equal("the flush", d.do(command{Op: "flood", Shard: "dock", Items: items, Size: 20}).Next, next)
		w.equal("the stream's end", w.describe("dock").Next, next)
	}
}

// The clock is as slow as the drift bound allows. The lease must still have stopped within its real duration.
func aSlowClockStopsInTime(w *world) {
	d := w.driver(shortLease, "DRIVER_CLOCK_RATE=0.9")
	d.acquire("dock")
	d.hold(everything)
	time.Sleep(shortLease)
	w.equal("held a whole lease after the last renewal was sent", d.holds("dock"), false)
}

func aFastClockKeepsItsLease(w *world) {
	d := w.driver(shortLease, "DRIVER_CLOCK_RATE=1.1")
	token := d.acquire("dock").Token
	for began := time.Now(); time.Since(began) < 2*shortLease; time.Sleep(shortLease / 20) {
		d.append("dock", "", "scan").succeeds()
	}
	w.equal("the token", w.describe("dock").Token, token)
}

func anOddClockIsReported(w *world) {
	w.driver(shortLease, "DRIVER_CLOCK_RATE=2").acquire("dock")
	w.await("the service has noticed", func() bool { return w.metric(w.cluster.Leader(), "driftproof_odd_clocks") == "1" })
}
