// A share is recalled as its consumer begins a page, for which it then needs three leases. In the control it keeps its pace.
package main

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(0)
	cli("group", "create", "g", "--prefix", "s/", "--shares", "1")
	sh("seq 1000 | %s append s/1", program)
	const lease = 4 * time.Second
	var handled atomic.Uint64 // the last event of the page that is in hand at the recall
	begun, resumed := make(chan struct{}), make(chan uint64, 100)
	consume := func(handle func([]driftproof.Event)) {
		dial(driftproof.Config{Lease: lease}).Consume(bg, "g", func(s *driftproof.Share) error {
			for page, err := range s.Pages(driftproof.PageOptions{}) {
				if err != nil {
					return err
				}
				if len(page.Events) > 0 {
					handle(page.Events)
				}
			}
			return nil
		})
	}
	go consume(func(events []driftproof.Event) {
		if handled.Load() != 0 {
			resumed <- uint64(events[0].Seq)
		} else if len(events) > 10 {
			handled.Store(uint64(events[len(events)-1].Seq))
			cli("group", "pause", "g")
			if control {
				close(begun)
				return
			}
			time.Sleep(3 * lease)
			close(begun)
		}
	})
	<-begun
	cli("group", "resume", "g")
	next := <-resumed
	if next <= handled.Load() {
		exit(1, "BUG: nobody failed, and the events %d to %d came again", next, handled.Load())
	}
	exit(0, "ok: the next grant began with event %d", next)
}
