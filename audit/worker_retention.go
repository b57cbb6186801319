//go:build linux

package main

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
)

// One stream keeps its events for keptAge, and another keeps keptEvents of keptSize bytes each.
const (
	keptAge    = 5 * time.Second
	keptEvents = 50
	keptSize   = 100
)

// workRetention writes under retention rules, outside the audited prefix, and records what they delete.
func (w *workerCmd) workRetention(ctx context.Context) error {
	client, err := dial(ctx, w.config)
	if err != nil {
		return err
	}
	defer client.Close()
	group, ctx := errgroup.WithContext(ctx)
	for kind, rule := range map[kind]driftproof.Retention{kindAged: {MaxAge: keptAge}, kindCrowded: {MaxBytes: keptEvents * keptSize}} {
		rule.Name, rule.IsPrefix = string(kind)+"-"+w.rec.who, kind == kindAged
		group.Go(func() error { return w.watchRule(ctx, client, kind, rule) })
	}
	return group.Wait()
}

func (w *workerCmd) watchRule(ctx context.Context, client *driftproof.Client, kind kind, rule driftproof.Retention) error {
	// The neighbour's name only starts with the rule's. Its events are the oldest, and too many, but must all stay.
	neighbour := rule.Name + "-hr/0"
	err := w.rec.throughVouches("worker-errors", func() error {
		l, err := client.Acquire(ctx, neighbour)
		if err == nil {
			_, err = l.Append(nil, payloads("neighbour", 2*keptEvents)...)
		}
		return err
	})
	if err == nil {
		err = client.Admin().Forced().PutRetention(ctx, rule)
	}
	sent, first := map[driftproof.Seq]int64{}, driftproof.Seq(1)
	for l := (*driftproof.Lease)(nil); err == nil && sleep(ctx, 20*time.Millisecond); {
		if l == nil || l.Err() != nil {
			l, err = client.Acquire(ctx, rule.Name)
			continue
		}
		sent[l.Next()] = now()
		_, _ = l.Append(nil, make([]byte, keptSize)) // a lost lease is taken again
		if info, err := client.Describe(ctx, rule.Name); err == nil && info.First > first {
			first = info.First
			w.rec.add(entry{Kind: kind, Shard: rule.Name, Began: sent[first-1], Seq: uint64(first), Count: uint64(info.Next - first)})
			if info, err := client.Describe(ctx, neighbour); err == nil {
				w.rec.probe("prefixes", info.First == 1, "the rule for %s trimmed %s to %d", rule.Name, info.Shard, info.First)
			}
		}
	}
	return err
}
