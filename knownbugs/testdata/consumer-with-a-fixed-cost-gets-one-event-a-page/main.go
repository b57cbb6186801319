// A consumer takes half a lease for each page, however few events it has. In the control it sets MaxEvents.
package main

import (
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(0)
	cli("group", "create", "g", "--prefix", "s/", "--shares", "1")
	sh("seq 1000 | %s append s/1", program)
	var options driftproof.PageOptions
	if control {
		options.MaxEvents = 100
	}
	need(dial(driftproof.Config{Lease: 4 * time.Second}).Consume(bg, "g", func(s *driftproof.Share) error {
		pages, events := 0, 0
		for page, err := range s.Pages(options) {
			need(err, "a page")
			events += len(page.Events)
			if pages++; pages == 8 && events == pages {
				exit(1, "BUG: each of 8 pages had one event, of a backlog of 1000")
			} else if pages == 8 {
				exit(0, "ok: 8 pages had %d events", events)
			}
			time.Sleep(2 * time.Second)
		}
		return nil
	}), "consuming")
}
