package fleet

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/sys/prefetch"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

const (
	// samplesPerLease is how often in a lease's duration each worker is asked. The drift margin
	// is a tenth of it.
	samplesPerLease = 50
	// nearSamplesPerLease is the same for a worker whose deadline is near.
	nearSamplesPerLease = 2000
	// recordsPerLease is how often in that time a sample is recorded while nothing changes.
	recordsPerLease = 4
	// A client's memory settles within so many looks at its deadline, and is then looked for as seldom.
	footprintEvery = 4
)

// sampler finds out until when each worker's Held() is true. It asks the workers in turn, and asks
// one whose deadline is near far more often.
type sampler struct {
	record  *record.Writer
	lease   time.Duration
	watches []watch
	turn    int
	due     record.Time // of the watch whose turn it is
	asked   []*watch    // during sample
	near    []*watch
	nearDue record.Time
}

type watch struct {
	worker   *worker
	holding  *holding    // that was last seen held
	seen     record.Time // just before that; 0 once it is recorded
	recorded record.Time
	near     bool
	looks    record.Time // when to look at its deadline again
	looked   int
}

func newSampler(m *machine) sampler {
	s := sampler{record: m.record, lease: m.Scenario.Fleet.Lease.Duration}
	for _, w := range m.workers {
		s.watches = append(s.watches, watch{worker: w})
	}
	return s
}

// sample takes the samples that are due. The time is from before the call.
func (s *sampler) sample(now record.Time) {
	if now >= s.nearDue {
		s.nearDue = now.Add(s.lease / nearSamplesPerLease)
		s.near = slices.DeleteFunc(s.near, func(w *watch) bool {
			w.near = s.ask(w, now)
			return !w.near
		})
	}
	period := s.lease / samplesPerLease
	step := max(period/time.Duration(len(s.watches)), 1)
	for s.due = max(s.due, now.Add(-period)); s.due < now; s.due = s.due.Add(step) {
		w := &s.watches[s.turn]
		prefetch.Of(w.worker).Fetch()
		prefetch.Of(w.holding).Fetch()
		s.asked, s.turn = append(s.asked, w), (s.turn+1)%len(s.watches)
	}
	for _, w := range s.asked {
		if w.holding != nil {
			prefetch.Of(w.holding.lease).Fetch()
		}
	}
	inTurn(len(s.asked), func(i int) *connection { return s.asked[i].worker.conn }, func(i int) {
		if w := s.asked[i]; !w.near && s.ask(w, now) {
			w.near = true
			s.near = append(s.near, w)
		}
	})
	s.asked = s.asked[:0]
}

// pause returns the longest time that may pass before the next call of sample.
func (s *sampler) pause() time.Duration {
	if len(s.near) > 0 {
		return s.lease / nearSamplesPerLease
	}
	return s.lease / samplesPerLease
}

// ask takes one sample, and says whether the lease could run out before its next turn.
func (s *sampler) ask(w *watch, now record.Time) (near bool) {
	h := w.worker.watched.Load()
	held := h != nil && h.lease.Held()
	if w.seen != 0 && (!held || h != w.holding || now.Sub(w.recorded) > s.lease/recordsPerLease) {
		s.record.Held(record.Now(), w.holding.id, w.seen)
		w.seen, w.recorded = 0, now
	}
	if !held {
		return false
	}
	w.holding, w.seen = h, now
	if now >= w.looks {
		if w.looked++; w.looked <= footprintEvery || w.looked%footprintEvery == 0 {
			w.worker.findFootprint()
		}
		spare := h.lease.Remaining() - 2*s.lease/samplesPerLease
		if spare <= 0 {
			w.looks = now.Add(s.lease / samplesPerLease)
		} else {
			w.looks = now.Add(spare / 2) // the worker's clock may run fast
		}
		return spare <= 0
	}
	return w.near
}
