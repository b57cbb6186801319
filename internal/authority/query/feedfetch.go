package query

import (
	"context"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// A node that is asked for a page with a limit sends this many bytes for each event, or at least minBytes. It cannot
// count the events, since it does not know which streams have the prefix.
const bytesPerEvent, minBytes = 1 << 10, 8 << 10

// With manyShares, a feed that keeps up reads from one node of a set. Fewer shares gain more from three nodes' links.
const manyShares = 16

// take adds one set's next events to the page, or none if it fails.
func (f *feedPage) take(ctx context.Context, src Source, query storage.PageQuery) error {
	if f.at.At.After == f.at.To.Index {
		return nil
	}
	query.From, query.Goal, query.Bytes = f.at.At.message(), f.at.To.Index, f.room(f.page.size(), f.events)
	src.Together = query.Share.Of >= manyShares && !f.behind()
	ahead, err := f.awaitAhead(ctx, src, query)
	if err != nil {
		return err
	}
	query.Placed = func(next *pb.FeedPlace, events int) { f.askAhead(src, query, next, events) }
	return f.server.Ask(ctx, src, f.local, func(h storage.History) (err error) {
		before, fetched := f.contents(), ahead
		if fetcher, ok := h.(storage.Fetcher); ok && fetched == nil {
			if fetched, err = fetcher.Fetch(ctx, src.At, query); err != nil {
				return err
			}
		}
		var next *pb.FeedPlace
		if fetched == nil {
			next, err = h.Page(ctx, src.At, query, f)
		} else {
			f.askAhead(src, query, fetched.Place, fetched.Events)
			next, err = fetched.Place, f.replay(fetched, before)
		}
		switch f.endStream(); {
		case f.cut != nil:
			f.at.At = *f.cut
		case err != nil:
			f.goBackTo(before)
			return err
		default:
			f.at.At = placeOf(next)
		}
		f.page.packPayloads()
		return nil
	})
}

// room returns how many bytes to ask a node for, if the page has so much already.
func (f *feedPage) room(size, events int) int {
	if f.limit == 0 {
		return f.pageBytes - size
	}
	return min(f.pageBytes-size, max((f.limit-events)*bytesPerEvent, minBytes))
}

// askAhead starts on what follows a fetched page of so many events, unless the feed's next page is likely to begin elsewhere.
func (f *feedPage) askAhead(src Source, query storage.PageQuery, next *pb.FeedPlace, events int) {
	if f.packed && len(f.sources) > 1 && (f.limit == 0 || f.events+2*events <= f.limit) {
		query.Bytes = f.room(0, 0)
		f.fetchAhead(f.aheadKey(src.Set, query), src, query, next, aheadOfAFeed)
	}
}

// awaitAhead returns the query's answer if it has been asked for already, and otherwise nil.
func (f *feedPage) awaitAhead(ctx context.Context, src Source, query storage.PageQuery) (fetched *storage.Fetched, err error) {
	if !f.packed || f.local && f.server.AnswersItself(src, true) {
		return nil, nil
	}
	p := f.ahead.take(f.aheadKey(src.Set, query))
	if p == nil || p.ctx.Err() != nil {
		return nil, nil
	}
	defer p.cancel()
	_ = turns.Away(ctx, func() error { // if too many wait, so that this is refused, the node is asked as usual
		select {
		case <-p.done:
			fetched = p.fetched
		case <-ctx.Done():
		}
		return nil
	})
	return fetched, ctx.Err()
}

// replay adds a fetched page's events. If the feed takes them all, their payloads go on as the node compressed them.
func (f *feedPage) replay(fetched *storage.Fetched, before contents) error {
	if f.packed {
		err := fetched.ReplayHeads(f)
		switch taken := f.events - before.events; {
		case err == nil && taken == 0:
			return nil
		case err == nil && taken == fetched.Events:
			f.page.addPayloads(fetched.Payloads)
			return nil
		}
		f.goBackTo(before)
		f.cut = nil
	}
	return fetched.Replay(f)
}
