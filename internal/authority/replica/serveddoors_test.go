package replica

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestADoorCountsAsServedWhileItsProbesWaitBehindALargeBundle(t *testing.T) {
	var s service
	s.noteProbe(wire.LinkProbe{}, 10)
	if s.noteArrival(20); s.until.Load() > 20 {
		t.Error("a door counts just after it has said that it hears nothing")
	}
	if s.noteArrival(50); s.until.Load() <= 50 {
		t.Error("a door that has not hung up since does not count")
	}
}
