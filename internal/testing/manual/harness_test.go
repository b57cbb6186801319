package manual

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

// patience bounds every wait. Nothing here judges speed.
const patience = 2 * time.Minute

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connect starts a cluster with these pools, and points the environment at it.
func connect(t *testing.T, pools ...driftproof.Pool) (context.Context, *driftproof.Client) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	for _, name := range []string{"CA", "TLS", "KEY", "KEY_FILE", "EXPECT_CLUSTER"} {
		t.Setenv("DRIFTPROOF_"+name, "")
	}
	t.Setenv("DRIFTPROOF_ADDR", cluster.Servers()[0])
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	client := cluster.Client()
	for _, pool := range pools {
		must(t, client.Admin().PutPool(ctx, pool))
	}
	return ctx, client
}

// work runs a worker until the returned function is called.
func work(ctx context.Context, t *testing.T, worker func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan error, 1)
	go func() { done <- worker(ctx) }()
	return func() {
		t.Helper()
		cancel()
		must(t, <-done)
	}
}

// expect waits for a stream's first events, and compares them.
func expect(ctx context.Context, t *testing.T, client *driftproof.Client, shard string, want ...string) {
	t.Helper()
	for event, err := range client.Read(ctx, shard, driftproof.ReadOptions{Follow: true}) {
		must(t, err)
		if string(event.Data) != want[0] {
			t.Fatalf("event %d of %s is %q, and not %q", event.Seq, shard, event.Data, want[0])
		}
		if want = want[1:]; len(want) == 0 {
			return
		}
	}
	t.Fatalf("%s lacks %q", shard, want)
}

// items yields the numbers from one up to the end, and then waits.
func items(ctx context.Context, from, end uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for n := from; n < end; n++ {
			if !yield(n, fmt.Append(nil, "scan ", n)) {
				return
			}
		}
		<-ctx.Done()
	}
}
