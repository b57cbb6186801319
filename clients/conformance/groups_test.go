package conformance

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
)

func (d *driver) consumed() (events []string) {
	for _, page := range d.confirmations() {
		events = append(events, page.Events...)
	}
	return events
}

// dock makes a group with one share, and returns a function that appends to its stream.
func (w *world) dock() (add func(events ...string)) {
	w.must(w.client.Admin().PutGroup(w.ctx, driftproof.Group{Name: "billing", Prefix: "dock", Shares: 1}))
	lease, err := w.client.Acquire(w.ctx, "dock")
	w.must(err)
	return func(events ...string) {
		for _, event := range events {
			_, err := lease.Append(nil, []byte(event))
			w.must(err)
		}
	}
}

// consumeThrough has a new driver consume until it has handled the last of the events, which must be all that it gets.
func (w *world) consumeThrough(c command, want ...string) *driver {
	w.Helper()
	d := w.driver(longLease)
	c.Op, c.Pool = "consume", "billing"
	consuming := d.start(c)
	w.await("the last event is handled", func() bool { return slices.Contains(d.consumed(), want[len(want)-1]) })
	d.stopWork(consuming)
	w.equal("the events", d.consumed(), want)
	return d
}

func aPositionIsSavedOnlyAfterItsPage(w *world) {
	add := w.dock()
	add("a")
	w.consumeThrough(command{Fail: 2}, "dock 1 a")
	afterFirst := w.describe("billing/0").Cursor
	add("b")
	w.consumeThrough(command{}, "dock 2 b")
	add("c")
	w.consumeThrough(command{Own: true, Position: afterFirst}, "dock 2 b", "dock 3 c")
}

func anEmptyOwnPositionMeansTheBeginning(w *world) {
	add := w.dock()
	add("a")
	w.consumeThrough(command{}, "dock 1 a")
	add("b")
	w.consumeThrough(command{Own: true}, "dock 1 a", "dock 2 b")
	anEmptyOwnPositionIsRefusedAfterASeek(w, add)
}

// The position may have been dropped so that the consumer would follow the seek.
func anEmptyOwnPositionIsRefusedAfterASeek(w *world, add func(...string)) {
	w.must(w.client.Admin().Seek(w.ctx, "billing", driftproof.SeekOptions{Now: true}))
	add("c")
	w.consumeThrough(command{}, "dock 3 c") // which overwrites the seek's position
	d, before := w.driver(longLease), w.describe("billing/0").Token
	d.start(command{Op: "consume", Pool: "billing", Own: true})
	w.await("it has failed twice, or has events", func() bool { return w.describe("billing/0").Token > before+2 || len(d.consumed()) > 0 })
	w.equal("its events", d.consumed(), "[]")
	w.must(w.client.Admin().Seek(w.ctx, "billing", driftproof.SeekOptions{Start: true}))
	w.await("it has all events", func() bool { return len(d.consumed()) >= 3 })
	w.equal("its events", d.consumed(), "[dock 1 a dock 2 b dock 3 c]")
}

// A save would count as progress, and the share would stay with that consumer.
func aFailingConsumerWithItsOwnPositionSavesNothing(w *world) {
	add := w.dock()
	add("a")
	w.consumeThrough(command{}, "dock 1 a")
	before := w.describe("billing/0")
	add("b")
	w.driver(longLease).start(command{Op: "consume", Pool: "billing", Own: true, Position: before.Cursor, Fail: 1000})
	w.await("it has failed three times", func() bool { return w.describe("billing/0").Token > before.Token+3 })
	w.equal("the saved position", w.describe("billing/0").Cursor, before.Cursor)
}

// The group's position is behind, as when a consumer has died between its own commit and the save.
func aFailingConsumerBringsTheGroupToItsOwnPositionOnce(w *world) {
	add := w.dock()
	add("sound")
	own := w.positionAfterFirstEvent()
	add("bad")
	w.failFrom(own)
}

// Such a position already fixes the next event, so it needs no empty page for that.
func aFailingConsumerBringsTheGroupIntoABatch(w *world) {
	w.dock()
	lease, err := w.client.Acquire(w.ctx, "dock/2")
	w.must(err)
	_, err = lease.Append(nil, []byte("sound"), []byte("bad"))
	w.must(err)
	w.failFrom(w.positionAfterFirstEvent())
}

