package locator

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// A lookup that can do without the archive waits this long for a locator, or for the list of them.
const patience = 2 * time.Second

// Candidate is a run that may have what is sought.
type Candidate struct {
	// At is its position among the runs that the caller gave.
	At int
	// Located is nil unless Entries say where in the run that is. Neither may be changed.
	Located *Run
	Entries []Entry
}

// Through returns a log index after which no run has a locator.
func (k *Keeper) Through() (through uint64) {
	for _, l := range k.known() {
		through = max(through, l.runs[len(l.runs)-1].Through)
	}
	return through
}

// Backlog returns the same, and whether more of some archived runs lie after it than one new locator takes.
func (k *Keeper) Backlog(archived catalog.Runs) (through uint64, behind bool) {
	through = k.Through()
	return through, len(archived.From(through)) > widestLeaf*k.cfg.LeafRuns
}

// Subject returns, in order, the runs above a log index in which a feed of a subject must look, up to so many. No other run
// concerns it through the index reach, nor is any missing. With trims, runs with trimmed events are among them, as those with lost ones always are.
func (k *Keeper) Subject(ctx context.Context, runs catalog.Runs, subject string, trims bool, after, through uint64, most int) (_ []Candidate, reach uint64, _ error) {
	wanted := hasLost
	if trims {
		wanted |= hasTrimmed
	}
	v, answers, err := k.ask(ctx, runs, subjects, subjectKey([]byte(subject)), after, through)
	in := v.unbroken(v.within(after, through), most)
	if err != nil || in.first == in.end || runs[in.first].After > after {
		return nil, after, err
	}
	found := v.candidates(answers, in, wanted, most+1)
	if reach = runs[in.end-1].Through; len(found) > most {
		found, reach = found[:most], runs[found[most].At].After
	}
	return found, min(reach, through), nil
}

// Before returns how far the runs go on from a log index, with no hole, that are known to have no stream from an id on. It asks nothing of the archive.
func (k *Keeper) Before(runs catalog.Runs, id wire.ShardID, after uint64) (reach uint64) {
	v := k.viewOf(runs)
	for at := len(runs) - len(runs.From(after)); at < len(v.known) && v.known[at] != nil && v.known[at].shards <= id && runs[at].After <= after; at++ {
		after = runs[at].Through
	}
	return after
}

// Stream returns, in order, the runs through a log index that may have a stream's events from a number on. It ends after about so many that do.
func (k *Keeper) Stream(ctx context.Context, runs catalog.Runs, id wire.ShardID, from wire.Seq, through uint64, most int) ([]Candidate, error) {
	v, answers, err := k.ask(ctx, runs, streams, streamKey(id), catalog.Origin, through)
	if err != nil {
		return nil, err
	}
	in := v.within(catalog.Origin, through)
	for _, a := range answers {
		earlier := a.entries[:sort.Search(len(a.entries), func(i int) bool { return a.entries[i].At > uint64(from) })]
		for _, e := range slices.Backward(earlier) {
			if at := int(a.at[e.run]); at >= 0 && at < in.end {
				in.first = max(in.first, at)
				break
			}
		}
	}
	if located := v.located(answers, in, most+1); len(located) > most {
		in.end = located[most].At
	}
	return v.candidates(answers, in, 0, len(runs)), nil
}

// Ended returns, in order, the runs through a log index that may have an ended range of a stream up to a token, or a stand-in.
// It says nothing of the runs that are missing.
func (k *Keeper) Ended(ctx context.Context, runs catalog.Runs, id wire.ShardID, token wire.Token, through uint64) ([]Candidate, error) {
	v, answers, err := k.ask(ctx, runs, streams, endedKey(id), catalog.Origin, through)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(v.candidates(answers, v.within(catalog.Origin, through), hasStandIn, len(runs)), func(c Candidate) bool {
		return c.Located != nil && c.Entries[0].At > uint64(token)
	}), nil
}

// About returns, in order, the runs that may have events of a subject, among those that reach into some log indexes.
func (k *Keeper) About(ctx context.Context, runs catalog.Runs, subject string, after, through uint64) ([]Candidate, error) {
	v, answers, err := k.ask(ctx, runs, subjects, subjectKey([]byte(subject)), after, through)
	if err != nil {
		return nil, err
	}
	return v.candidates(answers, v.within(after, through), hasLost, len(runs)), nil
}

// answer is what one locator says of a key. After a failure, any of its runs may have that.
type answer struct {
	usedLocator
	entries []Entry
	err     error
}

// located returns the first so many runs of a stretch that have entries.
func (v *view) located(answers []answer, in stretch, most int) (found []Candidate) {
	for _, a := range answers {
		entries, taken := a.entries, 0
		if in.first < in.end {
			entries = entries[sort.Search(len(entries), func(i int) bool { return a.runs[entries[i].run].Through > v.runs[in.first].After }):]
		}
		for len(entries) > 0 && taken < most {
			n := 1
			for n < len(entries) && entries[n].run == entries[0].run {
				n++
			}
			if at := int(a.at[entries[0].run]); at >= in.end {
				break
			} else if at >= in.first {
				found, taken = append(found, Candidate{at, &a.runs[entries[0].run], entries[:n]}), taken+1
			}
			entries = entries[n:]
		}
	}
	slices.SortFunc(found, byPosition)
	return found[:min(len(found), most)]
}

