// Command bench times appends and reads through each of Driftproof's interfaces, on a cluster of
// three processes that it starts and removes. From the repository:
//
//	go run ./bench/interfaces
//
// Its data goes under $TMPDIR, which should be on a real disk.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

var scale = flag.Float64("scale", 1, "multiplies the number of calls and events")

// size is an event size, with how many are sent one at a time and how many pipelined.
type size struct {
	name                   string
	bytes, idle, pipelined int
}

var sizes = []size{{"200 B", 200, 1000, 32_000}, {"1 MiB", 1 << 20, 30, 128}}

// lanes is how many shards are appended to, or read, at once.
const lanes = 16

func scaled(n int) int { return max(int(float64(n)**scale), lanes) }

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "driftproof-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program := filepath.Join(dir, "driftproof")
	if out, err := exec.CommandContext(ctx, "go", "build", "-o", program, "github.com/driftproof/driftproof/cmd/driftproof").CombinedOutput(); err != nil {
		return fmt.Errorf("building driftproof: %w\n%s", err, out)
	}
	config := local.Config{Dir: filepath.Join(dir, "cluster"), Program: program}
	if *gatewayCost {
		config.Gateways = 1
	}
	cluster, err := local.Open(config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	leader, err := findLeader(ctx, cluster)
	if err != nil {
		return err
	}
	if *gatewayCost {
		return measureGateway(ctx, cluster.Gateways[0])
	}
	client, err := driftproof.Dial(ctx, driftproof.Config{Addrs: []string{leader}, NoDiscovery: true, IgnoreEnv: true})
	if err != nil {
		return err
	}
	defer client.Close()

	if err := compareWithFloor(ctx, dir, goClient{client}); err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nevent\tinterface\tappend p50 ms\tp99\tread p50 ms\tp99\tappended/s\tMB/s\tread/s\tMB/s\t")
	for _, s := range sizes {
		for _, w := range []way{goClient{client}, dialWeb(leader, true), dialWeb(leader, false), commandLine{program, leader}} {
			row, err := measure(ctx, w, s)
			if err != nil {
				return fmt.Errorf("%v, %s: %w", w, s.name, err)
			}
			fmt.Fprintf(table, "%s\t%v\t%s\n", s.name, w, row)
		}
	}
	defer fmt.Printf("\nAll go to the leader's door. Waits are for one call at a time; for the CLI each is a process and a session.\n"+
		"Rates are for %d shards at once. Go and the CLI pipeline each shard, and the others keep one append in flight on each.\n", lanes)
	if err := table.Flush(); err != nil {
		return err
	}
	return oneShard(ctx, goClient{client})
}

func findLeader(ctx context.Context, cluster *local.Cluster) (string, error) {
	client, err := driftproof.Dial(ctx, driftproof.Config{Addrs: cluster.Addrs(), IgnoreEnv: true})
	if err != nil {
		return "", err
	}
	defer client.Close()
	for range 600 {
		if status, err := client.Admin().Status(ctx); err == nil && status.Health == driftproof.Healthy {
			return cluster.Servers[status.Leader-1].Door, nil
		}
		if err := clock.Sleep(ctx, clock.System{}, 50*time.Millisecond); err != nil {
			return "", err
		}
	}
	return "", errors.New("the cluster did not become healthy")
}

// measure returns the cells of one row.
func measure(ctx context.Context, w way, s size) (string, error) {
	events, calls := newEvents(s.bytes), scaled(s.idle)
	if _, slow := w.(commandLine); slow {
		calls = min(calls, 30)
	}
	var streams [1 + lanes]stream
	for i := range streams {
		var err error
		if streams[i], err = w.open(ctx, rand.Text()); err != nil {
			return "", err
		}
	}
	appends, err := waits(calls, func() error { return streams[0].append(ctx, events, 1) })
	if err != nil {
		return "", err
	}
	reads, err := waits(calls, func() error { return streams[0].read(ctx, 1, s.bytes) })
	if err != nil {
		return "", err
	}
	row := fmt.Sprintf("%.2f\t%.2f\t%.2f\t%.2f\t", appends.ms(50), appends.ms(99), reads.ms(50), reads.ms(99))

	each := scaled(s.pipelined) / lanes
	for _, do := range []func(stream) error{
		func(st stream) error { return st.append(ctx, events, each) },
		func(st stream) error { return st.read(ctx, each, s.bytes) },
	} {
		took, err := waits(1, func() error {
			var group errgroup.Group
			for _, st := range streams[1:] {
				group.Go(func() error { return do(st) })
			}
			return group.Wait()
		})
		if err != nil {
			return "", err
		}
		rate := float64(each*lanes) / took[0].Seconds()
		row += fmt.Sprintf("%.0f\t%.1f\t", rate, rate*float64(s.bytes)/1e6)
	}
	return row, nil
}

func oneShard(ctx context.Context, w goClient) error {
	st, err := w.open(ctx, "one-shard")
	if err != nil {
		return err
	}
	events, n := newEvents(sizes[0].bytes), scaled(2_000_000)
	took, err := waits(1, func() error { return st.append(ctx, events, n) })
	if err == nil {
		fmt.Printf("\nOne shard, one Go worker, one 200 B event in each append, pipelined: %.0f events/s\n", float64(n)/took[0].Seconds())
	}
	return err
}

// sample is sorted.
type sample []time.Duration

func (s sample) ms(percentile int) float64 { return s[len(s)*percentile/100].Seconds() * 1000 }

func waits(n int, call func() error) (sample, error) {
	s := make(sample, n)
	for i := range s {
		began := clock.System{}.Now()
		if err := call(); err != nil {
			return nil, err
		}
		s[i] = clock.System{}.Now().Sub(began)
	}
	slices.Sort(s)
	return s, nil
}
