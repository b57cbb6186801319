package replica

import (
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store"
	"github.com/driftproof/driftproof/internal/wire"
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
	a.mu.RLock()
	index := a.index
	a.mu.RUnlock()
	if err := a.store.WaitVisible(a.ctx, index); err != nil {
		return err
	}
	a.door.WaitBelow(doorBacklog)

	p := newPage()
	defer pages.Put(p)
	endStream := func() {
		if len(p.stream) > 0 {
			p.body, p.stream = appendBytes(p.body, feedStreams, p.stream), p.stream[:0]
		}
	}
	var current wire.ShardID
	result, err := a.store.Feed(a.ctx, store.FeedQuery{
		Position: req.GetPosition(), FromNow: req.GetFromNow(),
		Selection: store.Selection{Prefix: req.GetPrefix(), Share: req.GetPart(), Shares: req.GetParts()}, HasPrefix: a.hasPrefix(req.GetPrefix()),
		Wait: min(time.Duration(req.GetWaitMs())*time.Millisecond, wire.MaxWait),
	}, func(shard wire.ShardID, e store.Event) {
		if len(p.stream) == 0 || shard != current {
			endStream()
			current, p.name = shard, a.appendName(p.name[:0], shard)
			p.stream = appendBytes(p.stream, streamShard, p.name)
		}
		p.stream = appendEvent(p.stream, streamEvents, e)
	})
	if err != nil {
		return err
	}
	endStream()
	rest := &pb.FeedResponse{Position: result.Position, CaughtUp: result.CaughtUp, LagMs: uint64(result.Lag.Milliseconds())}
	for _, m := range result.Missed {
		rest.Missed = append(rest.Missed, &pb.MissedEvents{Shard: string(a.appendName(p.name[:0], m.Shard)), Before: uint64(m.Before)})
	}
	if err := a.authorize(pb.Role_ROLE_READ, req.GetPrefix()); err != nil { // the key may have been revoked during the wait
		return err
	}
	sent, err := a.awaitRoom()
	if err != nil {
		return err
	}
	defer sent()
	a.send(id, responseFeed, p, rest)
	return nil
}

func (r *Replica) appendName(b []byte, id wire.ShardID) []byte {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if int(id) >= r.machine.Shards() {
		return b
	}
	return r.machine.AppendName(b, id)
}

func (r *Replica) hasPrefix(prefix string) func(wire.ShardID) bool {
	if prefix == "" {
		return nil
	}
	var name []byte
	return func(id wire.ShardID) bool {
		name = r.appendName(name[:0], id)
		return len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix
	}
}

func (r *Replica) lastTrimOf(id wire.ShardID) uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.machine.LastTrimOf(id)
}
