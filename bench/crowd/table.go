package main

import (
	"fmt"
	"sync"
)

type counts map[string]int

type second struct {
	At     int
	Counts counts
}

type table struct {
	mu      sync.Mutex
	seconds map[int]counts
}

func (t *table) add(s second) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.seconds[s.At] == nil {
		t.seconds[s.At] = counts{}
	}
	for name, n := range s.Counts {
		t.seconds[s.At][name] += n
	}
}

func (t *table) sum(from, to int) counts {
	t.mu.Lock()
	defer t.mu.Unlock()
	sum := counts{}
	for at := from; at < to; at++ {
		for name, n := range t.seconds[at] {
			sum[name] += n
		}
	}
	return sum
}

// wait returns the power of two, in milliseconds, under which that share of the waits lie.
func (c counts) wait(share float64) int {
	power := 0
	for left := share*float64(c["confirmed"]) - float64(c[waitName(0)]); left > 0 && power < 20; left -= float64(c[waitName(power)]) {
		power++
	}
	return 1 << power
}

const heading = "   s   came admitted events/s  p50 ms  p99 ms suspended   lost dials/s datagrams/s dropped  % of a core: servers gateways fleet"

func (t *table) printRow(from, to int) {
	c, all, n := t.sum(from, to), t.sum(0, to), to-from
	fmt.Printf("%4d %6d %8d %8d %7d %7d %9d %6d %7d %11d %7d %21d %8d %5d\n", to, all["came"], all["admitted"], c["confirmed"]/n, c.wait(0.5), c.wait(0.99),
		c["suspended"], c["lost"], c["dials"]/n, c["datagrams"]/n, c["dropped"], c["servers"]/n, c["gateways"]/n, c["fleet"]/n)
}

func (t *table) printSum(to int) {
	c := t.sum(0, to)
	fmt.Printf("came %d, admitted %d, suspended %d, lost %d, wrong numbers %d, failed dials %d, events/s in the last 20 s %d\n",
		c["came"], c["admitted"], c["suspended"], c["lost"], c["wrong"], c["failed dials"], t.sum(to-20, to)["confirmed"]/20)
}
