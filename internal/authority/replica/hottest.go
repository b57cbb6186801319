package replica

import (
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/authority/balance"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// A key is shown the first shownShards that it may read, out of the cluster's rankedShards.
	shownShards, rankedShards = 10, 2048
	// Ranking a full sample takes tens of milliseconds, and any key may ask.
	rankEvery = time.Second
)

// hottest ranks the shards by the picks of the last span and the present one.
type hottest struct {
	// mu comes before the replica's. It also keeps a span from ending while its picks are copied.
	mu sync.Mutex
	// ended is when the last span did, if any has.
	ended    *clock.Instant
	ranking  balance.Ranking
	rankedAt clock.Instant
	covers   time.Duration
}

// takeSpan ends the sampler's span, and returns its picks.
func (r *Replica) takeSpan(spare []balance.Pick) []balance.Pick {
	h := &r.balancing.hottest
	h.mu.Lock()
	defer h.mu.Unlock()
	r.mu.RLock()
	defer r.mu.RUnlock()
	h.ended = new(r.cfg.Clock.Now())
	return r.sample.EndSpan(spare)
}

func (r *Replica) rankShards() (_ balance.Ranking, covers time.Duration) {
	h := &r.balancing.hottest
	h.mu.Lock()
	defer h.mu.Unlock()
	if now := r.cfg.Clock.Now(); h.ranking.Events == 0 || now.Sub(h.rankedAt) >= rankEvery {
		r.mu.RLock()
		picks := r.sample.Recent()
		r.mu.RUnlock()
		if h.ranking, h.rankedAt, h.covers = balance.Rank(picks, rankedShards), now, balance.Span; h.ended != nil {
			h.covers += now.Sub(*h.ended)
		}
	}
	return h.ranking, h.covers
}

func (a asked) addHotShards(resp *pb.ActivityResponse) {
	ranking, covers := a.rankShards()
	readable := func(ranked []balance.Traffic) (shown []*pb.ActivityResponse_HotShard) {
		for _, t := range ranked {
			if len(shown) == shownShards {
				break
			}
			if name := string(a.appendName(nil, t.Shard)); a.authorize(pb.Role_ROLE_READ, name) == nil {
				shown = append(shown, &pb.ActivityResponse_HotShard{Shard: name, Share: t.Events / ranking.Events,
					EventsPerSecond: t.Events / covers.Seconds(), BytesPerSecond: t.Bytes / covers.Seconds()})
			} else {
				resp.HotShardsHidden = true
			}
		}
		return shown
	}
	resp.HotShards, resp.HotShardsByBytes = readable(ranking.ByEvents), readable(ranking.ByBytes)
}
