package disk

import (
	"context"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
)

const draftExt = ".tmp"

// Drafts keeps track of a folder's temporary files, so that one whose removal failed can be told from one that is in use.
// It is safe for concurrent use.
type Drafts struct {
	fs  FS
	dir string

	mu    sync.Mutex
	count int
	inUse map[string]chan struct{} // closed when the use ends
}

// NewDrafts returns the Drafts of a folder.
func NewDrafts(fs FS, dir string) *Drafts {
	return &Drafts{fs: fs, dir: dir, inUse: map[string]chan struct{}{}}
}

// Create makes a temporary file. It is in use until Rename succeeds or Remove is called.
func (d *Drafts) Create() (name string, _ File, _ error) {
	d.mu.Lock()
	d.count++
	name = path.Join(d.dir, strconv.Itoa(d.count)+draftExt)
	d.inUse[name] = make(chan struct{})
	d.mu.Unlock()
	f, err := d.fs.Create(name)
	if err != nil {
		d.release(name)
	}
	return name, f, err
}

// Rename gives a temporary file its final name.
func (d *Drafts) Rename(name, to string) error {
	err := d.fs.Rename(name, to)
	if err == nil {
		d.release(name)
	}
	return err
}

// Remove removes a temporary file. If that fails, the file is left to Sweep.
func (d *Drafts) Remove(name string) error {
	defer d.release(name)
	return d.fs.Remove(name)
}

func (d *Drafts) release(name string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if ended := d.inUse[name]; ended != nil {
		close(ended)
		delete(d.inUse, name)
	}
}

// Wait returns once the files that are in use now no longer are.
func (d *Drafts) Wait(ctx context.Context) error {
	d.mu.Lock()
	uses := slices.Collect(maps.Values(d.inUse))
	d.mu.Unlock()
	for _, ended := range uses {
		select {
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Sweep durably removes the temporary files that are not in use.
func (d *Drafts) Sweep() error {
	return RemoveAll(d.fs, d.dir, func(name string) bool {
		number, isDraft := strings.CutSuffix(name, draftExt)
		d.mu.Lock()
		defer d.mu.Unlock()
		return isDraft && isNumber(number) && d.inUse[path.Join(d.dir, name)] == nil
	})
}

func isNumber(s string) bool { return strings.Trim(s, "0123456789") == "" }
