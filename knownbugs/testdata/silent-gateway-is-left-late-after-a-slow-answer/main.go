// A gateway with 600 clients is paused right after an answer that took 300 ms. In the control that answer is quick.
package main

import (
	"fmt"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(1)
	each(600, 8, func(i int) {
		must(dial(driftproof.Config{Addrs: []string{door(4)}}).Acquire(bg, fmt.Sprint("idle/", i)))
	})
	lease := must(dial(driftproof.Config{Addrs: []string{door(4)}}).Acquire(bg, "s"))
	timed := func() time.Duration {
		began := time.Now()
		must(lease.Append(nil, []byte("event")))
		return time.Since(began).Round(time.Millisecond)
	}
	for range 12 { // a busier client is spared
		timed()
		time.Sleep(500 * time.Millisecond)
	}
	if !control {
		first := leader()
		for _, follower := range []int{first%3 + 1, (first+1)%3 + 1} {
			signalNode(follower, syscall.SIGSTOP)
			time.AfterFunc(300*time.Millisecond, func() { signalNode(follower, syscall.SIGCONT) })
		}
		time.Sleep(10 * time.Millisecond) // until all their threads have stopped
	}
	before := timed()
	signalNode(4, syscall.SIGSTOP)
	time.Sleep(10 * time.Millisecond)
	after := timed()
	if after > time.Second {
		exit(1, "BUG: after an answer of %v, an append waited for the silent gateway for %v", before, after)
	}
	exit(0, "ok: after an answer of %v, the gateway was left in %v", before, after)
}
