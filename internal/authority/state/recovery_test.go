package state

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestASecondRecoveryKeepsTheWaitThatReopenLengthened(t *testing.T) {
	r := newRigWithEpoch(t)
	r.must(&pb.ClusterVersion{Version: version.V6})
	r.recover(nil)
	r.must(&pb.Reopen{LongestLeaseMs: 600_000})
	if r.recover(nil); r.m.OpensIn() < 11*time.Minute {
		t.Errorf("sessions open in %v", r.m.OpensIn())
	}
}
