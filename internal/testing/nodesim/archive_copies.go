package nodesim

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// archiveCopy has the sound objects of the cluster's archive, by name.
type archiveCopy map[string][]byte

// copyArchive also returns the archive's folder. It needs world.mu.
func (w *world) copyArchive() (_ archiveCopy, folder string) {
	objects := archiveCopy{}
	for _, name := range w.archive.Files() {
		r, ok := parseObject(name)
		if !ok || !strings.Contains(name, "@"+w.cluster.id) {
			continue
		}
		data, _ := disk.ReadFile(w.archive.Mem, name) // or else it does not open
		if index, err := run.Open(r.Info, bytes.NewReader(data)); err == nil && index.Verify(context.Background(), bytes.NewReader(data)) == nil {
			if objects[path.Base(name)] = data; r.Events > 0 {
				folder = path.Dir(name)
			}
		}
	}
	return objects, folder
}

// covers reports whether the copy has objects of all of another's stretch of the log.
func (c archiveCopy) covers(object string) bool {
	wanted, _ := parseObject(object)
	var runs catalog.Runs
	for name := range c {
		if r, _ := parseObject(name); strings.TrimSuffix(name, r.File()) == strings.TrimSuffix(object, wanted.File()) {
			runs = append(runs, r)
		}
	}
	slices.SortFunc(runs, func(a, b catalog.Run) int { return run.Compare(a.Info, b.Info) })
	reach := wanted.After
	for _, r := range runs {
		if r.After <= reach {
			reach = max(reach, r.Through)
		}
	}
	return reach >= wanted.Through
}

// putArchiveBack copies the archive, has some of its objects rewritten, and then puts the copy in their place. It lands in the archive's folder,
// or with no claim in another at the same address. Every kept event is still somewhere, so none may be given up. The last erasure
// shows whether any erased byte has stayed in the copy.
func (w *world) putArchiveBack(d dice, c *driftproof.Client) {
	ctx, o := context.Background(), operator{w: w, p: w.observer, c: c, dice: d}
	now, err := c.Admin().Archive(ctx)
	var nightly archiveCopy
	var folder string
	if w.locked(func() { nightly, folder = w.copyArchive() }); err != nil || now.Address == "" || folder == "" {
		return
	}
	if w.setup.Deletes {
		for range 3 {
			o.trim()
		}
		w.must(c.Admin().Erase(ctx), "erasing after the archive was copied")
	}
	w.locked(func() {
		to := pick(d, folder, w.cluster.archiveFolder(now.Address, 0), w.cluster.archiveFolder(now.Address, 200))
		w.notef("the archive goes back, and its copy is put in %s", to)
		present, _ := w.copyArchive()
		err = w.archive.MkdirAll(to)
		for name := range present {
			if r, _ := parseObject(name); r.Events > 0 && nightly.covers(name) {
				err = errors.Join(err, w.archive.Remove(path.Join(folder, name)))
				_ = w.archive.Remove(path.Join(folder, strings.TrimSuffix(name, ".run")+archiver.IndexCopyExt)) // it may have none
				delete(present, name)
			}
		}
		maps.Copy(present, nightly)
		for name, data := range present {
			err = errors.Join(err, disk.WriteFile(w.archive.Mem, path.Join(to, name), data))
		}
	})
	w.must(err, "putting the archive back")
	o.insist("repeat the move", func(ctx context.Context) error {
		_, err := c.Admin().MoveArchive(ctx, now.Address)
		return err
	})
	w.awaitMove(c)
	o.insist("accept the loss of nothing", func(ctx context.Context) error {
		loss, err := c.Admin().FindLoss(ctx)
		if loss.Streams > 0 {
			w.failf("the archive has every event, and these count as lost: %v", loss.Lost)
		} else if err == nil {
			_, err = c.Admin().AcceptLoss(ctx)
		}
		return err
	}, driftproof.ErrRefused)
}
