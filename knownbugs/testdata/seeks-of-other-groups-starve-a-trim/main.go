// A program trims its outbox while 24 others keep moving groups of other streams. In the control they trim streams of their own instead.
package main

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(0)
	client := dial(driftproof.Config{})
	must(must(client.Acquire(bg, "outbox")).Append(nil, []byte("x")))
	var commands atomic.Int64
	for i := range setting("OTHERS", 24) {
		name, other := fmt.Sprint("other", i), dial(driftproof.Config{})
		cli("group", "create", name, "--prefix", "elsewhere/", "--shares", "1")
		must(must(other.Acquire(bg, name+"-outbox")).Append(nil, []byte("x")))
		go func() {
			for ctx := within(time.Minute); ctx.Err() == nil; commands.Add(1) {
				if control {
					must(other.Admin().Trim(bg, name+"-outbox", 1))
				} else {
					need(other.Admin().Seek(bg, name, driftproof.SeekOptions{Start: true}), "a seek")
				}
			}
		}()
	}
	trims, slowest, before := 0, time.Duration(0), commands.Load()
	for ctx := within(10 * time.Second); ctx.Err() == nil; {
		began := time.Now()
		if _, err := client.Admin().Trim(ctx, "outbox", 1); ctx.Err() == nil {
			need(err, "a trim")
			trims++
		}
		slowest = max(slowest, time.Since(began))
	}
	others := int(commands.Load() - before)
	if trims*150 < others {
		exit(1, "BUG: seeks of other groups starved the trims: %d beside %d seeks in 10 s, and the slowest took %v", trims, others, slowest)
	}
	exit(0, "ok: %d trims beside %d other commands in 10 s, and the slowest took %v", trims, others, slowest)
}
