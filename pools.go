package driftproof

import (
	"context"
	"fmt"

	"github.com/driftproof/driftproof/internal/pb"
)

// PoolState says whether a pool or a consumer group is dealt.
type PoolState string

// The states.
const (
	PoolActive  PoolState = "active"
	PoolPaused  PoolState = "paused"
	PoolRetired PoolState = "retired"
)

var poolStates = map[pb.PoolState]PoolState{
	pb.PoolState_POOL_STATE_ACTIVE: PoolActive, pb.PoolState_POOL_STATE_PAUSED: PoolPaused, pb.PoolState_POOL_STATE_RETIRED: PoolRetired,
}

// PausePool has a pool recall its shards and deal no more. Its workers stay, and wait. It does not wait for the shards
// to come back: PoolInfo.Held counts them. Meanwhile they can be acquired by name, to import events or to set a cursor.
func (a Admin) PausePool(ctx context.Context, name string) error {
	return a.setPoolState(ctx, name, pb.PoolState_POOL_STATE_PAUSED)
}

// ResumePool has a paused or retired pool deal again. A shard that is held by name is dealt once it has been released.
func (a Admin) ResumePool(ctx context.Context, name string) error {
	return a.setPoolState(ctx, name, pb.PoolState_POOL_STATE_ACTIVE)
}

// RetirePool is PausePool for a pool that is no longer wanted. No worker can join it, and the status page and the
// metrics leave it out. Its streams are kept, and can be read.
func (a Admin) RetirePool(ctx context.Context, name string) error {
	return a.setPoolState(ctx, name, pb.PoolState_POOL_STATE_RETIRED)
}

func (a Admin) setPoolState(ctx context.Context, name string, state pb.PoolState) error {
	if err := checkNames(name); err != nil {
		return err
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_SetPoolState{SetPoolState: &pb.SetPoolStateRequest{Name: name, State: state}}})
}

// AcquireBlock is Acquire for a block of a paused pool with Partitions, to import events or to set its cursor.
// Release the block when done.
func (c *Client) AcquireBlock(ctx context.Context, pool string, index int) (*Block, error) {
	switch info, err := c.Admin().Pool(ctx, pool); {
	case err != nil:
		return nil, err
	case index < 0 || index >= info.Partitions:
		return nil, invalid(fmt.Errorf("the pool %q has %d partitions, and so no block %d", pool, info.Partitions, index))
	}
	lease, err := c.Acquire(ctx, fmt.Sprintf("%s/block/%d", pool, index))
	if err != nil {
		return nil, err
	}
	return &Block{lease}, nil
}

// Release is as for a Lease. WorkBlocks does it when the handler returns.
func (b *Block) Release(ctx context.Context) error { return b.lease.Release(ctx) }
