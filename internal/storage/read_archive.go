package storage

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/locator"
	"github.com/driftproof/driftproof/internal/storage/run"
)

const (
	// A batch has up to so many runs of a stream, and fewer once the node is fetching mostFetching for all its readers.
	runsAtOnce, mostFetching = 128, 512
	// A run with no locator is taken to fill this part of a page, until the read has seen one.
	unknownShare = 16
	// A search for a subject passes over most runs unread, so it asks the locators for more.
	runsToSearch = 1 << 14
	// An excerpt has so many span pages. It is used for an event among the stream's first so many in the run, since a page lists more.
	excerptPages, excerptEvents = 8, 8 << 10
	// An event counts for its payload and this much, which is less than any page gives it.
	leastEventCost = 8
)

// route is the runs that may have a stream's next events, in order.
type route struct {
	runs catalog.Runs
	// If chosen is set, only those count.
	chosen []locator.Candidate
	// With a subject and chosen, about are the runs that may have that.
	about []locator.Candidate
}

func (rt route) len() int {
	if rt.chosen != nil {
		return len(rt.chosen)
	}
	return len(rt.runs)
}

// at returns a run, and what a locator says of it.
func (rt route) at(i int) (catalog.Run, locator.Candidate) {
	if rt.chosen != nil {
		return rt.runs[rt.chosen[i].At], rt.chosen[i]
	}
	return rt.runs[i], locator.Candidate{At: i}
}

// numbers returns the stream's in a run, if a locator has them and they are all there.
func numbers(c locator.Candidate) (first, end wire.Seq, known bool) {
	if c.Located == nil {
		return 0, 0, false
	}
	e := c.Entries[0]
	return wire.Seq(e.At), wire.Seq(e.At + e.Count), e.Count > 0
}

// lacksSubject reports whether a run is known to have the stream's events from first up to end, and none with the subject.
func (rt route) lacksSubject(c locator.Candidate) (first, end wire.Seq, lacks bool) {
	first, end, known := numbers(c)
	_, may := slices.BinarySearchFunc(rt.about, c.At, func(about locator.Candidate, at int) int { return about.At - at })
	return first, end, known && !may
}

// routeThrough returns the route among the runs through a log index.
func (r *streamRead) routeThrough(l *layout, through uint64) (rt route, err error) {
	if err := r.locators.Await(r.ctx, l.runs); err != nil || r.locators.Through() == 0 {
		return route{runs: l.runs.Overlap(catalog.Origin, through)}, refusedAside(err)
	}
	most := runsAtOnce
	if r.subject != "" {
		most = runsToSearch
	}
	chosen, err := r.locators.Stream(r.ctx, l.runs, r.id, r.from, through, most)
	if err != nil || len(chosen) == 0 {
		return route{}, refusedAside(err)
	}
	if rt = (route{runs: l.runs, chosen: chosen}); r.subject != "" {
		rt.about, err = r.locators.About(r.ctx, l.runs, r.subject, l.runs[chosen[0].At].After, l.runs[chosen[len(chosen)-1].At].Through)
	}
	return rt, refusedAside(err)
}

// streamAhead is a run that is being fetched for a stream.
type streamAhead struct {
	*ahead
	// It is read from a number on. The events from skipped up to there are known to have other subjects.
	skipped, from wire.Seq
	// until is where the blocks that were fetched end, if the page has no room for the rest, and otherwise 0.
	until wire.Seq
	// plain says that the run is known to lack the subject.
	plain bool
}

// fromArchive reads a batch of archived runs, the first of which is the route's i-th. It returns where the route goes on, if it does.
func (r *streamRead) fromArchive(rt route, i int) (next int, more bool, _ error) {
	page, paged := r.ctx.Value(pagingKey{}).(paging)
	room := page.bytes - r.bytes
	if room <= 0 {
		room = pageBytes
	}
	// Any other caller may want just the first event.
	if r.width = min(max(8*r.width, 1), runsAtOnce); paged {
		r.width = runsAtOnce
	}
	b := r.newBatch(r.ctx, room)
	defer b.close()
	var all []*streamAhead
	for guess, from := 0, r.from; i < rt.len() && from < r.end && guess < room && len(all) < r.width && (all == nil || r.node.fetching.Load() < mostFetching); i++ {
		in, c := rt.at(i)
		if !in.Archived {
			break
		} else if c.Located == nil && r.isKnownToLack(in) {
			continue
		}
		a := &streamAhead{skipped: from, from: from}
		if r.subject != "" {
			i, a.from, a.plain = r.skipOthers(rt, i, from)
			in, c = rt.at(i)
		}
		a.ahead = b.start(in, func(run *ahead) error { return r.openAhead(b, run, a, c) }, func(run *ahead, room int) ([]byteRange, int) { return r.blocksAhead(run, a, room) })
		if all = append(all, a); c.Located == nil && r.perRun == 0 {
			guess += room / unknownShare
		} else if first, end, known := numbers(c); !known {
			guess += r.perRun
		} else if from = max(from, end); !a.plain {
			guess += int(end-max(first, a.from)) * int(2*in.Bytes/int64(in.Events)+leastEventCost)
		}
		if c.Located == nil && wire.Seq(len(all)) >= r.end-from { // each run that has the stream has an event
			i++
			break
		}
	}
	for _, a := range all {
		came, err := b.await(r.ctx, a.ahead, paged && r.gave)
		if !came || err != nil {
			return 0, false, err
		}
		before := r.bytes
		if more, err = r.fromFetched(a); !more || err != nil || a.until != 0 || r.from >= r.end {
			return 0, false, err
		}
		r.perRun = max(r.bytes-before, 1)
	}
	return i, true, nil
}

