package plan

import "testing"

func TestANodeKeepsSealedWindowsWhoseRunsItLacks(t *testing.T) {
	for _, c := range []struct {
		name         string
		sealed, kept int
		bytes        int64
		short        bool
	}{
		{"a burst of small ones", 100, 100, smallWindowBytes, false},
		{"too many small ones", 300, maxSmallWindows, smallWindowBytes, false},
		{"large ones", 100, maxSealedWindows, smallWindowBytes + 1, false},
		{"small ones with no room", 100, maxSealedWindows, smallWindowBytes, true},
	} {
		w := newWorld(t, 1, 3)
		for range c.sealed {
			w.cut()
		}
		w.sealed = c.sealed
		v := w.nodes[0].View
		v.Sealed, v.SealedWindows, v.Short = w.sealedIndex(), uint64(c.sealed), c.short
		for _, extent := range w.windows {
			v.Windows = append(v.Windows, Window{Extent: extent, Indexed: true, Bytes: c.bytes})
		}
		if kept := c.sealed - Decide(&v).Forget; kept != c.kept {
			t.Errorf("%s: it keeps %d of %d, want %d", c.name, kept, c.sealed, c.kept)
		}
	}
}
