package locator

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const (
	// So many locators of a size are merged. Each one that a set has costs every lookup a request, and merges cost next to nothing.
	fanIn = 4
	// A new locator takes up to so many times the least number of runs, while they have fewer bytes than this.
	widestLeaf, leafBytes = fanIn * fanIn, 64 << 30
	// A run that could not be read is left out for so many listings.
	retryListings = 20
)

// upkeep is the state of the node that leads.
type upkeep struct {
	toWork wake.Bell
	// These need Keeper.mu. erasing is set while an erasure waits, and says which runs it has found clean.
	erasing  func(run.Info) bool
	unerased error
	writing  *job

	// These belong to keepUp. needless has since when each locator has been, and unread when each run last failed to read.
	needless map[ID]clock.Instant
	unread   map[run.Info]clock.Instant
	sweptAt  clock.Instant
}

// job writes one locator: from others, or else from its runs.
type job struct {
	id     ID
	runs   []run.Info
	from   []*Locator
	cancel context.CancelFunc
}

func compareIDs(l *Locator, id ID) int { return cmp.Compare(l.ID, id) }

func (l *Locator) isAll(clean func(run.Info) bool) bool {
	return !slices.ContainsFunc(l.runs, func(r Run) bool { return !clean(r.Info) })
}

// Clean returns the locators that have nothing of any run but the clean ones, even if they are still being written. An erasure
// must see all other objects gone, and calls Erase until then. busy says that this node may yet begin to upload such an object.
func (k *Keeper) Clean(clean func(run.Info) bool) (ids map[ID]bool, busy bool) {
	ids = map[ID]bool{}
	k.mu.Lock()
	if j := k.writing; j != nil {
		if ids[j.id] = !slices.ContainsFunc(j.runs, func(r run.Info) bool { return !clean(r) }); !ids[j.id] {
			j.cancel()
			busy = true
		}
	}
	k.mu.Unlock()
	for _, l := range k.known() {
		ids[l.ID] = l.isAll(clean)
	}
	return ids, busy
}

// Erase has the other locators written again without the runs that are not clean, or else deleted. It does not wait, and returns how the last try has failed.
func (k *Keeper) Erase(clean func(run.Info) bool) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.erasing = clean
	k.toWork.Ring()
	return k.unerased
}

func (k *Keeper) keepUp(ctx context.Context) {
	for pause := time.Duration(0); k.toWork.Wait(ctx); {
		if err := k.round(ctx); err == nil || ctx.Err() != nil {
			pause = 0
		} else {
			if pause == 0 {
				k.cfg.Logger.Warn("cannot write the archive's locators, so lookups of old events may be slow", "err", err)
			}
			pause = min(max(2*pause, k.cfg.ListEvery/30), k.cfg.ListEvery)
			_ = clock.Sleep(ctx, k.cfg.Clock, pause)
		}
	}
}

