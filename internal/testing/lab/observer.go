package lab

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

const (
	observeEvery   = 100 * time.Millisecond
	observeTimeout = 2 * time.Second
)

// observer keeps asking who leads and who holds the hot shard, so that choosing a fault's target
// never has to wait for a cluster that an earlier fault has stalled.
type observer struct {
	mu      sync.Mutex
	reign   reign // the latest
	hot     int   // the last machine known to hold the first hot shard, or -1
	journal *journal
	epoch   atomic.Pointer[time.Time] // nil until the warm-up is set
}

// reign is a term that was seen to have a leader.
type reign struct {
	At           time.Time
	Term, Leader uint64
}

// observe asks only what this host needs to know. It asks each server, since any of them may be cut off.
func (h *host) observe(ctx context.Context, background *sync.WaitGroup) *observer {
	o := &observer{hot: -1, journal: h.journal}
	if len(h.own(serverRole)) > 0 {
		for _, door := range h.doors() {
			background.Go(func() { h.poll(ctx, []string{door}, o.askLeader) })
		}
	}
	if h.aimsAtHotOwner() {
		background.Go(func() {
			traffic := source.New(h.scenario)
			h.poll(ctx, h.doors(), func(ctx context.Context, c *driftproof.Client) {
				var elapsed time.Duration
				if epoch := o.epoch.Load(); epoch != nil {
					elapsed = max(0, time.Since(*epoch))
				}
				o.askOwner(ctx, c, traffic.Hot(0, elapsed))
			})
		})
	}
	return o
}

func (h *host) aimsAtHotOwner() bool {
	return len(h.own(machineRole)) > 0 && slices.ContainsFunc(h.scenario.Faults, func(f scenario.Fault) bool { return f.Target.Kind == scenario.HotOwner })
}

// knowsTargets reports whether the observer has had an answer to each of its questions.
func (h *host) knowsTargets(context.Context) (progress any, done bool, _ error) {
	leader, hot := h.view.leader(), h.view.hotOwner()
	return fmt.Sprintf("leader %d, machine %d", leader, hot), (leader != 0 || len(h.own(serverRole)) == 0) && (hot >= 0 || !h.aimsAtHotOwner()), nil
}

// poll calls ask again and again, with a client of the given doors.
func (h *host) poll(ctx context.Context, doors []string, ask func(context.Context, *driftproof.Client)) {
	var c *driftproof.Client
	for ; ctx.Err() == nil; sleep(ctx, observeEvery) {
		attempt, cancel := context.WithTimeout(ctx, observeTimeout)
		if c == nil {
			c, _ = h.access.dial(attempt, doors, true) // the server may be down, or not yet added
		}
		if c != nil {
			ask(attempt, c)
		}
		cancel()
	}
	if c != nil {
		_ = c.Close()
	}
}

func (o *observer) askLeader(ctx context.Context, c *driftproof.Client) {
	status, err := c.Admin().Status(ctx)
	o.mu.Lock()
	defer o.mu.Unlock()
	if err == nil && status.Leader != 0 && status.Term > o.reign.Term {
		o.reign = reign{At: time.Now(), Term: status.Term, Leader: status.Leader}
		o.journal.add(entry{Reign: new(o.reign)})
	}
}

func (o *observer) askOwner(ctx context.Context, c *driftproof.Client, shard uint32) {
	info, _ := c.Describe(ctx, source.Name(shard)) // no answer, or no holder, leaves no label to parse
	var machine int
	if _, err := fmt.Sscanf(info.Worker, "m%d/", &machine); err == nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.hot = machine
	}
}

// leader returns the id of the last known leader, or 0.
func (o *observer) leader() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.reign.Leader
}

func (o *observer) hotOwner() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.hot
}
