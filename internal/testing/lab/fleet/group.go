package fleet

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

// group is a consumer group over the whole pool. Each event must come once, in order, whichever consumer has its share.
type group struct {
	*readers
	driftproof.Group
	start   time.Duration
	streams []reading
	shares  []groupShare
}

type groupShare struct {
	sync.Mutex // guards its streams too
	// unsettled counts the grants that may have a page whose position is not saved. Only with more than one may events come again.
	unsettled int
	broken    bool
}

func (r *readers) newGroup(name string, block scenario.Reader) *group {
	g := &group{readers: r, Group: driftproof.Group{Name: name, Prefix: source.Pool + "/", Shares: block.Count},
		start:   r.startOf(block),
		streams: make([]reading, r.source.Shards()), shares: make([]groupShare, block.Count)}
	for shard := range r.source.Shards() {
		if g.streams[shard].Stream = r.source.Stream(shard); g.streams[shard].Due != source.Never && r.Index == 0 {
			r.tails.Add(1)
		}
	}
	return g
}

func (g *group) consume(ctx context.Context, c *driftproof.Client) {
	for again := true; again; {
		// The pool comes first, so that the group splits it in the way that is cheapest to read.
		_, err := c.Admin().Pool(ctx, source.Pool)
		if err == nil {
			err = c.Admin().PutGroup(ctx, g.Group)
		}
		if err == nil {
			err = c.Consume(ctx, g.Name, g.hold)
		}
		again = retry(ctx, "consume", err)
	}
}

func (g *group) hold(s *driftproof.Share) error {
	// By then the shares are dealt evenly, so that none moves to another process, which would not know how far it was read.
	if !g.sleepUntil(s.Draining(), g.start) {
		return nil
	}
	share := &g.shares[s.Index()]
	share.Lock()
	share.unsettled++
	share.Unlock()
	for page, err := range s.Pages(driftproof.PageOptions{}) {
		if _, missed := errors.AsType[*driftproof.TrimmedError](err); missed {
			g.record.Violation("%s fell so far behind that its events were deleted: %v", s.Name(), err)
		}
		if err != nil {
			return err
		}
		g.take(share, page.Events)
	}
	if share.Lock(); s.Held() {
		share.unsettled--
	}
	share.Unlock()
	return nil
}

func (g *group) take(share *groupShare, events []driftproof.Event) {
	share.Lock()
	defer share.Unlock()
	var scratch []byte
	var lags record.Histogram
	now := g.elapsed(record.Now())
	for _, e := range events {
		shard, ok := g.shardOf(e)
		if share.broken = share.broken || !ok; share.broken {
			return
		}
		at := &g.streams[shard]
		if uint64(e.Seq) <= at.N && share.unsettled > 1 {
			_, ok := g.accept(&reading{Stream: source.Stream{Shard: shard, Position: source.Position{N: uint64(e.Seq) - 1}}}, e, &scratch)
			share.broken = !ok
			continue
		}
		due, ok := g.accept(at, e, &scratch)
		if share.broken = !ok; ok && g.source.Timed(due) {
			lags.Add(now - due)
		}
		if ok && at.Due == source.Never {
			g.tails.Add(-1)
		}
	}
	g.merge(record.GroupLag, &lags)
}
