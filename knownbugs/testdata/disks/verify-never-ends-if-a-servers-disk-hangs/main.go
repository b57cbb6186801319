package main

// A follower's disk hangs while `verify` reads it. With CONTROL=1 a storage node's disk does.

import (
	"strings"
	"sync/atomic"
	"time"
)

func main() {
	found()
	c := dial()
	fill(c, "a", 200, 0)
	victim := addSet()[0]
	do("set", "drain", 0)
	fill(c, "b", 200, 0)
	do("erase") // which seals the events into runs
	time.Sleep(2 * time.Second)
	if !control {
		victim = leaderOf(c)%3 + 1
	}
	var hangs atomic.Bool
	diskFor(victim).Slow(func(op, path string) time.Duration {
		if op == "read" && strings.Contains(path, "/runs/") && !hangs.Swap(true) {
			say("the disk of node %d hangs", victim)
		}
		if hangs.Load() && op != "statfs" {
			return time.Hour
		}
		return 0
	})
	code, _ := show(75*time.Second, "verify")
	show(10*time.Second, "status")
	if !hangs.Load() {
		end(2, "set-up failed: no run was read")
	} else if code == -1 {
		end(1, "BUG: verify has not ended after 75 s")
	}
	end(0, "ok: verify ended")
}
