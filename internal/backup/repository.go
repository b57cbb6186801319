package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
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

func (r Repository) put(ctx context.Context, o object, d *draft) error {
	return r.Objects.Put(ctx, o.name(), io.NewSectionReader(d, 0, d.size))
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
	var erasure ID // the latest
	for i, o := range slices.Backward(l.states) {
		b := Listed{ID: o.ID, Bytes: o.Bytes, Erased: o.Compare(erasure) < 0}
		var runs []object
		if b.Manifest, b.Problem = r.manifest(ctx, o); b.Problem == nil {
			runs, b.Problem = l.paths(o.ID, b.Sets)
		}
		for _, run := range runs {
			b.Bytes += run.Bytes
		}
		if erasure.Index == 0 && b.Erasure > inheritedErasure {
			erasure = ID{o.Chain, o.Cluster, b.Erasure}
		}
		all[i] = b
	}
	return all, ctx.Err()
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
	return r.open(ctx, id, func(_ ID, b *Backup) error { return b.check(ctx) })
}

func (r Repository) open(ctx context.Context, id string, check func(ID, *Backup) error) (*Backup, error) {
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
			_, err = r.findRuns(ctx, l, o.ID, b)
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
	b, _, err := load(ctx, r.reader(ctx, o, true))
	if err == nil && (b.Index != o.Index || b.Cluster != o.Cluster || b.Sets == 0) {
		return nil, damaged("its state does not match its name")
	}
	return b, err
}

// findRuns gives a backup its runs, and returns their objects.
func (r Repository) findRuns(ctx context.Context, l *listing, id ID, b *Backup) ([]object, error) {
	objects, err := l.paths(id, b.State.SetCount())
	b.runs = nil
	for _, o := range objects {
		if o.Through == b.Index && o.Digest != b.State.Latest(o.set).Digest {
			return nil, damaged("the runs of set %d are of another history than its state", o.set)
		}
		b.runs = append(b.runs, storedRun{o.Info, o.set, r.reader(ctx, o, true)})
	}
	return objects, err
}
