package driftproof

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// FeedOptions says which streams a feed delivers, and from where.
type FeedOptions struct {
	// Prefix selects streams by name. Empty selects all.
	Prefix string
	// Position resumes after the FeedPage that it came from, and is refused with another Prefix, Share
	// or Shares. Without one, the feed starts at the oldest event that is kept, or with FromNow at the newest.
	Position []byte
	FromNow  bool
	// Share, from 0, takes one of Shares equal parts of the streams, for consumers that work in
	// parallel. A stream always belongs to the same share. Zero Shares means one.
	Share, Shares int
	// BlockSplit splits the streams among the shares as the first release did. That release's positions are refused without
	// it, and all others with it, because shares that are split in different ways skip streams. Give all shares the same value.
	BlockSplit bool
	// Follow waits for new events instead of stopping once the feed has caught up.
	Follow bool
	// SkipTrimmed goes on past events that were deleted before the feed reached them, and lists them
	// in FeedPage.Missed. Without it, the feed then ends with a *TrimmedError. Events that were
	// gone before the feed began do not count, but one that starts at the oldest while retention is deleting needs it.
	SkipTrimmed bool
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
	err := checkPrefix(o.Prefix)
	if err == nil && (!fitsUint32(o.Share, o.Shares) || o.Share >= max(o.Shares, 1)) {
		err = invalid(fmt.Errorf("there is no share %d of %d: shares count from 0", o.Share, o.Shares))
	}
	if err != nil {
		return iterate(func(func(FeedPage) bool) error { return err })
	}
	return c.feed(ctx, &pb.FeedRequest{Prefix: o.Prefix, Position: o.Position, FromNow: o.FromNow && len(o.Position) == 0,
		Part: uint32(o.Share), Parts: uint32(max(o.Shares, 1)), BlockSplit: o.BlockSplit}, o.Follow, o.SkipTrimmed, nil)
}

// quickPage is the longest that the loop's body may take for the next page to be fetched meanwhile. The service sizes a share's
// page by how soon it was asked for, and counts any time below one tick as a tick. So within this time, asking early changes nothing.
const quickPage = 50 * time.Millisecond

// askedPage is a request for a page of the feed. The rest is set once done is closed.
type askedPage struct {
	cancel context.CancelFunc
	done   chan struct{}
	began  clock.Instant
	reply  *pb.Response
	err    error
}

// askPage returns at once. If the request waits for events, it follows the one before by at least pollGap.
func (c *Client) askPage(ctx context.Context, r *pb.FeedRequest, before *askedPage) *askedPage {
	ctx, cancel := context.WithCancel(ctx)
	p := &askedPage{cancel: cancel, done: make(chan struct{})}
	var last clock.Instant
	if r.WaitMs > 0 {
		last = before.began
	}
	go func() {
		defer close(p.done)
		defer cancel()
		if r.WaitMs > 0 {
			c.pace(ctx, last)
		}
		p.began = c.clock.Now()
		p.reply, p.err = c.call(ctx, &pb.Request{Body: &pb.Request_Feed{Feed: r}, Packed: true}, r.WaitMs)
	}()
	return p
}

// feed yields the page that a request asks for, and those that follow it. After each, it calls save, unless that is nil,
// while the next page is on its way.
func (c *Client) feed(ctx context.Context, first *pb.FeedRequest, follow, skipTrimmed bool, save func(position []byte) error) iter.Seq2[FeedPage, error] {
	return iterate(func(yield func(FeedPage) bool) error {
		next := c.askPage(ctx, proto.CloneOf(first), nil)
		defer func() { next.cancel() }()
		for quick, early := false, false; ; {
			asked := next
			if <-asked.done; asked.err != nil {
				return asked.err
			} else if early && ctx.Err() != nil {
				return context.Cause(ctx)
			}
			reply := asked.reply.GetFeed()
			if gap := reply.Gap(); gap != nil && !skipTrimmed {
				return public(gap)
			}
			r := proto.CloneOf(first)
			r.Position, r.FromNow = reply.GetPosition(), false
			// A page that was asked for early may lack what was confirmed while the page before it was handled.
			caughtUp := reply.GetCaughtUp() && !early
			if early = quick && !reply.GetCaughtUp(); early {
				next = c.askPage(ctx, r, asked)
			}
			page, err := feedPageOf(asked.reply)
			if err != nil {
				return err
			}
			began := c.clock.Now()
			if page.CaughtUp = caughtUp; !yield(page) || caughtUp && !follow {
				return nil
			}
			if quick = c.clock.Now().Sub(began) <= quickPage; !early || !quick {
				next.cancel()
				if r, early = proto.CloneOf(r), false; caughtUp { // no wait may delay the news that the feed has caught up
					r.WaitMs = uint32(pollWait.Milliseconds())
				}
				next = c.askPage(ctx, r, asked)
			}
			if save != nil {
				if err := save(r.Position); err != nil {
					return err
				}
			}
		}
	})
}

// feedPageOf takes both forms of events, since a server may ignore the request to pack them. The page shares no memory with the reply.
func feedPageOf(reply *pb.Response) (FeedPage, error) {
	r := reply.GetFeed()
	page := FeedPage{Events: []Event{}, Position: bytes.Clone(r.GetPosition()), Lag: millis(r.GetLagMs())}
	for _, m := range slices.Concat(r.GetMissed(), r.GetSkipped()) {
		page.Missed = append(page.Missed, Missed{Shard: m.Shard, Before: Seq(m.Before)})
	}
	for _, s := range r.GetStreams() {
		for _, e := range s.Events {
			page.Events = append(page.Events, eventOf(s.Shard, e))
		}
	}
	packed := reply.GetPacked()
	if packed == nil {
		return page, nil
	}
	const headBytes = 8 // compressed
	page.Events = slices.Grow(page.Events, len(packed.GetHeads())/headBytes)
	var name string
	err := wire.UnpackPage(packed.GetHeads(), packed.GetPayloads(), func(h wire.PageHead, data []byte) {
		if len(h.Name) > 0 {
			name = string(h.Name)
		}
		// Each event has memory of its own, so that keeping one does not keep its page.
		page.Events = append(page.Events, Event{Shard: name, Seq: Seq(h.Seq), Token: Token(h.Token), Time: time.UnixMilli(h.UnixMilli), Data: bytes.Clone(data)})
	})
	return page, err
}
