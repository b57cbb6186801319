package storage

import (
	"cmp"
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/locator"
	"github.com/driftproof/driftproof/internal/storage/rebuilt"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
)

// streamRead is one read of a stream.
type streamRead struct {
	*set
	ctx       context.Context
	id        wire.ShardID
	from, end wire.Seq // from is the next to yield, or end once there is no more to do
	last      uint64   // a log index at or after the stream's last event
	yield     func(Event) bool
	gone      error // the read has begun in a gap
	gave      bool
	// With a subject, passed is the last event before from, if that has another and the caller has yet to be told.
	subject string
	passed  Event
	// bytes is about what it has given. Of its last archived run that was perRun, and its last batch could have width runs.
	bytes, perRun, width int
}

func errTrimmedBefore(seq, first wire.Seq) error {
	trimmed := pb.Errorf(pb.Code_CODE_TRIMMED, "event %d was trimmed", seq)
	trimmed.First = uint64(first)
	return trimmed
}

// read prefers a run to its window, since a stream's events lie together there. It leaves out the runs after
// the stream's last event, so a long silence costs a read nothing.
func (r *streamRead) read(l *layout) error {
	if err := r.fromWindows(l); err != nil || r.from >= r.end {
		return err
	}
	runs := l.runs.Overlap(catalog.Origin, r.last)
	// The runs on the disk come first, so that a read of recent events asks nothing of the archive.
	recent := r.firstRecent(runs)
	for r.from < r.end {
		before, rt := r.from, route{runs: runs[recent:]}
		i, lies, err := r.locate(rt)
		if lies == later && recent > 0 {
			var failed error
			if rt, failed = r.routeThrough(l, runs[recent-1].Through); failed == nil {
				i, lies, failed = r.locate(rt)
			}
			err = cmp.Or(failed, err)
		}
		if lies == holds {
			err = r.follow(rt, i)
		}
		if err != nil || r.isDue() {
			return err
		} else if err := r.fromWindows(l); err != nil {
			return err
		} else if r.from == before {
			break
		}
	}
	return r.noneMissing(l)
}

// firstRecent returns the position after the last archived run.
func (s *set) firstRecent(runs catalog.Runs) (at int) {
	if s.node.archive.Any() {
		for at = len(runs); at > 0 && !runs[at-1].Archived; {
			at--
		}
	}
	return at
}

// isDue reports whether the read has waited for the archive, and should end its page with what it has.
func (r *streamRead) isDue() bool { return r.width > 0 && r.gave && PageIsDue(r.ctx) }

// follow reads a route from its i-th run on, for as long as the events follow each other.
func (r *streamRead) follow(rt route, i int) (err error) {
	for more := true; more && err == nil && i < rt.len() && r.from < r.end && !r.isDue(); {
		if in, _ := rt.at(i); in.Archived {
			i, more, err = r.fromArchive(rt, i)
		} else {
			more, err = r.fromRun(in)
			i++
		}
	}
	return err
}

// noneMissing fails if the next event may be in a stretch of the log that this node lacks.
func (r *streamRead) noneMissing(l *layout) error {
	if r.from >= r.end {
		return nil
	}
	_, err := l.sources(catalog.Origin, r.last)
	return err
}

// passOver goes on to a number, since the events before it have other subjects. The last of them has a log index.
func (r *streamRead) passOver(end wire.Seq, index uint64) {
	if r.gone != nil {
		r.from = r.end
		return
	}
	r.from, r.gave = min(end, r.end), true
	r.passed = Event{Seq: r.from - 1, Index: index}
}

// tellPassed is called after each run or window, so that the caller can end a long search.
func (r *streamRead) tellPassed() (more bool) {
	e := r.passed
	if r.passed.Seq = 0; e.Seq != 0 && !r.yield(e) {
		r.from = r.end
		return false
	}
	return true
}

func (r *streamRead) give(e Event) bool {
	switch {
	case e.Token == rebuilt.GoneToken:
		r.passGap(e.Seq + 1)
	case r.gone != nil:
		r.from = r.end
	case !e.IsAbout(r.subject):
		r.passOver(e.Seq+1, e.Index)
	case r.tellPassed():
		if r.from, r.gave, r.bytes = r.from+1, true, r.bytes+len(e.Data)+leastEventCost; !r.yield(e) {
			r.from = r.end
		}
	}
	return r.from < r.end
}

// passGap takes the lost events from the next one up to a number.
func (r *streamRead) passGap(end wire.Seq) {
	if r.gave {
		r.from = r.end // the events before a gap are given with no error
	} else {
		r.gone, r.from = errTrimmedBefore(r.from, end), end // it goes on, to say where the gap ends
	}
}

func (r *streamRead) fromWindows(l *layout) error {
	defer r.tellPassed()
	hint := wire.HintOf([]byte(r.subject))
	for _, w := range l.windows {
		if r.from >= r.end || w.passed.Load() || l.inRuns(w) {
			continue
		}
		found := w.Find(r.id, r.from, r.end)
		if r.subject == "" && len(found) > 0 && found[0].First <= r.from {
			r.node.cache.MakeRoomBehind(len(found))
		}
		for _, f := range found {
			before := r.from
			if f.First > r.from {
				return nil
			} else if r.subject != "" && !f.Hints.MayHave(hint) && !w.rebuilt.Load() {
				r.passOver(f.End, f.Verdict.GetIndex())
			} else if err := r.fromBundle(f.Verdict); err != nil {
				return err
			}
			if r.from == before || r.from >= r.end {
				return nil
			}
		}
	}
	return nil
}

