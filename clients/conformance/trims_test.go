package conformance

import "time"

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
