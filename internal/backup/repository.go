package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Repository is a folder or a bucket of backups, which share their runs. Any number of processes may use it at once,
// and each may end at any moment. objects.go has the layout.
type Repository struct {
	Objects *archive.Archive
	// Scratch makes a file in which an object waits until it is whole and checked.
	Scratch func() (Scratch, error)
	// NewOnly has Add read back only what it stores, so that a backup costs what has changed. It is off by default, since damage in an
	// earlier file then goes unnoticed. Turn it on once reading everything takes too long: see journal/a-year-of-objects.md.
	NewOnly bool
}

// Scratch is a file that lasts until it is closed.
type Scratch = run.Scratch

var errEmpty = errors.New("it holds no backup")

func (r Repository) list(ctx context.Context) (*listing, error) {
	names, err := r.Objects.List(ctx)
	if err != nil {
		return nil, err
	}
	return newListing(names)
}

// reader reads ahead if scan is set.
func (r Repository) reader(ctx context.Context, o object, scan bool) *io.SectionReader {
	return r.Objects.Reader(ctx, o.name(), o.Bytes, scan)
}

// draft is an object on its way into the repository.
type draft struct {
	Scratch
	size int64
}

func (r Repository) newDraft() (*draft, error) {
	file, err := r.Scratch()
	if err != nil {
		return nil, err
	}
	return &draft{Scratch: file}, nil
}

func (d *draft) Write(b []byte) (int, error) {
	n, err := d.WriteAt(b, d.size)
	d.size += int64(n)
	return n, err
}

func (r Repository) putMark(ctx context.Context, id ID, suffix string) error {
	return r.Objects.Put(ctx, markName(id, suffix), io.NewSectionReader(new(draft), 0, 0))
}

// Listed describes a backup in a repository.
type Listed struct {
	ID ID
	Manifest
	// Bytes is the size of all that a restore of it reads.
	Bytes int64
	// Erased says that it may hold events that the cluster has erased since.
	Erased bool
	// Problem, unless nil, is why it cannot be restored. Only Open finds all damage.
	Problem error
}

// List describes the backups, oldest first. It reads only their manifests.
func (r Repository) List(ctx context.Context) ([]Listed, error) {
	l, err := r.list(ctx)
	if err != nil {
		return nil, err
	}
	all := make([]Listed, len(l.states))
	var oldestRuns []object
	for i, o := range slices.Backward(l.states) {
		b := Listed{ID: o.ID, Bytes: o.Bytes}
		var runs []object
		if b.Manifest, b.Problem = r.manifest(ctx, o); b.Problem == nil {
			runs, b.Problem = l.paths(o.ID, b.Sets)
		}
		for _, run := range runs {
			b.Bytes += run.Bytes
		}
		all[i], oldestRuns = b, runs
	}
	if erasure := markErased(all); len(all) > 0 && !all[0].Erased {
		all[0].Erased = l.mayHoldErased(erasure, oldestRuns)
	}
	return all, ctx.Err()
}

// markErased marks the backups that are from before an erasure which a later one tells of. It returns the latest such erasure.
func markErased(all []Listed) (latest ID) {
	// A restored cluster tells of an erasure in its ancestor, by its index there. Every earlier backup is from before that
	// erasure, unless it or an earlier backup of its own cluster tells of it too.
	knows := func(i int, erasure uint64) bool {
		return slices.ContainsFunc(all[:i+1], func(b Listed) bool {
			return b.ID.Cluster == all[i].ID.Cluster && (b.Erasure == erasure || b.RestoredErasure == erasure)
		})
	}
	var own ID
	restored := map[uint64]ID{}
	for i, b := range slices.Backward(all) {
		maps.DeleteFunc(restored, func(erasure uint64, _ ID) bool { return knows(i, erasure) })
		all[i].Erased = b.ID.Compare(own) < 0 || len(restored) > 0
		if own.Index == 0 && b.Erasure > inheritedErasure {
			own = ID{b.ID.Chain, b.ID.Cluster, b.Erasure}
		}
		if b.RestoredErasure != 0 {
			restored[b.RestoredErasure] = ID{b.ID.Chain, b.ID.Cluster, inheritedErasure}
		}
	}
	return slices.MaxFunc(slices.AppendSeq([]ID{own}, maps.Values(restored)), ID.Compare)
}

// mayHoldErased reports whether objects from before an erasure may still have its events, though no backup is that old.
// A backup that was killed or took a new cut leaves such objects, and so does an interrupted prune. used has the oldest backup's runs.
func (l *listing) mayHoldErased(erasure ID, used []object) bool {
	cleaned := map[string]bool{}
	for _, o := range used {
		cleaned[o.name()] = l.clean.Compare(erasure) >= 0 && !l.displaces(o)
	}
	return slices.ContainsFunc(l.names, func(name string) bool {
		o, _ := parseObject(name)
		return o.Through > 0 && o.Compare(erasure) < 0 && !cleaned[name]
	})
}

func (r Repository) manifest(ctx context.Context, o object) (Manifest, error) {
	s, err := newScanner(r.reader(ctx, o, false))
	if err != nil {
		return Manifest{}, err
	}
	return s.Manifest, nil
}

// Open is the function Open for the backup with an ID, or for the newest if that is "".
func (r Repository) Open(ctx context.Context, id string) (*Backup, error) {
	return r.open(ctx, id, everyRun, func(_ ID, b *Backup) error { return b.checkEvents() })
}

// open reads in full the runs that doubts names.
func (r Repository) open(ctx context.Context, id string, doubts func(object) bool, check func(ID, *Backup) error) (*Backup, error) {
	l, err := r.list(ctx)
	if err != nil {
		return nil, err
	}
	for _, o := range slices.Backward(l.states) {
		if id != "" && id != o.String() {
			continue
		}
		b, err := r.loadState(ctx, o)
		if err == nil {
			_, err = r.inspector().findRuns(ctx, l, o.ID, b, doubts)
		}
		if err == nil {
			err = check(o.ID, b)
		}
		if err != nil {
			return nil, fmt.Errorf("backup %v: %w", o.ID, err)
		}
		return b, nil
	}
	if id == "" {
		return nil, errEmpty
	}
	return nil, fmt.Errorf("it holds no backup %q: see `driftproof backups list`", id)
}

func (r Repository) loadState(ctx context.Context, o object) (*Backup, error) {
	b, err := load(ctx, r.reader(ctx, o, true))
	if err == nil && (b.Index != o.Index || b.Cluster != o.Cluster || b.Sets == 0) {
		return nil, damaged("its state does not match its name")
	}
	return b, err
}
