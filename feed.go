package driftproof

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/client/private"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
)

// FeedOptions says which streams a feed delivers, and from where.
type FeedOptions struct {
	// Prefix selects streams by name. Empty selects all.
	Prefix string
	// Subject, unless it is empty, leaves out the events that have another.
	Subject string
	// Position resumes after the FeedPage that it came from, and is refused with another Prefix, Subject, Share
	// or Shares. Without one, the feed starts at the oldest event that is kept, or with FromNow at the newest.
	Position []byte
	FromNow  bool
	// Share, from 0, takes one of Shares equal parts of the streams, for consumers that work in
	// parallel. A stream always belongs to the same share. Zero Shares means one.
	Share, Shares int
	// BlockSplit resumes, as the whole feed, the position of a share that splits the streams as the first release did.
	// It is refused together with Shares.
	BlockSplit bool
	// Follow waits for new events instead of stopping once the feed has passed all that was stored when it began.
	// Without it, the last page may end inside a later batch, unless it has CaughtUp.
	Follow bool
	// SkipTrimmed goes on past events that were deleted before the feed reached them, and lists them
	// in FeedPage.Missed. Without it, the feed then ends with a *TrimmedError. Events that were
	// gone before the feed began do not count, but one that starts at the oldest while retention is deleting needs it.
	SkipTrimmed bool
	// MaxEvents, unless it is 0, bounds the events of a page, and so what a consumer repeats after a crash. Small pages take more round trips.
	MaxEvents int
}

// Missed says that a feed passed over deleted or skipped events of a stream, all with numbers below Before.
type Missed struct {
	Shard  string
	Before Seq
}

// FeedPage is one step of a feed. It may hold no events and still move the position.
type FeedPage struct {
	// Events of one stream come in order, with no gap or repeat, within and across pages.
	Events []Event
	// Missed has the only exceptions, and is empty unless SkipTrimmed is set or an operator has let a group skip events.
	Missed []Missed
	// Position is valid on any server. Save it once the page's events are handled.
	Position []byte
	// CaughtUp says that the page reached every append confirmed before it was asked for, and does not end inside a batch.
	CaughtUp bool
	// Lag is how far Position is behind.
	Lag time.Duration
}

// Feed yields the events of many streams, page by page. An error is the last thing yielded.
func (c *Client) Feed(ctx context.Context, o FeedOptions) iter.Seq2[FeedPage, error] {
	err := cmp.Or(checkPrefix(o.Prefix), CheckSubject(o.Subject), checkPageBound(o.MaxEvents))
	if err == nil && (!fitsUint32(o.Share, o.Shares) || o.Share >= max(o.Shares, 1)) {
		err = invalid(fmt.Errorf("there is no share %d of %d: shares count from 0", o.Share, o.Shares))
	}
	if err != nil {
		return iterate(func(func(FeedPage) bool) error { return err })
	}
	return c.feed(ctx, &pb.FeedRequest{Prefix: o.Prefix, Subject: o.Subject, Position: o.Position, FromNow: o.FromNow && len(o.Position) == 0,
		Part: uint32(o.Share), Parts: uint32(max(o.Shares, 1)), BlockSplit: o.BlockSplit, Limit: uint32(o.MaxEvents)}, o.Follow, o.SkipTrimmed, quickPage, nil)
}

func checkPageBound(events int) error {
	if !fitsUint32(events) {
		return invalid(fmt.Errorf("a page cannot be bounded to %d events", events))
	}
	return nil
}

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

