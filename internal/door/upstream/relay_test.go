package upstream

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func TestACutOffDoorRelaysEachRenewalOnce(t *testing.T) {
	u, servers := start(t)
	leader, follower, timers := servers[0], servers[1], new(clock.Manual)
	u.Renewals.clock = timers
	const sessions = maxRenewalEntries + 2 // so that some are in entries, and some wait
	var answers atomic.Int64
	for session := range uint64(sessions) {
		u.Renewals.Add(nil, doortest.Renewal(session+1, 1), func([]byte) { answers.Add(1) })
		timers.Advance(time.Second)
	}
	u.Renewals.AddRelayed(doortest.Renewal(sessions+1, 1), func([]byte) {})
	wantRelayed := func(when string, want uint64) {
		t.Helper()
		for range relayBeats {
			u.mu.Lock()
			server := u.relayServer()
			if u.mu.Unlock(); server != 0 {
				u.Renewals.relay(server)
			}
		}
		u.Queries.mu.Lock()
		defer u.Queries.mu.Unlock()
		if u.Queries.last != want {
			t.Fatalf("%s, %d renewals were relayed", when, u.Queries.last)
		}
	}
	says := func(serving bool) {
		follower.Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 1, Serving: serving})
		doortest.Until(t, "the door has heard the follower", func() bool { return u.View().Serves(follower.Member.Id) == serving })
	}
	<-follower.Linked
	says(true)
	wantRelayed("beside a leader", 0)
	says(false)
	leader.Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 1})
	doortest.Until(t, "the door has lost the leader", func() bool { return !u.InTouch() })
	wantRelayed("in an election", 0)
	says(true)
	wantRelayed("once only the follower has a leader", sessions)
	doortest.Until(t, "all are answered", func() bool { return answers.Load() == sessions })
}
