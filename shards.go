package driftproof

import (
	"context"
	"iter"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// ShardInfo describes a shard and its stream.
type ShardInfo struct {
	Shard string
	// Pool is empty for a shard that is acquired by name.
	Pool string
	Held bool
	// Worker is the holder's label.
	Worker string
	// Token is the latest grant's, or 0 if there was none.
	Token Token
	// ExpiresIn is how long the holder's session lasts unless it is renewed.
	ExpiresIn time.Duration
	// Waiters counts the sessions that queue for the shard.
	Waiters int
	// The stream holds the numbers from First up to, not including, Next.
	First, Next Seq
	Cursor      []byte
	// Lag, for a share of a consumer group, is the age of its saved position.
	Lag time.Duration
	// CursorAge, for a block, is the time since its cursor was last stored, or else since it was created.
	CursorAge time.Duration
}

func shardInfoOf(s *pb.ShardInfo) ShardInfo {
	return ShardInfo{
		Lag: millis(s.GetLagMs()), CursorAge: millis(s.GetCursorAgeMs()),
		Shard: s.GetShard(), Pool: s.GetPool(), Held: s.GetHeld(), Worker: s.GetWorker(), Token: Token(s.GetToken()),
		ExpiresIn: millis(s.GetExpiresInMs()), Waiters: int(s.GetWaiters()),
		First: Seq(s.GetFirst()), Next: Seq(s.GetNext()), Cursor: s.GetCursor(),
	}
}

// Describe looks up a shard. One that was never acquired is free and has an empty stream.
func (c *Client) Describe(ctx context.Context, shard string) (ShardInfo, error) {
	return c.describe(ctx, &pb.DescribeRequest{Shard: shard})
}

func (c *Client) describe(ctx context.Context, r *pb.DescribeRequest) (ShardInfo, error) {
	if err := checkNames(r.Shard); err != nil {
		return ShardInfo{}, err
	}
	reply, err := c.call(ctx, &pb.Request{Body: &pb.Request_Describe{Describe: r}}, r.WaitMs)
	return shardInfoOf(reply.GetShard()), err
}

// WatchOwner yields the shard as it is now, and again whenever it is granted or becomes free.
// Changes in quick succession may be yielded as one. An error is the last thing yielded.
func (c *Client) WatchOwner(ctx context.Context, shard string) iter.Seq2[ShardInfo, error] {
	return iterate(func(yield func(ShardInfo) bool) error {
		known, err := c.Describe(ctx, shard)
		for err == nil && yield(known) {
			known, err = c.nextOwner(ctx, shard, known)
		}
		return err
	})
}

func (c *Client) nextOwner(ctx context.Context, shard string, known ShardInfo) (ShardInfo, error) {
	for {
		began := c.clock.Now()
		info, err := c.describe(ctx, &pb.DescribeRequest{
			Shard: shard, WaitMs: uint32(pollWait.Milliseconds()), KnownToken: uint64(known.Token), KnownHeld: known.Held,
		})
		if err != nil || info.Token != known.Token || info.Held != known.Held {
			return info, err
		}
		c.pace(ctx, began)
	}
}

// Shards yields every shard under a prefix, in the order of their creation.
// An error is the last thing yielded.
func (c *Client) Shards(ctx context.Context, prefix string) iter.Seq2[ShardInfo, error] {
	return iterate(func(yield func(ShardInfo) bool) error {
		if err := checkPrefix(prefix); err != nil {
			return err
		}
		var page []byte
		for {
			reply, err := c.call(ctx, &pb.Request{Body: &pb.Request_ListShards{ListShards: &pb.ListShardsRequest{Prefix: prefix, Page: page}}}, 0)
			if err != nil {
				return err
			}
			for _, s := range reply.GetShards().GetShards() {
				if !yield(shardInfoOf(s)) {
					return nil
				}
			}
			if page = reply.GetShards().GetNextPage(); len(page) == 0 {
				return nil
			}
		}
	})
}