// feed yields the page that a request asks for, and those that follow it. After each, it calls save, unless that is nil,
// while the next page is on its way.
func (c *Client) feed(ctx context.Context, first *pb.FeedRequest, follow, skipTrimmed bool, quickBody time.Duration, save func(position []byte) error) iter.Seq2[FeedPage, error] {
	return iterate(func(yield func(FeedPage) bool) error {
		r := proto.CloneOf(first) // asks for the next page to yield
		last, refsFrom, aheadFrom, quick, slow := new(askedPage), c.clock.Now(), c.clock.Now(), false, false
		var end uint64 // of the log, as the first page gave it
		from := &pager{client: c}
		run := c.askPages(ctx, from, r, last, false, true)
		defer func() { run.stop() }()
		askAgain := func() {
			run.stop()
			now := c.clock.Now()
			run = c.askPages(ctx, from, r, last, quick && !slow && now >= aheadFrom, now >= refsFrom)
		}
		for next := c.nextPage(run, 0); ; {
			asked := <-next
			switch unclaimed := errors.Is(asked.err, errUnclaimed); {
			case unclaimed || errors.Is(asked.err, errOutdated):
				if until := c.clock.Now().Add(avoidFor); unclaimed {
					refsFrom = until
				} else {
					aheadFrom, slow = until, true
				}
				askAgain()
				next = c.nextPage(run, 0)
				continue
			case asked.err != nil:
				return asked.err
			case asked.early && ctx.Err() != nil:
				return context.Cause(ctx)
			case first.GetSubject() != "" && slices.ContainsFunc(asked.page.Events, func(e Event) bool { return e.Subject == "" }):
				return errSubjectIgnored
			case asked.reply.Gap() != nil && !skipTrimmed:
				return public(asked.reply.Gap())
			}
			// A page that was asked for early may lack what was confirmed while the page before it was handled.
			caughtUp, began := asked.reply.GetCaughtUp() && !asked.early, c.clock.Now()
			waited := began.Sub(asked.began)
			slow = slow && waited > slowPage || waited > slowestPage && !asked.early && r.WaitMs == 0
			end = cmp.Or(end, asked.reply.GetEnd())
			isLast := caughtUp || end != 0 && asked.reply.GetReached() >= end
			c.turns.Pass(ctx)
			began = c.clock.Now()
			if asked.page.CaughtUp = caughtUp; !yield(asked.page) || isLast && !follow {
				return nil
			}
			took := c.clock.Now().Sub(began)
			quick, last, r = took <= quickBody, &askedPage{began: asked.began, server: asked.server}, requestAfter(r, asked.reply)
			if events := len(asked.page.Events); events > 0 && r.Group != "" && took >= 0 {
				r.NsPerEvent = uint64(took)/uint64(events) + 1
			}
			if caughtUp { // no wait may delay the news that the feed has caught up
				r.WaitMs = uint32(pollWait.Milliseconds())
			}
			if !quick || !asked.followed {
				askAgain()
			}
			room := 0 // for so many events, the body would still be quick by far
			if first.GetLimit() == 0 {
				room = len(asked.page.Events) * int(min(quickBody/2/max(took, 1), time.Duration(2*cap(run.pages))))
			}
			if next = c.nextPage(run, room); save != nil {
				began = c.clock.Now()
				if err := save(r.Position); err != nil {
					return err
				}
				from.trips.saving.Store(int64(c.clock.Now().Sub(began)))
			}
		}
	})
}

// feedPageOf unpacks a page, which then shares no memory with the reply.
func feedPageOf(reply *pb.Response) (FeedPage, error) {
	r := reply.GetFeed()
	page := FeedPage{Events: []Event{}, Position: bytes.Clone(r.GetPosition()), Lag: millis(r.GetLagMs())}
	for _, m := range slices.Concat(r.GetMissed(), r.GetSkipped()) {
		page.Missed = append(page.Missed, Missed{Shard: m.Shard, Before: Seq(m.Before)})
	}
	packed := reply.GetPacked()
	if packed == nil {
		return page, nil
	}
	const likelyEvents = 1 << 17 // the count is only a hint
	page.Events = slices.Grow(page.Events, int(min(packed.GetCount(), likelyEvents)))
	var name string
	history, later := uint32(0), packed.GetHistories()
	err := wire.UnpackPage(packed.GetHeads(), packed.GetPayloads(), func(h wire.PageHead, data []byte) {
		if len(later) > 0 && int(later[0].GetEvent()) <= len(page.Events) {
			history, later = later[0].GetSum(), later[1:]
		}
		if len(h.Name) > 0 {
			name = string(h.Name)
		}
		// Each event has memory of its own, so that keeping one does not keep its page.
		page.Events = append(page.Events, Event{Shard: name, Seq: Seq(h.Seq), Token: Token(h.Token), Time: time.UnixMilli(h.UnixMilli),
			Subject: string(data[:h.SubjectLen]), Data: bytes.Clone(data[h.SubjectLen:]), History: history})
	})
	return page, err
}

