package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"syscall"
)

// A trial is one system on a fresh cluster. It is printed as a line of JSON.
type trial struct {
	System  string  `json:"system"`
	Conns   int     `json:"connections"`
	Seed    uint64  `json:"seed"`
	Machine machine `json:"machine"`
	// Light is a short run at the rate that all systems are given, and Kill the same with the leader killed.
	Light point `json:"light"`
	Kill  point `json:"kill"`
	// Best is the full run at the highest rate that met the target. It is empty if none did.
	Best point `json:"best,omitzero"`
	// First is that of the first search, which repeats no run.
	First point `json:"first,omitzero"`
	// Repeated counts the runs that missed the target while the host took the cores, and so were made again.
	Repeated int `json:"repeated,omitempty"`
	// Events were acknowledged, and are stored.
	Events int64 `json:"events"`
}

// A point is the outcome of one run. Its waits are in milliseconds.
type point struct {
	Rate    int     `json:"rate"`
	Seconds float64 `json:"s"`
	// GivenUp is set if the run was ended once it could no longer meet the target.
	GivenUp bool    `json:"given_up,omitempty"`
	P50     float64 `json:"p50"`
	P99     float64 `json:"p99"`
	Longest float64 `json:"longest"`
	// SendLagP99 is the part of the wait that passed before the connection took the event.
	SendLagP99 float64 `json:"send_lag_p99"`
	// ServerCPU is what an event cost all the servers together, in microseconds.
	ServerCPU   float64 `json:"server_us,omitempty"`
	DriverCores float64 `json:"driver_cores"`
	StolenCores float64 `json:"stolen_cores"`
}

func (p point) isGood() bool { return !p.GivenUp && p.P99 <= millis(targetP99) }

func (p point) String() string {
	return fmt.Sprintf("%d/s for %.0f s: p50 %.3g, p99 %.4g ms, %.0f µs, %.1f cores stolen", p.Rate, p.Seconds, p.P50, p.P99, p.ServerCPU, p.StolenCores)
}

func (t *trial) run(ctx context.Context, sys system, p *plan) (err error) {
	dir, err := os.MkdirTemp(p.Data, "peers-"+sys.name)
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s := &site{workload: newWorkload(p.Seed, p.Shards, p.Conns), plan: p, dir: dir}
	defer s.close()
	ctx, s.fail = context.WithCancelCause(ctx)
	defer s.fail(nil)
	logger := log.New(os.Stderr, sys.name+" ", 0)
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
	syscall.Sync() // the runs should not wait for the writes of the start
	logger.Printf("owns %d shards after %.1f s", p.Shards, (now() - began).Seconds())
	d := newDriver(s, c, p.Warmup)
	measure := func(l load) (point, error) {
		result, err := d.measure(ctx, l)
		if err != nil {
			return result, fmt.Errorf("at %d events/s: %w", l.rate, err)
		}
		logger.Print(result)
		return result, nil
	}
	if t.Light, err = measure(load{rate: p.LightRate, duration: p.Probe, fault: noFault}); err != nil {
		return err
	}
	if p.For > 0 {
		climb := func(run func(load) (point, error)) (point, error) { return search(sys.from, p.Probe, p.For, run) }
		if t.First, t.Best, err = searchAgainIfStolen(climb, measure, &t.Repeated); err != nil {
			return err
		}
		logger.Printf("carried %d events/s at the first attempt, and %d at best", t.First.Rate, t.Best.Rate)
	}
	if s.beforeKill != nil {
		s.beforeKill()
		if _, err := measure(load{rate: p.LightRate, duration: p.Probe, fault: noFault}); err != nil {
			return err
		}
	}
	s.hurried.Store(true)
	if t.Kill, err = measure(load{rate: p.LightRate, duration: p.KillFor, fault: c.killLeader}); err != nil {
		return err
	}
	s.hurried.Store(false)
	t.Kill.ServerCPU = 0 // the dead server's time can no longer be read
	t.Events = d.acked()
	return d.check(ctx)
}

// noFault has a run go on to its end, however late the system is.
func noFault(context.Context) error { return nil }

// showLogs prints how each server's log ends, since it is about to be removed with the data.
func showLogs(logger *log.Logger, paths []string) {
	const tailBytes = 400
	for i, path := range paths {
		if text, err := os.ReadFile(path); err == nil && len(text) > 0 {
			logger.Printf("the log of server %d ends:\n%s", i+1, text[max(0, len(text)-tailBytes):])
		}
	}
}

// check counts after the stale append, so that it also finds a stale event that was refused but stored.
func (d *driver) check(ctx context.Context) error {
	c, acked := d.cluster, d.acked()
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
	for shard := 1 + d.shards/sampledShards/2; shard < d.shards; shard += max(1, d.shards/sampledShards) {
		if err := d.readBack(ctx, uint32(shard)); err != nil {
			return fmt.Errorf("reading shard %d: %w", shard, err)
		}
	}
	return nil
}

// sampledShards is about how many shards are read back.
const sampledShards = 200

func (d *driver) readBack(ctx context.Context, shard uint32) error {
	events, err := d.cluster.read(ctx, shard)
	if err != nil {
		return err
	}
	if conn, index := d.place(shard); len(events) != int(d.seqs[conn][index]) {
		return fmt.Errorf("it has %d events, of %d that were acknowledged", len(events), d.seqs[conn][index])
	}
	for i, got := range events {
		if !bytes.Equal(got, d.appendPayload(nil, event{shard: shard, seq: uint32(i + 1)})) {
			return fmt.Errorf("event %d is not the one that was sent", i+1)
		}
	}
	return nil
}
