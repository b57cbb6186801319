// Package check judges a run from the outside: it holds what clients sent and got back against
// promises 1 to 7, and works out the report's figures from the same records.
//
// The source fixes what each stream must hold, so no payload is kept or even digested: each event
// is made again and compared as it is read back. What remains of a stream is one range of numbers
// for each token. Memory thus grows with shards, grants and reads, and not with events.
//
// Promise 4 is promises 1 to 3 checked with no exemption for any clock. Promise 7 shows as its
// consequences: every server is read by itself, and must hold everything.
package check

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

// Input is a finished run.
type Input struct {
	Scenario *scenario.Scenario
	Dirs     []string // of records
	// Epoch is when the warm-up began, and End when the fleet was ended.
	Epoch, End time.Time
	Faults     []Fault
	// Skew is the most by which the hosts' wall clocks differ. Comparisons between processes allow for it.
	Skew time.Duration

	// Servers has the door of each server to read back from, with TLS, Key and Cluster if it needs them.
	Servers []string
	TLS     *tls.Config
	Key     string
	Cluster string
	// Slice, unless zero, limits ReadBack to some of the streams.
	Slice Slice
	// ReadBacks are files from the function ReadBack. The servers that they cover are not read again.
	ReadBacks []string
	// Trail, if set, has read the servers so far, and has been stopped.
	Trail *Trail
}

// Fault is a fault as it happened, on the true clock.
type Fault struct {
	// Start is from before it was done, and End from after it was undone, or zero if it never was.
	Start, End time.Time
	// Machines are those that it hits: it kills, stops, pauses or cuts them off, or takes their
	// monotonic clocks outside the drift bound.
	Machines []int
	// Ends says that it ends their processes.
	Ends bool
	// BadClock says that their monotonic clocks are outside the bound. With no Machines, a server's is.
	BadClock bool
	// Shards are those that it revokes.
	Shards []uint32
}

// Run reads every event back, checks the history, and fills in the report's violations and its
// figures about clients. An error means that the check could not be finished. The report then has the violations found so far.
func Run(ctx context.Context, in Input, r *report.Report) error {
	var h *history
	var back *readBack
	var group errgroup.Group
	group.Go(func() (err error) {
		h, err = load(in)
		return err
	})
	group.Go(func() (err error) {
		back, err = readAll(ctx, in)
		return err
	})
	if err := group.Wait(); err != nil {
		if unread, ok := errors.AsType[*unreadError](err); ok {
			r.Violations = append(r.Violations, unread.violations...)
		}
		if h != nil {
			r.Violations = append(r.Violations, h.violations.list()...)
		}
		return err
	}
	r.EventsTrimmed = back.Trimmed
	return h.judge(back, r)
}

// judge goes over the history twice: shard by shard, and then answer by answer.
func (h *history) judge(back *readBack, r *report.Report) error {
	const block = 1024 // shards
	tallies := make([]*tally, parallelism)
	for i := range tallies {
		tallies[i] = newTally(h)
	}
	shards := int(h.source.Shards())
	_ = inParallel((shards+block-1)/block, func(worker, i int) error {
		for shard := uint32(i * block); shard < uint32(min((i+1)*block, shards)); shard++ {
			leases, stream := h.leasesOf(shard), back.stream(shard)
			h.checkLeases(leases, stream)
			h.checkReads(shard, stream)
			tallies[worker].ownership(leases)
			tallies[worker].walk(shard, leases, stream)
		}
		return nil
	})
	err := inParallel(len(h.processes), func(worker, i int) error { return tallies[worker].answers(h.processes[i]) })
	if err != nil {
		return err
	}
	total := tallies[0]
	for _, t := range tallies[1:] {
		total.merge(t)
	}
	total.fill(r, back)
	h.checkFinished(total)
	r.ProbeOperations = h.checkProbes(back.Probes)
	r.Violations = slices.Concat(r.Violations, back.Violations, h.violations.list())
	return nil
}

var parallelism = min(runtime.GOMAXPROCS(0), 16)

// inParallel calls f for each i below n. Calls with the same worker, which is below parallelism, never overlap.
func inParallel(n int, f func(worker, i int) error) error {
	var group errgroup.Group
	var next atomic.Int64
	for worker := range parallelism {
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				if err := f(worker, i); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// name prints a shard of the pool, and costs nothing unless it is printed.
type name uint32

func (n name) String() string { return source.Name(uint32(n)) }

// clock prints a time as the timeline counts it.
func (h *history) clock(t record.Time) string {
	return fmt.Sprintf("%.4f s", t.Sub(h.timed).Seconds())
}
