package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
)

// Nothing noted the time labels from before version 4. So the leader reads them once, in the log's order, and commits what it
// has found step by step. See controller/labels.go.

// Stretches are consecutive, and there are at most maxStretches.
type Stretches []Stretch

// Add appends the stretch that follows the last. It joins those that stay nearly in order, and past the limit
// the two that stay most nearly so.
func (all *Stretches) Add(next Stretch) {
	list := append(*all, next)
	disorder := func(i int) int64 {
		joined := list[i-1]
		joined.join(list[i])
		return joined.Disorder
	}
	at := len(list) - 1
	if len(list) > maxStretches {
		for i := 1; i < len(list); i++ {
			if disorder(i) < disorder(at) {
				at = i
			}
		}
	}
	if len(list) > maxStretches || at > 0 && disorder(at) <= labelSlack {
		list[at-1].join(list[at])
		list = slices.Delete(list, at, at+1)
	}
	*all = list
}

// Survey returns the command that commits the stretches, which must begin after the given index.
func (all *Stretches) Survey(after uint64) *pb.LabelSurvey {
	survey := &pb.LabelSurvey{After: after}
	for _, s := range *all {
		survey.Stretches = append(survey.Stretches, &pb.LabelSurvey_Stretch{Through: s.Through, Lowest: s.Lowest, Highest: s.Highest, Disorder: s.Disorder})
	}
	return survey
}

// Unsurveyed returns the part of the log from before version 4 whose labels have yet to be read: above after, through
// through. That is empty once all are known, and while the cluster has an earlier version.
func (n *logNotes) Unsurveyed() (after, through uint64) {
	through = max(n.notedFrom, 1) - 1
	if len(n.stretches) > 0 {
		through = min(through, n.stretches[0].After)
	}
	return n.Surveyed(), through
}

// Surveyed returns the index through which the labels from before version 4 are known.
func (lb *labelBook) Surveyed() uint64 {
	if len(lb.surveyed) == 0 {
		return Origin
	}
	return lb.surveyed[len(lb.surveyed)-1].Through
}

// Accounted returns the log index through which the stretches cover the label of every event that was still kept at another index.
// The survey learns nothing of an event that is freed before it gets there.
func (m *Machine) Accounted(keptAt uint64) uint64 {
	switch after, through := m.Unsurveyed(); {
	case m.notedFrom == 0 || keptAt < m.surveyedAt:
		return Origin
	case after < through:
		return after
	}
	return m.index
}

// takeSurvey refuses a step that does not follow the last, such as a late copy.
func (m *Machine) takeSurvey(survey *pb.LabelSurvey) error {
	after, end := m.Unsurveyed()
	if survey.GetAfter() != after {
		return invalid("the labels are known through log entry %d, not %d", after, survey.GetAfter())
	}
	for _, s := range survey.GetStretches() {
		if s.GetThrough() <= after || s.GetThrough() > end || min(s.GetLowest(), s.GetHighest(), s.GetDisorder()) < 0 {
			return invalid("the stretch of labels through log entry %d is malformed", s.GetThrough())
		}
		m.surveyed.Add(Stretch{After: after, Through: s.GetThrough(), Known: true, Lowest: s.GetLowest(), Highest: s.GetHighest(), Disorder: s.GetDisorder()})
		after, m.surveyedAt = s.GetThrough(), m.index
	}
	return nil
}
