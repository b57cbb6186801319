//go:build linux

package main

import (
	"context"
	"errors"
	"time"

	"github.com/driftproof/driftproof"
)

// A backlog fills three of the largest pages.
const (
	backlogEvents = 192
	backlogSize   = 64 << 10
)

// interruptFeeds stops a feed after its second page, long enough for later ones to be fetched ahead. It then trims
// the stream or revokes the feed's key. Both take effect at once, so no further event may come.
func (w *workerCmd) interruptFeeds(ctx context.Context) error {
	client, err := dial(ctx, w.config)
	if err != nil {
		return err
	}
	defer client.Close()
	for turn := 0; sleep(ctx, 3*time.Second); turn++ {
		shard := "backlog-" + w.rec.newID()
		if writeBacklog(ctx, client, shard) == nil { // a fault may cost it the lease
			err := w.interruptFeed(ctx, client, shard, []string{"trim", "revoke", "skipped trim"}[turn%3])
			w.rec.probe("feed-ahead", err == nil || ctx.Err() != nil || errors.Is(err, driftproof.ErrUnavailable), "%s: %v", shard, err)
			_ = w.rec.trim(ctx, client, w.Seed, shard, backlogEvents+1) // only to save room
		}
	}
	return nil
}

func writeBacklog(ctx context.Context, client *driftproof.Client, shard string) error {
	l, err := client.Acquire(ctx, shard)
	for i := 0; i < backlogEvents && err == nil; i++ {
		err = l.Send(ctx, nil, randomBytes(backlogSize))
	}
	if err != nil {
		return err
	}
	_, err = l.Flush(ctx)
	return errors.Join(err, l.Release(ctx))
}

func (w *workerCmd) interruptFeed(ctx context.Context, admin *driftproof.Client, shard, how string) error {
	key, secret, err := admin.Admin().CreateKey(ctx, driftproof.Key{Name: shard, Role: driftproof.RoleRead, Prefix: shard})
	if err != nil {
		return err
	}
	config := w.config
	config.Key = secret
	user, err := dial(ctx, config)
	if err != nil {
		return err
	}
	defer user.Close()
	var interrupted, missed, begun bool
	for page, err := range user.Feed(ctx, driftproof.FeedOptions{Prefix: shard, SkipTrimmed: how == "skipped trim"}) {
		var trimmed *driftproof.TrimmedError
		switch {
		case interrupted && (how == "trim" && errors.As(err, &trimmed) || how == "revoke" && errors.Is(err, driftproof.ErrUnauthenticated)):
			return nil
		case err != nil:
			return err
		case interrupted && len(page.Events) > 0:
			return errors.New("the feed gave more events after a confirmed " + how)
		case len(page.Events) > 0 && !begun:
			begun = true
		case len(page.Events) > 0:
			sleep(ctx, 50*time.Millisecond) // a client drops the pages that a slow reader has waiting
			if how == "revoke" {
				err = admin.Admin().RevokeKey(ctx, key.ID)
			} else {
				err = w.rec.trim(ctx, admin, w.Seed, shard, backlogEvents+1)
			}
			if interrupted = true; err != nil {
				return err
			}
		}
		missed = missed || len(page.Missed) > 0
	}
	if !missed {
		return errors.New("the feed ended with no word of the " + how)
	}
	return nil
}
