// A fleet with short leases grows until the doors have new workers wait. It is then stopped, and 400 workers with the usual lease
// start in its place, as the doors' message advises. The control's first fleet stays small. All nodes share one core.
package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
)

// firstFleet opens 1,000 sessions a second, in a process of its own.
func firstFleet(sessions int) {
	for range sessions / 100 {
		c := dial(driftproof.Config{Lease: time.Second})
		for range 100 {
			go c.NewSession(bg, driftproof.SessionConfig{})
		}
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(time.Minute)
}

func main() {
	if len(os.Args) > 1 {
		firstFleet(map[bool]int{true: 300, false: 50_000}[control])
		return
	}
	apart = true
	core := strings.TrimSpace(sh(`python3 -c 'import os; print(min(os.sched_getaffinity(0)))'`))
	for i := 1; i <= 4; i++ {
		prefix[i] = []string{"taskset", "-c", core}
	}
	startCluster(1)
	first := spawn("fleet", exec.Command(os.Args[0], "fleet"))
	closed := func() bool { return sh("grep -l 'renewals fill' %s/node*.log || true", work) != "" }
	if control {
		time.Sleep(10 * time.Second)
	} else if !until(70*time.Second, closed) {
		exit(2, "set-up failed: the first fleet did not fill the nodes")
	}
	first.Process.Kill()
	first.Wait()

	const workers = 400
	var admitted atomic.Int64
	stopped := time.Now()
	go each(workers, 8, func(i int) {
		c := dial(driftproof.Config{})
		go until(time.Hour, func() bool {
			_, err := c.Acquire(bg, fmt.Sprint("s/", i))
			if err == nil {
				admitted.Add(1)
			}
			return err == nil
		})
	})
	if until(75*time.Second, func() bool { return admitted.Load() == workers }) {
		exit(0, "ok: all %d new workers had their shards after %.0f s", workers, time.Since(stopped).Seconds())
	}
	exit(1, "BUG: 75 s after the load had gone, only %d of %d workers were admitted, and door_takes_workers is %v",
		admitted.Load(), workers, metrics(4)["door_takes_workers"])
}
