package upstream

import (
	"bytes"
	"maps"
	"net"
	"testing"

	"google.golang.org/protobuf/proto"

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

// doorBefore returns the queries of a door whose links, in the given order, lead nowhere. Server 1 leads.
func doorBefore(t *testing.T, own uint64, servers ...uint64) *Queries {
	u := New(t.Context(), Config{Server: own, Net: doortest.Network(t, own)})
	for _, id := range servers {
		conn, far := net.Pipe()
		_ = far.Close()
		l := &link{upstream: u, id: id, topology: &pb.Topology{Serving: true}, queries: wire.NewOutbox(conn, MaxLinkSend)}
		if u.links = append(u.links, l); id == 1 {
			u.leader = l
		}
	}
	return u.Queries
}

// lateShare is a share that is behind. Like a client, it asks again whenever its push ends, and names its last server.
type lateShare struct {
	door *Queries
	feed *pb.FeedRequest
	at   uint64
	q    *query
}

func (s *lateShare) keepReading() {
	if qs := s.door; s.q == nil || qs.pending[s.q.id] == nil {
		qs.Add(&pb.Request{Body: &pb.Request_Feed{Feed: s.feed}, PreferServer: s.at}, func([]byte) {})
		s.q = qs.pending[qs.last]
	}
	s.at = s.q.at.id
	s.door.takePushed(s.q, s.q.at, s.q.pushed+1)
}

func TestSharesThatAreBehindSpreadOverTheFollowers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		doors []*Queries
		feed  *pb.FeedRequest
	}{
		"a group at one gateway":       {[]*Queries{doorBefore(t, 0, 1, 2, 3)}, &pb.FeedRequest{Group: "g"}},
		"a group at two gateways":      {[]*Queries{doorBefore(t, 0, 1, 2, 3), doorBefore(t, 0, 3, 2, 1)}, &pb.FeedRequest{Group: "g"}},
		"a group at a follower's door": {[]*Queries{doorBefore(t, 2, 1, 2, 3)}, &pb.FeedRequest{Group: "g"}},
		"a feed in shares":             {[]*Queries{doorBefore(t, 0, 1, 2, 3)}, &pb.FeedRequest{Parts: 8}},
	} {
		t.Run(name, func(t *testing.T) {
			var shares []*lateShare
			for part := range 8 {
				s := &lateShare{door: c.doors[part%len(c.doors)], feed: proto.CloneOf(c.feed), at: 2}
				s.feed.Part, shares = uint32(part), append(shares, s)
			}
			thirdLags := func(lagging bool) {
				for _, qs := range c.doors {
					l, _ := qs.upstream.pick(route{server: 3}, nil)
					l.topology.Lagging = lagging
				}
			}
			expect := func(when string, seconds int64, want map[uint64]int) {
				t.Helper()
				for range seconds {
					for _, qs := range c.doors {
						qs.onBeat(qs.upstream.beats.Add(beatsPerSecond))
					}
					for _, s := range shares {
						s.keepReading()
					}
				}
				got := map[uint64]int{}
				for _, s := range shares {
					got[s.at]++
				}
				if !maps.Equal(got, want) {
					t.Fatalf("%s, the servers have %v shares, want %v", when, got, want)
				}
			}
			gathered, even := map[uint64]int{2: 8}, map[uint64]int{2: 4, 3: 4}

			thirdLags(true)
			expect("while a follower is slow", 2, gathered)
			thirdLags(false)
			expect("once it is well", 1, even)
			settled := c.doors[0].last
			if expect("later", 30, even); c.doors[0].last != settled {
				t.Error("pushes were ended though they were spread")
			}

			for _, s := range shares {
				if s.at == 3 {
					s.door.endPush(s.q)
					s.door.Add(&pb.Request{Body: &pb.Request_Feed{Feed: s.feed}, PreferServer: s.at}, func([]byte) {})
					s.q = s.door.pending[s.door.last]
					_ = s.door.onReply(s.q.at, append(wire.AppendID(nil, s.q.id), wire.Failure(pb.Code_CODE_UNAVAILABLE, "not now")...))
				}
			}
			expect("after it has refused", 2, gathered)
			expect("long after that", 10, even)
		})
	}
}
