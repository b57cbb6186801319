package web_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/pb"
)

func apiRepeatedCursors(c apiClient, shard string) {
	g := c.acquire(shard)
	batch := func(seq uint64, cursor string, events ...string) *pb.AppendRequest {
		req := g.batch(seq, events...)
		req.Cursor = []byte(cursor)
		return req
	}
	// Each batch is repeated while it is the last, and again after each later one.
	stored := []*pb.AppendRequest{batch(1, "", "a"), batch(2, "x", "b", "c"), batch(4, "y", "d")}
	others := [][]*pb.AppendRequest{
		{batch(1, "x", "a")},
		{batch(2, "y", "b", "c"), batch(2, "", "b", "c"), batch(2, "x", "b")},
		{batch(4, "x", "d"), batch(4, "", "d")},
	}
	for last, req := range stored {
		apiMust(c, c.Append, req)
		for i := range last + 1 {
			apiMust(c, c.Append, stored[i])
			for _, other := range others[i] {
				apiRefused(c, pb.Code_CODE_CONFLICT, c.Append, other)
			}
		}
	}
	apiMust(c, c.Trim, &pb.TrimRequest{Shard: shard, Before: 5})
	apiMust(c, c.Append, stored[2])
	apiRefused(c, pb.Code_CODE_CONFLICT, c.Append, batch(4, "y", "other"))
	apiEqual(c.t, "the cursor", string(apiMust(c, c.Describe, &pb.DescribeRequest{Shard: shard}).GetCursor()), "y")
}

func TestAnOverlapThatRepeatsNoBatchIsAConflict(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	c := apiDial(t, cluster, cluster.Leader(), "", false)
	g := c.acquire("dock")
	for range 2 {
		apiMust(c, c.Append, g.batch(1, "a", "b", "c"))
		apiMust(c, c.Append, g.batch(4, "d", "e"))
	}
	for _, overlap := range []*pb.AppendRequest{g.batch(1, "a"), g.batch(2, "b"), g.batch(5, "e"), g.batch(3, "c", "d"), g.batch(1, "a", "b", "c", "d", "e")} {
		apiRefused(c, pb.Code_CODE_CONFLICT, c.Append, overlap)
	}
}

func TestARetryBesideASeekIsNeverToldThatItWasNotStored(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	c := apiDial(t, cluster, cluster.Leader(), "", true)
	for round := range 40 {
		shard := fmt.Sprint("dock", round)
		batch := c.acquire(shard).batch(1, "a")
		batch.Cursor = []byte("1")
		apiMust(c, c.Append, batch)
		var retries sync.WaitGroup
		for range 8 {
			retries.Go(func() {
				var err error
				for err == nil {
					_, err = apiTry(c, c.Append, batch)
				}
				if !strings.Contains(err.Error(), "call Settle") {
					t.Errorf("the retry of a stored batch gave %v", err)
				}
			})
		}
		apiMust(c, c.Seek, &pb.SeekRequest{Name: shard, To: &pb.SeekRequest_Cursor{Cursor: []byte("7")}})
		retries.Wait()
	}
}

func apiFeedBehindATrim(c apiClient, shard string) {
	req := &pb.FeedRequest{Prefix: shard, FromNow: true}
	req.Position = apiMust(c, c.Feed, req).GetPosition()
	apiRefused(c, pb.Code_CODE_INVALID, c.Feed, &pb.FeedRequest{Position: req.GetPosition()})

	apiMust(c, c.Append, c.acquire(shard).batch(1, "a", "b", "c"))
	apiMust(c, c.Trim, &pb.TrimRequest{Shard: shard, Before: 3})
	apiEqual(c.t, "first", apiRefused(c, pb.Code_CODE_TRIMMED, c.Feed, req), 3)
	req.SkipTrimmed = true
	page := apiMust(c, c.Feed, req)
	apiEqual(c.t, "what is left", apiText(page.GetStreams()[0].GetEvents()), "c")
	apiEqual(c.t, "missed", fmt.Sprint(len(page.GetMissed()), page.GetMissed()[0].GetBefore()), "1 3")
}

func apiFromATimeToCome(c apiClient, shard string) {
	g := c.acquire(shard)
	req := &pb.ReadRequest{Shard: shard, SinceUnixMs: time.Now().Add(time.Hour).UnixMilli()}
	pages := c.follow(req)
	apiEqual(c.t, "a first page", pages.Receive(), true)
	apiMust(c, c.Append, g.batch(1, "early"))
	for pages.Msg().GetNext() < 2 {
		apiEqual(c.t, "another page", pages.Receive(), true)
	}
	apiEqual(c.t, "a follow's events", len(pages.Msg().GetEvents()), 0)

	// A read that waits must not return the event that ends its wait.
	req.Shard, req.WaitMs = shard+"/new", 30_000
	replies := make(chan *pb.ReadResponse, 1)
	go func() {
		reply, _ := c.Read(c.ctx, req)
		replies <- reply
	}()
	g = c.acquire(req.GetShard())
	for seq := uint64(1); ; seq++ {
		apiMust(c, c.Append, g.batch(seq, "early"))
		select {
		case page := <-replies:
			apiEqual(c.t, "a waiting read's events", fmt.Sprint(page != nil, len(page.GetEvents())), "true 0")
			return
		default:
		}
	}
}
