// A reader of a backlog has the whole stream trimmed, and goes on at once. In the control it first works for 50 ms. Each page has one event.
package main

import (
	"fmt"
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	const events, trimmedAt = 12, 6
	startCluster(0)
	client, admin := dial(driftproof.Config{}), dial(driftproof.Config{}).Admin()
	for round := range 10 {
		lease := must(client.Acquire(bg, fmt.Sprint("s", round)))
		for range events {
			must(lease.Append(nil, random(driftproof.MaxEventBytes)))
		}
		for e, err := range client.Read(bg, lease.Shard(), driftproof.ReadOptions{}) {
			if err == nil && e.Seq > trimmedAt {
				exit(1, "BUG: event %d came after its trim", e.Seq)
			} else if e.Seq == trimmedAt {
				if must(admin.Trim(bg, lease.Shard(), events+1)); control {
					time.Sleep(50 * time.Millisecond)
				}
			}
		}
	}
	exit(0, "ok: no event came after its trim")
}