func (r *streamRead) fromBundle(v *pb.Verdict) error {
	b, err := r.node.cache.Hold(v, r.loadLocal, r.loader(r.ctx))
	if err != nil {
		return err
	}
	defer b.Release()
	return b.StreamEvents(r.id, func(_ wire.ShardID, e Event) bool {
		return e.Seq < r.from || e.Seq == r.from && r.give(e)
	})
}

// seekStream opens a cursor at the next event, unless the run is known to lack the stream.
func (r *streamRead) seekStream(in catalog.Run) (c runCursor, may bool, _ error) {
	h, err := r.hold(r.ctx, in)
	if err != nil {
		return c, false, err
	}
	if !h.MayHold(r.id) {
		h.Release()
		return c, false, nil
	}
	return r.cursorIn(r.ctx, in, h, oneStream, r.id, r.from), true, nil
}

// fromRun reports whether later runs may go on where it left off.
func (r *streamRead) fromRun(in catalog.Run) (more bool, _ error) {
	c, may, err := r.seekStream(in)
	if !may {
		return true, err
	}
	defer c.Close()
	if r.subject != "" {
		c.LookUp(r.subject, false)
	}
	return r.fromSpans(c.FileCursor, 0)
}

// passes reports whether a cursor's span need not be read, since it lacks the subject. Its block has the index of any event but its last.
func (r *streamRead) passes(c *run.FileCursor) bool {
	return r.subject != "" && !c.MayBeAbout() && c.Span().End <= r.end
}

// fromSpans is fromRun, given a cursor. It stops before the span that begins at until.
func (r *streamRead) fromSpans(c *run.FileCursor, until wire.Seq) (more bool, _ error) {
	defer r.tellPassed()
	for r.from < r.end && r.from != until && c.Next() && c.Span().Shard == r.id {
		span := c.Span()
		if span.First > r.from {
			return false, nil
		}
		if span.Gap {
			r.passGap(span.End)
			continue
		} else if span.Trimmed {
			return false, errTrimmedBefore(r.from, span.End)
		} else if r.passes(c) {
			r.passOver(span.End, span.LastIndex)
			continue
		}
		events, err := c.Events()
		if err != nil {
			return false, err
		}
		for i := r.from - span.First; int(i) < len(events) && r.give(events[i]); i++ {
			continue
		}
	}
	return true, c.Err()
}

// side is how a run's events of a stream lie to the one sought.
type side int

const (
	none side = iota
	earlier
	holds
	later
)

// locate finds the run that holds the next event. Most reads are of recent events, so it goes back
// from the newest run in growing steps, and then bisects. A run that lacks the stream tells nothing,
// and the next newer one is asked instead. If none holds the event, the runs count as later unless one is earlier.
func (r *streamRead) locate(rt route) (_ int, all side, _ error) {
	var failure error     // a run that cannot be read need not be the one that is needed
	if rt.chosen != nil { // it begins where the locators say that the event is
		if _, first := rt.at(0); first.Located != nil {
			if lies, _ := r.look(rt.at(0)); lies == holds {
				return 0, holds, nil
			}
		}
	}
	all = later
	for lo, hi, step := 0, rt.len(), 1; lo < hi; step = min(2*step, rt.len()) {
		probe, lies := max(hi-step, (lo+hi)/2), none
		i := probe
		for ; i < hi && lies == none; i++ {
			var err error
			if lies, err = r.look(rt.at(i)); err != nil {
				failure = err
			}
		}
		switch lies {
		case holds:
			return i - 1, holds, nil
		case earlier:
			lo, all = i, earlier
		case none, later:
			hi = probe
		}
	}
	return 0, all, failure
}

// look reads at most one page of a run's index.
func (r *streamRead) look(in catalog.Run, located locator.Candidate) (side, error) {
	switch first, end, known := numbers(located); {
	case r.from < first:
		return later, nil
	case known && r.from < end:
		return holds, nil
	case known:
		return earlier, nil
	}
	c, may, err := r.seekStream(in)
	if !may {
		return none, err
	}
	defer c.Close()
	switch more := c.Next() && c.Span().Shard == r.id; {
	case more && c.Span().First <= r.from:
		return holds, nil
	case more:
		return later, nil
	case c.Err() != nil:
		return none, c.Err()
	case c.PassedEarlier():
		return earlier, nil
	}
	return none, nil
}

// cursor returns the cursor of the append that ended before a number, if its bundle is still here.
func (s *set) cursor(ctx context.Context, index uint64, id wire.ShardID, from, end wire.Seq) (cursor []byte, found bool, _ error) {
	l := s.layout.Load()
	v, w := l.verdict(index)
	if v == nil || !window.HasBundle(v) {
		return nil, false, nil
	}
	if madeAgain, _ := s.log.Has(rebuilt.Name(v), bundlelog.AnySum); madeAgain {
		return nil, false, nil
	}
	var b window.Unpacked
	if err := b.Unpack(v, s.loader(ctx)); err != nil {
		if l.inRuns(w) && ctx.Err() == nil {
			return nil, false, nil
		}
		return nil, false, unavailable(err)
	}
	for a := range b.Appends {
		switch ends := a.Seq + wire.Seq(a.Count); {
		case a.Shard != id || end <= a.Seq || end > ends:
		case end == ends && from == a.Seq:
			return slices.Clone(a.Cursor), true, nil
		default:
			return nil, false, pb.Errorf(pb.Code_CODE_CONFLICT, "the append that holds event %d has the numbers %d to %d", end-1, a.Seq, ends-1)
		}
	}
	return nil, false, nil
}
