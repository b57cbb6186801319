package main

import (
	"context"
	"sync"
)

const (
	// maxBatch is the most events in one request to a peer. Its servers' limits are raised to match.
	maxBatch = 10_000
	// setupBatch is how many shards one request gives an owner.
	setupBatch = 1000
)

// batchers drive a peer whose fenced writes cannot be pipelined in order. Each connection sends
// whatever has queued as one atomic batch, as soon as its last one is answered.
type batchers []batcher

type batcher struct {
	mu    sync.Mutex
	queue []event // holds at most maxBatch
	wake  chan struct{}
}

// startBatchers runs until ctx ends. write returns once its events are acknowledged.
func startBatchers(ctx context.Context, s *site, write func(ctx context.Context, conn int, events []event) error) batchers {
	all := make(batchers, s.conns)
	for conn := range all {
		b := &all[conn]
		b.wake = make(chan struct{}, 1)
		go func() {
			var batch []event
			for b.await(ctx) {
				if batch = b.swap(batch[:0]); len(batch) == 0 {
					continue
				}
				if err := write(ctx, conn, batch); err != nil {
					s.fail(err)
					return
				}
				at := now()
				for _, e := range batch {
					s.tallies.acknowledge(conn, e.due, at)
				}
			}
		}()
	}
	return all
}

func (all batchers) offer(conn int, events []event) int {
	b := &all[conn]
	b.mu.Lock()
	taken := min(len(events), maxBatch-len(b.queue))
	b.queue = append(b.queue, events[:taken]...)
	b.mu.Unlock()
	select {
	case b.wake <- struct{}{}:
	default:
	}
	return taken
}

func (b *batcher) await(ctx context.Context) bool {
	select {
	case <-b.wake:
		return true
	case <-ctx.Done():
		return false
	}
}

func (b *batcher) swap(empty []event) (queued []event) {
	b.mu.Lock()
	defer b.mu.Unlock()
	queued, b.queue = b.queue, empty
	return queued
}
