package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/driftproof/driftproof"
)

// application names the workers' sessions in the database.
const application = "driftproof-projector"

var errFenced = errors.New("the database has seen a later token, or has lost commits")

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
	// patience bounds each claim and each transaction, so that a worker that cannot reach the database gives way to one that can.
	patience time.Duration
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
		err = p.project(ctx, lease)
		_ = lease.Release(ctx) // it may be lost already
		if errors.Is(err, driftproof.ErrWrongCluster) {
			return fmt.Errorf("the tables may have events that the stream has lost, so repair them and the row in projections: %w", err)
		} else if ctx.Err() == nil {
			slog.Warn("stopped projecting", "token", lease.Token(), "why", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
		}
	}
}

func (p *projector) project(ctx context.Context, lease *driftproof.Lease) error {
	defer context.AfterFunc(ctx, lease.StartRelease)() // which ends Draining, and so the read
	next, mark, err := p.claim(ctx, lease.Token())
	if err != nil {
		return err
	}
	slog.Info("projecting", "token", lease.Token(), "from", next)
	for event, err := range p.client.Read(lease.Draining(), p.stream, driftproof.ReadOptions{From: next, Mark: mark, Follow: true}) {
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
func (p *projector) claim(ctx context.Context, token driftproof.Token) (next driftproof.Seq, mark string, err error) {
	err = p.claimRow(ctx, `
		INSERT INTO projections (stream, token) VALUES ($1, $2)
		ON CONFLICT (stream) DO UPDATE SET token = $2 WHERE projections.token <= $2
		RETURNING next_seq, mark`, p.stream, token, &next, &mark)
	return next, mark, err
}

// claimRow first ends the transactions that their workers have given up. One that is cut off inside a statement
// does not count as idle, and would keep its row locked.
func (p *projector) claimRow(ctx context.Context, claim, name string, token driftproof.Token, results ...any) error {
	ctx, cancel := context.WithTimeout(ctx, p.patience)
	defer cancel()
	err := p.db.QueryRow(ctx, `
		SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
		WHERE application_name = $1 AND usename = current_user AND datname = current_database() AND xact_start < now() - $2::interval`,
		application, p.patience).Scan(nil)
	if err == nil {
		err = p.db.QueryRow(ctx, claim, name, token).Scan(results...)
	}
	if errors.Is(err, pgx.ErrNoRows) {
		return errFenced
	}
	return err
}

// write compares the number too, since the pool replaces a connection in silence, even to a database that has been restored.
func (p *projector) write(ctx context.Context, token driftproof.Token, e driftproof.Event) error {
	return p.fenced(ctx, []driftproof.Event{e}, `UPDATE projections SET next_seq = $3::bigint + 1, mark = $4 WHERE stream = $1 AND token = $2 AND next_seq = $3`,
		p.stream, token, e.Seq, e.Mark)
}

// fenced applies events in one transaction. It checks the token with an UPDATE, whose row lock keeps any claim out until the commit.
func (p *projector) fenced(ctx context.Context, events []driftproof.Event, update string, args ...any) error {
	ctx, cancel := context.WithTimeout(ctx, p.patience)
	defer cancel()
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
