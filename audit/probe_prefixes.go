//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
)

// prefixes requires a prefix to select the same streams in a list, a feed, a key and a group.
func (p *probeCmd) prefixes(ctx context.Context, c *driftproof.Client, base string) error {
	endings := []string{"", "-hr/7", "/7", "x"}
	for _, ending := range endings {
		l, err := c.Acquire(ctx, base+ending)
		if err != nil {
			return err
		}
		if err := errors.Join(l.Send(ctx, nil, nil), l.Release(ctx)); err != nil {
			return err
		}
	}
	for ending, want := range map[string][]string{"": {"", "/7"}, "/": {"/7"}, "-": {"-hr/7"}, "*": endings} {
		for use, selects := range map[string]func(context.Context, *driftproof.Client, string) ([]string, error){
			"list": listed, "feed": fed, "group": p.consumed,
			"key": func(ctx context.Context, c *driftproof.Client, prefix string) ([]string, error) {
				return p.readable(ctx, c, prefix, base, endings)
			},
		} {
			got, err := selects(ctx, c, base+ending)
			for i := range got {
				got[i] = strings.TrimPrefix(got[i], base)
			}
			slices.Sort(got)
			p.rec.probe("prefixes", err == nil && slices.Equal(got, want), "a %s for %q selects the endings %q (%v), want %q", use, base+ending, got, err, want)
		}
	}
	return nil
}

func listed(ctx context.Context, c *driftproof.Client, prefix string) (shards []string, _ error) {
	for info, err := range c.Shards(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		shards = append(shards, info.Shard)
	}
	return shards, nil
}

func fed(ctx context.Context, c *driftproof.Client, prefix string) ([]string, error) {
	return shardsIn(c.Feed(ctx, driftproof.FeedOptions{Prefix: prefix}))
}

func (p *probeCmd) consumed(ctx context.Context, c *driftproof.Client, prefix string) (shards []string, err error) {
	name := "group-" + p.rec.newID()
	if err := c.Admin().PutGroup(ctx, driftproof.Group{Name: name, Prefix: prefix, Shares: 1, RebalanceDelay: time.Millisecond}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_ = c.Consume(ctx, name, func(share *driftproof.Share) error { // if it fails, no stream is listed
		defer cancel()
		shards, err = shardsIn(share.Pages(driftproof.PageOptions{}))
		return nil
	})
	return shards, err
}

// shardsIn names the stream of each event, until the pages have caught up.
func shardsIn(pages func(func(driftproof.FeedPage, error) bool)) (shards []string, _ error) {
	for page, err := range pages {
		for _, event := range page.Events {
			shards = append(shards, event.Shard)
		}
		if err != nil || page.CaughtUp {
			return shards, err
		}
	}
	return shards, nil
}

func (p *probeCmd) readable(ctx context.Context, c *driftproof.Client, prefix, base string, endings []string) (shards []string, err error) {
	config := p.config
	if _, config.Key, err = c.Admin().CreateKey(ctx, driftproof.Key{Name: p.rec.newID(), Role: driftproof.RoleRead, Prefix: prefix}); err != nil {
		return nil, err
	}
	user, err := dial(ctx, config)
	if err != nil {
		return nil, err
	}
	defer user.Close()
	for _, ending := range endings {
		for _, err := range user.Read(ctx, base+ending, driftproof.ReadOptions{From: 1}) {
			if err == nil {
				shards = append(shards, base+ending)
			} else if !errors.Is(err, driftproof.ErrDenied) {
				return nil, fmt.Errorf("reading %s: %w", base+ending, err)
			}
		}
	}
	return shards, nil
}
