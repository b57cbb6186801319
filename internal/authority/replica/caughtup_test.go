package replica

import (
	"testing"
	"time"
)

func TestAServerIsNotReadyOnWhatItHeardBeforeAPause(t *testing.T) {
	r := startAlone(t)
	r.until("it is whole", func() bool { return r.Whole(false) == nil })
	must(0, r.node.Stop()) // from here on it hears nothing new, and keeps its last view of Raft
	r.lastBarrier.began.Store(new(r.cfg.Clock.Boot().Add(-8 * time.Second)))
	if r.Whole(false) == nil {
		t.Error("the server is ready, and has not heard from a majority for 8 s")
	}
}
