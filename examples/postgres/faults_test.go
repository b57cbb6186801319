//go:build integration

package main

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

// rig is a projector in this process, with a cluster of its own.
type rig struct {
	*projector
	t   *testing.T
	ctx context.Context
}

func newRig(t *testing.T, stream string) rig {
	t.Setenv("DRIFTPROOF_ADDR", driftprooftest.New(t, driftprooftest.Options{Servers: 1}).Leader())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	p, err := connect(ctx, url, stream, time.Minute)
	must(t, err)
	t.Cleanup(func() { _ = p.client.Close() })
	forgetGroups(t)
	return rig{p, t, ctx}
}

func (r rig) add(places ...string) {
	writer, err := r.client.Acquire(r.ctx, r.stream)
	must(r.t, err)
	for _, place := range places {
		must(r.t, writer.Send(r.ctx, nil, []byte(place)))
	}
	must(r.t, writer.Release(r.ctx))
}

func (r rig) scans(place string) (scans int) {
	must(r.t, r.db.QueryRow(r.t.Context(), `SELECT coalesce(sum(scans), 0) FROM scan_counts WHERE stream = $1 AND place = $2`, r.stream, []byte(place)).Scan(&scans))
	return scans
}

func (r rig) addAndAwait(place string) {
	r.add(place)
	await(r.t, place+" counted", func() bool { return r.scans(place) > 0 })
}

func TestEventsThatTheDatabaseHasLostAreAppliedAgain(t *testing.T) {
	for _, isGroup := range []bool{false, true} {
		r := newRig(t, rand.Text())
		group := "of-" + r.stream
		if isGroup {
			must(t, r.client.Admin().PutGroup(r.ctx, driftproof.Group{Name: group, Prefix: r.stream, Shares: 1}))
			go func() { _ = r.consume(r.ctx, group) }()
		} else {
			go func() { _ = r.run(r.ctx) }()
		}
		r.addAndAwait("Rotterdam")
		must(t, r.db.QueryRow(r.ctx, `WITH
			counts AS (DELETE FROM scan_counts WHERE stream = $1),
			streams AS (UPDATE projections SET next_seq = 1 WHERE stream = $1),
			positions AS (UPDATE shares SET position = NULL WHERE share = $2) SELECT 1`, r.stream, group+"/0").Scan(nil))
		if r.addAndAwait("Hamburg"); r.scans("Rotterdam") != 1 {
			t.Errorf("the lost event was not applied again (as a group: %v)", isGroup)
		}
	}
}

// Another cluster stands in for one that has recovered, since both give the same numbers to other events.
func TestAStreamThatHasLostEventsStopsTheWorker(t *testing.T) {
	before := newRig(t, rand.Text())
	ctx, stop := context.WithCancel(before.ctx)
	go func() { _ = before.run(ctx) }()
	before.addAndAwait("Rotterdam")
	stop()
	after := newRig(t, before.stream)
	after.add("Hamburg", "Kiel")
	if err := after.run(after.ctx); !errors.Is(err, driftproof.ErrWrongCluster) || after.scans("Kiel") > 0 {
		t.Fatalf("the worker ended with %v, and counted the second new event %d times", err, after.scans("Kiel"))
	}
}

type silentDatabase struct{ database }

func (silentDatabase) Begin(ctx context.Context) (pgx.Tx, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAWorkerGivesUpIfTheDatabaseIsSilent(t *testing.T) {
	r := newRig(t, rand.Text())
	r.db, r.patience = silentDatabase{r.db}, 10*time.Millisecond
	if err := r.write(r.ctx, 1, driftproof.Event{Seq: 1}); err == nil || r.ctx.Err() != nil {
		t.Fatalf("the write ended with %v, and the test with %v", err, r.ctx.Err())
	}
}

func TestAClaimEndsATransactionThatIsStuckInAStatement(t *testing.T) {
	r := newRig(t, rand.Text())
	_, _, err := r.claim(r.ctx, 1)
	must(t, err)
	stuck, err := r.db.Begin(r.ctx)
	must(t, err)
	_, err = stuck.Exec(r.ctx, `UPDATE projections SET next_seq = 2 WHERE stream = $1`, r.stream)
	must(t, err)
	go func() { _, _ = stuck.Exec(t.Context(), `SELECT pg_sleep(90)`) }()
	r.patience = lease
	go func() { _ = r.run(r.ctx) }()
	r.addAndAwait("Rotterdam")
}

// The tests thus run the manual's statements too.
func TestTheManualHasTheStatementsOfThisWorker(t *testing.T) {
	words := func(path string) string {
		text, err := os.ReadFile(path)
		must(t, err)
		return strings.Join(strings.Fields(string(text)), " ")
	}
	for _, sample := range strings.Split(words("../../docs/guide/fencing-your-database.md"), "```sql ")[1:] {
		if statement, _, _ := strings.Cut(sample, ";"); !strings.Contains(words("projector.go"), statement) {
			t.Errorf("the worker does not run %q", statement)
		}
	}
}