func byPosition(a, b Candidate) int { return cmp.Compare(a.At, b.At) }

// candidates returns the first so many runs of a stretch that have entries or some marks, or of which nothing is known.
func (v *view) candidates(answers []answer, in stretch, wanted marks, most int) (found []Candidate) {
	room := most
	add := func(at int) (more bool) {
		if in.first <= at && at < in.end {
			found, room = append(found, Candidate{At: at}), room-1
		}
		return room > 0 && at < in.end
	}
	v.uncovered(in)(add)
	room = most
	for _, m := range v.marked[sort.Search(len(v.marked), func(i int) bool { return v.marked[i].at >= in.first }):] {
		if m.marks&wanted != 0 && !add(m.at) {
			break
		}
	}
	for _, a := range answers {
		room = most
		for i := 0; a.err != nil && i < len(a.at) && add(int(a.at[i])); {
			i++
		}
	}
	// Of two for the same run, the one without entries stays.
	found = append(found, v.located(answers, in, most)...)
	slices.SortStableFunc(found, byPosition)
	found = slices.CompactFunc(found, func(a, b Candidate) bool { return a.At == b.At })
	return found[:min(len(found), most)]
}

// ask puts a key to all the locators that reach into some log indexes, side by side. If one is gone, it looks what has taken its place.
func (k *Keeper) ask(ctx context.Context, runs catalog.Runs, t table, key, after, through uint64) (v *view, answers []answer, err error) {
	for again := true; ; again = false {
		v, answers = k.viewOf(runs), nil
		var waiting []int
		for _, u := range v.used {
			if u.runs[0].After < through && after < u.runs[len(u.runs)-1].Through {
				entries, known := k.recent.Get(question{u.ID, t, key})
				if answers = append(answers, answer{usedLocator: u, entries: entries}); !known {
					waiting = append(waiting, len(answers)-1)
				}
			}
		}
		if len(waiting) == 0 {
			return v, answers, nil
		}
		gone := false
		err := turns.Aside(ctx, func() error {
			var asking sync.WaitGroup
			for _, i := range waiting {
				asking.Go(func() {
					answers[i].entries, answers[i].err = k.askOne(turns.Without(ctx), v, answers[i].usedLocator, t, key)
				})
			}
			asking.Wait()
			if gone = again && slices.ContainsFunc(answers, func(a answer) bool { return errors.Is(a.err, fs.ErrNotExist) }); gone {
				k.awaitListing(ctx)
			}
			return ctx.Err()
		})
		if err != nil || !gone {
			return v, answers, err
		}
	}
}

type question struct {
	ID
	table
	key uint64
}

func (k *Keeper) askOne(ctx context.Context, v *view, u usedLocator, t table, key uint64) ([]Entry, error) {
	// The node keeps the newest indexes, so it has all of this locator's if it has the oldest.
	oldest := v.runs[u.at[slices.IndexFunc(u.at, func(at int32) bool { return at >= 0 })]]
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	defer k.cfg.Clock.AfterFunc(patience, func() {
		if k.cfg.Set.HasIndex(oldest) {
			cancel()
		}
	}).Stop()
	open := func(name string) io.ReaderAt { return k.cfg.Store.Open(asking, name) }
	entries, overflowed, err := u.find(t, key, open)
	if errors.Is(err, ErrDamaged) { // the bytes may have been spoiled only on their way here
		entries, overflowed, err = u.find(t, key, open)
	}
	if overflowed { // a long list, which the next page needs again
		k.recent.Add(question{u.ID, t, key}, entries)
	} else if errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		k.suspect(u.Locator, t, key)
	}
	return entries, err
}

// Await waits for the first listing after a start, though not for long. Until then a lookup would open every run.
func (k *Keeper) Await(ctx context.Context, runs catalog.Runs) error {
	if k.tried.Load() || !k.mayHaveAny(runs) {
		return nil
	}
	return turns.Aside(ctx, func() error {
		k.awaitListing(ctx)
		k.tried.Store(true)
		return ctx.Err()
	})
}

func (k *Keeper) awaitListing(ctx context.Context) {
	ctx, cancel := clock.WithTimeout(ctx, k.cfg.Clock, patience)
	defer cancel()
	listed := k.listed.Wait()
	k.toList.Ring()
	select {
	case <-listed:
	case <-ctx.Done():
	}
}

func (k *Keeper) viewOf(runs catalog.Runs) *view {
	k.viewing.Lock()
	defer k.viewing.Unlock()
	if locators := k.known(); k.view == nil || !catalog.Same(k.view.runs, runs) || !slices.Equal(k.viewed, locators) {
		k.view, k.viewed = newView(locators, runs), locators
	}
	return k.view
}
