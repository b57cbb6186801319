package door

import "github.com/driftproof/driftproof/internal/metrics"

// Waits returns how many appends the door has answered within each bound, and then beyond the last.
func (d *Door) Waits() (boundsMs []float64, counts []uint64) {
	for _, bound := range metrics.DurationBounds {
		boundsMs = append(boundsMs, bound*1000)
	}
	return boundsMs, d.bundler.Waits()
}

// Metrics reports on the door.
func (d *Door) Metrics() metrics.Collector {
	return func(m metrics.Sink) {
		d.CollectInTouch(m)
		m.Flag("door_slow", "1 if the door is much slower than its peers, and tells its clients to leave.", d.LeaveWithinMs() > 0)
		m.Flag("door_takes_workers", "0 while renewals fill the cluster, so that the door has new workers wait.", d.upstream.TakesWorkers())
		m.Gauge("door_connections", "Clients' connections.", float64(d.connections()))
		m.Gauge("door_connections_limit", "The most connections that the door takes.", float64(d.maxConns))
		const datagrams = "Renewals that came as datagrams, which clients send when their connections are late."
		m.Counter("door_datagrams_total", datagrams, d.datagrams.Load(), "pass", "valid")
		m.Counter("door_datagrams_total", datagrams, d.strayDatagrams.Load(), "pass", "invalid")
		m.Gauge("door_paths", "Clients that can send the door appends as datagrams.", float64(d.paths.count()))
		m.Counter("door_path_datagrams_total", "Datagrams with appends, and probes for their answers.", d.paths.appends.Load())
		d.bundler.Collect(m)
	}
}

// CollectInTouch gives the one figure that is no secret.
func (d *Door) CollectInTouch(m metrics.Sink) {
	m.Flag("door_in_touch", "1 if the door has lately heard from a leader.", d.InTouch())
}

func (d *Door) connections() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.conns)
}

// These say where a slow append came from.

func (c *conn) String() string      { return c.raw.RemoteAddr().String() }
func (p *publisher) String() string { return p.conn.String() }

func (p *path) String() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.peer.Addr.String()
}
