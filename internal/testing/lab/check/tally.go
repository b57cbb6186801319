package check

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

// gapStep is the resolution of the longest gap.
const gapStep = 100 * time.Microsecond

// tally is one goroutine's part of the report's figures.
//
// An event is confirmed when a worker first knows that it is stored. Mostly the answer to its append
// says so. If that answer died with its worker, or waited for it to wake, then the cursor in the next
// holder's grant says so first: that is when an at-least-once source would learn of it.
type tally struct {
	*history
	offered, confirmed, unconfirmed, byCursor int64
	grantsBefore, grantsAfter                 int64 // the epoch
	healthyLost, staleWrites                  int64
	allHeld, lastConfirmed                    record.Time
	moved, mostMoves                          int // shards, and grants of one, in the timed part
	loads                                     loads

	wait, hot, healthy, takeover record.Histogram
	seconds                      []second
	answered                     []uint64 // a bit for each gapStep of the timed part and after, set if an append was confirmed
}

type second struct {
	waits      record.Histogram // of the events confirmed in it
	grants     int64
	heldChange int64
}

func newTally(h *history) *tally {
	return &tally{
		history:  h,
		loads:    loads{},
		seconds:  make([]second, (h.Scenario.Duration.Duration+time.Second-1)/time.Second),
		answered: make([]uint64, max(h.end.Sub(h.timed), h.Scenario.Duration.Duration)/gapStep/64+1),
	}
}

// second returns the second of the timed part that holds a time, or nil.
func (t *tally) second(at record.Time) *second {
	if since := at.Sub(t.timed); since >= 0 && since < t.Scenario.Duration.Duration {
		return &t.seconds[since/time.Second]
	}
	return nil
}

// ownership counts what became of one shard's leases.
func (t *tally) ownership(leases []*lease) {
	first, moves := t.end, 0
	for _, l := range leases {
		first = min(first, l.granted)
		if l.granted < t.epoch {
			t.grantsBefore++
		} else {
			t.grantsAfter++
		}
		if s := t.second(l.granted); s != nil {
			s.grants++
			moves++
		}
		until := min(l.succeeded, t.fate(l))
		if l.granted < until {
			t.changeHeld(l.granted, 1)
			t.changeHeld(until, -1)
		}
	}
	t.allHeld, t.moved, t.mostMoves = max(t.allHeld, first), t.moved+min(moves, 1), max(t.mostMoves, moves)
}

func (t *tally) changeHeld(at record.Time, by int64) {
	if s := t.second(max(at, t.timed)); s != nil {
		s.heldChange += by
	}
}

// fate counts a takeover or a healthy lease lost, if the lease's end was either. It returns when
// its worker stopped holding it, or forever.
func (t *tally) fate(l *lease) (stopped record.Time) {
	p := l.process
	stopped = forever
	if l.how != 0 {
		stopped = l.ended
	} else if silent := record.At(p.At).Add(statusGap); silent < t.end && t.endedBy(p, silent) {
		stopped = record.At(p.At)
	}
	over := min(stopped, l.succeeded)
	if over == forever || l.how == record.Released {
		return stopped
	}
	if l.how == 0 && over == stopped {
		// Its last status may be from before the fault, and on starved cores from long before.
		over = min(max(over.Add(statusGap), t.firstEnd(p)), l.succeeded)
	}
	switch cause, found := t.cause(p, over); {
	case found && cause.end < l.granted && t.revoked(l.shard, l.granted, over): // the fault had passed
	case found && l.granted < l.succeeded:
		t.takeover.Add(min(l.succeeded, t.end).Sub(cause.start))
	case found, l.how == record.ShutDown, t.hit(t.hits[p.Machine], over, over), t.revoked(l.shard, 0, over):
	default:
		t.healthyLost++
	}
	return stopped
}

// walk goes through a shard's traffic. It counts the events that no append's answer confirmed,
// and checks the cursors and the stream's end against the source.
func (t *tally) walk(shard uint32, leases []*lease, stream stream) {
	st := t.source.Stream(shard)
	var holder *lease // the latest to begin at or before st
	for ; ; t.source.Advance(&st) {
		for ; len(leases) > 0 && leases[0].next <= st.N+1; leases = leases[1:] {
			if holder = leases[0]; holder.cursor.N == st.N && holder.cursor != st.Position {
				t.violations.add("cursor: token %d of %v was granted with a cursor that no append carried", holder.token, name(shard))
			}
		}
		if st.Due == source.Never {
			break
		}
		timed := t.source.Timed(st.Due)
		if timed {
			t.offered++
		}
		switch {
		case holder != nil && st.N+1 < holder.confirmed: // answers counts it
		case holder != nil && len(leases) > 0:
			t.confirm(&st, holder.succeeded, holder, nil)
			if timed {
				t.byCursor++
			}
		case timed && len(leases) > 0: // its holder's record is missing, so its wait is not known
			t.confirmed++
		case timed:
			t.unconfirmed++
			t.addWait(&st, t.end, holder != nil && holder.steady && !t.hit(t.hits[holder.process.Machine], t.epoch.Add(st.Due), t.end))
		}
	}
	if stream.end() > st.N+1 {
		t.violations.add("promise 2: %v holds %d events, but only %d were offered", name(shard), stream.end()-1, st.N)
	}
}

