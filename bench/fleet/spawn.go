package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// work starts this host's workers, or is one of them, and prints the tally.
func work(args []string) {
	w := &worker{tally: newTally()}
	flags := flag.NewFlagSet("work", flag.ExitOnError)
	workers := flags.Int("workers", 0, "start this many worker processes; 0 is one worker itself")
	watch := flags.String("watch", "", "NAME=PID,...: processes of this host whose CPU time is counted, by name")
	flags.StringVar(&w.system, "system", "driftproof", "driftproof, relay, or none, whose appends do nothing")
	flags.IntVar(&w.index, "first", 0, "relay and none: the number of this host's first worker")
	flags.IntVar(&w.total, "total", 0, "relay and none: the workers of all hosts; the default is -workers")
	flags.StringVar(&w.pool, "pool", "scans", "the pool")
	flags.IntVar(&w.shards, "shards", 2_000_000, "the pool's size")
	flags.Float64Var(&w.rate, "rate", 450_000, "events a second in all, Zipf 0.9, without the hot shard")
	flags.Float64Var(&w.hot, "hot", 50_000, "events a second on shard 0")
	flags.DurationVar(&w.backlog, "backlog", 0, "how far behind shard 0 begins")
	flags.IntVar(&w.batch, "batch", 8192, "the most events in one append")
	// Pipelining lets a hot shard store more than one batch in each round trip. It is off because a shard's waits are then recorded only
	// once it has caught up, which overstates them. Turn it on to time a backlog. See journal/delay-creates-no-work.md.
	flags.BoolVar(&w.pipelined, "send", false, "driftproof: use Send while more is due, and Append only for the last batch")
	flags.BoolVar(&w.verbose, "verbose", false, "print the clients' logs, and each wait of over a second")
	flags.Int64Var(&w.dial, "dial", time.Now().Unix(), "the Unix time at which the workers connect")
	flags.Int64Var(&w.start, "start", 0, "the Unix time at which events begin")
	flags.DurationVar(&w.length, "for", time.Minute, "how long events arrive")
	flags.DurationVar(&w.grace, "grace", 5*time.Second, "how long to wait for answers after that")
	check(flags.Parse(args))
	if *workers == 0 {
		w.run()
	} else {
		w.spawn(*workers, args, *watch)
	}
	w.mu.Lock()
	check(json.NewEncoder(os.Stdout).Encode(w.tally))
}

func (w *worker) spawn(workers int, args []string, watch string) {
	var group sync.WaitGroup
	group.Go(func() { w.watch(watch) })
	for i := range workers {
		own := []string{"-workers=0", fmt.Sprint("-dial=", w.dial), fmt.Sprint("-first=", w.index+i), fmt.Sprint("-total=", max(w.total, workers))}
		var out bytes.Buffer
		child := exec.Command(os.Args[0], slices.Concat([]string{"work"}, args, own)...)
		child.Stdout, child.Stderr = &out, os.Stderr
		check(child.Start())
		group.Go(func() {
			_ = child.Wait() // a worker that failed has printed no tally
			one := newTally()
			if json.Unmarshal(out.Bytes(), one) != nil {
				one.Sums["silent"]++
			}
			w.note(func(t *tally) { t.add(one) })
		})
	}
	group.Wait()
}

// watch counts the CPU time that other processes use while events arrive.
func (w *worker) watch(processes string) {
	sample := func(at time.Time, sign float64) {
		time.Sleep(time.Until(at))
		for process := range strings.SplitSeq(processes, ",") {
			name, pid, _ := strings.Cut(process, "=")
			if stat, err := os.ReadFile("/proc/" + pid + "/stat"); err == nil && pid != "" {
				fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
				seconds := float64(must(strconv.Atoi(fields[11]))+must(strconv.Atoi(fields[12]))) / 100
				w.note(func(t *tally) { t.Cores[name] += sign * seconds / w.length.Seconds() })
			}
		}
	}
	sample(w.begin(), -1)
	sample(w.end(), 1)
}
