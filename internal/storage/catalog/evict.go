package catalog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/run"
)

// The file of an archived run is the node's record of that run, and a cache of its index. From version 7 of the cluster on it
// may be empty, unless the run has no events. The index is then read from the run's object.

// ErrNoIndex says that a run's file is empty. That is damage in a draft, and none in a current run.
var ErrNoIndex = fmt.Errorf("%w: its file is empty", run.ErrDamaged)

// ReadObjectsWith sets the way to the objects, for the handles that are open too.
func (c *Catalog) ReadObjectsWith(open func(run.Info) io.ReaderAt) { c.open.objects.Store(&open) }

func (c *Catalog) object(info run.Info) io.ReaderAt { return object{&c.open, info} }

type object struct {
	*handles
	info run.Info
}

func (o object) ReadAt(b []byte, offset int64) (int, error) {
	open := o.objects.Load()
	if open == nil {
		return 0, errors.New("its index is in the archive, which is not at hand")
	}
	return (*open)(o.info).ReadAt(b, offset)
}

func (c *Catalog) openObject(r Run, now io.ReaderAt) (*Handle, error) {
	index, err := run.OpenObject(r.Info, now)
	if err != nil {
		return nil, err
	}
	later := c.object(r.Info)
	h := &Handle{Reader: index.Through(func(io.ReaderAt) io.ReaderAt { return later }), file: io.NopCloser(nil),
		File: io.NewSectionReader(later, index.IndexOffset(), r.Bytes-index.IndexOffset())}
	h.refs.Store(1)
	return h, nil
}

// FileBytes returns the size of a run's file.
func (c *Catalog) FileBytes(r Run) (int64, error) {
	file, release, err := c.OpenUnchecked(r)
	if err != nil {
		return 0, err
	}
	defer release()
	return file.Size(), nil
}

// HasIndex is false if a run's file is known to be rightly empty.
func (c *Catalog) HasIndex(r Run) bool {
	if !r.Archived || r.Events == 0 {
		return true
	}
	size, err := c.FileBytes(r)
	return size > 0 || err != nil
}

// Evict puts an empty file in the place of an archived run's index.
func (c *Catalog) Evict(r Run) error {
	empty, err := c.Draft(func(io.Writer) (Run, error) { return r, nil })
	if err != nil {
		return err
	}
	return c.swapFile(empty)
}

// Refill undoes that, given the index.
func (c *Catalog) Refill(ctx context.Context, r Run, index io.Reader) error {
	draft, err := c.Draft(func(dst io.Writer) (Run, error) {
		_, err := io.Copy(dst, index)
		return r, err
	})
	if err != nil {
		return err
	} else if err := draft.Verify(ctx); err != nil {
		draft.Discard()
		return err
	}
	return c.swapFile(draft)
}

// swapFile gives an archived run another file, unless the run has been replaced. A crash leaves one file or the other.
func (c *Catalog) swapFile(d *Draft) error {
	defer d.Discard()
	c.installing.Lock()
	defer c.installing.Unlock()
	switch {
	case !d.Archived || d.Events == 0:
		return fmt.Errorf("the file of %s is no cache", d.Name())
	case !c.Has(d.Run):
		return nil
	case slices.ContainsFunc(c.retiring, func(part Run) bool { return d.Covers(part.Extent) }): // after a crash, its cuts must show that they are its parts
		return fmt.Errorf("the runs that %s replaces are still being removed", d.Name())
	}
	err := c.open.change(d.Run, func() error { return c.drafts.Rename(d.name, path.Join(Dir, d.File())) })
	if err == nil {
		d.name = ""
	}
	return err
}

// Same reports whether two lists are one, and not merely equal. A published list never changes.
func Same(a, b Runs) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// NoteLost says that a run's object was found lost, until the node restarts. It is then taken up again only with its index.
func (c *Catalog) NoteLost(info run.Info) { c.open.lost.Store(info, nil) }

// WasLost reports whether NoteLost has been given a run.
func (c *Catalog) WasLost(info run.Info) bool {
	_, lost := c.open.lost.Load(info)
	return lost
}
