package client_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof"
)

// A load balancer has given the first connection to a paused door, and would give the next to another.
func TestANewClientDialsAHungBalancerAgain(t *testing.T) {
	var dials atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := driftproof.Dial(ctx, driftproof.Config{Addrs: []string{"127.0.0.1:1"}, IgnoreEnv: true, Dialer: func(context.Context, string) (net.Conn, error) {
			dials.Add(1)
			near, far := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, far) }()
			return near, nil
		}})
		if err == nil || dials.Load() < 2 {
			t.Fatalf("got %v after %d dials", err, dials.Load())
		}
	})
}
