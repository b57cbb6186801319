package store

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
	"github.com/driftproof/driftproof/internal/store/tail"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// A window also ends after this many entries, so that an idle cluster's log can be truncated.
	windowEntries = 500_000

	// Add blocks once this much waits to enter the tail, which in turn waits once so many windows are unsealed.
	maxQueued      = 4096
	maxQueuedBytes = 64 << 20
	maxUnsealed    = 6

	sealRetry = 250 * time.Millisecond
)

// Batch is what applying one log entry did.
type Batch struct {
	Index       uint64
	ServiceTime time.Duration
	// Entry is kept, and may be nil. The slices below are read only during the call.
	Entry []byte
	// Appends are the heads of the entry's bundle, one for each of Statuses.
	Appends  []wire.Append
	Statuses []wire.Status
	Ended    []wire.Range
	// Cut says that the entry asks for its window to end here, however small that is.
	Cut bool
}

// cutter decides where windows end. It looks only at the log, and counts afresh from each cut.
type cutter struct {
	last uint64 // the last index added
	// Entries through replayed were sealed before the last Resume, and a run ends there.
	replayed                  uint64
	weight, logBytes, entries int
	unwritten                 int64 // the open window's part of Store.unwritten
}

// step is one piece of work for the goroutine that fills the tail.
type step struct {
	index        uint64
	serviceMilli int64
	entry        []byte        // nil unless it stored events
	statuses     []wire.Status // nil if all are Stored
	ended        []wire.Range
	weight       int    // of its events in the tail, which may be thousands of times the entry
	sealed       bool   // a run has it already
	cut          bool   // its window ends with it
	unwritten    int64  // with cut, the window's part of Store.unwritten
	restart      uint64 // if not zero, this is a Resume, and the next window follows this index
}

// Resume says that the state was loaded from a snapshot at index, which is one that Add called a
// cut. Add goes on from the next. History through index that is missing is repaired from peers.
func (s *Store) Resume(index uint64) {
	if index < s.cutter.last {
		panic(fmt.Sprintf("store: going back from log entry %d to %d", s.cutter.last, index))
	}
	s.unwritten.Add(-s.cutter.unwritten)
	s.lineage.term.Store(0)
	s.cutter = cutter{last: index, replayed: s.catalog.Runs().Reach(index)}
	s.resumed.Store(index)
	s.replayed.Store(s.cutter.replayed)
	s.runsChanged()
	s.repairs.wake.ring()
	s.enqueue(step{index: index, restart: s.cutter.replayed})
}

// Add takes every log entry in order. It blocks only if sealing is far behind. It reports whether a
// run ends at this entry, which makes it a place for a snapshot.
func (s *Store) Add(b Batch) (cut bool) {
	c := &s.cutter
	if b.Index != c.last+1 {
		panic(fmt.Sprintf("store: log entry %d follows %d", b.Index, c.last))
	}
	c.last = b.Index
	st := step{index: b.Index, serviceMilli: b.ServiceTime.Milliseconds(), sealed: b.Index <= c.replayed}
	weight := tail.Weight(b.Appends[:len(b.Statuses)], b.Statuses)
	if weight > 0 {
		st.entry, st.weight = b.Entry, weight
		if slices.ContainsFunc(b.Statuses, func(s wire.Status) bool { return s != wire.Stored }) {
			st.statuses = slices.Clone(b.Statuses)
		}
	}
	if !st.sealed {
		st.ended = slices.Clone(b.Ended)
		if st.entry != nil {
			c.unwritten += int64(len(st.entry))
			s.unwritten.Add(int64(len(st.entry)))
		}
		c.weight, c.logBytes, c.entries = c.weight+weight+len(b.Ended)*tail.EndedWeight, c.logBytes+len(b.Entry), c.entries+1
		if st.cut = b.Cut || max(c.weight, c.logBytes) >= s.cfg.WindowBytes || c.entries == windowEntries; st.cut {
			c.weight, c.logBytes, c.entries = 0, 0, 0
			st.unwritten, c.unwritten = c.unwritten, 0
		}
	}
	s.enqueue(st)
	return st.cut || b.Index == c.replayed
}