// round writes one locator, and deletes what is no longer needed. Each round starts from a listing, so any may be cut short.
func (k *Keeper) round(ctx context.Context) error {
	k.mu.Lock()
	clean := k.erasing
	k.erasing = nil
	k.mu.Unlock()
	leads := k.cfg.Set.Leads()
	runs := k.cfg.Set.Runs()
	if clean == nil && (!leads || !k.mayHaveAny(runs)) {
		return nil
	}
	now := k.cfg.Clock.Now()
	maps.DeleteFunc(k.unread, func(_ run.Info, at clock.Instant) bool { return now.Sub(at).Abs() > retryListings*k.cfg.ListEvery })
	if clean == nil && now.Sub(k.sweptAt).Abs() < k.cfg.ListEvery && k.plan(k.viewOf(runs), nil) == nil {
		return nil
	}
	found, err := k.list(ctx)
	if clean != nil {
		if err == nil {
			err = k.erase(ctx, k.viewOf(runs), found, clean)
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		k.unerased = err
		return nil // the erasure reports it, and asks again
	} else if err != nil {
		return err
	}
	v := k.viewOf(runs)
	err, k.sweptAt = k.sweep(ctx, v, found, now), now
	if j := k.plan(v, found.left); j != nil {
		if failed := k.write(ctx, j); failed != nil {
			return failed
		}
		k.toWork.Ring()
	}
	return err
}

// plan returns what is most worth writing, or nil.
func (k *Keeper) plan(v *view, left map[ID]bool) *job {
	bySize := map[int][]usedLocator{}
	for _, u := range slices.SortedFunc(slices.Values(v.used), func(a, b usedLocator) int { return cmp.Compare(a.runs[0].After, b.runs[0].After) }) {
		size := 0
		for runs := u.count / k.cfg.LeafRuns; runs >= fanIn; runs /= fanIn {
			size++
		}
		// One that an erasure may concern is left as it is until then.
		if slices.ContainsFunc(u.at, func(at int32) bool { return at >= 0 && !k.cfg.Set.MayIndex(v.runs[at].Info) }) {
			continue
		} else if left[u.ID] || u.count <= len(u.runs)/2 {
			return v.jobOf(u)
		} else if bySize[size] = append(bySize[size], u); len(bySize[size]) == fanIn {
			return v.jobOf(bySize[size]...)
		}
	}
	j, bytes := new(job), int64(0)
	for at := range v.uncovered(stretch{0, len(v.runs)}) {
		r := v.runs[at]
		if _, unread := k.unread[r.Info]; unread || !isWorthIndexing(r) || !k.cfg.Set.MayIndex(r.Info) {
			continue
		}
		if j.runs, bytes = append(j.runs, r.Info), bytes+r.Bytes; len(j.runs) == widestLeaf*k.cfg.LeafRuns || len(j.runs) >= k.cfg.LeafRuns && bytes >= leafBytes {
			break
		}
	}
	if len(j.runs) < k.cfg.LeafRuns {
		return nil
	}
	return j
}

// isWorthIndexing leaves out a run with no events, of which every node has all.
func isWorthIndexing(r catalog.Run) bool { return r.Archived && r.Events > 0 }

// jobOf merges the runs that count for some locators.
func (v *view) jobOf(from ...usedLocator) *job {
	j := new(job)
	for _, u := range from {
		j.from = append(j.from, u.Locator)
		for _, at := range u.at {
			if at >= 0 {
				j.runs = append(j.runs, v.runs[at].Info)
			}
		}
	}
	slices.SortFunc(j.runs, run.Compare)
	return j
}

func (k *Keeper) write(ctx context.Context, j *job) (err error) {
	ctx, j.cancel = context.WithCancel(ctx)
	defer j.cancel()
	j.id = ID(rand.Uint64()) //nolint:gosec // it need only be new
	k.setWriting(j)
	defer k.setWriting(nil)
	if slices.ContainsFunc(j.runs, func(r run.Info) bool { return !k.cfg.Set.MayIndex(r) }) {
		return errors.New("an erasure has begun") // and may not have seen this job
	}
	out := Output{ID: j.id, Scratch: k.cfg.Set.Scratch, Put: k.cfg.Store.Writer(ctx, j.runs)}
	for _, known := range k.known() {
		out.Generation = max(out.Generation, known.generation+1)
	}
	var l *Locator
	if j.from == nil {
		l, err = Build(ctx, j.runs, func(r run.Info, use func(*run.Reader, io.ReaderAt) error) error { return k.cfg.Set.Read(ctx, r, use) }, out)
	} else {
		keep := func(r run.Info) bool { _, found := slices.BinarySearchFunc(j.runs, r, run.Compare); return found }
		l, err = Merge(ctx, j.from, keep, func(name string) io.ReaderAt { return k.cfg.Store.Open(ctx, name) }, out)
	}
	if failed, ok := errors.AsType[runError](err); ok {
		k.unread[failed.Info] = k.cfg.Clock.Now()
	} else if failed, ok := errors.AsType[sourceError](err); ok && j.from != nil {
		k.dropIfDamaged(ctx, failed.Locator, failed)
	} else if err == nil {
		k.change(func(all []*Locator) []*Locator {
			return append(slices.DeleteFunc(all, func(o *Locator) bool { return o.ID == l.ID }), l)
		})
	}
	return err
}

func (k *Keeper) setWriting(j *job) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.writing = j
}

// sweep deletes the locators that no run counts for, and the leftovers of broken ones, once the other nodes have had time to stop reading them.
func (k *Keeper) sweep(ctx context.Context, v *view, found listing, now clock.Instant) (failure error) {
	maps.DeleteFunc(found.names, func(id ID, _ []string) bool {
		return found.newer[id] || slices.ContainsFunc(v.used, func(u usedLocator) bool { return u.ID == id })
	})
	maps.DeleteFunc(k.needless, func(id ID, _ clock.Instant) bool { return found.names[id] == nil })
	for id, names := range found.names {
		if since, seen := k.needless[id]; !seen {
			k.needless[id] = now
		} else if now.Sub(since).Abs() >= 2*k.cfg.ListEvery && failure == nil {
			failure = k.deleteAll(ctx, id, names)
		}
	}
	return failure
}

// deleteAll begins with the head, so that no locator is ever left without a part.
func (k *Keeper) deleteAll(ctx context.Context, id ID, names []string) (err error) {
	if l := k.byID(id); l != nil {
		err = k.deleteHead(ctx, l)
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = k.cfg.Store.Delete(ctx, names[i])
	}
	return err
}

// erase never waits for room or for an upload: a locator that cannot be written again is deleted all the same, and its runs get a new one later.
func (k *Keeper) erase(ctx context.Context, v *view, found listing, clean func(run.Info) bool) (failure error) {
	for id, names := range found.names {
		l := k.byID(id)
		if l != nil && l.isAll(clean) {
			continue
		}
		if i := slices.IndexFunc(v.used, func(u usedLocator) bool { return u.ID == id }); i >= 0 {
			j := v.jobOf(v.used[i])
			if j.runs = slices.DeleteFunc(j.runs, func(r run.Info) bool { return !clean(r) }); len(j.runs) > 0 {
				_ = k.write(ctx, j)
			}
		}
		failure = cmp.Or(failure, k.deleteAll(ctx, id, names))
	}
	return failure
}
