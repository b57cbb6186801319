package main

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/driftproof/driftproof"
)

// consume applies each event of a consumer group's streams to the database once, and each stream in order.
// After any failure the share is dealt again, and its next holder starts from the database's own record.
func (p *projector) consume(ctx context.Context, group string) error {
	return p.client.Consume(ctx, group, func(share *driftproof.Share) error {
		position, err := p.claimShare(ctx, share)
		if err != nil {
			return err
		}
		slog.Info("consuming", "share", share.Name(), "token", share.Token())
		for page, err := range share.PagesFrom(position, driftproof.PageOptions{}) {
			if err == nil {
				err = p.writePage(ctx, share, position, page)
			}
			if err != nil {
				return err
			}
			position = page.Position
		}
		return nil
	})
}

// claimShare shuts out every earlier holder, and only then learns where they stopped. The tables belong to one group.
func (p *projector) claimShare(ctx context.Context, share *driftproof.Share) (position []byte, err error) {
	var other *string
	err = p.claimRow(ctx, `
		WITH other AS (SELECT min(share) AS share FROM shares WHERE regexp_replace(share, '[0-9]+$', '') <> regexp_replace($1, '[0-9]+$', '')),
		claimed AS (
			INSERT INTO shares (share, token) SELECT $1, $2 FROM other WHERE other.share IS NULL
			ON CONFLICT (share) DO UPDATE SET token = $2 WHERE shares.token <= $2
			RETURNING position)
		SELECT position, NULL FROM claimed UNION ALL SELECT NULL, share FROM other WHERE share IS NOT NULL`, share.Name(), share.Token(), &position, &other)
	if err == nil && other != nil {
		return nil, fmt.Errorf("the tables have the events of %s, which another group would apply again: see \"More shares\" in docs/guide/consumer-groups.md", *other)
	}
	return position, err
}

// writePage commits a page's effects and its position together, unless a later holder has claimed the share,
// or the database has gone back from the position before the page.
func (p *projector) writePage(ctx context.Context, share *driftproof.Share, before []byte, page driftproof.FeedPage) error {
	return p.fenced(ctx, page.Events, `UPDATE shares SET position = $3 WHERE share = $1 AND token = $2 AND position IS NOT DISTINCT FROM $4`,
		share.Name(), share.Token(), page.Position, before)
}
