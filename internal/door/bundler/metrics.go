package bundler

import "github.com/driftproof/driftproof/internal/metrics"

// Waits returns how many appends were answered within each of metrics.DurationBounds, and then beyond the last.
func (s *Bundler) Waits() []uint64 { return s.waits.whole.Counts() }

// Unanswered returns the bytes of appends that wait for the leader's answer.
func (s *Bundler) Unanswered() (bytes int) {
	for _, q := range s.queues() {
		q.mu.Lock()
		bytes += q.core.cost
		q.mu.Unlock()
	}
	return bytes
}

// Collect reports on the appends.
func (s *Bundler) Collect(m metrics.Sink) {
	m.Gauge("door_unanswered_bytes", "Bytes of appends that wait for the leader's answer.", float64(s.Unanswered()))
	m.Flag("door_pacing", "1 if the door has made its clients pause within the last second, because their appends queue.", s.Pacing())
	const pushed = "Appends turned back, to be sent again."
	m.Counter("door_pushed_back_total", pushed, s.busy.Load(), "reason", "busy")
	m.Counter("door_pushed_back_total", pushed, s.full.Load(), "reason", "disk_full")
	m.Durations("door_append_wait_seconds", "From an append's arrival at the door to its answer.", &s.waits.whole)
	for i, name := range stageNames {
		m.Durations("door_append_stage_seconds", "The parts of that wait: queue in the door, store on a set's nodes, and commit at the leader.", &s.waits.stages[i], "stage", name)
	}
	s.meters.collect(m)
}
