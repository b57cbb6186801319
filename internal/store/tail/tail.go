// Package tail keeps the newest events in memory, decompressed: those that are not yet in a run,
// and a few windows more for followers and for comparing repeated appends.
package tail

import (
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/store/run"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// Sealed windows stay while the tail has no more than this many in all.
	keepWindows = 4
	// A burst has several windows sealed at once, and memory that is new costs more to touch than to fill.
	spareArenas = 4
	// A steady load needs one spare arena. Another is freed once this many windows have begun without it.
	idleWindows = 8
)

// Tail is a row of windows. One goroutine calls Reset and Begin; the rest is safe for concurrent use.
type Tail struct {
	weight int

	mu sync.RWMutex
	// The windows cover every index above after, oldest first. Runs have the earlier ones.
	after   uint64
	windows []*Window

	spareMu sync.Mutex
	spare   []arena
	idle    int // windows that have begun since the last spare arena was taken
	closed  bool
}

// New returns an empty tail. Its caller begins a new window once the last has reached this weight.
func New(weight int) *Tail { return &Tail{weight: weight} }

// Reset drops every window. The next one follows the given index.
func (t *Tail) Reset(after uint64) {
	t.mu.Lock()
	dropped := t.windows
	t.after, t.windows = after, nil
	t.mu.Unlock()
	Release(dropped)
}

// Begin adds a window that follows the given index. The caller holds it until it calls Release.
func (t *Tail) Begin(after uint64) *Window {
	w := &Window{tail: t, after: after, arena: t.takeArena(), ended: map[grant]wire.Range{}}
	w.refs.Store(2)
	w.through.Store(after)
	w.setTable(w.table)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.windows = append(t.windows, w)
	return w
}

// Sealed says that runs hold the log through an index, so that windows up to there may go.
func (t *Tail) Sealed(through uint64) {
	t.mu.Lock()
	n := 0
	for ; len(t.windows)-n > keepWindows && t.windows[n+1].after <= through; n++ {
		t.after = t.windows[n+1].after
	}
	dropped := t.windows[:n]
	t.windows = slices.Clone(t.windows[n:])
	t.mu.Unlock()
	Release(dropped)
}

// Close frees the memory, as soon as each window's last holder is done.
func (t *Tail) Close() {
	t.spareMu.Lock()
	for _, a := range t.spare {
		a.free()
	}
	t.spare, t.closed = nil, true
	t.spareMu.Unlock()
	t.Reset(^uint64(0))
}

func (t *Tail) takeArena() arena {
	t.spareMu.Lock()
	defer t.spareMu.Unlock()
	if t.idle++; len(t.spare) <= 1 {
		t.idle = 0
	}
	if n := len(t.spare) - 1; n >= 0 {
		a := t.spare[n]
		t.spare = slices.Delete(t.spare, n, n+1)
		return a
	}
	return newArena(t.weight)
}

func (t *Tail) recycle(a arena) {
	clear(a.table)
	t.spareMu.Lock()
	keep := !t.closed && len(t.spare) < spareArenas && (len(t.spare) == 0 || t.idle < idleWindows)
	if keep {
		t.spare = append(t.spare, a)
	}
	t.spareMu.Unlock()
	if !keep {
		a.free()
	}
}

// Hold returns the windows that reach into the indexes above after, through through, oldest first.
// The caller releases them.
func (t *Tail) Hold(after, through uint64) (held []*Window) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, w := range t.windows {
		if w.after < through && w.Through() > after {
			w.refs.Add(1)
			held = append(held, w)
		}
	}
	return held
}

// Release releases each window.
func Release(windows []*Window) {
	for _, w := range windows {
		w.Release()
	}
}

// Read yields a stream's events from a number on, below end, for as long as the tail has the next
// one. It returns the first number not yielded, or end if yield asked to stop.
func (t *Tail) Read(shard wire.ShardID, from, end wire.Seq, yield func(run.Event) bool) wire.Seq {
	for from < end {
		w, r := t.find(shard, from)
		if w == nil {
			break
		}
		for r != nil {
			if from++; !yield(w.event(r)) || from == end {
				from = end
				break
			}
			r = w.find(shard, from)
		}
		w.Release()
	}
	return from
}

// find returns an event's record, and holds its window.
func (t *Tail) find(shard wire.ShardID, seq wire.Seq) (*Window, *record) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, w := range slices.Backward(t.windows) {
		if r := w.find(shard, seq); r != nil {
			w.refs.Add(1)
			return w, r
		}
	}
	return nil, nil
}

// Ended returns the end of a token's range, or 0 and the index after which it has looked.
func (t *Tail) Ended(shard wire.ShardID, token wire.Token) (end wire.Seq, after uint64) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, w := range t.windows {
		w.endedMu.RLock()
		end = max(end, w.ended[grant{shard, token}].End)
		w.endedMu.RUnlock()
	}
	return end, t.after
}
