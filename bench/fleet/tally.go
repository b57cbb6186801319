package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"time"
)

// tally is what a worker, a host or the whole fleet saw.
type tally struct {
	Waits  table[int]    // events, by the second in which they were due and the bucket of their wait
	Counts table[string] // by kind and second
	Start  table[string] // by step and tick since the workers began to connect
	Sums   map[string]float64
	Cores  map[string]float64 // of the watched processes
}

const tick = 100 * time.Millisecond

type table[K comparable] map[K]map[int]int

func (t table[K]) add(row K, column, n int) {
	if t[row] == nil {
		t[row] = map[int]int{}
	}
	t[row][column] += n
}

func (t table[K]) addRow(row K, columns map[int]int) {
	for column, n := range columns {
		t.add(row, column, n)
	}
}

func newTally() *tally {
	return &tally{Waits: table[int]{}, Counts: table[string]{}, Start: table[string]{}, Sums: map[string]float64{}, Cores: map[string]float64{}}
}

func (t *tally) add(other *tally) {
	for second, buckets := range other.Waits {
		t.Waits.addRow(second, buckets)
	}
	for kind, seconds := range other.Counts {
		t.Counts.addRow(kind, seconds)
	}
	for step, ticks := range other.Start {
		t.Start.addRow(step, ticks)
	}
	for name, n := range other.Sums {
		t.Sums[name] += n
	}
	for name, n := range other.Cores {
		t.Cores[name] += n
	}
}

// A bucket is 5% wide.
func bucketOf(wait time.Duration) int {
	return int(20 * math.Log(1+float64(max(wait.Microseconds(), 0))))
}

func total(counts map[int]int) (sum int) {
	for _, n := range counts {
		sum += n
	}
	return sum
}

// reached returns the column by which a share of the counts is reached.
func reached(counts map[int]int, share float64) int {
	left := share * float64(total(counts))
	for _, column := range slices.Sorted(maps.Keys(counts)) {
		if left -= float64(counts[column]); left <= 0 {
			return column
		}
	}
	return 0
}

// quantile is in milliseconds.
func quantile(buckets map[int]int, q float64) float64 {
	return math.Exp((float64(reached(buckets, q))+0.5)/20) / 1000
}

// report adds up the hosts' tallies.
func report(args []string) {
	flags := flag.NewFlagSet("report", flag.ExitOnError)
	bySecond := flags.Bool("seconds", false, "print a line for each second too")
	check(flags.Parse(args))
	all := newTally()
	for _, path := range flags.Args() {
		one := newTally()
		check(json.Unmarshal(must(os.ReadFile(path)), one))
		all.add(one)
	}
	whole := table[int]{}
	for _, second := range slices.Sorted(maps.Keys(all.Waits)) {
		waits := all.Waits[second]
		if whole.addRow(0, waits); *bySecond {
			fmt.Printf("second %d: %d events, p50 %.1f, p99 %.1f, max %.1f ms, %d granted, %d lost, %d dials\n", second, total(waits),
				quantile(waits, 0.5), quantile(waits, 0.99), quantile(waits, 1), all.Counts["granted"][second], all.Counts["lost"][second], all.Counts["dials"][second])
		}
	}
	for _, step := range slices.Sorted(maps.Keys(all.Start)) {
		by := func(share float64) time.Duration { return time.Duration(reached(all.Start[step], share)+1) * tick }
		fmt.Printf("%d %s: half by %v, 90%% by %v, the last by %v\n", total(all.Start[step]), step, by(0.5), by(0.9), by(1))
	}
	sums, events := all.Sums, float64(max(total(whole[0]), 1))
	fmt.Printf("%.0f workers (%.0f silent), %d events in %.0f waits, %.0f wrong, %d failed, %d leases lost\n",
		sums["workers"], sums["silent"], total(whole[0]), sums["appends"], sums["wrong"], total(all.Counts["failed"]), total(all.Counts["lost"]))
	fmt.Printf("p50 %.1f, p99 %.1f, max %.1f ms; an event costs a worker %.0f µs and %.2f wake-ups",
		quantile(whole[0], 0.5), quantile(whole[0], 0.99), quantile(whole[0], 1), 1e6*sums["cpu"]/events, sums["wakes"]/events)
	for _, name := range slices.Sorted(maps.Keys(all.Cores)) {
		fmt.Printf("; %s %.2f cores", name, all.Cores[name])
	}
	if sums["drained"] > 0 {
		fmt.Printf("; backlog drained in %.2f s", sums["drained"])
	}
	fmt.Println()
}
