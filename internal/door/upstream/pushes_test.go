package upstream

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func TestAFeedThatIsBehindKeepsOffTheLeader(t *testing.T) {
	u, servers := start(t)
	leader, follower, qs := servers[0].Member.Id, servers[1].Member.Id, u.Queries
	<-servers[1].Linked
	for _, s := range servers {
		s.Deaf.Store(true)
	}
	var told uint64
	followerSays := func(lagging, briefly bool) {
		told++
		topology := &pb.Topology{Term: 1, Serving: true, Lagging: lagging, LagsBriefly: briefly, ExpiredBefore: int64(told)}
		servers[1].Out.SendMessage(wire.TypeTopology, topology)
		doortest.Until(t, "the door has heard", func() bool { return u.View().Links[1].Topology.GetExpiredBefore() == int64(told) })
		if u.hasBetterServer(topology) { // as the link is about to
			qs.relieve(u.links[1], topology)
		}
	}
	// push begins one, checks where it went, and returns a channel that has its end.
	push := func(prefer, want uint64) chan struct{} {
		t.Helper()
		ended := make(chan struct{}, 1)
		qs.Add(&pb.Request{Body: &pb.Request_Feed{Feed: &pb.FeedRequest{}}, PreferServer: prefer}, func(response []byte) {
			if bytes.Equal(response, pushEnded) {
				ended <- struct{}{}
			}
		})
		qs.mu.Lock()
		id, at := qs.last, qs.pending[qs.last].at
		qs.mu.Unlock()
		if err := qs.onReply(at, wire.AppendPushed(wire.AppendID(nil, id), 1, 1)); err != nil || at.id != want {
			t.Fatalf("the feed went to server %d, want %d: %v", at.id, want, err)
		}
		return ended
	}

	followerSays(true, false)
	ended := push(0, leader)
	if qs.onBeat(beatsPerSecond); len(ended) > 0 {
		t.Fatal("a push left the leader for a follower that is slow")
	}
	followerSays(true, true)
	if qs.onBeat(beatsPerSecond - 1); len(ended) > 0 {
		t.Fatal("a short push was ended")
	}
	if qs.onBeat(beatsPerSecond); len(ended) == 0 {
		t.Fatal("a push stays at the leader, though a follower could serve it")
	}
	if l, _ := u.pick(route{feed: true}, nil); l.id != leader {
		t.Error("a feed that keeps up went to a server that lags")
	}

	ended = push(leader, follower)
	followerSays(false, false)
	followerSays(true, true)
	if qs.onBeat(2 * beatsPerSecond); len(ended) > 0 {
		t.Fatal("a moment's lag drove a push from a follower")
	}
	followerSays(true, false)
	if len(ended) == 0 {
		t.Fatal("a push stays at a follower that is slow")
	}
}