// confirm counts the stream's next event as confirmed. hits are those of its lease's machine.
func (t *tally) confirm(st *source.Stream, at record.Time, l *lease, hits []window) {
	t.lastConfirmed = max(t.lastConfirmed, at)
	if st.Due == source.Preloaded || st.Due == source.Never {
		return
	}
	due := t.epoch.Add(st.Due)
	if s := t.second(at); s != nil {
		s.waits.Add(at.Sub(due))
	}
	if t.source.Timed(st.Due) {
		t.confirmed++
		t.addWait(st, at, l.steady && !t.hit(hits, due, at))
	}
}

func (t *tally) addWait(st *source.Stream, until record.Time, healthy bool) {
	wait := until.Sub(t.epoch) - st.Due
	t.wait.Add(wait)
	if t.source.IsHot(st) {
		t.hot.Add(wait)
	}
	if healthy {
		t.healthy.Add(wait)
	}
}

// answers goes through a record again, now that each lease's fate is known.
func (t *tally) answers(p *process) error {
	type place struct {
		source.Stream
		reads []read
		load  leaseLoad
	}
	hits, places := t.hits[p.Machine], make([]*place, len(p.leases))
	err := record.Scan(p.Path, record.Visitor{Answer: func(at record.Time, a record.Answer) {
		if a.Outcome == record.NotStored {
			t.staleWrites++
		}
		if a.Outcome != record.Stored || int(a.Lease) >= len(p.leases) { // a process that still runs may have added some
			return
		}
		l, st := &p.leases[a.Lease], places[a.Lease]
		if st == nil {
			st = &place{t.source.Stream(l.shard), t.reads[l.shard], t.loadOf(l)}
			st.Position, places[a.Lease] = l.cursor, st
		}
		if step := at.Sub(t.timed) / gapStep; at >= t.timed && int(step/64) < len(t.answered) {
			t.answered[step/64] |= 1 << (step % 64)
		}
		t.checkFresh(st.reads, a.First+a.Events-1, at)
		for range a.Events {
			if t.source.Timed(st.Due) {
				if st.load.add(st.Due - t.Scenario.Warmup.Duration); at > l.succeeded {
					t.byCursor++
				}
			}
			t.confirm(&st.Stream, min(at, l.succeeded), l, hits)
			t.source.Advance(&st.Stream)
		}
	}})
	if p.cut {
		return nil
	}
	return err
}

func (t *tally) merge(o *tally) {
	t.offered += o.offered
	t.confirmed += o.confirmed
	t.unconfirmed += o.unconfirmed
	t.byCursor += o.byCursor
	t.grantsBefore += o.grantsBefore
	t.grantsAfter += o.grantsAfter
	t.healthyLost += o.healthyLost
	t.staleWrites += o.staleWrites
	t.allHeld, t.lastConfirmed = max(t.allHeld, o.allHeld), max(t.lastConfirmed, o.lastConfirmed)
	t.moved, t.mostMoves = t.moved+o.moved, max(t.mostMoves, o.mostMoves)
	t.loads.merge(o.loads)
	t.wait.Merge(&o.wait)
	t.hot.Merge(&o.hot)
	t.healthy.Merge(&o.healthy)
	t.takeover.Merge(&o.takeover)
	for i := range t.seconds {
		t.seconds[i].waits.Merge(&o.seconds[i].waits)
		t.seconds[i].grants += o.seconds[i].grants
		t.seconds[i].heldChange += o.seconds[i].heldChange
	}
	for i, word := range o.answered {
		t.answered[i] |= word
	}
}

// longestGap considers each gap that begins in the timed part, to its end.
func (t *tally) longestGap() time.Duration {
	var longest, last time.Duration
	length := t.Scenario.Duration.Duration
	for i, word := range t.answered {
		for ; word != 0 && last < length; word &= word - 1 {
			at := time.Duration(i*64+bits.TrailingZeros64(word)) * gapStep
			longest, last = max(longest, at-last), at
		}
	}
	if last < length && t.unconfirmed > 0 {
		length = t.end.Sub(t.timed)
	}
	return max(longest, length-last)
}

