package upstream

import (
	"log/slog"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

// start returns an Upstream in front of two servers that the test plays. The first leads.
func start(t *testing.T) (*Upstream, doortest.Servers) {
	t.Parallel()
	servers := doortest.Start(t)
	u := New(t.Context(), Config{Net: doortest.Network(t, 0), Clock: doortest.Clock{Never: []time.Duration{DialTimeout}}, Logger: slog.New(slog.DiscardHandler)})
	u.Start(servers.Members(), Events{Topology: func(*pb.Topology) {}, Leader: func(*pb.Topology) {}, Members: func(*pb.Topology) {}})
	t.Cleanup(u.Wait)
	servers.Lead(t, servers[0], 1, func() uint64 { return u.View().Term })
	return u, servers
}

func TestQueriesSpareALeaderThatHasBundlesToAnswer(t *testing.T) {
	u, servers := start(t)
	leader, follower := servers[0], servers[1]
	<-follower.Linked
	follower.Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 1, Serving: true})
	picks := func() map[uint64]bool {
		picked := map[uint64]bool{}
		for range servers {
			l, _ := u.pick(route{}, nil)
			picked[l.id] = true
		}
		return picked
	}
	doortest.Until(t, "an idle door asks both", func() bool { return len(picks()) == 2 })
	u.Commands.Add(nil, &pb.Request{}, func([]byte) {})
	if <-leader.Bundles; picks()[leader.Member.Id] {
		t.Error("a query went to the leader")
	}
}

func TestDatagramsDoNotPileUpInAnOutage(t *testing.T) {
	u, servers := start(t)
	leader := servers[0]
	send := func(session uint64) {
		u.Renewals.AddDatagram(datagram.Ticket{}, doortest.Renewal(session, 1), func([]byte) {})
	}
	send(1)
	e, requests := leader.NextRenewals()
	send(2)
	u.OnBeat(2 * stalledBeats)
	send(3)
	leader.Confirm(e, requests)
	if _, requests = leader.NextRenewals(); len(requests) != 1 || requests[0].GetRenew().GetSession().GetSecret() != 2 {
		t.Fatalf("after the outage came %v", requests)
	}
}

func TestRenewalsLingerWhileManyComeEvenWithNoAppends(t *testing.T) {
	u, servers := start(t)
	leader, queue, timers := servers[0], u.Renewals, new(clock.Manual)
	queue.clock = timers
	answered := make(chan struct{}, 3)
	send := func(session uint64) {
		queue.AddDatagram(datagram.Ticket{}, doortest.Renewal(session, 1), func([]byte) { answered <- struct{}{} })
	}
	send(1)
	e, requests := leader.NextRenewals() // a lone one goes at once
	send(2)
	leader.Confirm(e, requests)
	<-answered
	send(3)
	timers.Advance(renewalLinger)
	if _, requests = leader.NextRenewals(); len(requests) != 2 {
		t.Fatalf("the next entry has %v", requests)
	}
}

func TestAFeedStaysWithItsServerUnlessThatLeadsOrLags(t *testing.T) {
	u, servers := start(t)
	leader, follower := servers[0].Member.Id, servers[1].Member.Id
	<-servers[1].Linked
	picks := func(req *pb.Request) map[uint64]bool {
		picked := map[uint64]bool{}
		for range servers {
			l, _ := u.pick(u.routeFor(req), nil)
			picked[l.id] = true
		}
		return picked
	}
	servers[1].Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 1, Serving: true})
	doortest.Until(t, "an idle door asks both", func() bool { return len(picks(&pb.Request{PreferServer: leader})) == 2 })
	page := &pb.Request{PreferServer: follower}
	if picks(page)[leader] {
		t.Error("a feed left its server")
	}
	servers[1].Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 1, Serving: true, Lagging: true})
	doortest.Until(t, "the feed leaves a server that lags", func() bool { return !picks(page)[follower] })
	if picks(&pb.Request{PreferServer: follower, Body: &pb.Request_ConfirmPage{ConfirmPage: 1}})[leader] {
		t.Error("a page was to be confirmed by a server that never sent it")
	}
}

func TestQueriesAvoidAServerThatLacksASetEvenWhileAnotherSetIsDown(t *testing.T) {
	u, servers := start(t)
	<-servers[1].Linked
	worse := &pb.Topology{Term: 1, Serving: true, UnreadableSets: []uint32{1, 2}}
	servers[0].Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 1, Leading: true, Serving: true, Members: servers.Members(), UnreadableSets: []uint32{1}})
	servers[1].Out.SendMessage(wire.TypeTopology, worse)
	doortest.Until(t, "the door has heard both", func() bool {
		links := u.View().Links
		return len(links[0].Topology.GetUnreadableSets())+len(links[1].Topology.GetUnreadableSets()) == 3
	})
	for range servers {
		if l, _ := u.pick(route{}, nil); l.id != servers[0].Member.Id || !u.hasBetterServer(worse) {
			t.Fatal("queries go to the server that lacks both sets, or stay there")
		}
	}
}
