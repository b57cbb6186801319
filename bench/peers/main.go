// Command peers measures Driftproof, NATS JetStream and etcd on one workload of fenced appends.
// run.sh builds the servers and runs it. See README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

func main() {
	var commands struct {
		Run   plan   `cmd:"" default:"withargs" help:"Measure the systems."`
		Chart redraw `cmd:"" help:"Draw the chart again, to standard output."`
	}
	log.SetFlags(0)
	parsed := kong.Parse(&commands, kong.Name("run.sh"), kong.DefaultEnvars("PEERS"))
	parsed.FatalIfErrorf(parsed.Run())
}

type plan struct {
	Systems   []string         `default:"driftproof,nats,etcd" enum:"driftproof,nats,etcd" help:"What to measure."`
	Rates     []int            `default:"1000,3000,10000,30000,100000,200000,500000,1000000,2000000,3000000,4000000,5000000" help:"Events a second to offer. A system stops at the first that it falls behind."`
	Seconds   float64          `default:"3" help:"Timed part of each run."`
	Warmup    time.Duration    `default:"500ms" help:"Untimed part before it."`
	Seed      uint64           `default:"1" help:"Decides the shards and payloads."`
	Shards    int              `default:"2000000" help:"How many shards have an owner."`
	Conns     map[string][]int `placeholder:"SYSTEM=N,N" help:"Connection counts to try instead of a system's own."`
	Window    map[string]int   `placeholder:"SYSTEM=N" help:"Events in flight at the peak, instead of a system's own."`
	PerWorker float64          `placeholder:"RATE" help:"Give each worker a connection, 50 shards and this many events a second, with a fresh cluster for each rate. It replaces --shards and --conns."`
	Quick     bool             `help:"Try only each system's first connection count."`
	Bin       string           `required:"" type:"existingdir" help:"Folder with driftproof, nats-server and etcd."`
	Data      string           `required:"" type:"existingdir" help:"Folder for the servers' data, on the disk to measure."`
	Out       string           `required:"" type:"path" help:"Folder for results.json, table.txt and chart.svg."`
}

// chosen returns the systems to measure, with the plan's settings.
func (p *plan) chosen() (chosen []system) {
	for _, sys := range systems {
		if conns := p.Conns[sys.name]; len(conns) > 0 {
			sys.conns = conns
		}
		if window, ok := p.Window[sys.name]; ok {
			sys.window = window
		}
		if p.Quick {
			sys.conns = sys.conns[:1]
		}
		if slices.Contains(p.Systems, sys.name) {
			chosen = append(chosen, sys)
		}
	}
	return chosen
}

// Validate is called by kong.
func (p *plan) Validate() error {
	if len(p.Rates) == 0 || p.Rates[0] < 1 || !slices.IsSorted(p.Rates) {
		return errors.New("--rates must be positive and rising")
	}
	if p.Seconds <= 0 || p.Warmup < 0 {
		return errors.New("--seconds must be positive, and --warmup not negative")
	}
	if p.PerWorker != 0 {
		return p.validateWorkers()
	}
	for _, sys := range p.chosen() {
		if slices.Min(sys.conns) < 2 || slices.Max(sys.conns) > p.Shards || sys.window < 1 {
			return fmt.Errorf("%s needs a positive --window, and --conns from 2 to --shards", sys.name)
		}
	}
	return nil
}

// validateWorkers sees to it that the driver, and any one server, can hold every connection.
func (p *plan) validateWorkers() error {
	const otherFiles = 500
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	least, most := natsStreams*p.PerWorker, (float64(files.Cur)-otherFiles)*p.PerWorker
	if !(p.PerWorker > 0) || float64(p.Rates[0]) < least || float64(slices.Max(p.Rates)) > most {
		return fmt.Errorf("--per-worker must be positive, and --rates then from %.0f to %.0f, as a process may have %d open files", least, most, files.Cur)
	}
	return nil
}

// Run goes on after a trial fails, and leaves its figures out of the table.
func (p *plan) Run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	debug.SetGCPercent(400)
	if err := os.MkdirAll(p.Out, 0o755); err != nil {
		return err
	}
	host, err := describeMachine(p.Data)
	if err != nil {
		return err
	}
	r := results{Machine: host, Shards: p.Shards, Seconds: p.Seconds, Seed: p.Seed, PerWorker: p.PerWorker}
	var failed error
	for _, sys := range p.chosen() {
		for _, t := range p.trials(sys) {
			if err := t.run(ctx, sys, p); ctx.Err() != nil {
				return context.Cause(ctx)
			} else if err != nil {
				log.Printf("%s@%d FAILED %v", sys.name, t.Conns, err)
				t.Failure, failed = err.Error(), errors.New("a trial failed")
			}
			r.Trials = append(r.Trials, t)
			syscall.Sync() // the next cluster should not wait for this one's writes
			if p.PerWorker > 0 && t.isPastKnee() {
				break
			}
		}
	}
	return errors.Join(failed, r.report(p.Out))
}

func (r *results) report(dir string) error {
	saved, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	table := r.table()
	log.Printf("results.json, table.txt and chart.svg go to %s\n\n", dir)
	fmt.Print(table)
	chart, err := drawChart(table)
	return errors.Join(err,
		os.WriteFile(filepath.Join(dir, "results.json"), append(saved, '\n'), 0o644),
		os.WriteFile(filepath.Join(dir, "table.txt"), []byte(table), 0o644),
		os.WriteFile(filepath.Join(dir, "chart.svg"), chart, 0o644))
}

type redraw struct {
	File []byte `arg:"" type:"filecontent" help:"results.json, or any text with the printed table in it. - is standard input."`
}

func (c *redraw) Run() error {
	table := string(c.File)
	if r := new(results); json.Unmarshal(c.File, r) == nil {
		table = r.table()
	}
	chart, err := drawChart(table)
	if err == nil {
		_, err = os.Stdout.Write(chart)
	}
	return err
}
