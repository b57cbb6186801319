package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"
)

// results is what results.json holds.
type results struct {
	Machine machine `json:"machine"`
	Shards  int     `json:"shards"`
	Seconds float64 `json:"seconds"`
	Seed    uint64  `json:"seed"`
	// PerWorker is set if each trial had one rate, and a connection for each worker with so many events a second.
	PerWorker float64 `json:"per_worker,omitempty"`
	Trials    []trial `json:"trials"`
}

// A trial is one system with one connection count, on a fresh cluster.
type trial struct {
	System string  `json:"system"`
	Conns  int     `json:"connections"`
	Ladder []point `json:"ladder"`
	Peak   point   `json:"peak"`
	// Events were acknowledged, and are stored.
	Events int64 `json:"events"`
	// Failure says why the trial's figures do not count.
	Failure string `json:"failure,omitempty"`

	rates  []int
	shards int
}

// shardsPerWorker is Harborline's.
const shardsPerWorker = 50

// trials returns those that the plan has for a system, in order.
func (p *plan) trials(sys system) (trials []trial) {
	if p.PerWorker == 0 {
		for _, conns := range sys.conns {
			trials = append(trials, trial{System: sys.name, Conns: conns, rates: p.Rates, shards: p.Shards})
		}
		return trials
	}
	for _, rate := range p.Rates {
		workers := int(float64(rate) / p.PerWorker)
		trials = append(trials, trial{System: sys.name, Conns: workers, rates: []int{rate}, shards: workers * shardsPerWorker})
	}
	return trials
}

// isPastKnee reports whether more workers could not be served well either.
func (t *trial) isPastKnee() bool {
	return t.Failure != "" || t.Ladder[0].Overloaded || t.Ladder[0].P50 > 2*targetP99
}

// A point is the outcome of one run. Rates are in events a second, and times in milliseconds.
type point struct {
	Offered    int     `json:"offered,omitempty"`
	Window     int     `json:"window,omitempty"`
	Overloaded bool    `json:"overloaded,omitempty"`
	Achieved   int     `json:"achieved"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	P999       float64 `json:"p999_ms"`
	// SendLagP99 is the part of the wait that passed before the connection took the event.
	SendLagP99  float64 `json:"send_lag_p99_ms"`
	ServerCores float64 `json:"server_cores"`
	DriverCores float64 `json:"driver_cores"`
	ServerGiB   float64 `json:"server_gib"`
	StolenCores float64 `json:"stolen_cores"`
}

func (p point) String() string {
	if p.Overloaded {
		return "fell " + maxBehind.String() + " behind"
	}
	return fmt.Sprintf("%d/s, p50 %.4g ms, p99 %.4g ms (send lag %.3g), servers %.1f cores and %.1f GiB, driver %.1f cores, %.2f stolen",
		p.Achieved, p.P50, p.P99, p.SendLagP99, p.ServerCores, p.ServerGiB, p.DriverCores, p.StolenCores)
}

// run climbs the ladder until the system falls behind, and only then finds its peak, so that the
// work that a peak leaves behind slows no other run.
func (t *trial) run(ctx context.Context, sys system, p *plan) (err error) {
	dir, err := os.MkdirTemp(p.Data, "peers-"+sys.name)
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s := &site{workload: newWorkload(p.Seed, t.shards, t.Conns), bin: p.Bin, dir: dir, fail: fail}
	defer s.close()
	logger := log.New(os.Stderr, fmt.Sprintf("%s@%d ", sys.name, t.Conns), 0)
	defer func() {
		if err != nil {
			showLogs(logger, s.logs)
		}
	}()

	began := now()
	c, err := sys.start(ctx, s)
	if err != nil {
		return fmt.Errorf("starting: %w", err)
	}
	logger.Printf("owns %d shards after %.1f s", t.shards, (now() - began).Seconds())
	d := newDriver(s, c, p.Warmup, time.Duration(p.Seconds*float64(time.Second)))
	for _, rate := range t.rates {
		result, err := d.measure(ctx, load{rate: rate})
		if err != nil {
			return fmt.Errorf("at %d events/s: %w", rate, err)
		}
		logger.Printf("at %d/s: %v", rate, result)
		if t.Ladder = append(t.Ladder, result); result.Overloaded {
			break
		}
	}
	if p.PerWorker == 0 {
		if t.Peak, err = d.measure(ctx, load{window: sys.window}); err != nil {
			return fmt.Errorf("at its peak: %w", err)
		}
		logger.Printf("peak: %v", t.Peak)
	}
	t.Events = d.acked()
	return check(ctx, c, t.Events)
}

// showLogs prints how each server's log ends, since it is about to be removed with the data.
func showLogs(logger *log.Logger, paths []string) {
	const tailBytes = 2000
	for i, path := range paths {
		if text, err := os.ReadFile(path); err == nil && len(text) > 0 {
			logger.Printf("the log of server %d ends:\n%s", i+1, text[max(0, len(text)-tailBytes):])
		}
	}
}

// check counts last, so that it also finds a stale event that was refused but stored.
func check(ctx context.Context, c cluster, acked int64) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := c.appendStale(ctx); err == nil {
		return errors.New("an append with a stale token was accepted")
	} else if !errors.Is(err, errFenced) {
		return fmt.Errorf("appending with a stale token: %w", err)
	}
	stored, err := c.stored(ctx)
	if err != nil {
		return fmt.Errorf("counting events: %w", err)
	}
	if stored != acked {
		return fmt.Errorf("%d events were acknowledged, but %d are stored", acked, stored)
	}
	return nil
}
