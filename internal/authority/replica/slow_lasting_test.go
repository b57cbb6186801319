package replica

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestADoorThatStaysSlowMakesTheClusterDegraded(t *testing.T) {
	r := startAlone(t)
	r.until("the status gives the door as a reason", func() bool { // each beat finds that there is no such door, and undoes this
		r.doors.mu.Lock()
		r.doors.slow = []string{"a:1"}
		r.doors.mu.Unlock()
		r.noteSlow()
		r.beats.Add(slowTooLong)
		resp := r.status(r.ctx, &pb.StatusRequest{DoorsOnly: true})
		return strings.Contains(strings.Join(resp.GetStatus().GetReasons(), "\n"), "the door at a:1: has stayed much slower")
	})
}
