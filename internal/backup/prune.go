package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Pruned says what a prune did.
type Pruned struct {
	// Backups were deleted, and Oldest is the oldest that is left.
	Backups int
	Oldest  ID
	// Bytes is how much smaller the repository has become.
	Bytes int64
}

// Prune deletes all backups but the newest so many, and frees the space of what only they needed. That includes
// every event that an erasure covered before the oldest one that stays was taken.
//
// It takes no lock. It deletes a run only if its index is no higher than that backup's, and that backup uses a wider or later
// one in its place. Every later backup prefers that one too, even one that is still being taken, and so does any other prune.
// A damaged run is the exception, for which see withoutRepaired.
func (r Repository) Prune(ctx context.Context, keep int) (all Pruned, err error) {
	for range maxRestarts {
		var p Pruned
		p, err = r.inspector().prune(ctx, keep)
		all = Pruned{Backups: all.Backups + p.Backups, Oldest: p.Oldest, Bytes: all.Bytes + p.Bytes}
		if !errors.Is(err, errSuperseded) {
			break
		}
	}
	return all, err
}

func (in *inspector) prune(ctx context.Context, keep int) (Pruned, error) {
	l, err := in.list(ctx)
	if err != nil {
		return Pruned{}, err
	} else if len(l.states) == 0 {
		return Pruned{}, errEmpty
	}
	gone := max(len(l.states)-max(keep, 1), 0)
	p := &pruning{inspector: in, Pruned: Pruned{Backups: gone, Oldest: l.states[gone].ID}}
	if len(l.states) < keep && l.oldest != p.Oldest { // an older backup may still be on its way, and would be one to keep
		return p.Pruned, nil
	}
	if p.oldest, err = in.loadState(ctx, l.states[gone]); err != nil {
		return p.Pruned, brokenKept(p.Oldest, err)
	}
	if err := p.sweep(ctx, l); err != nil {
		return p.Pruned, err
	}
	if err := p.round(ctx, p.shrink); err != nil {
		return p.Pruned, err
	}
	for range catalog.TopLevel {
		if err := p.round(ctx, p.merge); err != nil {
			return p.Pruned, err
		}
	}
	if err := p.sweepVersions(ctx); err != nil || p.oldest.Erasure <= inheritedErasure || l.clean == p.Oldest {
		return p.Pruned, err
	}
	return p.Pruned, p.putMark(ctx, p.Oldest, cleanSuffix)
}

func brokenKept(id ID, err error) error {
	return fmt.Errorf("nothing was pruned, since backup %v, which would be kept, cannot be restored: %w. Take a new backup, and keep only later ones", id, err)
}

type pruning struct {
	*inspector
	mu sync.Mutex // guards Bytes
	Pruned
	oldest *Backup
}

// round gives the runs that the oldest backup now uses to one step.
func (p *pruning) round(ctx context.Context, step func(context.Context, []object) error) error {
	l, err := p.listAgain(ctx)
	if err != nil {
		return err
	}
	objects, err := p.findRuns(ctx, l, p.Oldest, p.oldest, noRun)
	if err != nil {
		return err
	}
	return step(ctx, objects)
}

// listAgain fails if another prune has kept fewer backups. This one must then go on from there, since a run that it has
// stored may hold events that the other has removed.
func (p *pruning) listAgain(ctx context.Context) (*listing, error) {
	l, err := p.list(ctx)
	if err == nil && l.oldest.Compare(p.Oldest) > 0 {
		return nil, errSuperseded
	}
	return l, err
}

// checkKept requires that the backups that stay are sound, and returns the names that they need. It does not read a run
// that every backup in the repository needs, since damage there leaves no better one to delete.
func (p *pruning) checkKept(ctx context.Context, l *listing) (used map[string]bool, _ error) {
	used = map[string]bool{markName(p.Oldest, ""): true}
	first := l.states[0]
	doubts := func(o object) bool { return p.Backups > 0 && (!o.sameChain(first.ID) || o.Through > first.Index) }
	for _, o := range l.states[p.Backups:] {
		m, err := p.manifest(ctx, o)
		if err == nil {
			err = p.verify(ctx, o)
		}
		var runs []object
		if err == nil {
			runs, err = p.soundPaths(ctx, l, o.ID, m.Sets, doubts)
		}
		if err != nil {
			return nil, brokenKept(o.ID, err)
		}
		for _, run := range runs {
			used[run.name()] = true
		}
	}
	return used, nil
}

// stopRivalUploads ends the unfinished uploads of runs that the repository has. A slower prune's could land damaged on one that has been read as sound.
func (p *pruning) stopRivalUploads(ctx context.Context, l *listing) error {
	return p.delete(ctx, slices.DeleteFunc(slices.Clone(l.names), func(name string) bool {
		object, isNote := archive.NotedObject(name)
		return !isNote || !slices.Contains(l.names, object)
	}))
}

