package driftproof

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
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