// positionAfterFirstEvent does not save the position.
func (w *world) positionAfterFirstEvent() (own []byte) {
	ctx, stop := context.WithCancel(w.ctx)
	defer stop()
	_ = w.client.Consume(ctx, "billing", func(s *driftproof.Share) error {
		defer stop()
		for page, err := range s.Pages(driftproof.PageOptions{}) {
			if own = page.Position; err != nil || len(page.Events) > 0 {
				return err
			}
		}
		return nil
	})
	return own
}

// failFrom has a consumer keep failing at a position of its own. A peek must show the event "bad", also after a seek.
func (w *world) failFrom(own []byte) {
	afterGrants := func(n driftproof.Token) []byte {
		from := w.describe("billing/0").Token
		w.await("the share is granted again", func() bool { return w.describe("billing/0").Token >= from+n })
		return w.describe("billing/0").Cursor
	}
	peek := func() string {
		next, err := w.client.Admin().Peek(w.ctx, "billing", 0)
		w.must(err)
		return string(next.Data)
	}
	w.driver(longLease).start(command{Op: "consume", Pool: "billing", Own: true, Position: own, Fail: 1000})
	saved := afterGrants(3)
	w.equal("the next event", peek(), "bad")
	w.equal("the saved position", afterGrants(2), saved)
	w.must(w.client.Admin().Seek(w.ctx, "billing", driftproof.SeekOptions{Start: true}))
	w.await("a peek shows the bad event again", func() bool { return peek() == "bad" })
}

func aPageBeginsOnlyWhileItsShareIsHeld(w *world) {
	add := w.dock()
	d := w.driver(longLease)
	d.start(command{Op: "consume", Pool: "billing"})
	w.await("a position is saved", func() bool { return len(w.describe("billing/0").Cursor) > 0 })
	time.Sleep(500 * time.Millisecond) // in which it asks for the next page
	d.hold(replies)
	add("a")
	w.await("the page is kept back", func() bool { return d.withholds(replies) })
	d.hold(everything)
	d.stepClock(time.Hour) // for all that it knows, another consumer has the share now
	d.hold(requests)
	time.Sleep(time.Second)
	w.equal("the events while it is not held", d.consumed(), "[]")
	d.hold(nothing)
	w.await("a page is handled", func() bool { return len(d.consumed()) > 0 })
	w.equal("the events once it is held again", d.consumed(), "[dock 1 a]")
}

// A share's whole backlog would take about two leases to handle, so a page that had all of it would outlast the recall.
func aSlowConsumerHandsOverWithNoRepeat(w *world) {
	const streams, events = 16, 300
	w.must(w.client.Admin().PutGroup(w.ctx, driftproof.Group{Name: "billing", Prefix: "dock-", Shares: 2}))
	for i := range streams {
		lease, err := w.client.Acquire(w.ctx, fmt.Sprint("dock-", i))
		w.must(err)
		_, err = lease.Append(nil, slices.Repeat([][]byte{[]byte("scan")}, events)...)
		w.must(err)
	}
	ada, bo := w.driver(longLease/5), w.driver(longLease/5)
	consume := command{Op: "consume", Pool: "billing", EventMs: 5}
	adaConsumes := ada.start(consume)
	w.await("the first has both shares", func() bool { return w.describe("billing/0").Held && w.describe("billing/1").Held })
	time.Sleep(time.Second)
	boConsumes := bo.start(consume)
	handled := func() []string { return slices.Sorted(slices.Values(append(ada.consumed(), bo.consumed()...))) }
	w.await("every event is handled", func() bool { return len(slices.Compact(handled())) == streams*events })
	ada.stopWork(adaConsumes)
	bo.stopWork(boConsumes)
	w.equal("the second had a part", len(bo.consumed()) > 0, true)
	w.equal("the count of events handled", len(handled()), streams*events)
}

