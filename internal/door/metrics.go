package door

import "github.com/driftproof/driftproof/internal/metrics"

// Waits returns how many appends the door has answered within each bound, and then beyond the last.
func (d *Door) Waits() (boundsMs []float64, counts []uint64) {
	for _, bound := range metrics.DurationBounds {
		boundsMs = append(boundsMs, bound*1000)
	}
	return boundsMs, d.sets.waits.Counts()
}

// Metrics reports on the door.
func (d *Door) Metrics() metrics.Collector {
	return func(m metrics.Sink) {
		unanswered := 0
		for _, l := range d.sets.lanes() {
			l.mu.Lock()
			unanswered += l.bytes
			l.mu.Unlock()
		}
		d.mu.Lock()
		conns := len(d.conns)
		d.mu.Unlock()

		m.Flag("door_in_touch", "1 if the door has lately heard from a leader.", d.InTouch())
		m.Flag("door_slow", "1 if the door is much slower than its peers, and tells its clients to leave.", d.LeaveWithinMs() > 0)
		m.Gauge("door_connections", "Clients' connections.", float64(conns))
		m.Gauge("door_connections_limit", "The most connections that the door takes.", float64(d.maxConns))
		m.Gauge("door_unanswered_bytes", "Bytes of appends that wait for the leader's answer.", float64(unanswered))
		const pushed = "Appends turned back, to be sent again."
		m.Counter("door_pushed_back_total", pushed, d.sets.busy.Load(), "reason", "busy")
		m.Counter("door_pushed_back_total", pushed, d.sets.full.Load(), "reason", "disk_full")
		const datagrams = "Renewals that came as datagrams, which clients send when their connections are late."
		m.Counter("door_datagrams_total", datagrams, d.datagrams.Load(), "pass", "valid")
		m.Counter("door_datagrams_total", datagrams, d.strayDatagrams.Load(), "pass", "invalid")
		m.Durations("door_append_wait_seconds", "From an append's arrival at the door to its answer.", &d.sets.waits)
	}
}
