package query

import (
	"context"
	"sync"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage"
)

// maxTimeSearches bounds the searches that a server remembers.
const maxTimeSearches = 64

// timeSearches lets all shares of a group use one search, and lets a request that is sent again go on where the last stopped.
type timeSearches struct {
	mu      sync.Mutex
	byStart map[state.Start]*timeSearch
}

// timeSearch bisects the log for the index at which events' labels reach a time. It takes the sets one after another.
// If the leaders' wall clocks went back, it finds one place where the labels cross that time.
type timeSearch struct {
	turn  chan struct{} // guards the rest
	since int64
	// Every event through early.Index is too early. No event after found is, in the sets before set.
	early mark
	found uint64
	set   int
	// The present set has no event above late that is too early, and its first that is not lies above found.
	late uint64
	// The probe under way looks for any event above middle, through late, and has come as far as at.
	middle uint64
	at     place
	hit    bool
}

func (t *timeSearches) of(start state.Start) *timeSearch {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.byStart[start]
	if s == nil {
		if len(t.byStart)%maxTimeSearches == 0 {
			t.byStart = map[state.Start]*timeSearch{}
		}
		s = &timeSearch{turn: make(chan struct{}, 1), since: start.SinceUnixMilli, early: mark{Index: state.Origin}, found: start.Index, late: start.Index}
		t.byStart[start] = s
	}
	return s
}

// placeAtTime returns the place just before the first event that has a start's time label or a later one.
func (a Call) placeAtTime(start state.Start, sources []Source) (place, error) {
	s := a.searches.of(start)
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-a.ctx.Done():
		return place{}, a.ctx.Err()
	}
	for s.set < len(sources) {
		if s.early.Index >= s.late {
			s.set, s.late = s.set+1, s.found
			continue
		}
		src := sources[s.set]
		a.nodes.AwaitOwn(a.ctx, src)
		err := a.admittedTo(sources).InTurn(responseFeed, func(ctx context.Context) error {
			return a.nodes.Ask(ctx, src, a.local, func(h storage.History) error { return s.probe(ctx, h, src.At) })
		})
		if err != nil {
			return place{}, err
		}
	}
	return place{After: s.found, Milli: s.early.Milli}, nil
}

// probe reads one page from the later half of what is left.
func (s *timeSearch) probe(ctx context.Context, h storage.History, at storage.At) error {
	if s.middle == 0 {
		s.middle = s.early.Index + (s.late-s.early.Index)/2
		s.at = place{After: s.middle}
	}
	next, err := h.Page(ctx, at, storage.PageQuery{From: s.at.message(), Goal: s.late}, s)
	switch {
	case s.hit:
		s.middle, s.hit = 0, false
	case err != nil:
	case next.GetAfter() >= s.late:
		s.middle, s.late = 0, s.middle
	default:
		s.at = placeOf(next)
	}
	return err
}

// Event implements storage.PageSink.
func (s *timeSearch) Event(_ wire.ShardID, e storage.Event) {
	switch s.hit = true; {
	case e.Index <= s.early.Index || e.Index > s.late:
	case e.UnixMilli < s.since:
		s.early = mark{e.Index, e.ServiceMilli}
	default:
		s.found, s.late = e.Index-1, e.Index-1
	}
}

// Gone implements storage.PageSink.
func (*timeSearch) Gone(wire.ShardID, wire.Seq) {}

// Stretch implements storage.PageSink.
func (*timeSearch) Stretch(uint64, uint64, int64) {}
