package server_test

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The streams are written all along, and adoption takes some of them to the other set.
func TestAdoptedStreamsKeepTheirHistoryAcrossSets(t *testing.T) {
	c := startSetsCluster(t)
	c.startStorage(11, 12, 13)
	c.check(c.write(20))
	c.addSet()
	c.healthy()
	c.check(c.write(500))
	written := make(chan error)
	go func() { written <- c.write(500) }()
	for _, name := range []string{"a", "b"} {
		c.check(c.client.Admin().PutPool(c.ctx, driftproof.Pool{Name: name, Shards: historyStreams, Block: historyStreams / 2, Adopt: true}))
	}
	c.check(<-written)
	c.check(c.write(500))

	network := transport.New(transport.Config{Cluster: c.layout.ID})
	defer network.Close()
	gateway := door.Start(door.Config{Cluster: c.layout.ID, Seeds: c.seeds, Net: network, Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler)})
	defer gateway.Close()
	// Each page is small, and is asked for with the position alone.
	next, request := map[string]uint64{}, &pb.FeedRequest{}
	for caughtUp := false; !caughtUp; {
		reply, err := gateway.Call(c.ctx, &pb.Key{}, &pb.Request{PageBytes: 4096, Body: &pb.Request_Feed{Feed: request}})
		c.check(err)
		page := reply.GetFeed()
		if len(page.Position) > driftproof.MaxCursorBytes {
			t.Fatalf("a position has %d bytes", len(page.Position))
		}
		for _, s := range page.Streams {
			for _, e := range s.Events {
				if next[s.Shard]++; e.Seq != next[s.Shard] {
					t.Fatalf("%s gave %d where %d was due", s.Shard, e.Seq, next[s.Shard])
				}
			}
		}
		request, caughtUp = &pb.FeedRequest{Position: page.Position}, page.CaughtUp
	}
	for _, l := range c.leases {
		read := 0
		for e, err := range c.client.Read(c.ctx, l.Shard(), driftproof.ReadOptions{}) {
			if read++; err != nil || string(e.Data) != string(scan(l.Shard(), driftproof.Seq(read))) {
				t.Fatalf("%s gave %+v, %v", l.Shard(), e, err)
			}
		}
		if got := fmt.Sprint(read, next[l.Shard()]); got != "1520 1520" {
			t.Fatalf("a read and the feed of %s gave %s events", l.Shard(), got)
		}
	}
	c.wantAgreement()
}
