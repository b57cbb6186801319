package check

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

func TestOnlyHealthyWorkersSuspensionsCount(t *testing.T) {
	st := newStory(t) // a fault hits machine 0 at 4 s
	suspend := func(machine int, from, to time.Duration) {
		st.at(machine, to, func(w *record.Writer, at record.Time) { w.Note(at, record.Note{SuspendedSince: epoch.Add(from)}) })
	}
	suspend(0, 3*s, 5*s)
	suspend(1, 2*s, 2500*ms)
	suspend(1, 5*s, 7*s)
	if got := st.judge().HealthySuspended; got.Count != 2 || got.Max != 2000 || got.Total != 2500 {
		t.Errorf("the suspensions are %+v", got)
	}
}
