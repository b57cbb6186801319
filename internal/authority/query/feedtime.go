package query

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/storage"
)

// errOvertaken has a request begin again, from a later state.
var errOvertaken = errors.New("the search has gone past the request's state")

// searchKey lets all shares of a group use one search.
type searchKey struct {
	prefix prefix.Prefix
	index  uint64
	since  int64
}

// timeSearch finds the last event before the first that has a time label or a later one. A feed that begins just after that
// event meets the marks of any trimmed events which may have been late enough.
//
// It makes up to four passes over a stretch of the log, each through one set after another.
type timeSearch struct {
	turn  chan struct{} // guards the rest
	since int64
	// Every event through early.Index is too early, and so is each that is still there through searched.
	early    mark
	searched uint64
	done     bool
	// sure, in a stretch whose labels are not in order, is the index through which even the freed events were too early.
	sure   uint64
	doubts doubts

	// archived is where the archived runs ended when the stretch was begun.
	archived uint64

	stretch state.Stretch
	pass    pass
	// The pass looks no further than through, which falls to just before any event that is late enough.
	through uint64
	found   bool
	// The present set has nothing for the pass above late.
	set  int
	late uint64
	// The probe under way looks at the events above middle, through late, and has come as far as at.
	middle uint64
	at     place
	hit    bool
	pages  int
	// In a run, a probe that finds few events may read all of it, so halving what is left would gain nothing. After such a probe, sparse is set.
	// The next then takes all that is left, and if that lies in one run, goes on to its end.
	sparse bool
}

// A probe that reads so many pages before it finds an event has found few.
const sparsePages = 8

type pass int

const (
	noPass pass = iota
	// passRecent looks just after the archived runs for an event as passBound does. The other passes then need none of those runs.
	passRecent
	// passBound bisects for an event that is so early that none before it can be late enough.
	passBound
	// passScan reads on from there to the first event that is late enough.
	passScan
	// passLast bisects for the last event before that one.
	passLast
)

// placeAtTime finds the place from which a share gets the first event that has a start's time label or a later one.
// No clock decides whether that time has come: only such an event does.
func (f *feedPage) placeAtTime(start state.Start) error {
	since := start.SinceUnixMilli
	s := f.memory.searches.keep(searchKey{f.prefix, start.Index, since}, &timeSearch{turn: make(chan struct{}, 1), since: since, early: mark{Index: state.Origin}, sure: math.MaxUint64})
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-f.ctx.Done():
		return f.ctx.Err()
	}
	if s.early.Index > f.index || s.pass != noPass && s.through > f.index || s.doubts.goal > f.index { // a request with a later state has come in between
		return errOvertaken
	}
	if s.pass == passScan && !s.stretch.Known && s.stretch.After < f.surveyed { // the leader's survey has made the scan needless
		s.pass, s.found = noPass, false
	}
	if s.pass == noPass {
		s.archived = f.archivedThrough(f.sources)
	}
	for s.goOn(f.stretches, len(f.sources)) {
		if passed, err := f.probeSet(s.set, s.probe); err != nil {
			return err
		} else if passed {
			s.late = 0
		}
	}
	passed := s.early.Index
	if !s.done {
		passed = f.index
	}
	if err := f.findDoubts(&s.doubts, start.Index, min(s.sure, f.accounted), passed); err != nil {
		return err
	}
	if !s.done {
		start.Time, start.FromNow = time.Duration(f.nowMs)*time.Millisecond, true
	} else if start.FromNow { // the share was not told of the doubts that came up behind it while it waited
		start.Told, start.FromNow = 0, false
	}
	f.at.At, f.start, f.doubted = place{After: s.early.Index, Milli: s.early.Milli}, start, s.doubts.sorted
	return nil
}

