//go:build linux

package main

import (
	"context"
	"errors"
	"time"

	"github.com/driftproof/driftproof"
)

// prepareCmd needs an admin key, and changes nothing if it is run again.
type prepareCmd struct{ Target }

func (p *prepareCmd) Run(ctx context.Context) error {
	if err := p.configure(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	client, err := dial(ctx, p.config)
	if err != nil {
		return err
	}
	defer client.Close()
	const delay = 500 * time.Millisecond
	return errors.Join(
		client.Admin().PutPool(ctx, driftproof.Pool{Name: poolName, Shards: poolShards, Block: 2, RebalanceDelay: delay}),
		client.Admin().PutPool(ctx, driftproof.Pool{Name: blockPool, Shards: blockCount * blockSize, Partitions: blockCount, RebalanceDelay: delay}),
		client.Admin().PutInbox(ctx, driftproof.Inbox{Name: inboxName, Partitions: inboxPartitions}),
		client.Admin().PutGroup(ctx, driftproof.Group{Name: groupName, Prefix: poolName + "/", Shares: groupShares, RebalanceDelay: delay}),
	)
}
