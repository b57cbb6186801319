package check

import (
	"cmp"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

const (
	// loadSpan is the time over which a worker's load is counted. The timed part is cut into whole spans.
	loadSpan = 5 * time.Second
	// A pool gets settleTime to deal anew, from the start of the traffic, from each move of the hot shards, and from each restart of workers.
	settleTime = 30 * time.Second
	// A shard that alone has more than aloneTimesMean times a worker's mean load cannot be evened out.
	aloneTimesMean = 1.5
)

// workerLoad counts the events that fell due in one span and that one worker stored.
type workerLoad struct {
	events, ofBusiestLease uint32
}

// loads has each span's load, by worker.
type loads map[uint32][]workerLoad

// leaseLoad adds one lease's events, in their order, to its worker's load.
type leaseLoad struct {
	spans  []workerLoad
	span   int
	events uint32 // in span
}

func (t *tally) loadOf(l *lease) leaseLoad {
	if t.loads[l.worker] == nil {
		t.loads[l.worker] = make([]workerLoad, t.Scenario.Duration.Duration/loadSpan)
	}
	return leaseLoad{spans: t.loads[l.worker]}
}

// add takes the time at which an event was due, in the timed part.
func (l *leaseLoad) add(due time.Duration) {
	span := int(due / loadSpan)
	if span >= len(l.spans) {
		return
	}
	if span != l.span {
		l.span, l.events = span, 0
	}
	l.events++
	w := &l.spans[span]
	w.events, w.ofBusiestLease = w.events+1, max(w.ofBusiestLease, l.events)
}

// merge joins the loads of a worker that was started again.
func (ls loads) merge(other loads) {
	for worker, spans := range other {
		for i, w := range ls[worker] {
			spans[i] = workerLoad{spans[i].events + w.events, max(spans[i].ofBusiestLease, w.ofBusiestLease)}
		}
		ls[worker] = spans
	}
}

// fillBalance needs the report's timeline.
func (t *tally) fillBalance(r *report.Report) {
	s, b := t.Scenario, &r.Balance
	b.MovedPercent, b.MostMoves = 100*float64(t.moved)/float64(s.Fleet.Shards), t.mostMoves
	for span := range int(s.Duration.Duration / loadSpan) {
		busiest, beside := t.loads.busiest(span, s.Fleet.Workers)
		start := time.Duration(span) * loadSpan
		for second := start / time.Second; second < (start+loadSpan)/time.Second; second++ {
			r.Timeline[second].BusiestTimesMean = busiest
		}
		changed := -s.Warmup.Duration // the last time before the span's end
		if every := s.Traffic.HotMovesEvery.Duration; every > 0 && every < start+loadSpan {
			changed = (start + loadSpan - 1).Truncate(every)
		}
		for _, f := range t.Faults {
			if began := t.Epoch.Add(s.Warmup.Duration); f.Ends && f.Start.Sub(began) < start+loadSpan {
				changed = max(changed, cmp.Or(f.End, f.Start).Sub(began))
			}
		}
		if start >= changed+settleTime {
			b.BusiestTimesMean, b.BesideHotTimesMean = max(b.BusiestTimesMean, busiest), max(b.BesideHotTimesMean, beside)
		}
	}
}

// busiest returns two multiples of the mean: the greatest load of a worker that has no shard which is too hot to even
// out, and the most that any of the others carries beside that shard.
func (ls loads) busiest(span, workers int) (busiest, beside float64) {
	var mean float64
	for _, spans := range ls {
		mean += float64(spans[span].events) / float64(workers)
	}
	for _, spans := range ls {
		switch w := spans[span]; {
		case float64(w.ofBusiestLease) > aloneTimesMean*mean:
			beside = max(beside, float64(w.events-w.ofBusiestLease)/mean)
		case w.events > 0:
			busiest = max(busiest, float64(w.events)/mean)
		}
	}
	return math.Round(1000*busiest) / 1000, math.Round(1000*beside) / 1000
}
