// Command postgres keeps a PostgreSQL table up to date with a stream. Run several: one works, and
// the others wait to take over. docs/guide/fencing-your-database.md explains it.
//
//	DATABASE_URL=postgres://... go run . STREAM
//
// With -group, it does that for all the streams of a consumer group, and all the copies work.
// docs/guide/consumer-groups.md explains it.
//
//	DATABASE_URL=postgres://... go run . -group GROUP
package main

import (
	"context"
	_ "embed"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/driftproof/driftproof"
)

//go:embed schema.sql
var schema string

func main() {
	isGroup := flag.Bool("group", false, "the name is that of a consumer group")
	if flag.Parse(); flag.NArg() != 1 {
		fmt.Fprintln(os.Stderr, "usage: DATABASE_URL=postgres://... postgres [-group] NAME")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	p, err := connect(ctx, os.Getenv("DATABASE_URL"), flag.Arg(0), driftproof.DefaultLease)
	if err == nil {
		defer p.client.Close()
		if *isGroup {
			err = p.consume(ctx, flag.Arg(0))
		} else {
			err = p.run(ctx)
		}
	}
	if ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func connect(ctx context.Context, url, stream string, lease time.Duration) (*projector, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	// A holder that freezes inside a transaction keeps its row lock, and the next holder waits for
	// that lock. This makes the server end such a transaction.
	config.ConnConfig.RuntimeParams["idle_in_transaction_session_timeout"] = fmt.Sprint(lease.Milliseconds())
	config.ConnConfig.RuntimeParams["application_name"] = application
	db, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	if _, err := db.Exec(ctx, schema); err != nil {
		return nil, fmt.Errorf("creating the tables in $DATABASE_URL: %w", err)
	}
	cache, _ := os.UserCacheDir() // with none, the folder is in the working directory
	client, err := driftproof.Dial(ctx, driftproof.Config{Lease: lease, IdentityDir: filepath.Join(cache, "driftproof")})
	if err != nil {
		return nil, err
	}
	return &projector{client: client, db: db, stream: stream, apply: countScan, patience: lease}, nil
}

// countScan is the part to replace. It takes each event for the name of a place.
func countScan(ctx context.Context, tx pgx.Tx, e driftproof.Event) error {
	_, err := tx.Exec(ctx, `
		INSERT INTO scan_counts VALUES ($1, coalesce($2, ''::bytea), 1)
		ON CONFLICT ON CONSTRAINT scan_counts_pkey DO UPDATE SET scans = scan_counts.scans + 1`, e.Shard, e.Data)
	return err
}
