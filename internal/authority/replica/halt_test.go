package replica

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestALeaderHaltsAtEitherVersionWhenItsLogLacksACommit(t *testing.T) {
	for name, at := range map[string]uint8{"on older data": version.V4, "before the upgrade is finished": version.Oldest, "after it": version.Newest} {
		t.Run(name, func(t *testing.T) {
			r := startAs(t, version.This(), at, 1, true).serving("")
			r.until("the server has halted", func() bool {
				r.NoteSeen("storage node 11", &pb.LogMark{Index: 1 << 40})
				return strings.Contains(r.node.Status().Problem, "storage node 11 has seen a commit")
			})
		})
	}
}

func TestALeaderHaltsThoughAnEarlierReleaseHadAVouch(t *testing.T) {
	r := startAs(t, version.This(), version.V4, 1, true).serving("")
	r.mu.Lock()
	r.machine.NoteTerm(r.index, 1<<20) // the leap that such a vouch made
	r.mu.Unlock()
	r.until("the server has halted", func() bool {
		r.NoteSeen("storage node 11", &pb.LogMark{Index: 1 << 40})
		return strings.Contains(r.node.Status().Problem, "storage node 11 has seen a commit")
	})
}