func anOperatorFreesAGroup(w *world) {
	add, admin := w.dock(), w.client.Admin()
	add("a", "b", "c", "d", "e")
	w.must(admin.SkipEvent(w.ctx, "billing", "dock", 2))
	var missed []string
	for _, page := range w.consumeThrough(command{Items: 1}, "dock 1 a", "dock 3 c", "dock 4 d", "dock 5 e").confirmations() {
		w.equal("a page has at most one event", len(page.Events) <= 1, true)
		missed = append(missed, page.Missed...)
	}
	w.equal("what was missed", missed, "[dock 3]")

	add("f", "g")
	_, err := admin.Forced().Trim(w.ctx, "dock", 7)
	w.must(err)
	w.must(admin.SkipTrimmed(w.ctx, "billing", false))
	w.consumeThrough(command{}, "dock 7 g")
	add("h")
	w.must(admin.Seek(w.ctx, "billing", driftproof.SeekOptions{Start: true}))
	w.consumeThrough(command{}, "dock 7 g", "dock 8 h")
}

func aShareIsToldThatItHasCaughtUp(w *world) {
	w.must(w.client.Admin().PutGroup(w.ctx, driftproof.Group{Name: "billing", Prefix: "dock", Shares: 1}))
	d := w.driver(longLease)
	consuming := d.start(command{Op: "consume", Pool: "billing"})
	w.await("a page comes", func() bool { return len(d.confirmations()) > 0 })
	d.stopWork(consuming)
	w.equal("the pages", len(d.confirmations()), 1)
	w.equal("caught up", d.confirmations()[0].CaughtUp, true)
}

// produce appends to each of many streams until the function that it returns is called, which says how many events are stored.
func (w *world) produce(streams int) (stop func() int) {
	ctx, cancel := context.WithCancel(w.ctx)
	w.Cleanup(cancel)
	var writers errgroup.Group
	stored := make([]driftproof.Seq, streams)
	for i := range streams {
		writers.Go(func() error {
			lease, err := w.client.Acquire(w.ctx, fmt.Sprint("dock-", i))
			for ; err == nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				stored[i], err = lease.Append(nil, []byte("scan"))
			}
			return err
		})
	}
	return func() (events int) {
		cancel()
		w.must(writers.Wait())
		for _, n := range stored {
			events += int(n)
		}
		return events
	}
}

func aGroupMissesNothingThroughFaults(w *world) {
	const shares = 8
	w.must(w.client.Admin().PutGroup(w.ctx, driftproof.Group{Name: "billing", Prefix: "dock-", Shares: shares}))
	stop := w.produce(16 * shares)
	consume := command{Op: "consume", Pool: "billing"}
	drivers := w.workThroughFaults(consume, shares, wrongRates)
	total, last := stop(), w.driver(longLease)
	drivers = append(drivers, last)
	consuming := last.start(consume)
	w.await("every event is handled", func() bool {
		seen := map[string]bool{}
		for _, d := range drivers {
			for _, e := range d.consumed() {
				seen[e] = true
			}
		}
		return len(seen) == total
	})
	last.stopWork(consuming)

	var pages []reply
	for _, d := range drivers {
		pages = append(pages, d.confirmations()...)
	}
	slices.SortStableFunc(pages, func(a, b reply) int { return cmp.Or(cmp.Compare(a.Stored, b.Stored), cmp.Compare(a.Token, b.Token)) })
	// Only a token's last page may have gone unsaved, so only its events may come again.
	type progress struct {
		share               string
		token               driftproof.Token
		latest, most, saved int
	}
	streams := map[string]progress{}
	for i, page := range pages {
		saved := i+1 < len(pages) && pages[i+1].Stored == page.Stored && pages[i+1].Token == page.Token
		for _, e := range page.Events {
			var stream string
			var seq int
			_, err := fmt.Sscan(e, &stream, &seq)
			w.must(err)
			p := streams[stream]
			if cmp.Or(p.share, page.Stored) != page.Stored || seq <= p.saved || seq > p.most+1 || p.token == page.Token && seq != p.latest+1 {
				w.Fatalf("token %d of %s was given %q after %+v", page.Token, page.Stored, e, p)
			}
			if p.share, p.token, p.latest, p.most = page.Stored, page.Token, seq, max(p.most, seq); saved {
				p.saved = seq
			}
			streams[stream] = p
		}
	}
}
