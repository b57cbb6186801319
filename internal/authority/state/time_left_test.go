package state

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestTheTimeLeftEndsBeforeTheSessionDoes(t *testing.T) {
	for _, uncounted := range []time.Duration{0, 600 * time.Millisecond, 2 * time.Second} {
		r := newRig(t)
		id := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 1000}).GetUpdate().GetSession()
		renewal := []*pb.Request{{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: id, Number: 1}}}}
		s, hold := r.m.bySecret[1], time.Duration(r.m.TimeLeft(renewal, uncounted, time.Minute)[0].GetUpdate().GetHoldMs())*time.Millisecond
		lasted := -uncounted
		for ; !s.ended; lasted += time.Millisecond {
			r.apply(wire.TickEntry(time.Millisecond))
		}
		// The leader's clock may be a tenth fast, and the holder's a tenth slow.
		if safe := min(max(lasted, 0)*9/11, 900*time.Millisecond); hold > safe || hold < safe-2*time.Millisecond {
			t.Errorf("with %v uncounted, the session lasted %v, and its worker was given %v", uncounted, lasted, hold)
		}
		if answer := r.m.TimeLeft(renewal, 0, time.Minute)[0]; answer.GetError().GetCode() != pb.Code_CODE_SESSION_ENDED {
			t.Errorf("after its end, the answer is %v", answer)
		}
	}
}
