package driftproof

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/client/holder"
)

// WorkBlocks is Work for a pool with Partitions. It calls handler once for each block that the pool grants.
// The handler reads the source's partition Block.Index from Block.Cursor on, and appends to any of the block's shards.
func (c *Client) WorkBlocks(ctx context.Context, pool string, handler func(*Block) error) error {
	if handler == nil {
		return c.Work(ctx, pool, nil)
	}
	return c.work(ctx, pool, (*holder.Session).JoinBlocks, func(l *Lease) error { return handler(&Block{lease: l, dealt: true, stopping: ctx.Done()}) })
}

// Block is one grant of adjacent shards of a pool, with one token and one cursor for them all.
type Block struct {
	lease        *Lease
	dealt        bool
	stopping     <-chan struct{} // is closed when its worker is told to stop, and is nil if it has none
	readingInbox atomic.Bool
}

// Item is an event for one shard of a block. Shard is the shard's index in the pool, and Subject is as in a Message.
type Item = struct {
	Shard   int
	Data    []byte
	Subject string
}

// Name returns "<pool>/block/<index>". Describe shows the block's holder and cursor under that name.
func (b *Block) Name() string { return b.lease.Shard() }

// Index returns the block's number in its pool, from 0, which is that of its partition.
func (b *Block) Index() int { return b.lease.Index() }

// First returns the pool's index of the block's first shard.
func (b *Block) First() int { return b.Index() * b.Len() }

// Len returns how many shards the block has.
func (b *Block) Len() int { return b.lease.core.BlockShards() }

// Token returns the fencing token, which every event appended under this grant carries.
func (b *Block) Token() Token { return b.lease.Token() }

// Cursor returns the cursor of the last batch that was stored before this grant, or nil. The caller must not change it.
func (b *Block) Cursor() []byte { return b.lease.Cursor() }

func (b *Block) latestCursor() []byte { return b.lease.latestCursor() }

// Held is as for a Lease.
func (b *Block) Held() bool { return b.lease.Held() }

// Draining is as for a Lease.
func (b *Block) Draining() context.Context { return b.lease.Draining() }

// Append stores the items and the cursor as one batch: all of it, or none. Each shard gets its items in their
// order. The cursor is required, and with no items it is saved alone. The limits, the waiting and the errors
// are those of Lease.Append.
func (b *Block) Append(cursor []byte, items ...Item) error {
	f := newFlush()
	if err := b.send(context.Background(), cursor, items, f); err != nil {
		return err
	}
	<-f.done
	return f.err
}

// Send is Append without the wait for the outcome, as Lease.Send is. Batches are stored in the order of
// their calls, and if one is not stored, no later one is.
func (b *Block) Send(ctx context.Context, cursor []byte, items ...Item) error {
	return b.send(ctx, cursor, items, nil)
}

func (b *Block) send(ctx context.Context, cursor []byte, items []Item, f *flush) error {
	if err := b.checkShards(items); err != nil {
		return b.lease.refuse(invalid(err))
	}
	return b.lease.send(ctx, &batch{cursor: cursor, items: items, ofBlock: true}, f)
}

func (b *Block) checkShards(items []Item) error {
	first, end := b.First(), b.First()+b.Len()
	for _, item := range items {
		if item.Shard < first || item.Shard >= end {
			return fmt.Errorf("the block has the shards %d to %d, and an item is for shard %d", first, end-1, item.Shard)
		}
	}
	return nil
}

// Flush waits for the outcome of every batch made so far under the grant. It returns how many of them are known
// to be stored, which are the earliest, and an error as Lease.Flush does unless they all are.
func (b *Block) Flush(ctx context.Context) (batches int, err error) {
	_, err = b.lease.Flush(ctx)
	b.lease.lock()
	defer b.lease.unlock()
	stored, _ := b.lease.core.Saves()
	return int(stored), err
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
	return &Block{lease: lease}, nil
}

// Release is as for a Lease. WorkBlocks does it when the handler returns.
func (b *Block) Release(ctx context.Context) error { return b.lease.Release(ctx) }
