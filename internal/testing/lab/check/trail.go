package check

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

const (
	// trimRounds is how many rounds of trims there are in the time for which an event is kept.
	trimRounds = 5
	// trimsAtOnce shares each commit among many trims.
	trimsAtOnce = 256
	// A share gets one page for each round trip to the leader, which on a busy host is too few to keep up.
	trailShares = 5
)

// Trail is a read-back that begins during the run, so that a long run fits on the disk. It follows
// each server's feed at the distance history.trim_after, and trims what every server has delivered.
// An event is thus checked when it has been through sealing, merging and the faults of that time,
// and just before it is deleted. Run or ReadBack then reads only the rest.
//
// Each host with servers follows its own. The first of them trims, and the others publish their marks for it.
// If an age rule deletes the events, it only reads.
type Trail struct {
	Slice Slice
	// Read counts the events that it has read, once for each server.
	Read atomic.Uint64

	violations violations
	servers    map[string]*server // by door
	// No trim, from any host, goes beyond checked. One from this host that was confirmed reached trimmed.
	checked, trimmed marks

	stop    context.CancelFunc
	running sync.WaitGroup
}

// StartTrail uses the input's Scenario, Servers, Slice, TLS and Key, and trims through the given client, which it closes.
// Hosts names all that have a trail, in the same order on each, and self is this one. The timed part begins at start.
func StartTrail(ctx context.Context, in Input, c *driftproof.Client, hosts []string, self string, start time.Time) *Trail {
	shards, keep := in.Scenario.Fleet.Shards, in.Scenario.CheckAge()
	t := &Trail{Slice: in.Slice, servers: map[string]*server{}, checked: make(marks, shards), trimmed: make(marks, shards)}
	ctx, t.stop = context.WithCancel(ctx)
	src := source.New(in.Scenario)
	keepDistance := func(page *driftproof.FeedPage) {
		t.Read.Add(uint64(len(page.Events)))
		_ = clock.Sleep(ctx, clock.System{}, keep-page.Lag)
		_ = clock.Sleep(ctx, clock.System{}, rest(in.Scenario, time.Since(start), max(keep, page.Lag)))
	}
	for _, addr := range in.Servers {
		s := newServer(in, addr, src, &t.violations)
		s.mayLack, t.servers[addr] = t.checked, s
		for i := range s.shares {
			t.running.Go(func() { s.trail(ctx, i, keep, keepDistance) })
		}
	}
	round := func() {
		if in.Scenario.Expires() {
			return
		}
		// After a failure, the next round tries again.
		if t.mark(); self == hosts[0] {
			_ = t.trim(ctx, c, hosts[1:])
		} else {
			_ = t.checked.publish(ctx, c, self)
		}
	}
	t.running.Go(func() {
		defer c.Close()
		clock.Every(ctx, clock.System{}, keep/trimRounds, round)
	})
	return t
}

// Stop ends the reading and trimming.
func (t *Trail) Stop() {
	t.stop()
	t.running.Wait()
}

// trail outlasts the server's outages. Other failures are left for the final read-back to meet again.
func (s *server) trail(ctx context.Context, share int, keep time.Duration, after func(*driftproof.FeedPage)) {
	for clock.Sleep(ctx, clock.System{}, keep/trimRounds) == nil {
		err := s.feed(ctx, share, after)
		if _, lost := errors.AsType[*driftproof.TrimmedError](err); lost {
			return // feed has noted it
		}
	}
}

// mark raises checked to what all of this host's servers have delivered.
func (t *Trail) mark() {
	for shard := range t.checked {
		t.checked[shard] = math.MaxUint64
	}
	for _, s := range t.servers {
		s.reading.Lock()
		for shard, latest := range s.latest {
			t.checked[shard] = min(t.checked[shard], latest.events)
		}
		s.reading.Unlock()
	}
}

// trim keeps each stream's last checked event, so that a reader always finds one.
func (t *Trail) trim(ctx context.Context, c *driftproof.Client, otherHosts []string) error {
	everywhere := slices.Clone(t.checked)
	for _, host := range otherHosts {
		if err := everywhere.lowerTo(ctx, c, host); err != nil {
			return err
		}
	}
	var trims errgroup.Group
	trims.SetLimit(trimsAtOnce)
	for shard, before := range everywhere {
		if before > t.trimmed[shard]+1 {
			trims.Go(func() error {
				_, err := c.Admin().Forced().TrimWithMark(ctx, source.Name(uint32(shard)), driftproof.Seq(before), "any")
				if err == nil {
					t.trimmed[shard] = before - 1
				}
				return err
			})
		}
	}
	return trims.Wait()
}

// events counts those that this host has trimmed.
func (t *Trail) events() (n int64) {
	for _, trimmed := range t.trimmed {
		n += int64(trimmed)
	}
	return n
}
