package locator

import (
	"cmp"
	"slices"
	"sort"

	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// view matches some locators with one list of runs. It never changes.
type view struct {
	runs catalog.Runs
	// used are the locators that cover any of the runs, the latest first. Each run counts for the first that covers it.
	used []usedLocator
	// covered are the stretches of runs that have a locator and no hole, in order.
	covered []stretch
	// marked are those of them that have any marks.
	marked []markedRun
	// known has, by position, what a locator says of each run, or nil. It is empty if there is no locator.
	known []*Run
}

type usedLocator struct {
	*Locator
	// at has the position in the view of each of its runs that counts for it, and -1 for any other. So many count.
	at    []int32
	count int
}

// stretch has the positions from first up to, not including, end.
type stretch struct{ first, end int }

type markedRun struct {
	at    int
	marks marks
}

func newView(locators []*Locator, runs catalog.Runs) *view {
	v := &view{runs: runs}
	if len(locators) == 0 {
		return v
	}
	all := make([]usedLocator, len(locators))
	for i, l := range locators {
		all[i] = match(l, runs)
	}
	slices.SortFunc(all, func(a, b usedLocator) int {
		return cmp.Or(cmp.Compare(b.generation, a.generation), cmp.Compare(a.ID, b.ID))
	})
	v.known = make([]*Run, len(runs))
	for _, u := range all {
		for i, at := range u.at {
			if at < 0 {
				continue
			} else if v.known[at] != nil {
				u.at[i], u.count = -1, u.count-1
			} else if v.known[at] = &u.runs[i]; u.runs[i].marks != 0 {
				v.marked = append(v.marked, markedRun{int(at), u.runs[i].marks})
			}
		}
		if u.count > 0 {
			v.used = append(v.used, u)
		}
	}
	slices.SortFunc(v.marked, func(a, b markedRun) int { return cmp.Compare(a.at, b.at) })
	for at, r := range v.known {
		if n := len(v.covered) - 1; r != nil && n >= 0 && v.covered[n].end == at && runs[at-1].Through == runs[at].After {
			v.covered[n].end++
		} else if r != nil {
			v.covered = append(v.covered, stretch{at, at + 1})
		}
	}
	return v
}

func match(l *Locator, runs catalog.Runs) usedLocator {
	u := usedLocator{Locator: l, at: make([]int32, len(l.runs))}
	at := 0
	for i := range l.runs {
		r := &l.runs[i]
		if at < len(runs) && runs[at].Through <= r.After {
			at = len(runs) - len(runs[at:].From(r.After))
		}
		if u.at[i] = -1; at < len(runs) && runs[at].Info == r.Info {
			u.at[i], u.count, at = int32(at), u.count+1, at+1
		}
	}
	return u
}

// within returns the positions of the runs that reach into the log indexes above after, through through.
func (v *view) within(after, through uint64) stretch {
	first := len(v.runs) - len(v.runs.From(after))
	return stretch{first, first + len(v.runs.Overlap(after, through))}
}

// coveredFrom returns the covered stretches that end after a position.
func (v *view) coveredFrom(at int) []stretch {
	return v.covered[sort.Search(len(v.covered), func(i int) bool { return v.covered[i].end > at }):]
}

// uncovered yields the positions in a stretch that have no locator.
func (v *view) uncovered(in stretch) func(yield func(int) bool) {
	return func(yield func(int) bool) {
		for at, covered := in.first, v.coveredFrom(in.first); at < in.end; {
			if len(covered) > 0 && covered[0].first <= at {
				at, covered = covered[0].end, covered[1:]
			} else if at++; !yield(at - 1) {
				return
			}
		}
	}
}

// unbroken returns the start of a stretch up to its first hole. That has at most so many runs without a locator.
func (v *view) unbroken(in stretch, most int) stretch {
	at := in.first
	for covered := v.coveredFrom(at); at < in.end && most > 0 && (at == in.first || v.runs[at-1].Through == v.runs[at].After); {
		if len(covered) > 0 && covered[0].first <= at {
			at, covered = covered[0].end, covered[1:]
		} else {
			at, most = at+1, most-1
		}
	}
	return stretch{in.first, min(at, in.end)}
}
