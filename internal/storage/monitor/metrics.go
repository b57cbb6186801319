package monitor

import (
	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/pb"
)

// Stored sums up the sets on one node's disk.
type Stored struct {
	// Bytes and Events are those of the sealed history.
	Bytes, Events uint64
	Problem       string

	runs, archivedBytes, logBytes, unsorted uint64
}

// SumUp adds up a node's report.
func SumUp(report *pb.NodeReport) Stored {
	sum := Stored{Problem: report.GetProblem()}
	for _, set := range report.GetSets() {
		sum.runs, sum.Bytes, sum.Events = sum.runs+set.GetRuns(), sum.Bytes+set.GetRunBytes(), sum.Events+set.GetRunEvents()
		sum.archivedBytes, sum.logBytes = sum.archivedBytes+set.GetArchivedBytes(), sum.logBytes+set.GetLogBytes()
		sum.unsorted += uint64(set.GetUnsortedWindows())
	}
	return sum
}

// Collect reports the sums, and the times of the node's writes.
func (s Stored) Collect(m metrics.Sink, writes *metrics.Durations) {
	m.Durations("bundle_sync_seconds", "Time to write and sync one batch of the bundle log.", writes)
	m.Gauge("sealed_bytes", "Size of the sealed history.", float64(s.Bytes))
	m.Gauge("sealed_events", "Events in the sealed history.", float64(s.Events))
	m.Gauge("archived_bytes", "The part of the sealed history that is in object storage.", float64(s.archivedBytes))
	m.Gauge("runs", "Files that the sealed history is in.", float64(s.runs))
	m.Gauge("bundle_log_bytes", "Size of the bundle log, which holds events until they are sealed.", float64(s.logBytes))
	m.Gauge("unsealed_windows", "Windows that are cut and have no run here yet. At 24 in a set's majority, or 8 of small bundles, its appends are refused.", float64(s.unsorted))
}

// CollectHealth reports whether a node has a problem, and whether it is slow.
func CollectHealth(m metrics.Sink, problem, slow bool) {
	m.Flag("problem", "1 if `driftproof status` names a problem of this node.", problem)
	m.Flag("slow", "1 if the node is much slower than its peers.", slow)
}
