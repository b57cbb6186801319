package storage

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/rebuilt"
)

// withParcels gives a fifth of the events the subject "busy", a fifth none, and the rest one of so many parcels.
func withParcels(h *history, parcels int) *history {
	h.subject = func() string {
		if kind := h.rand.IntN(5); kind < 2 {
			return [...]string{"", "busy"}[kind]
		}
		return parcel(h.rand.IntN(parcels))
	}
	return h
}

// sought is what a feed of one subject has given.
type sought struct {
	events []rebuilt.Event
	gone   int
}

func (s *sought) Event(id wire.ShardID, e Event) {
	e.Data = slices.Clone(e.Data)
	s.events = append(s.events, rebuilt.Event{Shard: id, Event: e})
}

func (s *sought) Gone(wire.ShardID, wire.Seq, uint64) { s.gone++ }
func (*sought) Stretch(uint64, uint64, int64)         {}

func (n *node) feedAbout(subject string, fresh bool) (s sought, err error) {
	q := PageQuery{Goal: n.applied.Load(), Subject: subject, Fresh: fresh}
	for ; err == nil && q.From.GetAfter() < q.Goal; q.Fresh = false {
		q.From, err = n.call().Page(n.t.Context(), n.latest(), q, &s)
	}
	return s, err
}

// checkSubject compares the feed of a subject, and each stream's read of it, with the model.
func (n *node) checkSubject(subject string, inLogOrder bool) {
	n.t.Helper()
	var want, read sought
	for id := range wire.ShardID(len(n.history.streams)) {
		first, next := n.bounds(id)
		events := n.history.stream(id).events
		for _, e := range events[first-1 : next-1] {
			if e.IsAbout(subject) {
				want.Event(id, e)
			}
		}
		for _, end := range []wire.Seq{(first + next) / 2, next} {
			must(n.t, n.call().Find(n.t.Context(), n.latest(), id, subject, first, end, math.MaxUint64, func(e Event) bool {
				if e.Seq < first || e.Index != events[e.Seq-1].Index {
					n.t.Errorf("stream %d: after event %d came %+v", id, first-1, e)
				}
				if first = e.Seq + 1; len(e.Data) > 0 {
					read.Event(id, e)
				}
				return true
			}))
			if first != end {
				n.t.Fatalf("stream %d: the search for %q ended at %d, not %d", id, subject, first, end)
			}
		}
	}
	same := func(a, b rebuilt.Event) bool { return a.Shard == b.Shard && sameEvent(a.Event, b.Event) }
	if !slices.EqualFunc(read.events, want.events, same) {
		n.t.Fatalf("reads gave %d events of %q, not the %d that there are", len(read.events), subject, len(want.events))
	}
	fed, err := n.feedAbout(subject, true)
	must(n.t, err)
	fed.events = slices.DeleteFunc(fed.events, func(e rebuilt.Event) bool { return e.Seq < n.history.first(e.Shard) })
	if inLogOrder && !slices.IsSortedFunc(fed.events, func(a, b rebuilt.Event) int { return cmp.Compare(a.Index, b.Index) }) {
		n.t.Fatalf("the feed of %q is not in the order of the log", subject)
	}
	if slices.SortStableFunc(fed.events, func(a, b rebuilt.Event) int { return cmp.Compare(a.Shard, b.Shard) }); !slices.EqualFunc(fed.events, want.events, same) {
		n.t.Fatalf("the feed gave %d events of %q, not the %d that there are", len(fed.events), subject, len(want.events))
	}
}

func (n *node) checkSubjects() {
	n.t.Helper()
	for _, subject := range []string{parcel(0), parcel(1), parcel(2), "busy", "nobody"} {
		n.checkSubject(subject, subject != "busy")
	}
}

func TestASubjectIsFoundWhereverItsEventsAre(t *testing.T) {
	t.Parallel()
	h := withParcels(newHistory(1, 12), 40)
	nodes := three(t, h, small)
	n := nodes[0]
	h.grow(15)
	n.apply()
	n.checkSubjects()
	h.grow(200)
	n.seal()
	n.checkSubjects()
	n.settle()
	n.checkSubjects()

	h.trim(0, 1<<40)
	h.trimSome()
	n.apply()
	n.reclaim(false)
	n.checkSubjects()
	for fresh, told := range map[bool]bool{true: false, false: true} {
		if fed, err := n.feedAbout("nobody", fresh); err != nil || fed.gone > 0 != told {
			t.Errorf("with Fresh %v, a feed was told of %d trims: %v", fresh, fed.gone, err)
		}
	}

	n.shut()
	n.fs = newMem(4)
	n.open()
	n.seal()
	n.checkSubjects()
}

func TestACommonSubjectComesInPagesAndARareOneReadsLittle(t *testing.T) {
	t.Parallel()
	h, fs := withParcels(newHistory(2, 8), 2000), &readsFS{FS: newMem(1)}
	h.windowWeight = 8 << 20
	n := newNode(t, h, fs, Options{})
	noise := rand.NewChaCha8([32]byte{})
	for range 250 {
		h.bundle(40, func() (wire.ShardID, [][]byte) {
			data := make([]byte, 1000)
			_, _ = noise.Read(data)
			return h.pick(), [][]byte{data}
		})
	}
	n.seal()
	n.checkSubjects()
	var fed sought
	read := fs.during(func() {
		fed, _ = n.feedAbout(parcel(7), true)
		_, next := n.bounds(0)
		must(t, n.call().Find(t.Context(), n.latest(), 0, parcel(8), 1, next, math.MaxUint64, func(Event) bool { return true }))
	})
	if len(fed.events) == 0 || read > 500<<10 {
		t.Errorf("it read %d bytes, and the feed found %d events", read, len(fed.events))
	}
}

func TestASubjectIsFoundAmongMoreRunsThanStayOpen(t *testing.T) {
	t.Parallel()
	h := withParcels(newHistory(3, 2), 40)
	h.windowWeight = 1
	n := newNode(t, h, newMem(1), unmerged)
	for h.cuts <= catalog.MaxOpen {
		h.bundle(1, func() (wire.ShardID, [][]byte) { return h.pick(), [][]byte{fmt.Append(nil, h.cuts)} })
	}
	n.seal()
	n.checkSubject(parcel(0), true)
}
