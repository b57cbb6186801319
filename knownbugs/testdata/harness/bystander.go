package main

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
)

// judgeHoldUp lets the cluster come to rest, gives a command, and ends the trial by how long a bystander's appends waited meanwhile.
func judgeHoldUp(what string, command func() error) {
	lease := must(dial(driftproof.Config{}).Acquire(within(20*time.Second), "bystander"))
	time.Sleep(15 * time.Second)

	var longest atomic.Int64
	go func() {
		for {
			began := time.Now()
			must(lease.Append(nil, random(10)))
			longest.Store(max(longest.Load(), int64(time.Since(began))))
		}
	}()
	time.Sleep(time.Second)
	longest.Store(0)
	need(command(), what)
	time.Sleep(100 * time.Millisecond)
	waited := time.Duration(longest.Load())
	if waited > 30*time.Millisecond {
		exit(1, "BUG: a bystander's append waited for %s, for %v", what, waited)
	}
	exit(0, "ok: the longest append took %v", waited)
}
