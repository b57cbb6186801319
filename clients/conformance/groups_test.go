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

func aPositionIsSavedOnlyAfterItsPage(w *world) {
	w.must(w.client.Admin().PutGroup(w.ctx, driftproof.Group{Name: "billing", Prefix: "dock", Shares: 1}))
	lease, err := w.client.Acquire(w.ctx, "dock")
	w.must(err)
	consume := func(event string, c command, want string) {
		_, err := lease.Append(nil, []byte(event))
		w.must(err)
		d := w.driver(longLease)
		c.Op, c.Pool = "consume", "billing"
		consuming := d.start(c)
		w.await("a page is handled", func() bool { return len(d.consumed()) > 0 })
		d.stopWork(consuming)
		w.equal("the events", d.consumed(), want)
	}
	consume("a", command{Fail: 2}, "[dock 1 a]")
	afterFirst := w.describe("billing/0").Cursor
	consume("b", command{}, "[dock 2 b]")
	consume("c", command{Position: afterFirst}, "[dock 2 b dock 3 c]")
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
