package door

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

// A query about events before 0 asks nothing, so its answer could never clear the trim.
func TestATrimBeforeZeroNeedsNoGuard(t *testing.T) {
	for before, guarded := range []bool{false, true} {
		trim := &pb.Request{Body: &pb.Request_Trim{Trim: &pb.TrimRequest{Shard: "a", Before: uint64(before)}}}
		if (guardOf(trim) != nil) != guarded {
			t.Errorf("that a trim before %d is guarded should be %v", before, guarded)
		}
	}
}
