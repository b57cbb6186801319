package query

import (
	"context"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// A node that is asked for a page with a limit sends this many bytes for each event, or at least minBytes. It cannot
// count the events, since it does not know which streams have the prefix. If they turn out larger, it is asked once more.
const bytesPerEvent, minBytes = 1 << 10, 8 << 10

// take adds one set's next events to the page, or none if it fails.
func (f *feedPage) take(ctx context.Context, src Source, query storage.PageQuery) error {
	if f.at.At.After == f.at.To.Index {
		return nil
	}
	query.From, query.Goal, query.Bytes = f.at.At.message(), f.at.To.Index, f.room(f.page.size(), f.events)
	src.Together = together(src, query)
	ahead := f.awaitAhead(ctx, src, query)
	if err := ctx.Err(); err != nil || ahead != nil && f.takeFetched(ctx, src, query, ahead) == nil {
		return err
	}
	return f.nodes.Ask(ctx, src, f.local, func(h storage.History) error {
		fetcher, ok := h.(storage.Fetcher)
		if !ok {
			return f.takeFrom(ctx, func() (*pb.FeedPlace, error) { return h.Page(ctx, src.At, query, f) })
		}
		fetched, err := fetcher.Fetch(ctx, src.At, query)
		if err != nil {
			return err
		}
		return f.takeFetched(ctx, src, query, fetched)
	})
}

// together has all shares read a set's unsealed events from one node, so that each bundle is unpacked once.
func together(src Source, query storage.PageQuery) bool {
	return query.Share.Of > 1 && query.From.GetAfter() >= src.State.GetSealed()
}

func (f *feedPage) takeFetched(ctx context.Context, src Source, query storage.PageQuery, fetched *storage.Fetched) error {
	if src.Prefer = fetched.RunHolder(); f.hasRoomFor(2 * fetched.Events) {
		f.askAhead(src, query, fetched.Place, aheadOfAFeed)
	}
	return f.takeFrom(ctx, func() (*pb.FeedPlace, error) { return fetched.Place, f.replay(ctx, fetched) })
}

// takeFrom keeps the events that yield gives the page, and moves to the place that it returns. After a failure it keeps none.
func (f *feedPage) takeFrom(ctx context.Context, yield func() (*pb.FeedPlace, error)) error {
	before := f.contents()
	next, err := yield()
	switch f.endStream(); {
	case f.cut != nil:
		f.at.At = *f.cut
	case err != nil:
		f.goBackTo(before)
		return err
	default:
		f.at.At = placeOf(next)
	}
	f.page.packPayloads(ctx, f.reading)
	return nil
}

// room returns how many bytes to ask a node for, if the page has so much already.
func (f *feedPage) room(size, events int) int {
	if f.limit == 0 {
		return f.pageBytes - size
	}
	return min(f.pageBytes-size, max((f.limit-events)*max(size/max(events, 1), bytesPerEvent), minBytes))
}

// hasRoomFor reports whether the page's limit lets it take so many more events. If not, the next page is likely to begin at a cut.
func (f *feedPage) hasRoomFor(events int) bool { return f.limit == 0 || f.events+events <= f.limit }

// askAhead starts on so many of a set's pages.
func (f *feedPage) askAhead(src Source, query storage.PageQuery, from *pb.FeedPlace, pages int) {
	if f.packed {
		query.From, query.Goal, query.Bytes = from, f.at.To.Index, f.room(0, 0)
		src.Together = together(src, query)
		f.fetchAhead(f.aheadKey(src.Set, query), src, query, from, pages)
	}
}

// askLaterSets starts on the round's other sets while the page waits for the first, unless the feed will not get to them soon.
func (f *feedPage) askLaterSets(query storage.PageQuery) {
	const manyEvents = 4096
	if f.behind() || !f.hasRoomFor(manyEvents) {
		return
	}
	first := true
	for _, src := range f.sources {
		from := f.startOf(src.Set)
		if src.At.Index <= from.After {
			continue
		}
		if !first {
			f.askAhead(src, query, from.message(), 1)
		}
		first = false
	}
}

// awaitAhead returns the query's answer if it has been asked for already, and otherwise nil. An answer for an earlier goal will do.
func (f *feedPage) awaitAhead(ctx context.Context, src Source, query storage.PageQuery) (fetched *storage.Fetched) {
	if !f.packed || f.local && f.nodes.AnswersItself(src, true) {
		return nil
	}
	p := f.ahead.take(f.aheadKey(src.Set, query))
	if p == nil {
		return nil
	}
	defer p.cancel()
	if p.ctx.Err() != nil || p.goal > query.Goal {
		return nil
	}
	_ = turns.Away(ctx, func() error { // if too many wait, so that this is refused, the node is asked as usual
		select {
		case <-p.done:
			fetched = p.fetched
		case <-ctx.Done():
		}
		return nil
	})
	return fetched
}

// replay adds a fetched page's events. If the feed takes them all, their payloads go on as the node compressed them, or stay there.
func (f *feedPage) replay(ctx context.Context, fetched *storage.Fetched) error {
	if f.packed {
		before := f.contents()
		f.page.headsOnly = true
		err := fetched.ReplayHeads(f)
		f.page.headsOnly = false
		switch taken := f.events - before.events; {
		case err == nil && taken == 0:
			return nil
		case err == nil && taken == fetched.Events && !f.stripped:
			f.page.addPayloads(fetched.Payloads, fetched.Ref)
			return nil
		}
		f.goBackTo(before)
		f.cut = nil
	}
	return fetched.Replay(ctx, f)
}
