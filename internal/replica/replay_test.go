package replica

import (
	"context"
	"testing"
)

func TestAStaleReadWaitsForTheReplayOfTheLog(t *testing.T) {
	r := startAlone(t).Replica
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	a := asked{Replica: r, ctx: impatient}
	if err := a.freshen(true); err != nil {
		t.Errorf("after the replay: %v", err)
	}
	if r.replayed.Store(1 << 40); a.freshen(true) == nil {
		t.Error("it would answer before it has applied what its disk had committed")
	}
}
