// A worker can open no connection, and its gateway dies, so it renews by datagrams at the other doors.
// That gateway's certificate is revoked at once, which the control leaves out.
package main

import (
	"fmt"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	apart = true
	startCluster(1)
	lease := must(dial(driftproof.Config{Addrs: []string{door(4)}}).Acquire(bg, "s"))
	for range 10 {
		must(lease.Append(nil, []byte("event")))
		time.Sleep(300 * time.Millisecond)
	}
	for i := 1; i <= 4; i++ {
		drop(i, fmt.Sprintf("ip saddr 10.77.%d.1 meta l4proto tcp", i)) // which is this process's address there
	}
	signalNode(4, syscall.SIGKILL)
	if !control {
		sh("ip netns exec n1 %s cert revoke %s/etc/gateway-1", program, work)
	}
	if until(25*time.Second, func() bool { return !lease.Held() }) && !until(15*time.Second, lease.Held) {
		exit(1, "BUG: the worker no longer holds its lease")
	}
	exit(0, "ok: the worker holds its lease")
}
