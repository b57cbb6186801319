package conformance

import "fmt"

func aFeedEndsBehindAFasterWriter(w *world) {
	const backlog = 25 // several pages
	lease, err := w.client.Acquire(w.ctx, "dock")
	w.must(err)
	write := func(events int) {
		for range events {
			_, err := lease.Append(nil, make([]byte, 400_000))
			w.must(err)
		}
	}
	write(backlog)
	d := w.driver(longLease)
	feeding := d.start(command{Op: "slow_feed", Shard: "dock"})
	w.await("the first page", func() bool { return len(d.confirmations()) > 0 })
	write(2 * backlog)
	d.do(command{Op: "stop"})
	events := feeding.succeeds().Next - 1
	w.equal(fmt.Sprint("whether it ended soon after the backlog, with ", events, " events"), backlog <= events && events < 3*backlog, true)
}
