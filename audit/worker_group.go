//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/driftproof/driftproof"
)

var errOnPurpose = errors.New("this consumer fails on purpose")

// consume reads for the group. About one page in 500 fails before it is handled, and must then come again.
func (w *workerCmd) consume(ctx context.Context) error {
	client, err := dial(ctx, w.config)
	if err != nil {
		return err
	}
	defer client.Close()
	return w.mayGiveUp(ctx, func() error {
		return client.Consume(ctx, groupName, func(share *driftproof.Share) error {
			rng := random(w.Seed+uint64(share.Token()), share.Name())
			return w.rec.readShare(share, func(driftproof.FeedPage) bool { return rng.IntN(500) > 0 })
		})
	})
}

// consumeRest takes all of the group's shares, and reads on until each has caught up.
func (r *readerCmd) consumeRest(ctx context.Context, client *driftproof.Client) error {
	consuming, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	caughtUp := map[int]bool{}
	err := client.Consume(consuming, groupName, func(share *driftproof.Share) error {
		return r.rec.readShare(share, func(page driftproof.FeedPage) bool {
			mu.Lock()
			defer mu.Unlock()
			if page.CaughtUp {
				caughtUp[share.Index()] = true
			}
			if len(caughtUp) == groupShares {
				cancel()
			}
			return true
		})
	})
	if len(caughtUp) < groupShares {
		return fmt.Errorf("only %d shares caught up: %w", len(caughtUp), errors.Join(err, ctx.Err()))
	}
	r.rec.add(entry{Kind: kindConsumed})
	return nil
}

// readShare records each page that handle accepts, and fails at one that it does not.
func (r *recorder) readShare(share *driftproof.Share, handle func(driftproof.FeedPage) bool) error {
	e := entry{Kind: kindRead, Pass: r.newID(), Share: share.Name(), Token: uint64(share.Token())}
	r.add(entry{Kind: kindGrant, Shard: e.Share, Token: e.Token})
	go r.watch(e.Share, share, share.Draining().Err)
	for page, err := range share.Pages(driftproof.PageOptions{}) {
		if err != nil {
			r.probe("read-errors", share.Draining().Err() != nil, "%s: %v", e.Share, err)
			return err
		}
		if !handle(page) {
			return errOnPurpose
		}
		e.Count++
		for e.Shard, e.Spans = range spansOf(page) {
			r.add(e)
		}
	}
	return nil
}

func spansOf(page driftproof.FeedPage) map[string][]span {
	spans := map[string][]span{}
	for _, event := range page.Events {
		spans[event.Shard] = extend(spans[event.Shard], uint64(event.Seq), uint64(event.Token), event.Data)
	}
	return spans
}
