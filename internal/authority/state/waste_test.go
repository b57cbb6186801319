package state

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
)

func (f *fleet) fenced() wire.Append {
	a := f.nextAppend(0)
	a.Token++
	return a
}

// Storage nodes drop a bundle only once the window that it names and the next are sealed.
func TestBundlesThatNeverCountStillLeaveTheDisks(t *testing.T) {
	for name, stored := range map[string]int{"fenced": 3, "refused": 1} {
		f := startSets(t)
		l := f.m.ledgers[0]
		first := l.window().Number
		for range 2 * defaultWindowWeight / (8 << 20) {
			f.heads(0, l.window().Number, nodes(1, 2, 3)[:stored], f.fenced())
		}
		if l.window().Number < first+2 {
			t.Errorf("%s: two windows' worth of bundles ended %d windows", name, l.window().Number-first)
		}
		for range 2 * someWeight / (8 << 20) {
			f.heads(0, l.window().Number, nodes(1, 2, 3)[:stored], f.fenced())
		}
		last := l.window().Number
		for began := f.m.ServiceTime(); f.m.ServiceTime() < began+2*windowPause+time.Second; {
			f.apply(wire.TickEntry(wire.TickCap))
		}
		if l.window().Number != last+2 {
			t.Errorf("%s: a pause ended %d windows, want 2", name, l.window().Number-last)
		}
	}
}

func TestRefusedBundlesAddNoWindowsToASetThatCannotSeal(t *testing.T) {
	f := startSets(t)
	l := f.m.ledgers[0]
	waste := func() {
		for range 2 * unsealedWindows * defaultWindowWeight / (8 << 20) {
			f.heads(0, l.window().Number, nodes(1, 2, 3), f.fenced())
			f.apply(wire.TickEntry(wire.TickCap))
		}
	}
	waste()
	full := l.window().Number
	if waste(); l.hasRoom() || l.window().Number != full {
		t.Errorf("it got %d more windows, and room is %v", l.window().Number-full, l.hasRoom())
	}
	f.report(nodes(1, 2, 3), nodes(1, 2, 3))
	if !l.hasRoom() {
		t.Error("sealing made no room")
	}
}

func TestTheListsOfSkippedAppendsCountTowardAWindow(t *testing.T) {
	const skipped = 1 << 14
	f := startSets(t)
	f.twin = nil
	l := f.m.ledgers[0]
	first := l.window().Number
	for range windowMemory / (4 * skipped) {
		var b wire.BundleBuilder
		counted, fenced := f.nextAppend(0), f.fenced()
		for b.Add(&counted, nil); b.Len() <= skipped; {
			b.Add(&fenced, nil)
		}
		h := wire.Heads{Name: wire.BundleName{Window: first, Count: f.index}, EventBytes: b.Len(), Receipts: sets.Receipts(nodes(1, 2)), Bundle: b.AppendHeads(nil)}
		f.apply(h.AppendEntry(nil, 0))
	}
	if l.window().Number != first+1 {
		t.Errorf("voters keep %d MiB of such lists, and %d windows have ended", windowMemory>>20, l.window().Number-first)
	}
}

// Were they to end windows, a long queue of bundles would keep all that join it too late to count.
func TestBundlesThatComeTooLateEndNoWindow(t *testing.T) {
	f := startSets(t)
	f.sealAll()
	f.sealAll()
	l := f.m.ledgers[0]
	open := l.window().Number
	for range 2 * defaultWindowWeight / (8 << 20) {
		f.wantStatus("two windows late", wire.Busy, 0, open-2, nodes(1, 2, 3), 0)
	}
	if l.window().Number != open {
		t.Errorf("they ended %d windows", l.window().Number-open)
	}
}