// Group is a consumer group: a feed that is split into shares, which the service deals to consumers as it deals a
// pool's shards. Groups and pools have one set of names, and Admin's calls for pools also describe, pause and retire groups.
type Group struct {
	Name string
	// Prefix selects streams by name. Empty selects all.
	Prefix string
	// Shares is from 1 to 1,024, and bounds how many consumers can work at once.
	Shares int
	// FromNow begins with the events that follow the group's creation, and not with the oldest.
	FromNow bool
	// These are as for a Pool. PutGroup can change only them.
	MaxPerWorker   int
	RebalanceDelay time.Duration
	ByCount        bool
}

// PutGroup creates a consumer group. Calling it twice changes nothing. Every key that may write under "<Name>/" can
// then consume the group's streams, so the caller's key must reach both.
func (a Admin) PutGroup(ctx context.Context, g Group) error {
	if err := checkPrefix(g.Prefix); err != nil {
		return err
	}
	return a.putPool(ctx, Pool{Name: g.Name, Shards: g.Shares, MaxPerWorker: g.MaxPerWorker, RebalanceDelay: g.RebalanceDelay, ByCount: g.ByCount},
		&pb.GroupSpec{Prefix: g.Prefix, FromNow: g.FromNow})
}

func init() {
	private.PauseForResize = func(ctx context.Context, admin any, name string) (func(context.Context) error, error) {
		a := admin.(Admin)
		enter := func(ctx context.Context, state pb.PoolState) error {
			return a.do(ctx, &pb.Request{Body: &pb.Request_SetPoolState{SetPoolState: &pb.SetPoolStateRequest{Name: name, State: state, ForResize: true}}})
		}
		return func(ctx context.Context) error { return enter(ctx, pb.PoolState_POOL_STATE_ACTIVE) }, enter(ctx, pb.PoolState_POOL_STATE_PAUSED)
	}
}

// ResizeGroup changes the number of a group's shares. Each begins where the slowest old one was, so no event is skipped, and some may come again.
// It returns ErrRefused while a share is held, so pause the group first. Consumers that keep their own positions get ErrInvalid until it is resized back.
func (a Admin) ResizeGroup(ctx context.Context, name string, shares int) error {
	if err := checkNames(name); err != nil {
		return err
	} else if !fitsUint32(shares) {
		return invalid(fmt.Errorf("a group cannot have %d shares", shares))
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_ResizeGroup{ResizeGroup: &pb.ResizeGroupRequest{Name: name, Shares: uint32(shares)}}})
}

// DeleteGroup is DeletePool for a consumer group. Its positions are dropped, and the streams that it reads stay.
func (a Admin) DeleteGroup(ctx context.Context, name string) error {
	if err := checkNames(name); err != nil {
		return err
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_DeletePool{DeletePool: &pb.DeletePoolRequest{Name: name, Group: true}}})
}

// Consume is Work for a consumer group. It calls handler once for each share that the group grants.
func (c *Client) Consume(ctx context.Context, group string, handler func(*Share) error) error {
	if handler == nil {
		return c.Work(ctx, group, nil)
	}
	savedFrom := new(sync.Map)
	return c.work(ctx, group, (*holder.Session).JoinGroup, func(l *Lease) error { return handler(&Share{group, l, l.Cursor(), savedFrom}) })
}

// Share is one grant of a part of a consumer group's streams. A stream always belongs to the same share.
type Share struct {
	group string
	lease *Lease
	saved []byte
	// savedFrom has, by share, the position at which this consumer began the last read that saved one, as a string.
	savedFrom *sync.Map
}

// Name returns "<group>/<index>". Describe shows the share's holder and position under that name.
func (s *Share) Name() string { return s.lease.Shard() }

// Index returns the share's number in its group, from 0.
func (s *Share) Index() int { return s.lease.Index() }

// Token returns the fencing token. Give it to any store that must refuse an earlier holder of the share.
func (s *Share) Token() Token { return s.lease.Token() }

// Held is as for a Lease.
func (s *Share) Held() bool { return s.lease.Held() }

// Draining is as for a Lease.
func (s *Share) Draining() context.Context { return s.lease.Draining() }

