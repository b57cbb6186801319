package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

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
func (r Repository) Prune(ctx context.Context, keep int) (Pruned, error) {
	l, err := r.list(ctx)
	if err != nil {
		return Pruned{}, err
	} else if len(l.states) == 0 {
		return Pruned{}, errEmpty
	}
	gone := max(len(l.states)-max(keep, 1), 0)
	p := &pruning{Repository: r, Pruned: Pruned{Backups: gone, Oldest: l.states[gone].ID}}
	if len(l.states) < keep && l.oldest != p.Oldest { // an older backup may still be on its way, and would be one to keep
		return p.Pruned, nil
	}
	if p.oldest, err = r.loadState(ctx, l.states[gone]); err != nil {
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
	return p.Pruned, p.sweepVersions(ctx)
}

func brokenKept(id ID, err error) error {
	return fmt.Errorf("nothing was pruned, since backup %v, which would be kept, cannot be restored: %w. Take a new backup, and keep only later ones", id, err)
}

type pruning struct {
	Repository
	mu sync.Mutex // guards Bytes
	Pruned
	oldest *Backup
}

// round gives the runs that the oldest backup now uses to one step.
func (p *pruning) round(ctx context.Context, step func(context.Context, []object) error) error {
	l, err := p.list(ctx)
	if err != nil {
		return err
	}
	objects, err := p.findRuns(ctx, l, p.Oldest, p.oldest)
	if err != nil {
		return err
	}
	return step(ctx, objects)
}

// sweep marks and deletes the older backups, and then the runs and unfinished uploads that no other can need.
func (p *pruning) sweep(ctx context.Context, l *listing) error {
	mark := object{ID: p.Oldest, isMark: true}
	used := map[string]bool{mark.name(): true}
	for _, o := range l.states[p.Backups:] {
		m, err := p.manifest(ctx, o)
		if err != nil {
			return brokenKept(o.ID, err)
		}
		runs, err := l.paths(o.ID, m.Sets)
		if err != nil {
			return brokenKept(o.ID, err)
		}
		for _, run := range runs {
			if run.Compare(p.Oldest) <= 0 {
				used[run.name()] = true
			}
		}
	}
	if err := p.Objects.Sync(); err != nil {
		return err
	}
	// An older backup that is still being taken may store its state at any time, and would be left without its runs.
	if l.oldest != p.Oldest {
		if err := p.put(ctx, mark, new(draft)); err != nil {
			return err
		}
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
	if err := p.delete(ctx, states); err != nil {
		return err
	}
	return p.delete(ctx, runs)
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

// shrink rewrites each run that is half trimmed, or that holds an erased event.
func (p *pruning) shrink(ctx context.Context, objects []object) error {
	writing := make(chan struct{}, writesAtOnce)
	return each(objects, runsAtOnce, func(i int, o object) error {
		if due, err := p.isDue(ctx, o); err != nil || !due {
			return err
		}
		writing <- struct{}{}
		defer func() { <-writing }()
		return p.replace(ctx, objects[i:i+1], func(d *draft) (run.Info, error) {
			r, err := run.Open(o.Info, p.oldest.runs[i].file)
			if err != nil {
				return run.Info{}, err
			}
			return r.WriteKept(ctx, d, p.oldest.runs[i].file, p.oldest.firstKept)
		})
	})
}

func (p *pruning) isDue(ctx context.Context, o object) (bool, error) {
	if o.Events == 0 || o.ID == p.Oldest {
		return false, nil
	}
	erased := o.Index < p.oldest.Erasure
	r, err := run.Open(o.Info, p.reader(ctx, o, erased))
	if err != nil {
		return false, err
	} else if erased {
		return r.HoldsTrimmed(p.oldest.firstKept)
	}
	// Each event of a sample may cost a request, and most runs have nothing trimmed, so a small one comes first.
	if part, err := p.trimmedPart(r, 4); err != nil || part == 0 {
		return false, err
	}
	part, err := p.trimmedPart(r, 32)
	return part >= 0.5, err
}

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
			hollow, err := p.isHollow(ctx, parts)
			if err == nil && hollow {
				err = p.replace(ctx, parts, func(d *draft) (run.Info, error) { return p.oldest.mergeRuns(ctx, d, first, len(parts)) })
			}
			if err != nil {
				return err
			}
		}
		start += len(runs)
	}
	return nil
}

// isHollow reports whether runs may be merged, and each has more index than events.
func (p *pruning) isHollow(ctx context.Context, parts []object) (bool, error) {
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
func (p *pruning) replace(ctx context.Context, old []object, write func(*draft) (run.Info, error)) error {
	d, err := p.newDraft()
	if err != nil {
		return err
	}
	defer d.Close()
	o := object{ID: p.Oldest, set: old[0].set}
	if o.Info, err = write(d); err != nil {
		return err
	}
	// Every backup prefers the new run as soon as it is stored, and the next prune deletes the old ones unread.
	if err := (storedRun{o.Info, o.set, d}).verify(ctx); err != nil {
		return err
	}
	if err := p.put(ctx, o, d); err != nil {
		return err
	}
	p.freed(-o.Bytes)
	var names []string
	for _, o := range old {
		names = append(names, o.name())
	}
	if err := (storedRun{o.Info, o.set, p.reader(ctx, o, true)}).verify(ctx); errors.Is(err, run.ErrDamaged) {
		return errors.Join(err, p.takeBack(ctx, o, names))
	} else if err != nil {
		return err
	}
	return p.delete(ctx, names)
}

// takeBack deletes a run that was stored damaged, unless another prune has deleted any of those that it was to replace.
func (p *pruning) takeBack(ctx context.Context, o object, replaced []string) error {
	names, err := p.Objects.List(ctx)
	if err != nil || slices.ContainsFunc(replaced, func(name string) bool { return !slices.Contains(names, name) }) {
		return err
	}
	return p.delete(ctx, []string{o.name()})
}
