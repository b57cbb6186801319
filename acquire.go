package driftproof

import (
	"context"
	"errors"
)

// Acquire is Session.Acquire in the default session. It keeps queueing if that has to be replaced.
func (c *Client) Acquire(ctx context.Context, shard string) (*Lease, error) {
	return c.acquire(ctx, shard, (*Session).Acquire)
}

// TryAcquire is Session.TryAcquire in the default session.
func (c *Client) TryAcquire(ctx context.Context, shard string) (*Lease, error) {
	return c.acquire(ctx, shard, (*Session).TryAcquire)
}

func (c *Client) acquire(ctx context.Context, shard string, in func(*Session, context.Context, string) (*Lease, error)) (*Lease, error) {
	if err := checkNames(shard); err != nil {
		return nil, err
	}
	for {
		var l *Lease
		s, err := c.Session(ctx)
		if err == nil {
			l, err = in(s, ctx, shard)
		}
		if !errors.Is(err, ErrSessionEnded) {
			return l, err
		}
	}
}