// PageOptions says how a share is read.
type PageOptions struct {
	// MaxEvents, unless it is 0, bounds a page. By default the service starts with one event, and then sizes each page
	// so that the loop's body takes about a third of the lease. Set it if the body is slow however few events it has.
	// Pages then grow from one event to MaxEvents, however long they take.
	MaxEvents int
	// SkipTrimmed is as for a feed.
	SkipTrimmed bool
	// Durable is for a consumer that keeps several pages in memory before it stores them. It is given each position that would be saved, and
	// returns the latest one whose events are all stored, or nil to save none. A retention rule that waits for the group then keeps the others.
	Durable func(reached []byte) []byte
	// Position takes a []byte, and makes Pages act as PagesFrom. Its type tells a nil slice, which an empty database
	// gives and which means the beginning, from no position at all.
	//
	// Deprecated: Use PagesFrom, whose argument the compiler checks.
	Position any
}

// Pages yields the share's events, page by page, from the group's saved position until Draining ends. When the loop's
// body has finished with a page, the page's position is saved under the token. If the body breaks or returns, it is not.
// So the next holder begins with the one page that was in hand, at the earliest. No page begins unless the share is held.
// A page has no events only if it lists missed ones, or brings the news that the share has caught up.
// An error is the last thing yielded.
func (s *Share) Pages(o PageOptions) iter.Seq2[FeedPage, error] {
	return iterate(func(yield func(FeedPage) bool) error {
		if o.Position == nil {
			return s.pages(s.saved, false, o, yield)
		}
		own := reflect.ValueOf(o.Position) // it may have a named type, such as sql.RawBytes
		if !own.Type().AssignableTo(reflect.TypeFor[[]byte]()) {
			return invalid(fmt.Errorf("a position is a []byte, and not a %T", o.Position))
		}
		return s.pages(own.Bytes(), true, o, yield)
	})
}

// PagesFrom is Pages for a consumer that stores each page's position in one transaction with the page's effects.
// It goes on from that position, whatever the group has saved. An empty or nil position means the group's beginning.
func (s *Share) PagesFrom(position []byte, o PageOptions) iter.Seq2[FeedPage, error] {
	return iterate(func(yield func(FeedPage) bool) error { return s.pages(position, true, o, yield) })
}

func (s *Share) pages(from []byte, own bool, o PageOptions, yield func(FeedPage) bool) error {
	if err := checkPageBound(o.MaxEvents); err != nil {
		return err
	}
	draining := s.Draining()
	r := &pb.FeedRequest{Group: s.group, Part: uint32(s.Index()), Position: from, Limit: uint32(o.MaxEvents)}
	caughtUp := false // as the caller was last told
	// Each grant goes back to a position of the consumer's own, so to pass empty pages from there is no progress.
	// They are saved once, though, if the group's position is another, since a peek begins at that, and again after a seek.
	start := string(from)
	last, _ := s.savedFrom.Load(s.Index())
	progressed := !own || mustBringUp(s.saved, start, last == start)
	var unsaved error
	save := func(position []byte) error {
		if !progressed {
			return nil
		} else if o.Durable != nil {
			if position = o.Durable(position); len(position) == 0 {
				return nil
			}
		}
		if _, unsaved = s.lease.Append(position); unsaved == nil {
			s.saved = position
			s.savedFrom.Store(s.Index(), start)
		}
		return unsaved
	}
	session := s.lease.session
	for page, err := range session.client.feed(draining, r, true, o.SkipTrimmed, min(quickPage, session.lease/quickPagesPerLease), save) {
		if unsaved != nil {
			return fmt.Errorf("saving the position: %w", unsaved)
		} else if !s.awaitHeld() {
			return nil
		} else if err != nil {
			return err
		}
		if len(page.Events)+len(page.Missed) > 0 || page.CaughtUp && !caughtUp {
			if caughtUp, progressed = page.CaughtUp, true; !yield(page) {
				return nil
			}
		}
	}
	return nil
}

// seekTag begins the position that a seek stores.
const seekTag = 0xff

// mustBringUp reports whether a consumer saves empty pages from a position of its own. Another consumer's save is no reason to do so again,
// or a failing share would show progress at each move.
func mustBringUp(saved []byte, start string, didBefore bool) bool {
	return start != string(saved) && (!didBefore || len(saved) > 0 && saved[0] == seekTag)
}

// awaitHeld waits out a suspension, during which another consumer may have the share. It returns false once Draining has ended.
func (s *Share) awaitHeld() bool {
	for draining := s.Draining(); draining.Err() == nil; {
		state, changed := s.lease.State()
		if state == Held {
			return true
		}
		select {
		case <-changed:
		case <-draining.Done():
		}
	}
	return false
}