// sweep marks and deletes the older backups, and then the runs and unfinished uploads that no other can need.
func (p *pruning) sweep(ctx context.Context, l *listing) error {
	if err := p.stopRivalUploads(ctx, l); err != nil {
		return err
	}
	used, err := p.checkKept(ctx, l)
	if err != nil {
		return err
	}
	if err := p.Objects.Sync(); err != nil {
		return err
	}
	var states, runs []string
	for _, name := range l.names {
		o, _ := parseObject(name)
		// An unfinished upload with the oldest backup's own index may be another prune's.
		if age := o.Compare(p.Oldest); age < 0 && o.isState() {
			states = append(states, name)
		} else if !o.isState() && !used[name] && (age < 0 || age == 0 && name == o.name()) {
			runs = append(runs, name)
		}
	}
	// An older backup that is still being taken may store its state at any time, and would be left without its runs.
	// So the mark comes first, if the repository has room for it.
	if l.oldest == p.Oldest || p.putMark(ctx, p.Oldest, "") == nil {
		err = p.delete(ctx, states)
	} else {
		runs, err = p.makeRoomForMark(ctx, states, runs)
	}
	if err != nil {
		return err
	}
	if runs, err = p.withoutRepaired(ctx, runs); err != nil {
		return err
	}
	return p.delete(ctx, runs)
}

// makeRoomForMark deletes the states, and if that is not enough the runs of earlier chains. It returns the runs that are left.
//
// A backup reads its runs after it has stored its state, and this looks for states after it has deleted their runs.
// So a backup of such a chain that ends meanwhile either fails, or is deleted like the others.
func (p *pruning) makeRoomForMark(ctx context.Context, states, runs []string) (left []string, _ error) {
	if err := p.delete(ctx, states); err != nil || p.putMark(ctx, p.Oldest, "") == nil {
		return runs, err
	}
	var earlier []string
	for _, name := range runs {
		if o, _ := parseObject(name); o.Chain < p.Oldest.Chain && !o.isMark {
			earlier = append(earlier, name)
		} else {
			left = append(left, name)
		}
	}
	if err := p.Objects.Sync(); err != nil { // or a state could come back without its runs
		return nil, err
	}
	failed := p.delete(ctx, earlier)
	refused := p.putMark(ctx, p.Oldest, "")
	if refused == nil {
		return left, failed
	}
	l, err := p.list(ctx)
	if err != nil {
		return nil, err
	}
	var late []string
	for _, o := range l.states {
		if o.Chain < p.Oldest.Chain {
			late = append(late, o.name())
		}
	}
	return nil, cmp.Or(p.delete(ctx, late), failed, fmt.Errorf("the older backups are deleted, with the events of all earlier chains, "+
		"but the repository still takes no upload: %w. To free more, make room for one empty file, and prune again", refused))
}

// withoutRepaired leaves out each run that was found damaged, if another prune may store it again and then delete its
// stand-ins. One with the same oldest backup may do that at any time. One with an earlier may only until it sees this one's
// mark, so a run that is still damaged after the mark can go.
func (p *pruning) withoutRepaired(ctx context.Context, names []string) (rest []string, _ error) {
	for _, name := range names {
		if verdict, _ := p.verdicts.Load(name); verdict != nil {
			o, _ := parseObject(name)
			if o.ID == p.Oldest {
				continue
			} else if err := p.verifyAgain(ctx, o); err == nil || errors.Is(err, fs.ErrNotExist) {
				continue
			} else if !isDamage(err) {
				return nil, err
			}
		}
		rest = append(rest, name)
	}
	return rest, nil
}

func (p *pruning) delete(ctx context.Context, names []string) error {
	return each(names, runsAtOnce, func(_ int, name string) error {
		if o, _ := parseObject(name); o.name() == name {
			p.freed(o.Bytes)
		}
		return p.Objects.Delete(ctx, name) //nolint:forbidigo // the repository is not a cluster's archive
	})
}

func (p *pruning) freed(bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Bytes += bytes
}

// sweepVersions deletes what a versioned bucket keeps of the deleted objects that may have had erased events.
func (p *pruning) sweepVersions(ctx context.Context) error {
	if p.oldest.Erasure == 0 {
		return nil
	}
	return p.Objects.DeleteVersions(ctx, func(name string) bool { //nolint:forbidigo // as in delete
		o, ours := parseObject(name)
		return ours && o.Compare(ID{p.Oldest.Chain, p.Oldest.Cluster, p.oldest.Erasure}) < 0
	})
}

// shrink rewrites each run that is half trimmed, or that holds an erased event. Those that keep the least go first,
// since in a full repository they make room for the others.
func (p *pruning) shrink(ctx context.Context, objects []object) error {
	parts := make([]float64, len(objects))
	unread := each(objects, runsAtOnce, func(i int, o object) (err error) {
		parts[i], err = p.duePart(ctx, o)
		return err
	})
	var due []int
	for i, part := range parts {
		if part > 0 {
			due = append(due, i)
		}
	}
	slices.SortStableFunc(due, func(a, b int) int { return cmp.Compare(parts[b], parts[a]) })
	return cmp.Or(each(due, writesAtOnce, func(_, i int) error {
		o := objects[i]
		return p.replace(ctx, objects[i:i+1], func(d io.Writer) (run.Info, error) {
			r, err := run.Open(o.Info, p.oldest.runs[i].file)
			if err != nil {
				return run.Info{}, err
			}
			return r.WriteKept(ctx, d, p.oldest.runs[i].file, p.oldest.firstKept, p.Scratch)
		})
	}), unread)
}

