package client_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
)

// A hook may run on the goroutine that reads from the door, and t.Fatal ends a goroutine in this way.
func TestAHookThatEndsItsGoroutineFailsTheClient(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	lost := make(chan *driftproof.Lease, 1)
	s := must(cluster.Client(shortLease).NewSession(ctx, driftproof.SessionConfig{Hooks: driftproof.Hooks{
		Appended: func(driftproof.Result) { runtime.Goexit() },
		Lost:     func(l *driftproof.Lease) { lost <- l },
	}}))(t)
	check(t, must(s.Acquire(ctx, "s"))(t).TrySend(1, nil, event(1)))
	if err := receive(ctx, t, lost).Err(); !strings.Contains(err.Error(), "a hook ended its goroutine") {
		t.Errorf("the lease ended with %v", err)
	}
	must(cluster.Client(longLease).Acquire(ctx, "s"))(t)
}
