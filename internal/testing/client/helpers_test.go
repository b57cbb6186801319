package client_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

const patience = time.Minute

// start runs the test in parallel with others, on a cluster of its own.
func start(t *testing.T, o driftprooftest.Options) (context.Context, *driftprooftest.Cluster) {
	t.Helper()
	t.Parallel()
	cluster := driftprooftest.New(t, o)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx, cluster
}

var oneServer = driftprooftest.Options{Servers: 1}

func shortLease(c *driftproof.Config) { c.Lease = time.Second }

// longLease is for tests in which no lease may be lost, however busy the machine is.
func longLease(c *driftproof.Config) { c.Lease = patience }

func quiet(c *driftproof.Config) { c.Logger = slog.New(slog.DiscardHandler) }

func only(door string) func(*driftproof.Config) {
	return func(c *driftproof.Config) { c.Addrs, c.NoDiscovery = []string{door}, true }
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// must unwraps a result: must(client.Acquire(ctx, "a"))(t).
func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		check(t, err)
		return v
	}
}

func wantError(t *testing.T, err error, targets ...error) {
	t.Helper()
	for _, target := range targets {
		if !errors.Is(err, target) {
			t.Fatalf("got the error %v, want one that matches %q", err, target)
		}
	}
}

func eventually(t *testing.T, what string, reached func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !reached(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func awaitState(ctx context.Context, t *testing.T, l *driftproof.Lease, want driftproof.State) {
	t.Helper()
	for state, changed := l.State(); state != want; state, changed = l.State() {
		select {
		case <-changed:
		case <-ctx.Done():
			t.Fatalf("the lease is %v, and never became %v", state, want)
		}
	}
}

func receive[T any](ctx context.Context, t *testing.T, ch <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-ch:
	case <-ctx.Done():
		t.Fatal("gave up waiting")
	}
	return v
}

func event(n int) []byte { return fmt.Appendf(nil, "event %d", n) }

// events returns the payloads from event(from) through event(to).
func events(from, to int) (payloads []string) {
	for n := from; n <= to; n++ {
		payloads = append(payloads, string(event(n)))
	}
	return payloads
}

func wantStream(ctx context.Context, t *testing.T, c *driftproof.Client, shard string, o driftproof.ReadOptions, want []string) {
	t.Helper()
	var got []string
	for e, err := range c.Read(ctx, shard, o) {
		check(t, err)
		got = append(got, string(e.Data))
	}
	if !slices.Equal(got, want) {
		t.Fatalf("reading %q with %+v gave %d events, want %d; they begin %q and %q", shard, o, len(got), len(want),
			got[:min(len(got), 10)], want[:min(len(want), 10)])
	}
}
