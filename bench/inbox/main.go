// Inbox compares publishing with appending, with and without subjects. Each way gets a new cluster of three servers over TLS,
// and the same events from the same number of connections. A wait counts from when its event was due. It needs Linux.
package main

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/cli"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

var (
	rate       = flag.Int("rate", 500_000, "events a second")
	senders    = flag.Int("senders", 200, "producers or workers, each with a connection")
	partitions = flag.Int("partitions", 200, "streams, in the inbox or among the workers")
	duration   = flag.Duration("for", 10*time.Second, "how long to measure each way")
	ways       = flag.String("ways", "append,subjects,publish", "which to measure; beside appends beside a tenant that floods")
	tenant     = flag.Uint64("tenant", 10e6, "that tenant's limit in bytes a second, or 0 for none")
)

const warmUp = 2 * time.Second

var clk clock.System

func main() {
	cli.RunIfChild()
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	for way := range strings.SplitSeq(*ways, ",") {
		if err := measure(ctx, way); err != nil {
			fmt.Fprintf(os.Stderr, "%s: %v\n", way, err)
			os.Exit(1)
		}
	}
}

func measure(ctx context.Context, way string) error {
	dir, err := os.MkdirTemp("", "driftproof-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := local.Open(local.Config{Dir: dir, Secure: true})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	config := driftproof.Config{Addrs: cluster.Addrs(), Key: cluster.Key, CAFile: cluster.CAFile, IgnoreEnv: true}
	l, err := newLoad(ctx, way, config)
	if err != nil {
		return err
	}
	defer l.close()
	if way == "beside" {
		stop, err := flood(ctx, l.clients[0].Admin(), config)
		if err != nil {
			return err
		}
		defer func() { fmt.Printf("         the tenant stored %.1f MB/s\n", stop()) }()
	}
	servers, own, stolen := -cpu(cluster.Servers...), -cpuOf("self"), -stealTime()
	waits, err := l.run(ctx)
	if err != nil {
		return err
	}
	servers, own, stolen = servers+cpu(cluster.Servers...), own+cpuOf("self"), stolen+stealTime()
	perEvent := 1e6 / float64(l.total)
	fmt.Printf("%-8s p50 %.2f ms, p99 %.2f, p99.9 %.2f; CPU for an event: servers %.2f µs, senders %.2f; %.1f bytes in runs; %.1f s stolen\n", way,
		ms(waits.Quantile(0.5)), ms(waits.Quantile(0.99)), ms(waits.Quantile(0.999)), servers*perEvent, own*perEvent, l.sealedBytes(ctx), stolen)
	return nil
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

func cpu(nodes ...*local.Node) (seconds float64) {
	for _, n := range nodes {
		seconds += cpuOf(strconv.Itoa(n.PID()))
	}
	return seconds
}

func cpuOf(process string) float64 { return ticks(filepath.Join(process, "stat"), 13, 14) }

func stealTime() float64 { return ticks("stat", 8) }

// ticks adds up some fields of a file in /proc, in seconds.
func ticks(file string, fields ...int) (seconds float64) {
	text, _ := fs.ReadFile(os.DirFS("/proc"), file) // without it, the figure is 0
	words := strings.Fields(string(text))
	for _, i := range fields {
		if i < len(words) {
			n, _ := strconv.ParseFloat(words[i], 64)
			seconds += n / 100
		}
	}
	return seconds
}
