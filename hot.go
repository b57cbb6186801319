package driftproof

import (
	"context"

	"github.com/driftproof/driftproof/internal/pb"
)

// HotShards has the ten shards that stored the most in the last 4 to 8 s, the hottest first.
type HotShards struct {
	ByEvents, ByBytes []HotShard
	// Hidden says that shards are left out, because the key may not read them.
	Hidden bool
}

// HotShard is one shard's traffic, as estimated from a sample.
type HotShard struct {
	Shard                           string
	EventsPerSecond, BytesPerSecond float64
	// Share is its part of the whole cluster's events, from 0 to 1.
	Share float64
}

// HotShards says which shards get the most events, and which the most bytes. Any key may ask.
func (a Admin) HotShards(ctx context.Context) (HotShards, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_Activity{Activity: &pb.ActivityRequest{}}}, 0)
	activity := reply.GetActivity()
	if len(activity.GetHotShards()) > 0 && activity.GetHotShards()[0].GetEventsPerSecond() == 0 {
		return HotShards{}, &refusal{ErrRefused, "the server that answered does not measure the shards' rates: upgrade the cluster"}
	}
	return HotShards{hotShardsOf(activity.GetHotShards()), hotShardsOf(activity.GetHotShardsByBytes()), activity.GetHotShardsHidden()}, err
}

func hotShardsOf(coded []*pb.ActivityResponse_HotShard) (shards []HotShard) {
	for _, s := range coded {
		shards = append(shards, HotShard{s.GetShard(), s.GetEventsPerSecond(), s.GetBytesPerSecond(), s.GetShare()})
	}
	return shards
}
