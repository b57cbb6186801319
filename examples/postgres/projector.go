package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/driftproof/driftproof"
)

var errFenced = errors.New("the database has seen a later token")

type database interface {
	Begin(context.Context) (pgx.Tx, error)
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

// projector applies each event of a stream to a database once, in order.
type projector struct {
	client *driftproof.Client
	db     database
	stream string
	apply  func(context.Context, pgx.Tx, driftproof.Event) error
}

// run projects whenever it has the lease. After any failure it starts again with a new grant, and
// from the database's own record, so a commit whose outcome is unknown needs no special care.
func (p *projector) run(ctx context.Context) error {
	for {
		// The lease has a name of its own, so that the stream's writer keeps the stream's.
		lease, err := p.client.Acquire(ctx, "projection/"+p.stream)
		if err != nil {
			return err
		}
		if err := p.project(ctx, lease); ctx.Err() == nil {
			slog.Warn("stopped projecting", "token", lease.Token(), "why", err)
		}
		_ = lease.Release(ctx) // it may be lost already
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
		}
	}
}

func (p *projector) project(ctx context.Context, lease *driftproof.Lease) error {
	defer context.AfterFunc(ctx, lease.StartRelease)() // which ends Draining, and so the read
	next, err := p.claim(ctx, lease.Token())
	if err != nil {
		return err
	}
	slog.Info("projecting", "token", lease.Token(), "from", next)
	for event, err := range p.client.Read(lease.Draining(), p.stream, driftproof.ReadOptions{From: next, Follow: true}) {
		if err == nil {
			err = p.write(ctx, lease.Token(), event)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// claim shuts out every earlier holder, and only then learns where they stopped.
func (p *projector) claim(ctx context.Context, token driftproof.Token) (next driftproof.Seq, err error) {
	err = p.db.QueryRow(ctx, `
		INSERT INTO projections (stream, token) VALUES ($1, $2)
		ON CONFLICT (stream) DO UPDATE SET token = $2 WHERE projections.token <= $2
		RETURNING next_seq`, p.stream, token).Scan(&next)
	if errors.Is(err, pgx.ErrNoRows) {
		return 0, errFenced
	}
	return next, err
}

func (p *projector) write(ctx context.Context, token driftproof.Token, e driftproof.Event) error {
	return p.fenced(ctx, []driftproof.Event{e}, `UPDATE projections SET next_seq = $3 WHERE stream = $1 AND token = $2`, p.stream, token, e.Seq+1)
}

// fenced applies events in one transaction. It checks the token with an UPDATE, whose row lock keeps any claim out until the commit.
func (p *projector) fenced(ctx context.Context, events []driftproof.Event, update string, args ...any) error {
	return pgx.BeginFunc(ctx, p.db, func(tx pgx.Tx) error {
		updated, err := tx.Exec(ctx, update, args...)
		if err != nil {
			return err
		}
		if updated.RowsAffected() == 0 {
			return errFenced
		}
		for _, e := range events {
			if err := p.apply(ctx, tx, e); err != nil {
				return err
			}
		}
		return nil
	})
}
