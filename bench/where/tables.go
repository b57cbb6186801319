package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/prometheus/procfs"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

const worstSeconds = 3

func writeTables(w io.Writer, s *scenario.Scenario, r *report.Report, start start, samples []sample) error {
	out := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
	fmt.Fprintf(out, "%s %s: %s\n", r.Name, r.Verdict(), r.Line())
	writePhases(out, start)
	writeRequests(out, r)
	writeShares(out, "start to 90%", between(samples, start.began, reached(start.workers, 0.9)))
	timed := start.epoch.Add(s.Warmup.Duration)
	writeShares(out, "timed part", between(samples, timed, timed.Add(s.Duration.Duration)))
	writeSeconds(out, r.Timeline)
	return out.Flush()
}

func writePhases(out io.Writer, s start) {
	fmt.Fprintln(out, "\nstart, s\thalf\t90%\tlast")
	row := func(name string, times []record.Time) {
		after := func(share float64) float64 { return reached(times, share).Sub(s.began).Seconds() }
		fmt.Fprintf(out, "%s\t%.1f\t%.1f\t%.1f\n", name, after(0.5), after(0.9), after(1))
	}
	row("shards held", s.shards)
	row("workers joined", s.workers)
	row("machines joined", s.machines)
	row("shards settled", s.settled)
}

func writeRequests(out io.Writer, r *report.Report) {
	fmt.Fprintln(out, "\nms\tp50\tp99\tp99.9")
	row := func(name string, w report.Waits) {
		if w.Max > 0 {
			fmt.Fprintf(out, "%s\t%.1f\t%.1f\t%.1f\n", name, w.P50, w.P99, w.P999)
		}
	}
	row("append", r.Wait)
	row("hot append", r.HotWait)
	row("generator", r.GeneratorLag)
	row("follower", r.TailLag)
	row("history", r.HistoryRead)
	row("group", r.GroupLag)
}

func between(samples []sample, from, to record.Time) []sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.at < from || s.at > to })
}

// writeShares gives the mean number of each role's threads that were in each state.
func writeShares(out io.Writer, name string, samples []sample) {
	if len(samples) < 2 {
		return
	}
	first, last := samples[0], samples[len(samples)-1]
	took := last.at.Sub(first.at).Seconds()
	fmt.Fprintf(out, "\n%s\tuser\tkernel\tqueued\tdisk\n", name)
	for _, role := range []string{"server", "storage", "gateway", "machine", "readers"} {
		from, to, blocked := first.roles[role], last.roles[role], 0.0
		for _, s := range samples {
			blocked += s.roles[role].blocked / float64(len(samples))
		}
		if to.processes > 0 {
			fmt.Fprintf(out, "%s (%d)\t%.1f\t%.1f\t%.1f\t%.1f\n", role, to.processes, (to.user-from.user)/took, (to.kernel-from.kernel)/took, (to.queued-from.queued)/took, blocked)
		}
	}
	idle := func(c procfs.CPUStat) float64 { return c.Idle + c.Iowait }
	fmt.Fprintf(out, "cores idle %.1f, stolen %.2f; disk %.0f%% busy, %.0f MB/s, %.0f writes/s\n", (idle(last.cpu)-idle(first.cpu))/took, (last.cpu.Steal-first.cpu.Steal)/took,
		100*(last.disk.busyS-first.disk.busyS)/took, (last.disk.bytes-first.disk.bytes)/took/1e6, (last.disk.requests-first.disk.requests)/took)
}

// writeSeconds shows whether the tail comes from a few bad seconds.
func writeSeconds(out io.Writer, timeline []report.Second) {
	if len(timeline) < worstSeconds {
		return
	}
	seconds := slices.SortedFunc(slices.Values(timeline), func(a, b report.Second) int { return cmp.Compare(b.P99Ms, a.P99Ms) })
	fmt.Fprintf(out, "\na second's p99: best %.1f, median %.1f, worst", seconds[len(seconds)-1].P99Ms, seconds[len(seconds)/2].P99Ms)
	for _, s := range seconds[:worstSeconds] {
		fmt.Fprintf(out, " %.1f (at %d s, steal %.1f%%)", s.P99Ms, s.Second, s.StealPercent)
	}
	fmt.Fprintln(out)
}
