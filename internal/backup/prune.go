package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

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
	if p.oldest, err = r.loadState(ctx, l.states[gone]); err != nil {
		return p.Pruned, brokenKept(p.Oldest, err)
	}
	if err := p.sweep(ctx, l); err != nil {
		return p.Pruned, err
	}
	// Each round may merge what the last one made.
	for step := p.shrink; ; step = p.merge {
		objects, err := r.findRuns(ctx, l, p.Oldest, p.oldest)
		if err != nil {
			return p.Pruned, err
		}
		p.rounds, p.changed = p.rounds+1, false
		if err := step(ctx, objects); err != nil {
			return p.Pruned, err
		} else if !p.changed && p.rounds > 1 {
			return p.Pruned, p.sweepVersions(ctx)
		}
		if l, err = r.list(ctx); err != nil {
			return p.Pruned, err
		}
	}
}

func brokenKept(id ID, err error) error {
	return fmt.Errorf("nothing was pruned, since backup %v, which would be kept, cannot be restored: %w. Take a new backup, and keep only later ones", id, err)
}

type pruning struct {
	Repository
	Pruned
	oldest  *Backup
	rounds  int
	changed bool
}

// sweep deletes the older backups, and then the runs and unfinished uploads that no other can need.
func (p *pruning) sweep(ctx context.Context, l *listing) error {
	used := map[string]bool{}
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
	for _, states := range []bool{true, false} {
		for _, name := range slices.Sorted(maps.Keys(l.names)) {
			o, _ := parseObject(name)
			// An upload with the oldest backup's own index may be another prune's.
			old := o.Compare(p.Oldest) < 0 || o.ID == p.Oldest && !states && name == o.name()
			if o.isState() == states && old && !used[name] {
				if err := p.delete(ctx, name); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (p *pruning) delete(ctx context.Context, name string) error {
	if o, _ := parseObject(name); o.name() == name {
		p.Bytes += o.Bytes
	}
	return p.Objects.Delete(ctx, name) //nolint:forbidigo // the repository is not a cluster's archive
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

// samples is how many of a run's events are looked at to tell whether half of it is trimmed.
const samples = 32

// shrink rewrites each run that is half trimmed, or that may hold an erased event.
func (p *pruning) shrink(ctx context.Context, objects []object) error {
	for i, o := range objects {
		due, err := p.isDue(ctx, o)
		if err == nil && due {
			err = p.replace(ctx, objects[i:i+1], func(d *draft) (run.Info, error) {
				r, err := run.Open(o.Info, p.oldest.runs[i].file)
				if err != nil {
					return run.Info{}, err
				}
				return r.WriteKept(ctx, d, p.oldest.runs[i].file, p.oldest.firstKept)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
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
	sample, err := r.Sample(samples)
	all := len(sample)
	kept := slices.DeleteFunc(sample, func(e run.Sampled) bool { return e.Seq < p.oldest.firstKept(e.Shard) })
	return all > 0 && 2*len(kept) <= all, err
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

// isHollow reports whether runs that may be merged have more index than events.
func (p *pruning) isHollow(ctx context.Context, parts []object) (bool, error) {
	if parts[0].Level >= catalog.TopLevel {
		return false, nil
	}
	var excess int64
	for _, o := range parts {
		r, err := run.Open(o.Info, p.reader(ctx, o, false))
		if err != nil {
			return false, err
		}
		excess += 2*r.IndexOffset() - o.Bytes
	}
	return excess < 0, nil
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
	if err := p.put(ctx, o, d); err != nil {
		return err
	}
	if err := (storedRun{o.Info, o.set, p.reader(ctx, o, true)}).verify(ctx); err != nil {
		return err
	}
	p.Bytes, p.changed = p.Bytes-o.Bytes, true
	for _, o := range old {
		if err := p.delete(ctx, o.name()); err != nil {
			return err
		}
	}
	return nil
}
