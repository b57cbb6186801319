// Command features times publishing, subjects and every kind of reading through Go, Python, TypeScript, HTTP and the command line,
// with one caller at a time, on three servers and a gateway that it starts and removes. From the repository:
//
//	. .ci/python.sh && . .ci/typescript.sh && go run ./bench/features
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/cli"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

var (
	scale     = flag.Float64("scale", 1, "multiplies the number of calls and events")
	only      = flag.String("only", "", "a regular expression for the interfaces to time")
	roundTrip = flag.Duration("round-trip", 0, "between the caller and the servers")
)

// A job is one step with n events or calls, each of so many bytes. All its streams, pools and groups are under the name.
//
//	publish      sends the events, with subjects, to the inbox NAME/in, which has one partition
//	append       sends the same to the stream NAME/own
//	read         reads the inbox's partition
//	feed, group  read it as a feed, and as the group NAME/group
//	inbox        copies it into the pool NAME/out
//	publish-one  publishes one event at a time
//	lookup       reads the feed of one subject, again and again
//	follow       follows NAME/live, whose events are the times in µs at which they were sent, and adds up their delays
type job struct {
	step, name string
	n, size    int
}

// A way is one interface. It returns how long the job took, or errors.ErrUnsupported.
type way struct {
	name string
	do   func(context.Context, job) (time.Duration, error)
}

func main() {
	if cli.RunIfChild(); len(os.Args) > 1 && os.Args[1] == asCommand {
		os.Exit(cli.Main(os.Args[2:]))
	}
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "features")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := local.Open(local.Config{Dir: dir, Gateways: 1})
	if err != nil {
		return err
	}
	defer cluster.Close()
	gateway := cluster.Gateways[0]
	if *roundTrip > 0 {
		path := filepath.Join(dir, "faults")
		control, err := fault.CreateControl(path, fault.Options{})
		if err != nil {
			return err
		}
		defer control.Close()
		control.SetNetwork(fault.Network{Delay: *roundTrip / 4}) // on both of its sides
		gateway.Env = []string{fault.Env + "=" + path}
	}
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	var clients [2]*driftproof.Client
	for i, addr := range []string{cluster.Servers[0].Door, gateway.Door} {
		if clients[i], err = driftproof.Dial(ctx, driftproof.Config{Addrs: []string{addr}, NoDiscovery: true, IgnoreEnv: true}); err != nil {
			return err
		}
		defer clients[i].Close()
	}
	for _, w := range []way{
		{"Go", goClient{clients[1]}.do},
		{"Python", script(gateway.Door, "python3", "bench/features/steps.py")},
		{"TypeScript", script(gateway.Door, "node", "bench/features/steps.mjs")},
		{"HTTP", dialJSON(gateway.Door).do},
		{"CLI", commandLine(gateway.Door).do},
	} {
		if regexp.MustCompile(*only).MatchString(w.name) {
			if err := w.measure(ctx, clients[0]); err != nil {
				return fmt.Errorf("%s: %w", w.name, err)
			}
		}
	}
	return nil
}

// measure prints a line for small events, one for large ones, and one for single calls.
func (w way) measure(ctx context.Context, helper *driftproof.Client) error {
	const bulk = "publish append read feed group inbox"
	small, large := w.name+"-small", w.name+"-large"
	if err := errors.Join(prepare(ctx, helper.Admin(), small), prepare(ctx, helper.Admin(), large)); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for _, line := range []struct {
		unit, steps string
		job
		figure func(secondsEach float64) float64
	}{
		{"200 B, 1,000/s", bulk, job{name: small, n: 300_000, size: 200}, func(s float64) float64 { return 1e-3 / s }},
		{"100 kB, MB/s", bulk, job{name: large, n: 1000, size: 100_000}, func(s float64) float64 { return 0.1 / s }},
		{"one call, ms", "publish-one lookup follow", job{name: small, n: 300, size: 200}, func(s float64) float64 { return 1e3 * s }},
	} {
		fmt.Printf("%-11s %-15s", w.name, line.unit)
		line.n = max(int(float64(line.n)**scale), 10)
		for line.step = range strings.FieldsSeq(line.steps) {
			if line.step == "follow" {
				go sendTimes(ctx, helper, line.name+"/live")
			}
			took, err := w.do(ctx, line.job)
			if err == nil {
				fmt.Printf("  %s %.4g", line.step, line.figure(took.Seconds()/float64(line.n)))
			} else if !errors.Is(err, errors.ErrUnsupported) {
				return fmt.Errorf("%s: %w", line.step, err)
			}
		}
		fmt.Println()
	}
	return nil
}

func prepare(ctx context.Context, admin driftproof.Admin, name string) error {
	return errors.Join(admin.PutInbox(ctx, driftproof.Inbox{Name: name + "/in", Partitions: 1}),
		admin.PutPool(ctx, driftproof.Pool{Name: name + "/out", Shards: 16, Partitions: 1, RebalanceDelay: time.Millisecond}),
		admin.PutGroup(ctx, driftproof.Group{Name: name + "/group", Prefix: name + "/in/", Shares: 1, RebalanceDelay: time.Millisecond}))
}

func sendTimes(ctx context.Context, client *driftproof.Client, shard string) {
	if lease, err := client.Acquire(ctx, shard); err == nil {
		clock.Every(ctx, clock.System{}, 2*time.Millisecond, func() {
			_ = lease.Send(ctx, nil, fmt.Append(nil, clock.System{}.Wall().UnixMicro())) // it fails only at the end
		})
	}
}
