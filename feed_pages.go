package driftproof

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
)

// This file asks for a feed's pages ahead of its reader, and confirms them.

const (
	// The next pages are fetched during the loop's body only while that is quick. It must take at most quickPage, or servers forget them.
	// The service sizes a share's page by how soon it was asked for, and lets it grow fourfold. So for a page to take no more than
	// a third of the lease, the one before must also have taken at most a lease divided by quickPagesPerLease.
	quickPage, quickPagesPerLease = 200 * time.Millisecond, 12
	// A feed that is behind unpacks up to pagesAhead pages ahead, or one for each tripPerPage that the latest confirmation or save took, since
	// it confirms and saves them together. All of a client's feeds together have up to maxEarlyPages.
	pagesAhead, maxEarlyPages = 4, 16
	tripPerPage               = 2 * time.Millisecond
	// After a claim has failed, a feed gets its payloads through a server for avoidFor. After an early page was out of date, it asks for none that long.
	avoidFor = 2 * time.Second
	// It then asks for none while each page takes over slowPage to arrive. Servers forget an early page that waits behind such pages, so each would come twice.
	// After a page that took over slowestPage, it does not wait to find that out.
	slowPage, slowestPage = time.Second, 3 * time.Second
)

// askedPage is a server's answer to a request for a page of the feed.
type askedPage struct {
	reply *pb.FeedResponse
	began clock.Instant
	// early says that it was asked for before the page before it was handled, and followed that the next page is early.
	early, followed bool
	events          int
	server          uint64 // that sent it, or else the page before it
	earlyID         uint64

	ready chan struct{} // closed once the rest is set
	page  FeedPage
	err   error
}

// After these, the page is asked for again. That meets any cause which lasts.
var (
	errUnclaimed = errors.New("a page's payloads could not be claimed")
	errOutdated  = errors.New("an early page could not be confirmed")
)

// askPage returns once it has the page's position. The events are fetched and unpacked in the background.
func (c *Client) askPage(ctx context.Context, from *pager, r *pb.FeedRequest, server uint64, refs, early, ahead bool) *askedPage {
	p := &askedPage{began: c.clock.Now(), early: early, ready: make(chan struct{})}
	reply, err := from.next(ctx, &pb.Request{Body: &pb.Request_Feed{Feed: r}, Packed: true, PackedSubjects: true, PayloadRefs: refs, Early: early, PreferServer: server}, r.WaitMs, ahead)
	p.reply, p.events, p.earlyID = reply.GetFeed(), int(reply.GetPacked().GetCount()), reply.GetPacked().GetEarlyId()
	if p.server = reply.GetPacked().GetServer(); p.server == 0 {
		p.server = server
	}
	go func() {
		defer close(p.ready)
		if p.err = err; p.err == nil {
			p.err = c.claimPayloads(ctx, reply.GetPacked())
		}
		if p.err == nil {
			p.page, p.err = feedPageOf(reply)
		}
	}()
	return p
}

// claimPayloads fills in the blocks that a page has left on storage nodes.
func (c *Client) claimPayloads(ctx context.Context, packed *pb.PackedEvents) error {
	refs := packed.GetRefs()
	if len(refs) == 0 {
		return nil
	}
	door := c.Door()
	if door == "" {
		return errUnclaimed
	}
	var claims errgroup.Group
	for i, block := range packed.GetPayloads() {
		if len(block) > 0 || len(refs) == 0 {
			continue
		}
		claim := &pb.Request{Body: &pb.Request_Claim{Claim: refs[0]}}
		refs = refs[1:]
		claims.Go(func() error {
			reply, err := c.side.Call(ctx, door, claim)
			if err != nil || len(reply.GetPacked().GetPayloads()) != 1 {
				return errUnclaimed
			}
			packed.Payloads[i] = reply.GetPacked().GetPayloads()[0]
			return nil
		})
	}
	return claims.Wait()
}

// pageRun is consecutive pages, each asked for as soon as the position of the one before is known.
type pageRun struct {
	ctx   context.Context
	pages chan *askedPage // closed after the last
	stop  func()
	// No page is asked for while the depth of them wait. taken rings when fewer may.
	trips *pageTrips
	taken wake.Bell
}

// pageTrips has the time.Durations of a feed's latest confirmation and save.
type pageTrips struct{ confirming, saving atomic.Int64 }

func (t *pageTrips) depth() int {
	trip := time.Duration(max(t.confirming.Load(), t.saving.Load()))
	return int(min(max(trip/tripPerPage, pagesAhead), maxEarlyPages-1))
}

