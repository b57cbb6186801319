package main

// One node of a drained set gets a slow disk. With CONTROL=1 the set is not drained, and the disk is as slow.

import (
	"fmt"
	"time"

	dp "github.com/driftproof/driftproof"
)

func main() {
	found()
	nodes := addSet()
	do("set", "drain", 0)
	c := dial()
	fill(c, "old", 200, 0)
	do("erase") // which seals the events into a run
	if !control {
		do("set", "resume", 0)
		do("set", "drain", 1)
	}
	for i := range 4 {
		go fill(c, fmt.Sprint("new", i), 1e6, 20*time.Millisecond)
	}
	slowReads := func(period time.Duration) (slow, all int) {
		var longest time.Duration
		for stop := time.Now().Add(period); time.Now().Before(stop); time.Sleep(20 * time.Millisecond) {
			t := time.Now()
			for _, err := range c.Read(within(time.Minute), "old", dp.ReadOptions{}) {
				check(err)
			}
			if all, longest = all+1, max(longest, time.Since(t)); time.Since(t) >= 500*time.Millisecond {
				slow++
			}
		}
		say("%d of %d reads took 500 ms or more, and the longest %v", slow, all, longest)
		return slow, all
	}
	slowReads(2 * time.Second)
	say("each call to the disk of node %d now takes 500 ms", nodes[0])
	diskFor(nodes[0]).Slow(func(op, _ string) time.Duration {
		if op == "statfs" {
			return 0
		}
		return 500 * time.Millisecond
	})
	slowReads(15 * time.Second)
	slow, all := slowReads(15 * time.Second)
	show(10*time.Second, "status")
	if slow*10 > all {
		end(1, "BUG: reads still go to the slow disk after 30 s")
	}
	end(0, "ok: reads have left the slow disk")
}
