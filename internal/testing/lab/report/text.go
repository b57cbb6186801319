package report

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strconv"
	"text/tabwriter"
)

// WriteJSON writes the report for programs. A list is never null.
func (r Report) WriteJSON(w io.Writer) error {
	r.Violations, r.Missed = append([]string{}, r.Violations...), append([]string{}, r.Missed...)
	out := json.NewEncoder(w)
	out.SetIndent("", "  ")
	return out.Encode(r)
}

// WriteText writes a summary for people.
func (r *Report) WriteText(w io.Writer) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range r.summary() {
		fmt.Fprintf(out, "%s\t%s\n", row[0], row[1])
	}
	for _, f := range r.Faults {
		if f.Problem != "" {
			fmt.Fprintf(out, "NOT DONE\t%s at %.1f s: %s\n", f.Name(), f.StartS, f.Problem)
		}
	}
	for _, m := range r.Missed {
		fmt.Fprintf(out, "MISSED\t%s\n", m)
	}
	r.writeViolations(out)
	fmt.Fprintf(out, "%s %s\n", r.Name, r.Verdict())
	return out.Flush()
}

// Line has the figures by which runs are compared.
func (r *Report) Line() string {
	return fmt.Sprintf("p50 %s, p99 %s, max %s ms; servers %s, gateways %s, fleet %s µs an event; steal %s%%",
		number(r.Wait.P50), number(r.Wait.P99), number(r.Wait.Max), number(r.CPU.Servers), number(r.CPU.Gateways), number(r.CPU.Fleet), number(r.Setup.StealPercent))
}

// shortestStretchS keeps the first and last sixth of a short run out of the summary.
const shortestStretchS = 20