// askPages asks for a page, and if ahead is set for those that follow, until the feed has caught up.
// If the request waits for events, it follows the one for the last page by at least pollGap. If not, it goes to the same server.
func (c *Client) askPages(ctx context.Context, from *pager, r *pb.FeedRequest, last *askedPage, ahead, refs bool) pageRun {
	ctx, cancel := context.WithCancel(ctx)
	pages := make(chan *askedPage, maxEarlyPages)
	run := pageRun{ctx: ctx, pages: pages, trips: &from.trips, taken: wake.NewBell(), stop: func() {
		cancel()
		for p := range pages {
			c.settleEarlyPage(p)
		}
	}}
	from.trips.confirming.Store(int64(from.trip))
	go func() {
		defer close(pages)
		defer from.stop()
		server := last.server
		if r.WaitMs > 0 {
			server = 0
			c.pace(ctx, last.began)
		}
		for early := false; ; early = true {
			p := c.askPage(ctx, from, r, server, refs, early, ahead)
			p.followed = ahead && p.reply != nil && !p.reply.GetCaughtUp() && ctx.Err() == nil && c.takeEarlyPage()
			if pages <- p; !p.followed {
				return
			}
			r, server = requestAfter(r, p.reply), p.server
			for len(pages) >= run.trips.depth() && ctx.Err() == nil {
				run.taken.Wait(ctx)
			}
		}
	}()
	return run
}

// nextPage brings a run's next page once it is ready. An early page is as good as one that is asked for now, or else has an error.
// Confirming it takes a round trip, and saving its position another. So it is joined with those that wait behind it, up to about so many events.
func (c *Client) nextPage(run pageRun, events int) <-chan *askedPage {
	next := make(chan *askedPage, 1)
	go func() {
		var pages []*askedPage
		var confirms errgroup.Group
		for p := range run.pages {
			c.settleEarlyPage(p)
			run.taken.Ring()
			if pages, events = append(pages, p), events-p.events; p.early && p.events > 0 {
				confirms.Go(func() error {
					if p.earlyID == 0 {
						return errOutdated
					}
					began := c.clock.Now()
					defer func() { run.trips.confirming.Store(int64(c.clock.Now().Sub(began))) }()
					_, err := c.call(run.ctx, &pb.Request{Body: &pb.Request_ConfirmPage{ConfirmPage: p.earlyID}, PreferServer: p.server}, 0)
					return err
				})
			}
			if !p.early || !p.isPlain() || p.events > events || len(run.pages) == 0 || len(pages) == cap(run.pages) {
				break
			}
		}
		if len(pages) > 0 { // or else the run was stopped
			next <- joinPages(pages, confirms.Wait() == nil)
		}
	}()
	return next
}

// isPlain reports whether the server has sent a page, and has nothing to say of missed events.
func (p *askedPage) isPlain() bool {
	return p.reply != nil && len(p.reply.GetMissed())+len(p.reply.GetSkipped()) == 0
}

// joinPages waits for consecutive pages, and returns the last with the events of all.
func joinPages(pages []*askedPage, confirmed bool) *askedPage {
	last := pages[len(pages)-1]
	var events [][]Event
	for _, p := range pages {
		<-p.ready
		events = append(events, p.page.Events)
	}
	switch failed := slices.IndexFunc(pages, func(p *askedPage) bool { return p.err != nil }); {
	case len(pages) > 1 && !last.isPlain(): // what comes before a failure or a gap must be yielded first
		last.err = errOutdated
	case failed >= 0:
		last.err = pages[failed].err
	case !confirmed:
		last.err = errOutdated
	case slices.ContainsFunc(events[:len(events)-1], func(some []Event) bool { return len(some) > 0 }):
		last.page.Events = slices.Concat(events...)
	}
	return last
}

func (c *Client) takeEarlyPage() bool {
	if c.earlyPages.Add(1) > maxEarlyPages {
		c.earlyPages.Add(-1)
		return false
	}
	return true
}

func (c *Client) settleEarlyPage(p *askedPage) {
	if p.early {
		c.earlyPages.Add(-1)
	}
}

func requestAfter(r *pb.FeedRequest, page *pb.FeedResponse) *pb.FeedRequest {
	r = proto.CloneOf(r)
	r.Position, r.FromNow, r.WaitMs = page.GetPosition(), false, 0
	return r
}
