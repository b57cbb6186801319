//go:build integration

package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

const (
	lease   = 2 * time.Second
	pauseAt = 10 // the event at which a holder freezes
	events  = 30
)

var url = os.Getenv("DRIFTPROOF_TEST_POSTGRES")

// TestMain turns the test binary into a worker if it is given a stream or a group.
func TestMain(m *testing.M) {
	if url == "" {
		log.Fatal("DRIFTPROOF_TEST_POSTGRES is not set: source .ci/postgres.sh")
	}
	stream, group := os.Getenv("TEST_STREAM"), os.Getenv("TEST_GROUP")
	if stream+group == "" {
		m.Run()
		return
	}
	p, err := connect(context.Background(), url, stream, lease)
	if err != nil {
		log.Fatal(err)
	}
	p.patience = time.Hour // so that only the database stops a holder that was frozen
	if group != "" {
		log.Fatal(consumeWithMishap(context.Background(), p, group, os.Getenv("TEST_PAUSE")))
	}
	switch os.Getenv("TEST_PAUSE") {
	case "before":
		p.db = &pausingDatabase{database: p.db}
	case "inside":
		p.apply = func(ctx context.Context, tx pgx.Tx, e driftproof.Event) error {
			if e.Seq == pauseAt {
				defer freeze()
			}
			return countScan(ctx, tx, e)
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	log.Print("exiting: ", p.run(ctx))
}

func freeze() {
	woken := make(chan os.Signal, 1)
	signal.Notify(woken, syscall.SIGCONT)
	log.Print("freezing")
	_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
	<-woken
}

type pausingDatabase struct {
	database
	begun int
}

func (d *pausingDatabase) Begin(ctx context.Context) (pgx.Tx, error) {
	if d.begun++; d.begun == pauseAt {
		freeze()
	}
	return d.database.Begin(ctx)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, reached func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !reached(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw %s", what)
		}
	}
}

// start runs a worker, and returns it with a function that waits for a text in its log.
func start(t *testing.T, env ...string) (*os.Process, func(string)) {
	out, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer out.Close()
	cmd := exec.CommandContext(t.Context(), os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), out
	must(t, cmd.Start())
	logged := func() string {
		text, _ := os.ReadFile(out.Name())
		return string(text)
	}
	t.Cleanup(func() {
		_ = cmd.Wait()
		t.Log(logged())
	})
	return cmd.Process, func(text string) {
		t.Helper()
		await(t, text, func() bool { return strings.Contains(logged(), text) })
	}
}

func TestPausedHolder(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{})
	t.Setenv("DRIFTPROOF_ADDR", strings.Join(cluster.Servers(), ","))
	db, err := pgxpool.New(t.Context(), url)
	must(t, err)
	defer db.Close()

	// Frozen before its transaction, a holder is refused by the token. Frozen inside, it is rolled back.
	for pause, refusal := range map[string]string{"before": errFenced.Error(), "inside": "stopped projecting token=1"} {
		t.Run(pause, func(t *testing.T) {
			stream := rand.Text()
			writer, err := cluster.Client().Acquire(t.Context(), stream)
			must(t, err)
			add := func() {
				for range events {
					_, err := writer.Append(nil, []byte("Rotterdam"))
					must(t, err)
				}
			}
			expect := func(total int) {
				t.Helper()
				var next, scans int
				await(t, fmt.Sprint(total, " events applied"), func() bool {
					must(t, db.QueryRow(t.Context(), `SELECT next_seq, scans FROM projections JOIN scan_counts USING (stream) WHERE stream = $1`, stream).Scan(&next, &scans))
					if scans != next-1 {
						t.Fatalf("%d scans are counted for %d events", scans, next-1)
					}
					return scans == total
				})
			}

			add()
			ada, adaSays := start(t, "TEST_STREAM="+stream, "TEST_PAUSE="+pause)
			adaSays("freezing")
			expect(pauseAt - 1)
			bo, boSays := start(t, "TEST_STREAM="+stream)
			boSays(fmt.Sprint("projecting token=2 from=", pauseAt))
			expect(events)

			must(t, ada.Signal(syscall.SIGCONT))
			adaSays(refusal)
			expect(events)

			must(t, bo.Kill())
			add()
			expect(2 * events)

			must(t, ada.Signal(syscall.SIGTERM))
			adaSays("exiting")
		})
	}
}

// The database knows nothing of leases: an old token works until a later one is claimed.
func TestOnlyAClaimFences(t *testing.T) {
	t.Setenv("DRIFTPROOF_ADDR", driftprooftest.New(t, driftprooftest.Options{Servers: 1}).Leader())
	ctx := t.Context()
	p, err := connect(ctx, url, rand.Text(), lease)
	must(t, err)
	defer p.client.Close()
	_, _, err = p.claim(ctx, 1)
	must(t, err)
	must(t, p.write(ctx, 1, driftproof.Event{Shard: p.stream, Seq: 1}))
	if next, _, err := p.claim(ctx, 2); next != 2 || err != nil {
		t.Fatalf("the next holder starts at %d, %v", next, err)
	}
	if err := p.write(ctx, 1, driftproof.Event{Shard: p.stream, Seq: 2}); !errors.Is(err, errFenced) {
		t.Fatalf("a late write got %v", err)
	}
	if _, _, err := p.claim(ctx, 1); !errors.Is(err, errFenced) {
		t.Fatalf("a late claim got %v", err)
	}
}

func TestTheLargestEventIsProjected(t *testing.T) {
	t.Setenv("DRIFTPROOF_ADDR", driftprooftest.New(t, driftprooftest.Options{Servers: 1}).Leader())
	p, err := connect(t.Context(), url, rand.Text(), lease)
	must(t, err)
	defer p.client.Close()
	_, _, err = p.claim(t.Context(), 1)
	must(t, err)
	place := make([]byte, 1<<20)
	_, _ = rand.Read(place) // so that it does not compress
	must(t, p.write(t.Context(), 1, driftproof.Event{Shard: p.stream, Seq: 1, Data: place}))
}
