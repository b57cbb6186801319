//go:build integration

package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

// checkOrder is countScan for a consumer under test. It also records an event that comes out of its turn.
func checkOrder(ctx context.Context, tx pgx.Tx, e driftproof.Event) error {
	if _, err := tx.Exec(ctx, `INSERT INTO scan_counts SELECT $1, 'out of turn', $2::bigint
		WHERE $2 <> 1 + (SELECT coalesce(sum(scans), 0) FROM scan_counts WHERE stream = $1) ON CONFLICT DO NOTHING`, e.Shard, e.Seq); err != nil {
		return err
	}
	return countScan(ctx, tx, e)
}

// afterCommit calls a function once a transaction has committed, before the group has heard of it.
type afterCommit struct {
	pgx.Tx
	then func()
}

func (tx afterCommit) Commit(ctx context.Context) error {
	defer tx.then()
	return tx.Tx.Commit(ctx)
}

type mishapDatabase struct {
	database
	mishap string
	begun  atomic.Int32
}

func (d *mishapDatabase) Begin(ctx context.Context) (pgx.Tx, error) {
	if d.begun.Add(1) != pauseAt {
		return d.database.Begin(ctx)
	}
	if d.mishap == "freezes before" {
		freeze()
	}
	tx, err := d.database.Begin(ctx)
	if err == nil && d.mishap == "dies after" {
		tx = afterCommit{tx, die}
	}
	return tx, err
}

func die() {
	fmt.Fprintln(os.Stderr, "dying")
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}

func consumeWithMishap(ctx context.Context, p *projector, group, mishap string) error {
	var applied atomic.Int32
	p.db = &mishapDatabase{database: p.db, mishap: mishap}
	p.apply = func(ctx context.Context, tx pgx.Tx, e driftproof.Event) error {
		if then := map[string]func(){"freezes inside": freeze, "dies inside": die}[mishap]; applied.Add(1) == pauseAt && then != nil {
			defer then()
		}
		return checkOrder(ctx, tx, e)
	}
	return p.consume(ctx, group)
}

// While 16 streams are written, one consumer after another freezes or dies, a server stops, and the frozen wake up.
func TestAGroupWritesEachEventOnce(t *testing.T) {
	const streams = 16
	cluster := driftprooftest.New(t, driftprooftest.Options{})
	t.Setenv("DRIFTPROOF_ADDR", strings.Join(cluster.Servers(), ","))
	ctx, group := t.Context(), rand.Text()
	db, err := pgxpool.New(ctx, url)
	must(t, err)
	defer db.Close()
	forgetGroups(t)
	client := cluster.Client(func(c *driftproof.Config) { c.Lease = 30 * lease })
	must(t, client.Admin().PutGroup(ctx, driftproof.Group{Name: group, Prefix: group + "-", Shares: 4}))

	var written atomic.Int64
	var writers sync.WaitGroup
	writing, stopWriting := context.WithCancel(ctx)
	defer writers.Wait()
	defer stopWriting()
	for i := range streams {
		writer, err := client.Acquire(ctx, fmt.Sprint(group, "-", i))
		must(t, err)
		writers.Go(func() {
			for pace := time.Tick(40 * time.Millisecond); writing.Err() == nil; <-pace {
				if _, err := writer.Append(nil, []byte("Rotterdam")); err != nil {
					t.Error(err)
					return
				}
				written.Add(1)
			}
		})
	}

	var wake []func()
	for _, mishap := range []string{"freezes before", "dies after", "freezes inside", "dies inside"} {
		consumer, says := start(t, "TEST_GROUP="+group, "TEST_PAUSE="+mishap)
		if strings.HasPrefix(mishap, "dies") {
			says("dying")
			continue
		}
		says("freezing")
		wake = append(wake, func() {
			must(t, consumer.Signal(syscall.SIGCONT))
			says("a handler failed")
		})
	}
	cluster.Stop(cluster.Leader())
	start(t, "TEST_GROUP="+group)
	counted := func() (scans int64) {
		var wrong int
		must(t, db.QueryRow(ctx, `SELECT coalesce(sum(scans), 0), count(*) FILTER (WHERE place = 'out of turn') FROM scan_counts WHERE starts_with(stream, $1)`, group).Scan(&scans, &wrong))
		if wrong > 0 {
			t.Fatalf("%d streams had an event twice, or skipped one", wrong)
		}
		return scans
	}
	goal := written.Load()
	await(t, "the last consumer catch up", func() bool { return counted() >= goal })
	for _, wake := range wake {
		wake()
	}
	stopWriting()
	writers.Wait()
	await(t, "every event counted", func() bool { return counted() == written.Load() })
	t.Log(written.Load(), "events")
}
