package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

const longestWait = 1500 * time.Millisecond

// A fleet hears its processes. Once its workers hold their shards, which are named "PID-INDEX", each prints a line ten times
// a second. That has the wait, in µs, of each event that was confirmed since the last.
type fleet struct {
	pids []int

	mu        sync.Mutex
	waits     []time.Duration // since the last call of takeWaits
	confirmed int
	failure   error
}

// rates follow Zipf's law with an exponent of 0.7, so the busiest of 1,000 workers sends 42 times the average.
func rates(workers int) []float64 {
	shares, sum := make([]float64, workers), 0.0
	for i := range shares {
		shares[i] = math.Pow(float64(i+1), -0.7)
		sum += shares[i]
	}
	for i := range shares {
		shares[i] *= *rate * float64(workers) / sum
	}
	return shares
}

func (t *trial) runFleet(ctx context.Context) error {
	running, stop := context.WithCancel(ctx)
	var f fleet
	var started, ended sync.WaitGroup
	defer ended.Wait()
	defer stop()
	all, began := rates(*processes**each), time.Now()
	for p := range *processes {
		args := []string{"fleet"}
		for i := p; i < len(all); i += *processes {
			args = append(args, fmt.Sprintf("%.4f", all[i]))
		}
		cmd := t.command(running, args...)
		out, err := cmd.StdoutPipe()
		if err = errors.Join(err, cmd.Start()); err != nil {
			return err
		}
		f.pids = append(f.pids, cmd.Process.Pid)
		started.Add(1)
		ended.Go(func() {
			f.listen(out, sync.OnceFunc(started.Done))
			_ = cmd.Wait() // listen has noted that it has ended
		})
	}
	if started.Wait(); *kills > 0 {
		fmt.Printf("%-10s %d workers have started in %v\n", t.language, len(all), time.Since(began).Round(time.Second/10))
	}
	err := t.measure(ctx, &f)
	if err == nil && *faults {
		err = t.failDoors(ctx, &f)
	}
	if err == nil {
		err = t.killNodes(ctx, &f)
	}
	if err != nil {
		return err
	}
	stop()
	ended.Wait()
	return t.readBack(ctx, &f)
}

func (f *fleet) listen(out io.Reader, started func()) {
	defer started()
	lines := bufio.NewScanner(out)
	for lines.Buffer(nil, 64<<20); lines.Scan(); started() {
		f.mu.Lock()
		for word := range strings.FieldsSeq(lines.Text()) {
			if us, err := strconv.Atoi(word); err == nil {
				f.waits, f.confirmed = append(f.waits, time.Duration(us)*time.Microsecond), f.confirmed+1
			}
		}
		f.mu.Unlock()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failure = errors.New("a process has ended, as it does when it loses a lease or gets a wrong number")
}

// takeWaits returns those since the last call, in order.
func (f *fleet) takeWaits() ([]time.Duration, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	waits := f.waits
	if f.waits = nil; len(waits) == 0 && f.failure == nil {
		return nil, errors.New("no event was confirmed")
	}
	slices.Sort(waits)
	return waits, f.failure
}

// usage is that of some processes. What can no longer be read counts for nothing, and fails the run in another way.
type usage struct {
	cpuSeconds     float64
	bytes, threads int
}

func usageOf(pids []int) (u usage) {
	for _, pid := range pids {
		if p, err := procfs.NewProc(pid); err == nil {
			stat, _ := p.Stat()
			u = usage{u.cpuSeconds + stat.CPUTime(), u.bytes + stat.ResidentMemory(), u.threads + stat.NumThreads}
		}
	}
	return u
}

func (t *trial) measure(ctx context.Context, f *fleet) error {
	var doors []int
	for _, gateway := range t.cluster.Gateways {
		doors = append(doors, gateway.PID())
	}
	sleep(ctx, *warmUp)
	if _, err := f.takeWaits(); err != nil {
		return err
	}
	doorsBefore, workersBefore := usageOf(doors), usageOf(f.pids)
	sleep(ctx, *duration)
	door, worker := usageOf(doors), usageOf(f.pids)
	waits, err := f.takeWaits()
	if err != nil {
		return err
	}
	events := float64(len(waits))
	ms := func(rank float64) float64 { return waits[int(rank*(events-1))].Seconds() * 1e3 }
	fmt.Printf("%-10s %6.0f events/s; an event takes the door %5.1f µs and the worker %4.0f; p50 %4.1f ms, p99 %5.1f, longest %4.0f; the door has %d MiB, and the workers %d threads\n",
		t.language, events/duration.Seconds(), (door.cpuSeconds-doorsBefore.cpuSeconds)*1e6/events, (worker.cpuSeconds-workersBefore.cpuSeconds)*1e6/events,
		ms(0.5), ms(0.99), ms(1), door.bytes>>20, worker.threads)
	return nil
}

func (t *trial) failDoors(ctx context.Context, f *fleet) (err error) {
	doors := t.cluster.Gateways
	network := func(i int, n fault.Network) func() error {
		return func() error { t.controls[i].SetNetwork(n); return nil }
	}
	signal := func(s syscall.Signal) func() error { return func() error { return doors[2].Signal(s) } }
	for _, failure := range []struct {
		name     string
		do, undo func() error
	}{
		{"killed", func() error { doors[0].Kill(); return nil }, func() error { return doors[0].Start(ctx) }},
		{"cut off from its clients", network(1, fault.Network{CutIn: fault.Clients, CutOut: fault.Clients}), network(1, fault.Network{})},
		{"paused", signal(syscall.SIGSTOP), signal(syscall.SIGCONT)},
		{"cut off from the leader", network(3, fault.Network{CutIn: fault.Servers, CutOut: fault.Servers}), network(3, fault.Network{})},
	} {
		err = errors.Join(err, failure.do())
		sleep(ctx, 7*time.Second)
		err = errors.Join(err, failure.undo())
		sleep(ctx, 8*time.Second)
		waits, failed := f.takeWaits()
		if failed != nil {
			return errors.Join(err, failed)
		}
		wait := slices.Max(waits).Round(time.Millisecond)
		if fmt.Printf("%-10s a gateway is %s: longest wait %v\n", t.language, failure.name, wait); wait > longestWait {
			err = errors.Join(err, fmt.Errorf("%s: a wait was over %v", failure.name, longestWait))
		}
	}
	return err
}

// readBack checks that each event is stored under the number that it was sent for, and that none that was confirmed is missing.
func (t *trial) readBack(ctx context.Context, f *fleet) error {
	stored := 0
	for _, pid := range f.pids {
		for i := range *each {
			shard := fmt.Sprint(pid, "-", i)
			for e, err := range t.client.Read(ctx, shard, driftproof.ReadOptions{}) {
				if stored++; err == nil {
					err = checkEvent(e)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", shard, err)
				}
			}
		}
	}
	if stored < f.confirmed {
		return fmt.Errorf("%d events were confirmed, and %d are stored", f.confirmed, stored)
	}
	return nil
}
