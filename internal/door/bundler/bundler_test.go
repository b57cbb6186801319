package bundler

import (
	"log/slog"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

// start returns a Bundler in front of two servers that the test plays. The first leads.
func start(t *testing.T) (*Bundler, doortest.Servers) {
	t.Parallel()
	servers, network, timers := doortest.Start(t), doortest.Network(t, 0), doortest.Clock{Never: []time.Duration{upstream.DialTimeout}}
	u := upstream.New(t.Context(), upstream.Config{Net: network, Clock: timers, Logger: slog.New(slog.DiscardHandler)})
	s := New(t.Context(), Config{Upstream: u, Net: network, Clock: timers})
	u.Start(servers.Members(), upstream.Events{Topology: func(*pb.Topology) {}, Leader: s.OnTopology, Members: func(*pb.Topology) {}})
	t.Cleanup(u.Wait)
	t.Cleanup(s.Close)
	servers.Lead(t, servers[0], 1, func() uint64 { return u.View().Term })
	return s, servers
}

func TestABacklogLeavesNothingBehind(t *testing.T) {
	s, servers := start(t)
	a := Tagged{Append: wire.Append{Token: 1, Seq: 1, Count: 1}, Coded: wire.AppendEvent(nil, make([]byte, 1<<20))}
	a.Size = uint32(len(a.Coded))
	answered := make(chan struct{}, 100)
	answer := func([]wire.Ack) { answered <- struct{}{} }
	flood, taken := &Caller{OnAcks: answer}, 0
	for s.Offer(0, flood, []Tagged{a}) == 0 {
		taken++
	}
	if refused := s.Offer(0, &Caller{OnAcks: answer}, []Tagged{a}); refused != 0 {
		t.Fatalf("the neighbour got %v", refused)
	}
	for range taken + 1 {
		servers[0].Store(<-servers[0].Bundles)
		<-answered
	}
	for range 8 {
		s.Trim(nil)
	}
	q := s.queues()[0]
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.core.cost != 0 || q.core.senders != 0 || len(q.core.free) > 2 {
		t.Errorf("%d bytes of %d senders, and %d spare bundles, are left", q.core.cost, q.core.senders, len(q.core.free))
	}
}
