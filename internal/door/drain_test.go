package door

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestOnlyACrowdIsDrained(t *testing.T) {
	const few = int(wire.MinSpread / leaveEvery)
	r := newRig(t, Spread(few+1)+toHear)
	clients := r.crowd(few)
	if r.door.Drain(); len(welcomesOf(clients)) > 0 {
		t.Fatal("clients that can all leave at once were told to")
	}
	last := r.greet()
	drained := make(chan struct{})
	go func() {
		defer close(drained)
		r.door.Drain()
	}()
	r.until("it asks its clients to leave", func() bool { return r.door.LeaveWithinMs() > 0 })
	for range few / ToldInABeat {
		r.door.tellMore()
	}
	told := welcomesOf(clients)
	if len(told) != few || !slices.Contains(told[0].GetSlow(), r.addr) || r.door.LeaveWithinMs() == 0 {
		t.Errorf("%d of %d clients were told to leave", len(told), few)
	}
	select {
	case <-drained:
		t.Error("it did not wait for the crowd")
	default:
	}
	_ = last.Close()
	<-drained
}
