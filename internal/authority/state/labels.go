package state

import (
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/varint"
)

// An event's time label is its leader's wall clock, so labels can go back, and a search for a time cannot simply bisect
// them. From version 4 on, the state splits the log into stretches in which they nearly rise, and notes how nearly.

const (
	// A label that lies more than labelSlack milliseconds below an earlier one of its stretch begins another stretch.
	labelSlack = 1000
	// Past maxStretches, the two oldest are joined.
	maxStretches = 256
)

// Stretch describes the time labels of the events in the log above After, through Through.
type Stretch struct {
	After, Through uint64
	// Known is false for the log from before version 4 that has yet to be surveyed, whose labels may be in any order. It then has none of the rest.
	Known           bool
	Lowest, Highest int64
	// Disorder is the most by which a label lies below an earlier one of the stretch.
	Disorder int64
}

// labelBook has consecutive stretches from the first append of version 4 on, and those that have been surveyed from the origin on.
type labelBook struct {
	stretches, surveyed Stretches
	surveyedAt          uint64 // the log index of the survey's latest step
}

func (lb *labelBook) noteLabel(index uint64, label int64) {
	label = max(label, 0) // no search is for an earlier time
	n := len(lb.stretches)
	if n > 0 && lb.stretches[n-1].Highest-label <= labelSlack {
		lb.stretches[n-1].join(Stretch{Through: index, Lowest: label, Highest: label})
		return
	}
	after := index - 1
	if n > 0 {
		after = lb.stretches[n-1].Through
	}
	if n == maxStretches {
		lb.stretches[0].join(lb.stretches[1])
		lb.stretches = slices.Delete(lb.stretches, 1, 2)
	}
	lb.stretches = append(lb.stretches, Stretch{After: after, Through: index, Known: true, Lowest: label, Highest: label})
}

func (s *Stretch) join(next Stretch) {
	s.Through, s.Disorder = next.Through, max(s.Disorder, next.Disorder, s.Highest-next.Lowest)
	s.Lowest, s.Highest = min(s.Lowest, next.Lowest), max(s.Highest, next.Highest)
}

// StretchesFrom returns, in order, the stretches of the log that may have an event with a time label or a later one.
// One that is not Known has what is yet to be surveyed. Even if it is empty, it is there unless a later one follows, since
// events that were gone before the survey may have been late enough.
func (m *Machine) StretchesFrom(unixMilli int64) []Stretch {
	from := func(all Stretches) []Stretch {
		return slices.DeleteFunc(slices.Clone(all), func(s Stretch) bool { return s.Highest < unixMilli })
	}
	found, noted, unknown := from(m.surveyed), from(m.stretches), Stretch{After: m.Surveyed(), Through: m.index}
	if len(m.stretches) > 0 {
		unknown.Through = m.stretches[0].After
	}
	if after, through := m.Unsurveyed(); after < through || len(noted) == 0 && unknown.Through > Origin {
		found = append(found, unknown)
	}
	return append(found, noted...)
}

// HighestLabel returns the highest time label since the labels last went back, if the state has noted any.
func (lb *labelBook) HighestLabel() (unixMilli int64, ok bool) {
	if len(lb.stretches) == 0 {
		return 0, false
	}
	return lb.stretches[len(lb.stretches)-1].Highest, true
}

func (lb *labelBook) appendLabels(b []byte) []byte {
	for _, all := range []Stretches{lb.stretches, lb.surveyed} {
		b = varint.Append(b, uint64(len(all)))
		for _, s := range all {
			b = varint.Append(b, s.After, s.Through, uint64(s.Lowest), uint64(s.Highest), uint64(s.Disorder))
		}
	}
	return varint.Append(b, lb.surveyedAt)
}

func (ld *loader) readLabels() {
	d := ld.from
	milli := func() int64 { return int64(d.upTo(math.MaxInt64)) }
	for _, all := range []*Stretches{&ld.stretches, &ld.surveyed} {
		for range d.upTo(maxStretches) {
			*all = append(*all, Stretch{After: d.upTo(ld.index), Through: d.upTo(ld.index), Known: true, Lowest: milli(), Highest: milli(), Disorder: milli()})
		}
	}
	ld.surveyedAt = d.upTo(ld.index)
}
