// Command languages runs a fleet of Java, Python or TypeScript workers, each with a dozen events a second, against four gateways with TLS.
// It reports what they cost the gateways, and their longest wait while one gateway after another fails. It needs Linux.
//
//	. .ci/java.sh && go run ./bench/languages java -cp "$JAVA_PROGRAMS/lib/*:$JAVA_PROGRAMS/test-classes" Workers
//	. .ci/python.sh && go run ./bench/languages python3 bench/languages/workers.py
//	. .ci/typescript.sh && go run ./bench/languages node bench/languages/workers.mjs
//
// With -flood, one Python or Java worker instead appends to 1,000 shards as fast as it can. Workers.java also times reads and publishing.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/driftproof/driftproof/internal/cli"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

var (
	processes = flag.Int("processes", 12, "processes of workers")
	each      = flag.Int("each", 20, "workers in a process, each with a client of its own")
	flood     = flag.Bool("flood", false, "time one worker at its highest rate")
	program   = flag.String("program", "", "the driftproof command that runs the nodes, if not this program")
)

const longestWait = 2 * time.Second

func main() {
	cli.RunIfChild()
	if flag.Parse(); flag.NArg() == 0 {
		log.Fatal("name the command that runs the workers")
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "languages")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := local.Open(local.Config{Dir: dir, Gateways: 4, Secure: true, Program: *program})
	if err != nil {
		return err
	}
	defer cluster.Close()
	var controls []*fault.Control
	for i, gateway := range cluster.Gateways {
		path := filepath.Join(dir, fmt.Sprint("faults-", i))
		control, err := fault.CreateControl(path, fault.Options{})
		if err != nil {
			return err
		}
		defer control.Close()
		gateway.Env, controls = []string{fault.Env + "=" + path}, append(controls, control)
	}
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if *flood {
		cmd := workers(ctx, cluster, "flood")
		cmd.Stdout = os.Stdout
		return cmd.Run()
	}
	var f fleet
	for range *processes {
		if err := f.start(workers(ctx, cluster, strconv.Itoa(*each))); err != nil {
			return err
		}
	}
	if err := f.measureCost(ctx, cluster.Gateways); err != nil {
		return err
	}
	return f.failDoors(ctx, cluster.Gateways, controls)
}

func workers(ctx context.Context, cluster *local.Cluster, arg string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, flag.Arg(0), append(flag.Args()[1:], arg)...)
	cmd.Env = append(os.Environ(), "DRIFTPROOF_ADDR="+strings.Join(cluster.Addrs(), ","), "DRIFTPROOF_CA="+cluster.CAFile, "DRIFTPROOF_KEY="+cluster.Key)
	cmd.Stderr = os.Stderr
	return cmd
}

// fleet sums up the lines that its processes print: how many events were confirmed since the last, and their longest wait in ms.
type fleet struct {
	events, longestMs atomic.Int64
	ended             atomic.Bool // a process has, as it does when it loses a lease
}

// start returns once all of a process's workers hold their shards.
func (f *fleet) start(cmd *exec.Cmd) error {
	out, err := cmd.StdoutPipe()
	if err = errors.Join(err, cmd.Start()); err != nil {
		return err
	}
	lines := bufio.NewScanner(out)
	if !lines.Scan() {
		return errors.New("the workers did not start")
	}
	go func() {
		defer f.ended.Store(true)
		for lines.Scan() {
			var events, ms int64
			_, _ = fmt.Sscan(lines.Text(), &events, &ms) // any other line counts for nothing
			f.events.Add(events)
			for was := f.longestMs.Load(); ms > was && !f.longestMs.CompareAndSwap(was, ms); {
				was = f.longestMs.Load()
			}
		}
	}()
	return nil
}

func sleep(ctx context.Context, seconds int) {
	_ = clock.Sleep(ctx, clock.System{}, time.Duration(seconds)*time.Second) // nothing ends ctx meanwhile
}

func usage(nodes []*local.Node) (cpuSeconds float64, bytes int, err error) {
	for _, n := range nodes {
		p, err := procfs.NewProc(n.PID())
		if err != nil {
			return 0, 0, err
		}
		stat, err := p.Stat()
		if err != nil {
			return 0, 0, err
		}
		cpuSeconds, bytes = cpuSeconds+stat.CPUTime(), bytes+stat.ResidentMemory()
	}
	return cpuSeconds, bytes, nil
}

func (f *fleet) measureCost(ctx context.Context, gateways []*local.Node) error {
	const seconds = 10
	sleep(ctx, 6)
	before, _, err := usage(gateways)
	f.events.Store(0)
	f.longestMs.Store(0)
	sleep(ctx, seconds)
	after, bytes, errAfter := usage(gateways)
	fmt.Printf("%d workers, %d events/s: the gateways take %.0f µs for an event, and %d MiB; longest wait %d ms\n",
		*processes**each, f.events.Load()/seconds, (after-before)*1e6/float64(f.events.Load()), bytes>>20, f.longestMs.Swap(0))
	return errors.Join(err, errAfter)
}

func (f *fleet) failDoors(ctx context.Context, gateways []*local.Node, controls []*fault.Control) (err error) {
	network := func(i int, n fault.Network) func() error {
		return func() error { controls[i].SetNetwork(n); return nil }
	}
	signal := func(s os.Signal) func() error { return func() error { return gateways[2].Signal(s) } }
	for _, failure := range []struct {
		name     string
		do, undo func() error
	}{
		{"killed", func() error { gateways[0].Kill(); return nil }, func() error { return gateways[0].Start(ctx) }},
		{"cut off from its clients", network(1, fault.Network{CutIn: fault.Clients, CutOut: fault.Clients}), network(1, fault.Network{})},
		{"paused", signal(syscall.SIGSTOP), signal(syscall.SIGCONT)},
		{"cut off from the leader", network(3, fault.Network{CutIn: fault.Servers, CutOut: fault.Servers}), network(3, fault.Network{})},
	} {
		err = errors.Join(err, failure.do())
		sleep(ctx, 7)
		err = errors.Join(err, failure.undo())
		sleep(ctx, 8)
		wait := time.Duration(f.longestMs.Swap(0)) * time.Millisecond
		if fmt.Printf("a gateway is %s: longest wait %v\n", failure.name, wait); wait > longestWait || f.ended.Load() {
			err = errors.Join(err, fmt.Errorf("%s: a wait was over %v, or a worker has failed", failure.name, longestWait))
		}
	}
	return err
}
