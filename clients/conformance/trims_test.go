package conformance

import (
	"fmt"
	"time"

	"github.com/driftproof/driftproof"
)

func aTrimDropsPushedPages(w *world) {
	const size, before, all, mostInAPage = 100_000, 150, 250, 42
	d := w.driver(longLease)
	d.acquire("dock")
	d.do(command{Op: "flood", Shard: "dock", Items: all, Size: size})
	reading := d.start(command{Op: "slow_read", Shard: "dock", Shift: before})
	w.await("the reader has stopped", func() bool { return len(d.confirmations()) > before })
	time.Sleep(50 * time.Millisecond) // while pages are pushed
	_, err := w.client.Admin().Trim(w.ctx, "dock", all)
	w.must(err)
	d.do(command{Op: "stop"})
	reading.fails("trimmed")
	w.equal("only the page in hand came after the trim", len(d.confirmations()) <= before+mostInAPage, true)
}

// Each page has one event, and the reader is held up for no longer than the trim takes.
func aQuickReaderGetsNoPageAfterItsTrim(w *world) {
	const all = 10
	for before := 1; before <= 4; before++ {
		d, shard := w.driver(longLease), fmt.Sprint("dock-", before)
		lease, err := w.client.Acquire(w.ctx, shard)
		w.must(err)
		for range all {
			_, err = lease.Append(nil, make([]byte, driftproof.MaxEventBytes))
			w.must(err)
		}
		reading := d.start(command{Op: "slow_read", Shard: shard, Shift: before})
		for len(d.confirmations()) <= before && w.ctx.Err() == nil {
			time.Sleep(100 * time.Microsecond)
		}
		_, err = w.client.Admin().Trim(w.ctx, shard, all)
		w.must(err)
		d.do(command{Op: "stop"})
		outcome := reading.outcome().Error
		w.equal("the events after the trim", len(d.confirmations())-before-1, 0)
		w.equal("the read", outcome, "trimmed")
	}
}