// isKnownToLack asks the run's filter, if that is at hand.
func (r *streamRead) isKnownToLack(in catalog.Run) bool {
	h, err := r.holdNearby(r.ctx, in)
	if err != nil {
		return false
	}
	defer h.Release()
	return !h.MayHold(r.id)
}

// skipOthers returns the last of the runs from the i-th on that lack the subject, and the number from which to read it. That one
// is read all the same, since the caller is told the log index of the last event that it has passed.
func (r *streamRead) skipOthers(rt route, i int, from wire.Seq) (_ int, _ wire.Seq, plain bool) {
	_, c := rt.at(i)
	first, end, plain := rt.lacksSubject(c)
	for ; plain && first <= from && from < end && i+1 < rt.len(); i++ {
		in, c := rt.at(i + 1)
		nextFirst, nextEnd, lacks := rt.lacksSubject(c)
		if !lacks || !in.Archived || nextFirst != end || end >= r.end {
			break
		}
		from, first, end = end, nextFirst, nextEnd
	}
	return i, from, plain
}

// openAhead finds the part of a run's index that has the stream's next events, and reads its first page.
func (r *streamRead) openAhead(b *batch, run *ahead, a *streamAhead, c locator.Candidate) error {
	opened, err := b.openNearby(run)
	if !opened && c.Located != nil && (r.subject == "" || a.plain) && uint64(a.from) < c.Entries[0].At+excerptEvents {
		if opened, err = r.openExcerpt(run, a.from, c); archiver.IsDamage(err) {
			opened = false // the top's checksum tells whether that is so
		}
	}
	if !opened {
		err = b.openWhole(run)
	}
	if err != nil {
		return err
	} else if !run.index.MayHold(r.id) {
		run.index = nil
		return nil
	}
	spans := r.seekAhead(run, a)
	defer spans.Close()
	spans.Next()
	return spans.Err()
}

// openExcerpt reports whether the pages at which a locator points have the stream's events from a number on.
func (r *streamRead) openExcerpt(a *ahead, from wire.Seq, c locator.Candidate) (opened bool, err error) {
	e := c.Entries[0]
	pages := []uint32{e.Page}
	for next := e.Page + 1; next < c.Located.SpanPages && len(pages) < excerptPages; next++ {
		pages = append(pages, next)
	}
	if a.index, err = run.OpenPages(a.run.Info, c.Located.Outline, &a.recording, pages); err != nil {
		return true, err
	}
	spans := a.seek(r.id, from)
	defer spans.Close()
	return spans.Next() && spans.Span().Shard == r.id && spans.Span().First <= max(from, wire.Seq(e.At)) || spans.Err() != nil, spans.Err()
}

func (r *streamRead) seekAhead(run *ahead, a *streamAhead) *run.FileCursor {
	c := run.seek(r.id, a.from)
	if r.subject != "" && !a.plain {
		c.LookUp(r.subject, false)
	}
	return c
}

// blocksAhead chooses the blocks that fromSpans will read. A failure is met there.
func (r *streamRead) blocksAhead(run *ahead, a *streamAhead, room int) (ranges []byteRange, bytes int) {
	if room <= 0 {
		a.until = a.from
		return nil, 0
	}
	c := r.seekAhead(run, a)
	defer c.Close()
	for at := a.from; at < r.end && c.Next() && c.Span().Shard == r.id && c.Span().First < r.end; at = c.Span().End {
		if span := c.Span(); bytes >= room {
			a.until = span.First
			break
		} else if !span.Trimmed && !r.passes(c) {
			ranges = withBlock(ranges, c)
			// Of the first block, the page may take only the end.
			events := uint64(span.End - max(span.First, at))
			bytes += int(span.Bytes*events/uint64(span.End-span.First) + events*leastEventCost)
		}
	}
	return ranges, bytes
}

func (r *streamRead) fromFetched(a *streamAhead) (more bool, _ error) {
	if a.index == nil {
		return true, nil
	} else if a.until == a.from {
		return false, nil
	} else if a.skipped <= r.from && r.from < a.from {
		r.from = a.from // the first span is passed over at once, which tells the caller
	}
	c := a.seek(r.id, r.from)
	defer c.Close()
	if r.subject != "" && !a.plain {
		c.LookUp(r.subject, false)
	}
	return r.fromSpans(c, a.until)
}
