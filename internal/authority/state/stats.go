package state

import "time"

// Totals count what has happened since the cluster was founded.
type Totals struct {
	Grants  uint64
	Revokes uint64 // by an operator, or after an unanswered recall
	Expired uint64 // sessions that ended for want of a renewal
	Appends uint64 // stored
	Fenced  uint64 // appends refused for their token or secret
	Events  uint64
}

// Stats describe the state for status and metrics.
type Stats struct {
	Index       uint64 // of the last entry applied
	ServiceTime time.Duration
	InGrace     bool    // service time stands still because the fleet is silent
	Excusing    bool    // the sessions of some key, or of all, do not end for their silence
	Drift       float64 // the bound, such as 0.1

	Sessions  int
	Overdue   int // sessions not renewed for half a lease
	OddClocks int // sessions whose clock is near the drift bound or past it
	Shards    int
	Held      int // shards; those of an ended session count until they are swept, a moment later
	Waiters   int
	Failing   int // shards that fail at each worker that was tried

	Totals
}

// Stats takes no time for each session or shard.
func (m *Machine) Stats() Stats {
	return Stats{Index: m.index, ServiceTime: m.clock.now, InGrace: m.clock.inGrace(), Excusing: m.excuses.excuseAnySilence(m.clock.now),
		Drift: float64(m.drift) / million, Sessions: len(m.bySecret), Overdue: m.overdue, OddClocks: m.oddClocks,
		Shards: m.LivingShards(), Held: m.leases, Waiters: m.waiters, Failing: m.failingShards(), Totals: m.totals}
}

// ClockRate is a worker's clock as measured against service time, over ten seconds or more.
type ClockRate struct {
	Worker string
	Rate   float64 // 1 is in step
	Odd    bool    // near the drift bound or past it
}

// ClockRates appends the rates that have been measured among n sessions from an id on, and says whether more follow.
func (ss *sessionTable) ClockRates(rates []ClockRate, from, n int) (_ []ClockRate, more bool) {
	for _, s := range ss.sessions[min(from, len(ss.sessions)):min(from+n, len(ss.sessions))] {
		if s != nil && !s.ended && s.rate.ppm != 0 {
			rates = append(rates, ClockRate{s.worker, float64(s.rate.ppm) / million, s.odd})
		}
	}
	return rates, from+n < len(ss.sessions)
}
