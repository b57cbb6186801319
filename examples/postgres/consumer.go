package main

import (
	"context"
	"errors"
	"log/slog"

	"github.com/jackc/pgx/v5"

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
				err = p.writePage(ctx, share, page)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// claimShare shuts out every earlier holder, and only then learns where they stopped.
func (p *projector) claimShare(ctx context.Context, share *driftproof.Share) (position []byte, err error) {
	err = p.db.QueryRow(ctx, `
		INSERT INTO shares (share, token) VALUES ($1, $2)
		ON CONFLICT (share) DO UPDATE SET token = $2 WHERE shares.token <= $2
		RETURNING position`, share.Name(), share.Token()).Scan(&position)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, errFenced
	}
	return position, err
}

// writePage commits a page's effects and its position together, unless a later holder has claimed the share.
func (p *projector) writePage(ctx context.Context, share *driftproof.Share, page driftproof.FeedPage) error {
	return p.fenced(ctx, page.Events, `UPDATE shares SET position = $3 WHERE share = $1 AND token = $2`, share.Name(), share.Token(), page.Position)
}
