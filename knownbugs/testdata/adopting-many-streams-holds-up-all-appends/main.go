// A pool adopts 2 million streams while a bystander appends. In the control there are 4,000.
package main

import (
	"fmt"
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(0)
	const atOnce = 4000
	streams := 2_000_000
	if control {
		streams = atOnce
	}
	client := dial(driftproof.Config{Lease: 5 * time.Minute})
	each(streams/atOnce, 4, func(part int) {
		var names []string
		for i := range atOnce {
			names = append(names, fmt.Sprint("p/", part*atOnce+i))
		}
		session := must(client.NewSession(bg, driftproof.SessionConfig{}))
		must(session.AcquireAll(bg, names...))
		need(session.Close(bg), "closing a session")
	})
	judgeHoldUp("the adoption", func() error {
		return client.Admin().PutPool(bg, driftproof.Pool{Name: "p", Shards: streams, Adopt: true})
	})
}