// duePart returns about what part of a run is trimmed, or zero if it is not to be rewritten.
func (p *pruning) duePart(ctx context.Context, o object) (float64, error) {
	if o.Events == 0 || o.ID == p.Oldest {
		return 0, nil
	}
	erased := o.Index < p.oldest.Erasure
	r, err := run.Open(o.Info, p.reader(ctx, o, erased))
	if err != nil {
		return 0, err
	} else if erased {
		if holds, err := r.HoldsTrimmed(p.oldest.firstKept); err != nil || !holds {
			return 0, err
		}
		part, err := p.trimmedPart(r, firstSample)
		return max(part, math.SmallestNonzeroFloat64), err
	}
	// Each event of a sample may cost a request, and most runs have nothing trimmed, so a small one comes first.
	if part, err := p.trimmedPart(r, firstSample); err != nil || part == 0 {
		return 0, err
	}
	if part, err := p.trimmedPart(r, secondSample); err != nil || part < 0.2 {
		return 0, err
	} else if part >= 0.5 {
		return part, nil
	}
	// The sample is too close to tell, so the whole index decides.
	if r, err = run.Open(o.Info, p.reader(ctx, o, true)); err != nil {
		return 0, err
	} else if kept, err := r.KeptBytes(p.oldest.firstKept); err != nil || 2*kept > r.IndexOffset() {
		return 0, err
	}
	return 0.5, nil
}

// Each sample misses a run that is half trimmed less than once in a thousand times.
const firstSample, secondSample = 12, 32

func (p *pruning) trimmedPart(r *run.Reader, samples int) (part float64, _ error) {
	sample, err := r.Sample(samples)
	all := len(sample)
	trimmed := slices.DeleteFunc(sample, func(e run.Sampled) bool { return e.Seq >= p.oldest.firstKept(e.Shard) })
	return float64(len(trimmed)) / float64(max(all, 1)), err
}

// merge joins the runs that are little but the marks of trimmed events, of which each has one for every stream. Without
// that a repository would grow for ever, whatever the retention. It takes the same groups as the cluster does.
func (p *pruning) merge(ctx context.Context, objects []object) error {
	for start := 0; start < len(objects) && p.oldest.FanIn > 1; {
		var runs catalog.Runs
		for _, o := range objects[start:] {
			if o.set == objects[start].set {
				runs = append(runs, catalog.Run{Info: o.Info})
			}
		}
		for group := range runs.Groups(p.oldest.FanIn) {
			first := start + len(runs) - len(runs.From(group[0].After))
			parts := objects[first:][:len(group)]
			sparse, err := p.isSparse(ctx, parts)
			if err == nil && sparse {
				err = p.replace(ctx, parts, func(d io.Writer) (run.Info, error) { return p.oldest.mergeRuns(ctx, d, first, len(parts), p.Scratch) })
			}
			if err != nil {
				return err
			}
		}
		start += len(runs)
	}
	return nil
}

// isSparse reports whether runs may be merged, and each has more index than events.
func (p *pruning) isSparse(ctx context.Context, parts []object) (bool, error) {
	for _, o := range parts {
		if o.Level >= catalog.TopLevel {
			return false, nil
		} else if r, err := run.Open(o.Info, p.reader(ctx, o, false)); err != nil || 2*r.IndexOffset() > o.Bytes {
			return false, err
		}
	}
	return true, nil
}

// replace stores the run that write writes, and only then deletes those that it takes the place of.
func (p *pruning) replace(ctx context.Context, old []object, write func(io.Writer) (run.Info, error)) error {
	d, err := p.newDraft()
	if err != nil {
		return err
	}
	defer d.Close()
	o := object{ID: p.Oldest, set: old[0].set}
	if o.Info, err = run.WriteTwice(d, write); err != nil {
		return err
	}
	if err := (storedRun{o.Info, o.set, d}).verify(ctx); err != nil {
		return err
	}
	stored := func() bool { // or it cannot tell
		err := p.verifyAgain(ctx, o)
		return !isDamage(err) && !errors.Is(err, fs.ErrNotExist)
	}
	// If it stays damaged, every backup passes over it for the old ones.
	if err := p.putChecked(archive.UnlessStored(ctx, stored), o, d); err != nil {
		return err
	}
	p.freed(-o.Bytes)
	l, err := p.listAgain(ctx)
	if err == nil {
		err = p.stopRivalUploads(ctx, l)
	}
	if p.Objects.Forget(); err == nil && !p.Objects.IsFolder() { // one may have ended before the listing
		err = p.verifyAgain(ctx, o)
	}
	if err != nil {
		return err
	}
	var names []string
	for _, o := range old {
		names = append(names, o.name())
	}
	return p.delete(ctx, names)
}