// summary returns labels and values. It leaves out waits that nothing measured.
func (r *Report) summary() (rows [][2]string) {
	add := func(label, format string, values ...float64) {
		texts := make([]any, len(values))
		for i, v := range values {
			texts[i] = number(v)
		}
		rows = append(rows, [2]string{label, fmt.Sprintf(format, texts...)})
	}
	waits := func(label string, w Waits) {
		if w.Max > 0 {
			add(label, "p50 %s, p99 %s, p99.9 %s, max %s ms", w.P50, w.P99, w.P999, w.Max)
		}
	}
	add("events", "%s offered, %s unconfirmed, %s confirmed a second", float64(r.Offered), float64(r.Unconfirmed), r.ConfirmedPerS)
	waits("wait", r.Wait)
	waits("hot wait", r.HotWait)
	waits("healthy wait", r.HealthyWait)
	waits("generator lag", r.GeneratorLag)
	waits("tail lag", r.TailLag)
	waits("feed lag", r.FeedLag)
	waits("feed delay", r.FeedDelay)
	waits("group lag", r.GroupLag)
	waits("history read", r.HistoryRead)
	waits("subject read", r.SubjectRead)
	waits("prefix feed", r.PrefixFeed)
	if c := r.CatchUp; c.Events > 0 {
		add("catch-up", "%s events in %s s, %s a second, ending %s ms behind; the appends' p99 was %s times the calm one",
			float64(c.Events), float64(c.Seconds), c.EventsPerS, c.EndLagMs, c.TimesCalm)
	}
	if r.ErasureS > 0 {
		add("erasure", "%s s", r.ErasureS)
	}
	add("stalls", "longest gap %s ms, %s elections", r.LongestGapMs, float64(r.Elections))
	add("leases", "all held after %s s, %s granted later, %s healthy ones lost, %s stale writes refused",
		r.AcquireAllS, float64(r.TokensChanged), float64(r.HealthyLeasesLost), float64(r.StaleWritesRefused))
	if s := r.HealthySuspended; s.Count > 0 {
		add("suspended", "healthy workers %s times, p50 %s, max %s, in all %s ms", float64(s.Count), s.P50, s.Max, s.Total)
	}
	if r.Takeover.Count > 0 {
		add("takeover", "%s shards, p50 %s, max %s ms", float64(r.Takeover.Count), r.Takeover.P50, r.Takeover.Max)
	}
	if b := r.Rebuild; b.Count > 0 {
		add("rebuild", "%s MiB in %s s: %s MiB and %s events a second; worst second's p99 %s ms", b.MiB, b.Seconds, b.MiBPerS, b.EventsPerS, b.WaitP99Ms)
	}
	if l := r.Lasting; l.TimesCalm > 0 {
		add("lasting", "p99 %s ms from 3 s into the worst fault, %s times the calm one", l.P99Ms, l.TimesCalm)
	}
	if o := r.Overload; o.PeakPerS > 0 {
		for _, p := range r.Phases {
			add(fmt.Sprintf("from %d s", p.StartS), "%s offered and %s confirmed a second; worst second's p99 %s ms", p.OfferedPerS, p.ConfirmedPerS, p.WorstP99Ms)
		}
		add("overload", "peak %s a second; %s%% of it when offered %s times as much; recovered after %s s", o.PeakPerS, o.PercentOfPeak, o.TimesPeak, o.RecoveryS)
	}
	if r.EventsTrimmed > 0 {
		add("trimmed", "%s events; the disks held at most %s MiB, and %s MiB is archived", float64(r.EventsTrimmed), r.Server.MaxDiskMiB, r.Server.ArchivedMiB)
		for _, n := range r.Nodes {
			add(n.Name, "%s to %s MiB, %s to %s goroutines, %s to %s open files; up for %s s",
				n.Start.RSSMiB, n.End.RSSMiB, n.Start.Goroutines, n.End.Goroutines, n.Start.OpenFiles, n.End.OpenFiles, n.End.UpS)
		}
	}
	if u := r.Upkeep; u.SealedMiBPerS > 0 {
		add("upkeep", "a node sealed %s and archived %s MiB a second; its backlog grew by %s%% of that", u.SealedMiBPerS, u.ArchivedMiBPerS, u.GrowthPercent)
		add("backlog", "at most %s MiB, %s unmerged runs and %s MiB merged; level %s s after the faults",
			u.MostBacklogMiB, float64(u.MostUnmergedRuns), u.MostMergedMiB, u.RecoveryS)
	}
	if r.Setup.Hosts > 1 {
		for _, s := range r.Server.Each {
			add(fmt.Sprint("server ", s.ID), "%s cores, steal %s%%", s.Cores, s.StealPercent)
		}
	}
	add("cores", "leader %s, all nodes %s, fleet %s, of %s", r.Server.LeaderCores, r.Server.AllCores, r.Server.FleetCores, float64(r.Setup.Cores))
	add("an event", "%s µs of the nodes' CPU, %s bytes written to their disks", r.Server.CPUMicrosPerEvent, r.Server.WrittenBytesPerEvent)
	add("CPU for an event", "servers %s (leader %s), storage %s, gateways %s, fleet %s, readers %s µs",
		r.CPU.Servers, r.CPU.Leader, r.CPU.Storage, r.CPU.Gateways, r.CPU.Fleet, r.CPU.Readers)
	add("network", "%s packets for an event, and %s bytes between zones", r.Server.PacketsPerEvent, r.Server.CrossZoneBytesPerEvent)
	if r.First.Seconds >= shortestStretchS {
		for i, s := range []Stretch{r.First, r.Last} {
			add(fmt.Sprintf("%s %d s", []string{"first", "last"}[i], s.Seconds),
				"%s a second, p50 %s, p99 %s ms, read lag p99 %s ms; servers %s, gateways %s µs an event; steal %s%%",
				s.ConfirmedPerS, s.Wait.P50, s.Wait.P99, s.ReadLag.P99, s.CPU.Servers, s.CPU.Gateways, s.StealPercent)
			add("  at most", "%s MiB in a node, %s open files, %s MiB on disk; the lab read back %s events a second", s.RSSMiB, float64(s.OpenFiles), s.DiskMiB, s.ReadBackPerS)
		}
	}
	if b := r.Balance; b.BusiestTimesMean > 0 {
		add("balance", "the busiest worker had %s times the mean load, and a hot shard's had %s times it besides", b.BusiestTimesMean, b.BesideHotTimesMean)
	}
	if b := r.Balance; b.MostMoves > 0 {
		add("moves", "%s%% of the shards, and one at most %s times", b.MovedPercent, float64(b.MostMoves))
	}
	if r.Setup.StorageNodes > 0 {
		add("sets", "%s nodes used %s cores; %s events compared in every copy", float64(r.Setup.StorageNodes), r.Server.StorageCores, float64(r.EventsCompared))
	}
	add("space", "%s MiB in the largest node, %s bytes on disk for an event", r.Server.MaxRSSMiB, r.Server.DiskBytesPerEvent)
	add("setup", "%s connections, %s gateways, %s ms a sync", float64(r.Setup.Connections), float64(r.Setup.Gateways), r.Setup.SyncMsP50)
	rows[len(rows)-1][1] += " on " + r.Setup.Filesystem + ", steal " + number(r.Setup.StealPercent) + "%"
	add("checked", "%s events read back, %s reads, %s probe calls", float64(r.EventsChecked), float64(r.ReadsChecked), float64(r.ProbeOperations))
	if r.SubjectRead.Max > 0 {
		rows[len(rows)-1][1] += ", " + number(float64(r.SubjectsChecked)) + " subjects"
	}
	return rows
}

// number keeps about three digits, or all of the whole part, in groups of three.
func number(v float64) string {
	if v = math.Round(v*1000) / 1000; math.Abs(v) < 100 {
		return strconv.FormatFloat(v, 'g', 3, 64)
	}
	s := strconv.FormatFloat(v, 'f', 0, 64)
	for i := len(s) - 3; i > 0 && s[i-1] != '-'; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}
