package replica

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestNoDoorIsSlowWhileTheLogIsTheBottleneck(t *testing.T) {
	r := startAlone(t)
	judge := &Replica{cfg: r.cfg} // one whose beats do not run
	judge.raft.Store(r.raft.Load())
	judge.controller, judge.passes = r.controller, r.passes
	trips := map[string]time.Duration{"idle": time.Millisecond, "sending": time.Second}
	for gateway := range trips {
		near, far := net.Pipe()
		defer near.Close()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		l := &doorLink{gateway: gateway, out: wire.NewOutbox(near, maxDoorSend)}
		judge.doors.add(&judge.doors.links, l)
	}
	for range 6 {
		for _, l := range judge.doors.links {
			l.delay.Store(int64(trips[l.gateway]))
		}
		judge.judgeDoors()
	}
	if len(judge.doors.slow) != 1 {
		t.Fatalf("with room in the log, the slow doors are %v", judge.doors.slow)
	}
	judge.commits.Lead(1)
	must(judge.commits.Add(1, append(wire.BeginEntry(nil, wire.KindAppends, 1), make([]byte, 16<<20)...), 0))
	if judge.judgeDoors(); len(judge.doors.slow) != 0 {
		t.Errorf("with a backlog, the slow doors are %v", judge.doors.slow)
	}
}
