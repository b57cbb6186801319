package controller

import (
	"math/rand/v2"
	"testing"

	"github.com/driftproof/driftproof/internal/storage"
)

func TestASurveyBoundsEveryLabelAndItsDisorder(t *testing.T) {
	for _, apart := range []uint64{1, 1000} { // an index to a bucket, and several
		const start, events = 7, 20_000
		random := rand.New(rand.NewPCG(1, apart))
		all, index, label := make([]storage.Event, events), uint64(start), int64(1e12)
		for i := range all {
			if index, label = index+1+random.Uint64N(apart)*uint64(i%2), label+random.Int64N(50)-10; i%30 == 0 {
				label += random.Int64N(2e6) - 1e6
			}
			all[i] = storage.Event{Index: index, UnixMilli: label}
		}
		v := newLabelSurvey(start, index)
		for _, i := range random.Perm(events) {
			v.Event(0, all[i])
		}
		for _, s := range v.summary(start, index).GetStretches() {
			for highest := int64(0); len(all) > 0 && all[0].Index <= s.GetThrough(); all = all[1:] {
				e := all[0]
				if highest = max(highest, e.UnixMilli); e.UnixMilli < s.GetLowest() || highest > s.GetHighest() || highest-e.UnixMilli > s.GetDisorder() {
					t.Fatalf("the label %d at index %d, after %d, is outside %v", e.UnixMilli, e.Index, highest, s)
				}
			}
		}
		if len(all) > 0 {
			t.Errorf("%d events are in no stretch", len(all))
		}
	}
}
