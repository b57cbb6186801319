package storage

import (
	"cmp"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The index of an archived run may be only in its object. So a round looks at a bounded number of those runs, however many there are.

// archivedToEstimate returns the archived runs with events that a round looks at: the oldest, where retention works, those that were
// due, and some others by turns. Once there are many, it takes only one of those others that has yet to be sampled.
func (r round) archivedToEstimate(settled catalog.Runs) catalog.Runs {
	if !r.Lead {
		return nil
	}
	known := &r.estimates
	take := func(runs catalog.Runs, endsAt func(catalog.Run) bool) (taken, rest catalog.Runs) {
		for ; len(runs) > 0 && len(taken) < oldestPerRound && (len(taken) == 0 || !endsAt(taken[len(taken)-1])); runs = runs[1:] {
			if runs[0].Archived && runs[0].Events > 0 {
				taken = append(taken, runs[0])
			}
		}
		return taken, runs
	}
	oldest, others := take(settled, func(catalog.Run) bool { return false })
	next, rest := take(others.From(known.swept), func(in catalog.Run) bool { return len(others) > manyRuns && known.byRun[in.Info] == nil })
	if known.swept = 0; len(next) > 0 && len(rest) > 0 {
		known.swept = rest[0].After
	}
	return among(settled, oldest, next, known.due)
}

// manyRuns are more than those that are sampled as soon as their turn comes.
const manyRuns = 1024

// among returns, in order, those of a node's runs that are in any of some lists.
func among(own catalog.Runs, lists ...catalog.Runs) catalog.Runs {
	found := slices.DeleteFunc(slices.Concat(lists...), func(in catalog.Run) bool { r, _ := own.Next(in.After); return r != in })
	slices.SortFunc(found, func(a, b catalog.Run) int { return run.Compare(a.Info, b.Info) })
	return slices.Compact(found)
}

// expireGroups replaces each group of archived runs that keep no event by one run of marks, and returns the runs that are still due.
// That takes one small upload and one log entry for the group, where its runs would take one each, and then a merge.
func (r round) expireGroups(due catalog.Runs, began clock.Instant) (rest catalog.Runs, failure error) {
	expired := func(in catalog.Run) bool {
		e := r.estimates.byRun[in.Info]
		return in.Archived && (in.Events == 0 || slices.Contains(due, in) && e.dead == len(e.sample))
	}
	if !slices.ContainsFunc(due, expired) {
		return due, nil
	}
	rest = slices.Clone(due)
	trims := sync.OnceValue(r.copyTrims) // or else trims that are held back meanwhile would have it copy every event
	for group := range r.groups(r.settled()) {
		if len(due.Overlap(group[0].After, group[len(group)-1].Through)) == 0 || slices.ContainsFunc(group, func(in catalog.Run) bool { return !expired(in) }) {
			continue
		}
		done := r.cfg.Clock.Now().Sub(began) >= roundLasts // the next round sees to it
		if !done && trims() != nil {
			failure = cmp.Or(failure, r.visit(func() (err error) {
				done, err = r.expireGroup(group, trims())
				return err
			}, group...))
		}
		if done {
			rest = slices.DeleteFunc(rest, func(in catalog.Run) bool { return slices.Contains(group, in) })
		}
	}
	return rest, failure
}

// expireGroup leaves the runs to be rewritten one by one if any keeps an event, or if room is short.
func (r round) expireGroup(group catalog.Runs, trims *trimmedStreams) (done bool, _ error) {
	var marks int64
	for _, in := range group {
		keeps := true
		if err := r.withIndex(r.ctx, in, func(h *catalog.Handle) (err error) {
			marks += in.Bytes - h.IndexOffset()
			keeps, err = h.KeepsAny(trims.first)
			return err
		}); err != nil || keeps {
			return false, err
		}
	}
	c := r.claim(group)
	if c == nil {
		return false, nil
	}
	defer r.release(c)
	r.reserve(c, marks) // or else other jobs would leave room for all of its events
	if !r.hasRoomBeside(c, marks+mergeReserve) {
		return false, nil
	}
	_, err := r.rewrite(r.ctx, group, group[0].Level+1, trims.first)
	return err == nil, err
}
