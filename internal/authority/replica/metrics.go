package replica

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/monitor"
)

const (
	clocksEvery = time.Second
	// quietLooks pass after a warning about clocks before the next one.
	quietLooks = 60
)

var rateBounds = []float64{.5, .9, .92, .95, .99, 1.01, 1.05, 1.08, 1.1, 2}

// clockWarner returns what runs every clocksEvery, to have the leader warn of odd clocks.
func (r *Replica) clockWarner() func() {
	quiet := 0
	return func() {
		if quiet--; quiet > 0 || !r.raft.Load().Leading || r.totals().OddClocks == 0 {
			return
		}
		if odd := oddest(r.clockRates()); len(odd) > 0 {
			quiet = quietLooks
			r.cfg.Logger.Warn("workers' clocks run near or past the drift bound; if all do, suspect the leader's",
				"workers", len(odd), "worst", odd[0].Worker, "rate", odd[0].Rate)
		}
	}
}

// totals is zero where knownTotals has none.
func (r *Replica) totals() state.Stats {
	totals, _ := r.knownTotals()
	return totals
}

// knownTotals has none on a server that has no data yet, or is still replaying its log.
func (r *Replica) knownTotals() (totals state.Stats, known bool) {
	_, err := r.viewReplayed(func(m *state.Machine) error {
		totals = m.Stats()
		return nil
	})
	return totals, err == nil
}

// Metrics reports on the server. The state machine's figures are the cluster's, and the same on each.
func (r *Replica) Metrics() metrics.Collector {
	return func(m metrics.Sink) {
		node, stored := r.node.Status(), r.stored()
		m.Flag("leader", "1 on the leader.", node.Leading)
		m.Flag("has_leader", "1 if the server knows of a leader.", node.Leader != 0)
		m.Flag("sure", "1 if the server trusts its disk, and so votes.", node.Sure)
		monitor.CollectHealth(m, r.ownProblem(node, stored) != "", node.Slow)
		m.Flag("disk_unwritable", "1 if the server's disk hangs or is down to its reserve.", r.storage.Hung() || node.StuckFor > sets.DiskHangsAfter || r.space.isFull())
		m.Counter("terms_total", "The Raft term, which rises with each election.", node.Term)
		m.Counter("applied_entries_total", "The last log index applied.", node.Applied)
		m.Gauge("unapplied_entries", "Entries that are committed and wait to be applied.", float64(node.Commit-min(node.Applied, node.Commit)))
		m.Gauge("members", "Servers in the cluster, learners too.", float64(len(node.Members)))
		// Until the log has named the members, they are only the config file's, which may list a server that has yet to join.
		voters := slices.DeleteFunc(slices.Clone(node.Members), func(v *pb.Member) bool { return v.Learner || node.MembersIndex == 0 })
		m.Gauge("voters", "Servers in the cluster that vote, or 0 until this one has learned that.", float64(len(voters)))
		m.Flag("voter", "1 if the server is a member and not a learner.", slices.ContainsFunc(voters, func(v *pb.Member) bool { return v.Id == r.cfg.ID }))
		m.Durations("log_sync_seconds", "Time to write and sync one batch of the log.", &r.node.Writes)
		m.Counter("backups_total", "Backups that this process has sent in full.", r.backups.Load())
		stored.Collect(m, &r.storage.Writes)
		r.fill.Collect(m, r.space.free.Load())
		if health := r.controller.LatestHealth(); health != nil {
			health.Collect(m)
		}

		t, known := r.knownTotals()
		if !known { // a zero would read as an empty cluster, and as a reset of the counters
			return
		}
		m.Counter("service_time_seconds_total", "Time counted toward the end of leases.", uint64(t.ServiceTime.Seconds()))
		m.Flag("grace", "1 while nearly the whole fleet is silent and service time stands still.", t.InGrace)
		m.Flag("expiries_wait", "1 while silent sessions are kept for up to 30 s more, because healthy workers are being held up.", t.Excusing)
		m.Gauge("sessions", "Open sessions.", float64(t.Sessions))
		m.Gauge("sessions_suspended", "Sessions whose renewal is overdue: their holders are suspended, or soon will be.", float64(t.Overdue))
		m.Counter("sessions_expired_total", "Sessions that ended for want of a renewal.", t.Expired)
		m.Gauge("shards", "Shards that exist.", float64(t.Shards))
		m.Gauge("shards_limit", "The most shards that a cluster can have.", state.MaxShards)
		m.Gauge("shards_held", "Shards that have a holder.", float64(t.Held))
		m.Gauge("waiters", "Queued acquires.", float64(t.Waiters))
		m.Counter("grants_total", "Leases granted.", t.Grants)
		m.Counter("revokes_total", "Leases revoked.", t.Revokes)
		m.Counter("appends_total", "Appends stored.", t.Appends)
		m.Counter("events_total", "Events stored.", t.Events)
		m.Counter("fenced_appends_total", "Appends refused for a stale token.", t.Fenced)
		m.Gauge("drift_bound", "The drift bound, such as 0.1.", t.Drift)
		m.Gauge("odd_clocks", "Sessions whose clock runs near or past the drift bound.", float64(t.OddClocks))
		reportClocks(m, r.clockRates())
		r.reportPools(m)
		r.reportKeys(m)
		r.reportReads(m)
	}
}

// reportClocks names only the odd workers, since a label for each of 40,000 would swamp Prometheus.
func reportClocks(m metrics.Sink, rates []state.ClockRate) {
	counts, sum := make([]uint64, len(rateBounds)+1), 0.0
	for _, c := range rates {
		i, _ := slices.BinarySearch(rateBounds, c.Rate)
		counts[i]++
		sum += c.Rate
	}
	m.Histogram("worker_clock_rate", "The present rate of each session's clock against service time. It is not cumulative.", rateBounds, counts, sum)
	for _, c := range oddest(rates) {
		m.Gauge("odd_worker_clock_rate", "The rate of the oddest clocks, up to 100.", c.Rate, "worker", c.Worker)
	}
}
