package replica

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// A feed that is behind and finds nothing tells its position after this many turns.
	emptyTurns = 16
	// A feed that has caught up and finds nothing pauses this long for each feed that waits, so that
	// together they look at a bounded rate. But it pauses for no more than a quarter of what it has waited.
	pausePerFeed = 200 * time.Microsecond
)

func (a asked) feed(id uint64, req *pb.FeedRequest) error {
	if req.GetPart() >= max(req.GetParts(), 1) {
		return pb.Errorf(pb.Code_CODE_INVALID, "the feed has no part %d of %d: parts count from 0", req.GetPart(), req.GetParts())
	}
	if err := a.barrier(); err != nil {
		return err
	}
	if err := a.authorize(pb.Role_ROLE_READ, req.GetPrefix()); err != nil {
		return err
	}
	patience, cancel := a.patience(req.GetWaitMs())
	defer cancel()
	a.feeds.Add(1)
	defer a.feeds.Add(-1)
	query := store.FeedQuery{Position: req.GetPosition(), FromNow: req.GetFromNow(), HasPrefix: a.hasPrefix(req.GetPrefix()),
		Selection: store.Selection{Prefix: req.GetPrefix(), Share: req.GetPart(), Shares: req.GetParts()}}
	for began, behind := a.cfg.Clock.Now(), 0; ; {
		a.mu.RLock()
		index := a.index
		a.mu.RUnlock()
		if err := a.store.WaitVisible(a.ctx, index); err != nil {
			return err
		}
		var rest *pb.FeedResponse
		sent, err := a.sendPage(id, responseFeed, func(ctx context.Context, p *page) (ready bool, err error) {
			if rest, err = a.fillFeed(ctx, p, query); err != nil {
				return false, err
			}
			over := behind == emptyTurns || rest.GetCaughtUp() && (req.GetWaitMs() == 0 || patience.Err() != nil)
			if len(p.body) == 0 && len(rest.GetMissed()) == 0 && !over {
				return false, nil
			}
			p.body = wire.AppendMessage(p.body, rest)
			return true, a.authorize(pb.Role_ROLE_READ, req.GetPrefix()) // the key may have been revoked during the wait
		})
		if sent || err != nil {
			return err
		}
		if query.Position = rest.GetPosition(); !rest.GetCaughtUp() {
			behind++
			continue
		}
		if pause := min(time.Duration(a.feeds.Load()-1)*pausePerFeed, a.cfg.Clock.Now().Sub(began)/4); pause > 0 {
			_ = clock.Sleep(patience, a.cfg.Clock, pause)
		}
		if err := a.store.WaitVisible(patience, index+1); err != nil && patience.Err() == nil {
			return err
		}
	}
}

// fillFeed codes a page's events, and returns its other fields.
func (a asked) fillFeed(ctx context.Context, p *page, query store.FeedQuery) (*pb.FeedResponse, error) {
	endStream := func() {
		if len(p.stream) > 0 {
			p.body, p.stream = appendBytes(p.body, feedStreams, p.stream), p.stream[:0]
		}
	}
	query.Full = func() bool { return len(p.body)+len(p.stream) >= a.pageBytes }
	var current wire.ShardID
	result, err := a.store.Feed(ctx, query, func(shard wire.ShardID, e store.Event) {
		if len(p.stream) == 0 || shard != current {
			endStream()
			current, p.name = shard, a.appendName(p.name[:0], shard)
			p.stream = appendBytes(p.stream, streamShard, p.name)
		}
		p.stream = appendEvent(p.stream, streamEvents, e)
	})
	if err != nil {
		return nil, err
	}
	endStream()
	rest := &pb.FeedResponse{Position: result.Position, CaughtUp: result.CaughtUp, LagMs: uint64(result.Lag.Milliseconds())}
	for _, m := range result.Missed {
		rest.Missed = append(rest.Missed, &pb.MissedEvents{Shard: string(a.appendName(p.name[:0], m.Shard)), Before: uint64(m.Before)})
	}
	return rest, nil
}

func (r *Replica) lastTrimOf(id wire.ShardID) uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.machine.LastTrimOf(id)
}
