package main

import (
	"context"
	"math"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
)

func (s shell) dial(c *local.Cluster) *driftproof.Client {
	client := must(driftproof.Dial(s.Context(), driftproof.Config{Addrs: c.Addrs(), Lease: patience}))
	s.Cleanup(func() { _ = client.Close() })
	return client
}

func TestCreatingAPoolAgainKeepsItsSettings(t *testing.T) {
	s, c := newCluster(t, 1)
	for _, create := range [][]string{{"pool", "create", "p", "--shards", "8"}, {"group", "create", "g", "--shares", "4"}} {
		s.ok(create...)
		s.ok("pool", "set", create[2], "--max-per-worker", "2", "--rebalance-delay", "30s", "--by-count")
		s.ok(create...)
		if p := must(s.dial(c).Admin().Pool(t.Context(), create[2])); p.MaxPerWorker != 2 || p.RebalanceDelay != 30*time.Second || !p.ByCount {
			t.Errorf("the %s is %+v", create[0], p.Pool)
		}
	}
}

func TestAnAgeBeyondAnyDurationIsListedAsTheLongest(t *testing.T) {
	s, c := newCluster(t, 1)
	must(pbconnect.NewDriftproofClient(http.DefaultClient, "http://"+c.Addrs()[0]).PutRetention(t.Context(), &pb.RetentionRule{Name: "s", MaxAgeMs: math.MaxInt64}))
	s.pipe("", "retention", "list", "--json").exits(0, `"max_age_ms":9223372036854`)
}

func TestAResizeThatIsHungUpResumesItsGroup(t *testing.T) {
	s, c := newCluster(t, 1)
	client := s.dial(c)
	s.ok("group", "create", "g", "--shares", "1")
	holding, release := context.WithCancel(t.Context())
	defer release()
	go client.Consume(holding, "g", func(*driftproof.Share) error { <-holding.Done(); return nil }) //nolint:errcheck // the share shows whether it runs
	eventually(t, "the consumer", func() bool { return s.describe("g/0").Held })
	state := func() driftproof.PoolState { return must(client.Admin().Pool(t.Context(), "g")).State }

	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // so that the command does not inherit an ignored one
	resize := s.start("group", "resize", "g", "--shares", "2")
	resize.shows("is paused until")
	_ = resize.Signal(syscall.SIGHUP)
	resize.exits(1)
	s.equal(state(), driftproof.PoolActive)

	s.ok("group", "pause", "g") // an operator's pause stays
	release()
	s.pipe("", "group", "resize", "g", "--shares", "2").exits(0, "group resume g")
}

func TestAResizeKeepsAPauseThatCameWhileItWaited(t *testing.T) {
	s, c := newCluster(t, 1)
	client := s.dial(c)
	for group, code := range map[string]int{"resized": 0, "hung-up": 1} {
		s.ok("group", "create", group, "--shares", "1")
		holding, release := context.WithCancel(t.Context())
		go client.Consume(holding, group, func(*driftproof.Share) error { <-holding.Done(); return nil }) //nolint:errcheck // the share shows whether it runs
		eventually(t, "the consumer", func() bool { return s.describe(group + "/0").Held })

		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // so that the command does not inherit an ignored one
		resize := s.start("group", "resize", group, "--shares", "2")
		resize.shows("is paused until")
		s.ok("group", "pause", group)
		if code == 0 {
			release()
		} else {
			_ = resize.Signal(syscall.SIGHUP)
		}
		resize.exits(code)
		release()
		s.equal(must(client.Admin().Pool(t.Context(), group)).State, driftproof.PoolPaused)
	}
}
