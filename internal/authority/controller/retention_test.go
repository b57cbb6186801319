package controller

import (
	"testing"
	"time"
)

func TestARestDoesNotMakeASizeLimitLate(t *testing.T) {
	for took := time.Second; took < 5*time.Minute; took += time.Second {
		rest := restAfter(took, true, false)
		if waited := took + rest + took; waited > 10*time.Minute {
			t.Fatalf("with sweeps of %v, a stream is over its limit for %v", took, waited)
		}
		if took <= time.Minute && rest != 4*took || rest < UpkeepPause {
			t.Fatalf("a sweep of %v is followed by a rest of only %v", took, rest)
		}
	}
}