// probeSet runs one step of a search in a turn. It passes over a set that cannot answer if no share of the group needs it.
func (f *feedPage) probeSet(set int, probe func(context.Context, storage.History, storage.At) error) (passed bool, err error) {
	f.nodes.AwaitOwn(f.ctx, f.sources[set])
	err = f.admittedTo(f.sources).InTurn(responseFeed, func(ctx context.Context) (err error) {
		passed, err = f.askOrPass(f.sources[set], storage.PageQuery{Ranges: f.ranges}, func(src Source) error {
			return f.nodes.Ask(ctx, src, f.local, func(h storage.History) error { return probe(ctx, h, src.At) })
		})
		return err
	})
	return passed, err
}

// goOn moves to the next set, pass and stretch as far as they are finished, and reports whether another probe is due.
func (s *timeSearch) goOn(stretches []state.Stretch, sets int) bool {
	for !s.done {
		switch {
		case s.pass == noPass:
			for len(stretches) > 0 && stretches[0].Through <= max(s.searched, state.Origin) {
				stretches = stretches[1:]
			}
			if len(stretches) == 0 {
				return false
			}
			if s.stretch, s.through = stretches[0], stretches[0].Through; s.stretch.Known {
				s.begin(passRecent)
			} else {
				s.begin(passScan)
			}
		case s.pass == passRecent && (s.set == sets || s.early.Index >= s.archived):
			s.begin(passBound)
		case s.set < sets && s.floor() < s.late:
			return true
		case s.set < sets:
			s.set, s.late, s.middle = s.set+1, s.through, 0
		case s.pass == passBound && s.stretch.Disorder > 0:
			s.sure = s.early.Index
			s.begin(passScan)
		case s.pass == passScan:
			s.begin(passLast)
		default: // a stretch that is known has had an append which was late enough, though its events may be gone
			s.pass, s.searched, s.done = noPass, s.through, s.found || s.stretch.Known
		}
	}
	return false
}

func (s *timeSearch) begin(p pass) { s.pass, s.set, s.late, s.middle = p, 0, s.through, 0 }

// floor returns the index through which the pass has nothing to learn.
func (s *timeSearch) floor() uint64 {
	switch {
	case s.pass == passRecent:
		return s.archived
	case s.pass != passScan:
		return s.early.Index
	case s.middle != 0:
		return s.at.After
	}
	return max(s.early.Index, s.searched, s.stretch.After)
}

// probe reads one page: the next of a scan, or else from the later half of what is left.
func (s *timeSearch) probe(ctx context.Context, h storage.History, at storage.At) error {
	if s.middle == 0 {
		from := s.floor()
		if s.pass != passScan && s.pass != passRecent && !s.sparse {
			from += (s.late - from) / 2
		}
		s.middle, s.at, s.pages = from, place{After: from}, 0
	}
	s.hit, s.pages = false, s.pages+1
	goal := s.late
	next, err := h.Page(ctx, at, storage.PageQuery{From: s.at.message(), Goal: goal}, s)
	switch {
	case err == nil && s.pass != passScan && next.GetAfter() >= goal:
		s.middle, s.late, s.sparse = 0, s.middle, true
	case s.hit && (!s.sparse || next.GetThrough() < goal):
		s.middle, s.sparse = 0, !s.sparse && s.pages >= sparsePages
	case err != nil:
	default:
		s.at = placeOf(next)
	}
	return err
}

// Event implements storage.PageSink.
func (s *timeSearch) Event(_ wire.ShardID, e storage.Event) {
	if e.Index <= s.early.Index || e.Index > s.late {
		return
	}
	s.hit = s.pass != passScan
	switch {
	case e.UnixMilli >= s.since:
		s.through, s.late, s.found = e.Index-1, e.Index-1, true
	case s.pass == passScan:
	case s.pass == passLast || e.Index <= s.stretch.After || e.UnixMilli < s.since-s.stretch.Disorder:
		s.early = mark{e.Index, e.ServiceMilli}
	default:
		s.late = e.Index - 1
	}
}

// Gone implements storage.PageSink.
func (*timeSearch) Gone(wire.ShardID, wire.Seq, uint64) {}

// Stretch implements storage.PageSink.
func (*timeSearch) Stretch(uint64, uint64, int64) {}
