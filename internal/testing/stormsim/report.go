package stormsim

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

// A Counter is one of the things that a run counts.
type Counter uint8

// The counters.
const (
	Offered     Counter = iota // events that fell due
	Confirmed                  // events
	Shed                       // events for which their worker had no room
	Packets                    // TLS records and datagrams from clients, after the handshake
	Appends                    // batches that were sent, with their copies
	Renewals                   // with their copies
	Probes                     // on connections
	Doubts                     // answers to those which said that the leader is late or gone
	PathProbes                 // by datagram
	Openings                   // requests for a path
	Dials                      // including those that fail
	Handshakes                 // that doors have paid for
	Moves                      // changes of a client's active connection
	Dropped                    // by a door's full queues
	LinkLosses                 // packets that the thin link has lost
	Started                    // workers that have got their first lease
	Releases                   // of recalled leases
	Suspensions                // of healthy workers' sessions
	LostLeases                 // of healthy workers
	Expiries                   // of any sessions, which a worker may learn of much later
	Elections                  // and handovers
	ServerCPU                  // in nanoseconds, with their own doors
	GatewayCPU
	counters
)

var counterNames = [ServerCPU]string{"offered", "confirmed", "shed", "packets", "appends", "renewals", "probes", "doubts", "path probes",
	"openings", "dials", "handshakes", "moves", "dropped", "link losses", "started", "released", "suspended", "lost", "expired", "elections"}

// A Span is what happened in some seconds.
type Span struct {
	Seconds int
	Counts  [counters]int
	// Waits has, for each event that was confirmed, the time since its batch fell due.
	Waits record.Histogram
}

// Rate returns a count for each second.
func (s Span) Rate(c Counter) float64 { return float64(s.Counts[c]) / float64(max(s.Seconds, 1)) }

// A Report is the outcome of a run. Times count from the first step.
type Report struct {
	BySecond []*Span
	// UpAfter is when the last worker got its first lease. It is 0 if one never did, and negative if that was before the first step.
	UpAfter time.Duration
	// Takeovers has the time from each worker's death or pause until another held its shard, and Orphans counts those that none did.
	// Fenced counts the paused workers that have learned of their loss.
	Takeovers       []time.Duration
	Orphans, Fenced int
	// These are about the events that still waited at the end.
	Unanswered        int
	LongestUnanswered time.Duration
	// Violations has the first of the broken promises, and of the failures of nodes.
	Violations []string
	// Story has the faults, the elections and the servers' warnings.
	Story string
	// Digest differs between two runs unless they were the same, event for event.
	Digest uint64
}

// Between sums up the seconds from one to just before another, as far as the run came.
func (r *Report) Between(from, to int) (sum Span) {
	for _, s := range r.BySecond[min(from, len(r.BySecond)):min(to, len(r.BySecond))] {
		sum.Seconds++
		sum.Waits.Merge(&s.Waits)
		for c, n := range s.Counts {
			sum.Counts[c] += n
		}
	}
	return sum
}

// All sums up the run.
func (r *Report) All() Span { return r.Between(0, len(r.BySecond)) }

// LongestWait includes the events that were never answered.
func (r *Report) LongestWait() time.Duration { return max(r.All().Waits.Max, r.LongestUnanswered) }

// Summary describes the run in one line.
func (r *Report) Summary() string {
	all := r.All()
	text := fmt.Sprintf("confirmed %.0f of %.0f a second, p50 %s ms, p99 %s, longest %s, %.0f packets a second, %d dials, %d suspended, %d lost, %d expired, %d elections",
		all.Rate(Confirmed), all.Rate(Offered), ms(all.Waits.Quantile(0.5)), ms(all.Waits.Quantile(0.99)), ms(r.LongestWait()), all.Rate(Packets),
		all.Counts[Dials], all.Counts[Suspensions], all.Counts[LostLeases], all.Counts[Expiries], all.Counts[Elections])
	if r.UpAfter == 0 {
		text += ", not all workers up"
	} else if r.UpAfter > 0 {
		text += fmt.Sprintf(", up after %.1f s", r.UpAfter.Seconds())
	}
	if r.Orphans > 0 {
		text += fmt.Sprintf(", %d shards not taken over", r.Orphans)
	} else if len(r.Takeovers) > 0 {
		text += fmt.Sprintf(", taken over within %.1f s", slices.Max(r.Takeovers).Seconds())
	}
	for _, v := range r.Violations {
		text += "\nBROKEN: " + v
	}
	return text
}

func ms(d time.Duration) string { return fmt.Sprintf("%.0f", d.Seconds()*1000) }

// WriteTable writes a row for each so many seconds. Its counts are for one second, except for those from "started" on, which are sums.
func (r *Report) WriteTable(to io.Writer, seconds int) error {
	w := tabwriter.NewWriter(to, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(w, "second\tp50 ms\tp99 ms\tmax ms\tservers\tgateways\t")
	for _, name := range counterNames {
		fmt.Fprint(w, name, "\t")
	}
	for from := 0; from < len(r.BySecond); from += seconds {
		s := r.Between(from, from+seconds)
		fmt.Fprintf(w, "\n%d\t%s\t%s\t%s\t%.2f\t%.2f\t", from, ms(s.Waits.Quantile(0.5)), ms(s.Waits.Quantile(0.99)), ms(s.Waits.Max),
			s.Rate(ServerCPU)/1e9, s.Rate(GatewayCPU)/1e9)
		for c := range Started {
			fmt.Fprintf(w, "%.0f\t", s.Rate(c))
		}
		for c := Started; c < ServerCPU; c++ {
			fmt.Fprintf(w, "%d\t", s.Counts[c])
		}
	}
	fmt.Fprintln(w)
	return w.Flush()
}
