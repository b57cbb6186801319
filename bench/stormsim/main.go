// Stormsim runs the simulation of overloads for every combination of the sizes and seeds that it is given, on all cores.
//
//	go run ./bench/stormsim -storm gateway-dies -table 1
//	go run ./bench/stormsim -storm steady -workers 6000,12000,18000 -seeds 3
//
// It exits with 1 if a run has broken a promise.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/testing/stormsim"
)

var (
	name  = flag.String("storm", "", "which storm to run")
	seed  = flag.Uint64("seed", 1, "the first seed")
	seeds = flag.Uint64("seeds", 1, "how many seeds to run for each size")
	table = flag.Int("table", 0, "print a row for each so many `seconds`, and the story")

	workers, rates []int
	// changes are applied to each storm's own configuration.
	changes []func(*stormsim.Config)
)

func list(to *[]int) func(string) error {
	return func(text string) error {
		for field := range strings.SplitSeq(text, ",") {
			n, err := strconv.Atoi(field)
			if err != nil {
				return err
			}
			*to = append(*to, n)
		}
		return nil
	}
}

func option[T any](name, usage string, parse func(string) (T, error), set func(*stormsim.Config, T)) {
	flag.Func(name, usage, func(text string) error {
		v, err := parse(text)
		changes = append(changes, func(c *stormsim.Config) { set(c, v) })
		return err
	})
}

func parseFloat(text string) (float64, error) { return strconv.ParseFloat(text, 64) }

func parseFault(text string) (f stormsim.Fault, err error) {
	kind, when, _ := strings.Cut(text, "@")
	second, length, _ := strings.Cut(when, "+")
	f.Kind = stormsim.FaultKind(kind)
	if f.Second, err = strconv.Atoi(second); err == nil {
		f.For, err = time.ParseDuration(cmp.Or(length, "5s"))
	}
	return f, err
}

func parseCosts(text string) (stormsim.Costs, error) {
	costs := stormsim.DefaultCosts()
	for setting := range strings.SplitSeq(text, ",") {
		name, value, _ := strings.Cut(setting, "=")
		field := reflect.ValueOf(&costs).Elem().FieldByName(name)
		cost, err := time.ParseDuration(value)
		if err != nil || cost < 0 || !field.IsValid() {
			return costs, fmt.Errorf("%q does not give a field of %+v a duration", setting, costs)
		}
		field.SetInt(int64(cost))
	}
	return costs, nil
}

func defineFlags() {
	flag.Func("workers", "a `list` of sizes of the fleet", list(&workers))
	flag.Func("rates", "a `list` of events a second (default the storm's rate for each worker)", list(&rates))
	option("seconds", "the length of each step", strconv.Atoi, func(c *stormsim.Config, n int) {
		for i := range c.Steps {
			c.Steps[i].Seconds = n
		}
	})
	option("join-over", "the time over which a cold fleet starts", time.ParseDuration, func(c *stormsim.Config, d time.Duration) { c.Steps[0].JoinOver = d })
	option("gateways", "how many there are", strconv.Atoi, func(c *stormsim.Config, n int) { c.Gateways = n })
	option("cores", "the cores that the nodes share", strconv.Atoi, func(c *stormsim.Config, n int) { c.Cores = n })
	option("gateway-cores", "cores that the gateways have to themselves", strconv.Atoi, func(c *stormsim.Config, n int) { c.GatewayCores = n })
	option("scale", "how many workers each simulated one stands for", strconv.Atoi, func(c *stormsim.Config, n int) { c.Scale = n })
	option("slowdown", "a factor for all CPU times", parseFloat, func(c *stormsim.Config, f float64) { c.Slowdown = f })
	option("costs", "other costs, as in Handshake=490us,Write=10us", parseCosts, func(c *stormsim.Config, costs stormsim.Costs) { c.Costs = costs })
	option("lease", "the lease time", time.ParseDuration, func(c *stormsim.Config, d time.Duration) { c.Lease = d })
	option("without-udp", "the share of workers whose datagrams are blocked", parseFloat, func(c *stormsim.Config, f float64) { c.WithoutUDP = f })
	option("skew", "how uneven the traffic is: at 1, a hundredth of the shards has a tenth", parseFloat, func(c *stormsim.Config, f float64) { c.Skew = f })
	option("link-workers", "the share of workers behind the thin link", parseFloat, func(c *stormsim.Config, f float64) { c.ThinLink.Workers = f })
	option("link-packets", "how many packets it carries in a second", strconv.Atoi, func(c *stormsim.Config, n int) { c.ThinLink.Packets = n })
	option("link-queue", "the longest that one waits there", time.ParseDuration, func(c *stormsim.Config, d time.Duration) { c.ThinLink.Queue = d })
	option("link-delay", "the time to cross it", time.ParseDuration, func(c *stormsim.Config, d time.Duration) { c.ThinLink.Delay = d })
	option("link-loss", "the share of packets that it loses at any load", parseFloat, func(c *stormsim.Config, f float64) { c.ThinLink.Loss = f })
	option("fault", "one more fault, as in kill-gateway@5, pause-gateway@5+7s, kill-leader@5, pause-leader@5+2s, kill-workers@5 or pause-workers@5+15s", parseFault,
		func(c *stormsim.Config, f stormsim.Fault) {
			c.Faults = append(c.Faults[:len(c.Faults):len(c.Faults)], f)
		})
	flag.Usage = func() {
		flag.PrintDefaults()
		fmt.Fprintln(os.Stderr, "The storms:")
		for _, s := range stormsim.Storms {
			fmt.Fprintf(os.Stderr, "  %-15s %s (%d workers, %d events/s)\n", s.Name, s.About, s.Workers, s.Rate)
		}
	}
}

type result struct {
	text string
	err  error
}

var errBroken = errors.New("a promise is broken")

func run(storm stormsim.Storm, workers, rate int, seed uint64) result {
	config := storm.Config(workers, rate)
	config.Seed = seed
	for _, change := range changes {
		change(&config)
	}
	report, err := stormsim.Run(config)
	if err != nil {
		return result{err: err}
	}
	var text strings.Builder
	if *table > 0 {
		err = report.WriteTable(&text, *table)
		text.WriteString(report.Story)
	}
	fmt.Fprintf(&text, "%s, %d workers, seed %d: %s\n", storm.Name, workers, seed, report.Summary())
	if len(report.Violations) > 0 {
		err = errBroken
	}
	return result{text.String(), err}
}

// sweep prints the results in the order of the lists.
func sweep(storm stormsim.Storm, out io.Writer) (err error) {
	if workers == nil {
		workers = []int{storm.Workers}
	}
	var results []chan result
	cores := make(chan struct{}, runtime.GOMAXPROCS(0))
	for _, size := range workers {
		ofSize := rates
		if ofSize == nil {
			ofSize = []int{size * storm.Rate / storm.Workers}
		}
		for _, rate := range ofSize {
			for i := range *seeds {
				done := make(chan result, 1)
				results = append(results, done)
				go func() {
					cores <- struct{}{}
					done <- run(storm, size, rate, *seed+i)
					<-cores
				}()
			}
		}
	}
	for _, done := range results {
		r := <-done
		fmt.Fprint(out, r.text)
		err = cmp.Or(err, r.err)
	}
	return err
}

func main() {
	defineFlags()
	flag.Parse()
	storm, found := stormsim.Find(*name)
	if !found || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	if err := sweep(storm, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "stormsim:", err)
		os.Exit(1)
	}
}