func (st *step) size() int64 {
	return int64(min(max(len(st.entry), st.weight)+len(st.ended)*tail.EndedWeight, maxQueuedBytes))
}

func (s *Store) enqueue(st step) {
	if s.queued.Acquire(s.ctx, st.size()) == nil {
		select {
		case s.queue <- st:
		case <-s.ctx.Done():
		}
	}
}

// filler is the state of the goroutine that fills the tail.
type filler struct {
	*Store
	window *tail.Window // the open one, or nil
	bundle wire.Bundle
}

func (s *Store) fillTail() {
	f := filler{Store: s}
	defer f.dropWindow()
	for {
		select {
		case st := <-s.queue:
			f.take(&st)
			s.queued.Release(st.size())
		case <-s.ctx.Done():
			return
		}
	}
}

func (f *filler) dropWindow() {
	if f.window != nil {
		f.window.Release()
		f.window = nil
	}
}

func (f *filler) take(st *step) {
	if st.restart != 0 {
		f.dropWindow()
		f.tail.Reset(st.restart)
		f.visible.raise(st.index)
		f.followers.wakeAll()
		f.merges.wake.ring()
		return
	}
	if !st.sealed && f.window == nil {
		f.window = f.tail.Begin(st.index - 1)
	}
	if st.entry != nil {
		// A door checked these events, and checksums have covered them since. To go on would skip confirmed events.
		if err := f.addEvents(st); err != nil {
			panic(fmt.Sprintf("store: log entry %d was applied, but its events cannot be read: %v", st.index, err))
		}
	}
	if len(st.ended) > 0 {
		f.window.AddEnded(st.ended)
	}
	if !st.sealed {
		f.window.Advance(st.index, st.serviceMilli)
	}
	f.serviceMilli.Store(st.serviceMilli)
	f.visible.raise(st.index)
	if st.entry != nil {
		f.followers.wake(f.bundle.Appends, st.statuses)
	}
	if st.cut {
		select {
		case f.unsealed <- struct{}{}:
			w, unwritten := f.window, st.unwritten
			f.window = nil
			f.tasks.Go(func() { f.seal(w, unwritten) })
		case <-f.ctx.Done():
			f.dropWindow() // it has no room for what may still be queued
		}
	}
}

func (f *filler) addEvents(st *step) error {
	e, err := wire.ParseEntry(st.entry)
	if err == nil {
		err = f.bundle.Parse(e.Body)
	}
	if err != nil || st.sealed {
		return err
	}
	return f.window.AddEvents(st.index, e.UnixMilli, st.serviceMilli, &f.bundle, st.statuses)
}

// seal turns a full window into a run. Each window has its own goroutine, so sealing takes more
// cores exactly when it is behind.
func (s *Store) seal(w *tail.Window, unwritten int64) {
	through := w.Through()
	for s.catalog.Runs().Reach(w.After()) < through && s.ctx.Err() == nil {
		if s.problems.report(sealing, s.writeWindow(w)) != nil {
			_ = clock.Sleep(s.ctx, s.cfg.Clock, sealRetry)
		}
	}
	w.Release()
	s.unwritten.Add(-unwritten)
	s.runsChanged()
	// The tail drops windows in order, so one that is stuck must hold up those after it.
	_ = s.WaitSealed(s.ctx, through)
	<-s.unsealed
}

func (s *Store) writeWindow(w *tail.Window) error {
	spans := w.Sorted(w.After(), w.Through(), 0, 0)
	defer spans.Close()
	draft, err := s.catalog.Draft(func(dst io.Writer) (catalog.Run, error) {
		info, err := run.Write(s.ctx, dst, run.Contents{Header: w.Header(), Spans: spans, Ended: w.Ended,
			CanWait: func() bool { return len(s.unsealed) <= maxUnsealed/2 }})
		return catalog.Run{Info: info}, err
	})
	if err != nil {
		return err
	}
	return s.install(draft)
}
