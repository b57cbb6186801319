package web

import "testing"

func TestStuckCallersHoldABoundedAmountAndLeaveRoomForSmallPages(t *testing.T) {
	var b pageBudget
	const full = 2 << 20
	for _, step := range []struct {
		askedSmall bool
		want       int64
	}{{false, 128 << 20}, {true, 256 << 20}} { // as in docs/reference/limits.md
		for range 2000 {
			b.take(full, 0, step.askedSmall)
		}
		if b.used.Load() != step.want {
			t.Errorf("pages hold %d bytes, and not %d", b.used.Load(), step.want)
		}
	}
	if !b.take(2*smallPageBytes, 0, true) {
		t.Error("a small page is refused")
	}
}
