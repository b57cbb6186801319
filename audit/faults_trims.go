//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
)

// The filler is 320 MB that no codec packs, so that it fills a window, and trimming most of it has that run rewritten.
const (
	fillerStreams = 20
	fillerBatches = 32
	fillerBatch   = 500
	fillerEvent   = 1000
	// rewriteTime is how long nodes get to free the space of trimmed events.
	rewriteTime = 9 * time.Second
)

// unequalCopies has a paused node see other trims than its peers when it rewrites its runs, and then restarts them all.
// Each replays its log beside runs that differ from the others', and none may take that for a reason to delete.
func (t *track) unequalCopies(victims []*process) {
	name := "ballast-" + t.rec.newID()
	shard := func(i int) string { return fmt.Sprintf("%s/%d", name, i) }
	eachStream := func(from, to int, f func(context.Context, *driftproof.Client, string) error) {
		t.asOperator("kept", func(ctx context.Context, client *driftproof.Client) error {
			var group errgroup.Group
			for i := from; i < to; i++ {
				group.Go(func() error { return f(ctx, client, shard(i)) })
			}
			return group.Wait()
		})
	}
	trim := func(ctx context.Context, client *driftproof.Client, shard string) error {
		return t.rec.trim(ctx, client, t.seed, shard, fillerBatches*fillerBatch+1)
	}
	const most = fillerStreams * 3 / 4
	eachStream(0, fillerStreams, func(ctx context.Context, client *driftproof.Client, shard string) error {
		var confirmed driftproof.Seq
		return t.rec.throughVouches("kept", func() error { return writeFiller(ctx, client, shard, &confirmed) })
	})
	time.Sleep(2 * time.Second)
	resume := freeze(victims)
	eachStream(0, most, trim)
	time.Sleep(rewriteTime)
	eachStream(most, most+1, trim)
	resume()
	time.Sleep(rewriteTime)
	t.restart(syscall.SIGKILL, t.peers())
	t.linger()
	eachStream(most+1, fillerStreams, readFiller)
	t.spoiled.Store(true)
}

// filler returns what makes a stream's events, one after another.
func filler(shard string) (next func() []byte) {
	var seed [32]byte
	copy(seed[:], shard[max(len(shard)-len(seed), 0):])
	source := mathrand.NewChaCha8(seed)
	return func() []byte {
		event := make([]byte, fillerEvent)
		_, _ = source.Read(event) // it never fails
		return event
	}
}

// writeFiller goes on where an earlier lease stopped, whose last confirmed event must still be there.
func writeFiller(ctx context.Context, client *driftproof.Client, shard string, confirmed *driftproof.Seq) error {
	l, err := client.Acquire(ctx, shard)
	if err == nil && l.Next() <= *confirmed {
		return fmt.Errorf("%s goes on at event %d, though %d was confirmed", shard, l.Next(), *confirmed)
	}
	next := filler(shard)
	for i := 0; i < fillerBatches && err == nil; i++ {
		events := make([][]byte, fillerBatch)
		for j := range events {
			events[j] = next()
		}
		if l.Next() == driftproof.Seq(i*fillerBatch+1) { // or else an earlier lease has stored them
			if _, err = l.Append(nil, events...); err == nil {
				*confirmed = driftproof.Seq((i + 1) * fillerBatch)
			}
		}
	}
	if err != nil {
		return err
	}
	return l.Release(ctx)
}

func readFiller(ctx context.Context, client *driftproof.Client, shard string) error {
	next, count := filler(shard), 0
	for event, err := range client.Read(ctx, shard, driftproof.ReadOptions{From: 1}) {
		if count++; err != nil || !bytes.Equal(event.Data, next()) {
			return errors.Join(fmt.Errorf("event %d of %s, which was never trimmed, is wrong or gone", count, shard), err)
		}
	}
	if count != fillerBatches*fillerBatch {
		return fmt.Errorf("%s has only %d events", shard, count)
	}
	return nil
}

// findLoss requires the cluster itself to know of no stream that lacks an event. It covers those that the audit does not read.
func (c *cluster) findLoss() {
	c.asOperator("kept", func(ctx context.Context, client *driftproof.Client) error {
		var loss driftproof.Loss
		err := retry(func() (err error) {
			loss, err = client.Admin().FindLoss(ctx)
			return err
		})
		if loss.Streams > 0 {
			return fmt.Errorf("%d streams lack events: %v", loss.Streams, loss.Lost[:min(len(loss.Lost), 5)])
		}
		return err
	})
}