func (t *tally) fill(r *report.Report, back *readBack) {
	r.Offered, r.Confirmed, r.Unconfirmed, r.ConfirmedByCursor = t.offered, t.confirmed, t.unconfirmed, t.byCursor
	r.Wait, r.HotWait, r.HealthyWait = waits(&t.wait), waits(&t.hot), waits(&t.healthy)
	r.GeneratorLag, r.HistoryRead = waits(&t.durations[record.GeneratorLag]), waits(&t.durations[record.HistoryRead])
	r.TailLag, r.FeedLag = waits(&t.durations[record.TailLag]), waits(&t.durations[record.FeedLag])
	r.FeedDelay = waits(&t.durations[record.FeedDelay])
	r.GroupLag, r.ErasureS = waits(&t.durations[record.GroupLag]), t.durations[record.Erasure].Max.Round(time.Millisecond).Seconds()
	r.PrefixFeed, r.SubjectRead = waits(&t.durations[record.PrefixFeed]), waits(&t.durations[record.SubjectRead])
	r.SubjectsChecked = t.durations[record.SubjectChecked].Count()
	whole, stretch := int(t.Scenario.Duration.Seconds()), stretchSeconds(t.Scenario)
	r.First, r.Last = t.stretch(0, stretch), t.stretch(whole-stretch, whole)
	r.Growth.WaitP99Times = r.Last.Wait.P99 / max(r.First.Wait.P99, millis(time.Microsecond))
	r.LongestGapMs = millis(t.longestGap())
	r.HealthyLeasesLost, r.StaleWritesRefused, r.TokensChanged = t.healthyLost, t.staleWrites, t.grantsAfter
	if !t.partial { // the pool also counts the grants that no worker lived to hear of
		r.TokensChanged = max(r.TokensChanged, back.Grants-t.grantsBefore)
	}
	r.Takeover = report.Takeovers{Count: t.takeover.Count(), P50: millis(t.takeover.Quantile(0.5)), Max: millis(t.takeover.Max)}
	r.HealthySuspended = t.suspensions.report()
	r.EventsChecked = back.Events

	r.AcquireAllS = t.start().Round(time.Millisecond).Seconds()
	r.ReadsChecked = 0
	for _, reads := range t.reads {
		r.ReadsChecked += int64(len(reads))
	}

	var held, during int64
	r.Timeline = make([]report.Second, len(t.seconds))
	for i, s := range t.seconds {
		held += s.heldChange
		during += s.waits.Count()
		lags := t.lagsIn(time.Duration(i) * time.Second)
		r.Timeline[i] = report.Second{
			Read: lags.Count(), ReadLagMs: millis(lags.Max),
			Second: i, Confirmed: s.waits.Count(), P99Ms: millis(s.waits.Quantile(0.99)), Held: held, Grants: s.grants, Faults: []string{},
		}
	}
	// Confirmations after the timed part do not count here, or an overloaded service would seem to keep up.
	r.ConfirmedPerS = math.Round(float64(during) / t.Scenario.Duration.Seconds())
	t.fillBalance(r)
}

// start is the time from the first machine's start until every shard had a holder, and every worker a shard. The first
// workers to connect take all shards, long before the last has connected. One that never gets any counts until the run's end.
// But if there are spare workers or missing records, a worker's first known grant may be a takeover, so none counts after a fault.
func (t *tally) start() time.Duration {
	began, ended, failed, fleet := t.allHeld, t.allHeld, t.firstHit(), t.Scenario.Fleet
	everyWorker := fleet.Workers <= cmp.Or(fleet.Partitions, fleet.Shards) && !t.partial
	if everyWorker {
		failed = forever
	}
	joined := map[uint32]record.Time{}
	for _, p := range t.processes {
		if p.Machine != record.Readers {
			began = min(began, record.At(p.Started))
		}
		for i := range p.leases {
			if l := &p.leases[i]; l.granted < min(failed, cmp.Or(joined[l.worker], forever)) {
				joined[l.worker] = l.granted
			}
		}
	}
	for _, at := range joined {
		ended = max(ended, at)
	}
	if everyWorker && len(joined) < fleet.Workers {
		ended = t.end
	}
	return ended.Sub(began)
}

// stretch covers the seconds from one up to another. What the processes used in them is not in the records.
func (t *tally) stretch(from, to int) report.Stretch {
	var wait, lag record.Histogram
	for i := from; i < to; i++ {
		wait.Merge(&t.seconds[i].waits)
		lag.Merge(t.lagsIn(time.Duration(i) * time.Second))
	}
	return report.Stretch{Seconds: to - from, Wait: waits(&wait), ReadLag: waits(&lag)}
}

func waits(h *record.Histogram) report.Waits {
	return report.Waits{P50: millis(h.Quantile(0.5)), P99: millis(h.Quantile(0.99)), P999: millis(h.Quantile(0.999)), Max: millis(h.Max)}
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
