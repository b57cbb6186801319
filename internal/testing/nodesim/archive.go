package nodesim

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// These faults tempt a node to drop a run for an archive that does not hold it. The last reads show whether any did.

// archiveFaults is guarded by world.mu.
type archiveFaults struct {
	// unmountedUntil says until when a node starts with an empty mount point in place of the share.
	unmountedUntil map[*node]time.Duration
	// Until spoilsUntil, some uploads are stored with a wrong byte.
	spoilsUntil time.Duration
}

// archiveAddresses all lead to folders of the one share.
var archiveAddresses = []string{"/archive", "/second", "/third"}

// useArchive gives a new process of the node its view of the share.
func (n *node) useArchive(p *process, o *storage.Options) {
	w, folder := n.c.w, share{mount{p: p, drive: n.c.w.archive}}
	w.locked(func() {
		if w.now() < w.misleading.unmountedUntil[n] {
			w.notef("%v has no share mounted", n)
			folder.drive = newDrive(n.dice)
		}
	})
	o.KeepLocal = time.Second
	w.useLocators(o)
	o.OpenBucket = func(address string, number uint32) (archive.Bucket, error) {
		return archive.Folder{FS: folder, Dir: n.c.archiveFolder(address, number), Local: func() bool { return folder.drive != w.archive }}, nil
	}
	if !w.setup.AttachesArchive {
		o.Archive = archiveAddresses[0]
		o.Bucket, _ = o.OpenBucket(o.Archive, 0)
	}
}

func (c *cluster) archiveFolder(address string, number uint32) string {
	return path.Base(address) + "@" + archive.FolderName(c.id, number)
}

// moveArchive attaches the archive if nobody has, and otherwise moves it, whether or not the last move has ended.
func (o operator) moveArchive() {
	var now driftproof.Archive
	if !o.try("describe the archive", func(ctx context.Context) (err error) {
		now, err = o.c.Admin().Archive(ctx)
		return err
	}, driftproof.ErrRefused) {
		return
	}
	to, what, command := pick(o.dice, archiveAddresses...), "move the archive to ", o.c.Admin().MoveArchive
	if now.Address == "" && o.w.setup.AttachesArchive {
		what, command = "attach the archive ", o.c.Admin().AttachArchive
	} else if !o.w.setup.MovesArchive {
		return
	}
	o.try(what+to, func(ctx context.Context) error {
		_, err := command(ctx, to)
		return err
	}, driftproof.ErrRefused)
	o.p.rest(o.w.stormy, o.upTo(6*time.Second))
}

// awaitMove waits until the archive is in one place, and checks that the others are empty.
func (w *world) awaitMove(c *driftproof.Client) {
	for {
		now, err := c.Admin().Archive(context.Background())
		if errors.Is(err, driftproof.ErrRefused) { // the upgrade has not been finished
			return
		} else if w.must(err, "describing the archive"); len(now.Left) == 0 {
			break
		}
		w.sleep(500 * time.Millisecond)
	}
	w.locked(func() {
		folders := map[string]bool{}
		for _, name := range w.archive.Files() {
			_, _, isLocator := locatorOf(name)
			_, isCopy := indexCopyOf(name)
			if r, _ := parseObject(name); (r.Events > 0 || isLocator || isCopy) && strings.Contains(name, "@"+w.cluster.id) {
				folders[path.Dir(name)] = true
			}
		}
		if len(folders) > 1 {
			w.failf("the move has ended, and there are events in %v", slices.Sorted(maps.Keys(folders)))
		}
	})
}

// share is a mount that may spoil an upload, or be a bare mount point.
type share struct{ mount }

func (s share) Rename(from, to string) error {
	w := s.p.w
	w.locked(func() {
		r, ok := parseObject(to)
		if !ok || r.Events == 0 {
			return
		} else if s.drive != w.archive { // the share will hide it, from erasures too
			w.failf("%v has put %s under its mount point", s.p.host, to)
		} else if w.now() < w.misleading.spoilsUntil && s.p.dice.chance(0.5) {
			w.notef("the upload of %s is spoiled: %v", to, s.drive.Corrupt(from, s.p.dice.Int64N(r.Bytes), 1))
		}
	})
	return s.mount.Rename(from, to)
}

func parseObject(name string) (catalog.Run, bool) {
	if name = path.Base(name); strings.HasPrefix(name, "set") {
		_, name, _ = strings.Cut(name, "-")
	}
	return catalog.ParseFile(name)
}

// mislead makes the archive's faults until world.stormy ends.
func (s storm) mislead() {
	s.locked(func() {
		if s.chance(0.4) { // nobody has mounted the share yet, so nothing has been archived
			s.unmount(s.victims(), s.setup.Length)
		}
	})
	for s.observer.rest(s.stormy, s.upTo(time.Second, 6*time.Second)) {
		s.locked(func() {
			switch {
			case s.stormy.Err() != nil || len(s.victims()) == 0:
			case s.chance(0.4):
				s.until("spoiling uploads in the archive", &s.misleading.spoilsUntil)
			default:
				s.unmount(pick(s.dice, []*node{s.victim()}, s.someSet()), s.upTo(4*time.Second, 12*time.Second))
			}
		})
	}
}

// unmount restarts some nodes with no share, and later with it.
func (s storm) unmount(nodes []*node, d time.Duration) {
	if s.misleading.unmountedUntil == nil {
		s.misleading.unmountedUntil = map[*node]time.Duration{}
	}
	restart := func() {
		for _, n := range nodes {
			n.hurried = true
			n.kill(false)
		}
	}
	end := s.lastingFor(d, restart, "the share is not mounted on %v", nodes)
	for _, n := range nodes {
		s.misleading.unmountedUntil[n] = max(s.misleading.unmountedUntil[n], end)
	}
	restart()
}

// returnWithLastCopy keeps a node down while some of its events are archived, and harms their object before it comes back.
// If it has that very run, it must put it back. If it has only parts of it, it must keep them until the object returns.
func (w *world) returnWithLastCopy(d dice) {
	n := w.spareNode(d)
	if n == nil {
		return
	}
	w.locked(func() {
		n.keptDown = true
		n.kill(false)
	})
	var index, object string
	for end := w.now() + 15*time.Second; object == "" && w.now() < end; {
		w.sleep(500 * time.Millisecond)
		w.locked(func() { index, object = w.archivedWithout(n) })
	}
	var whole bool
	w.locked(func() {
		n.keptDown = false
		if whole = slices.Contains(n.data.Files(), strings.TrimSuffix(index, path.Ext(index))+".run"); whole {
			w.notef("%s is damaged while %v has the last sound copy: %v", object, n, w.archive.Corrupt(object, 0, 1))
		} else if object != "" {
			w.notef("%s is away while %v has the last copy of a part: %v", object, n, w.archive.Rename(object, "away"))
		}
	})
	hasIndex := func() bool { return slices.Contains(n.data.Files(), index) }
	if whole {
		w.within(n.name+" to put its copy back", func() {
			for done := false; !done; w.locked(func() { done = hasIndex() }) {
				w.sleep(100 * time.Millisecond)
			}
		})
	} else if object != "" {
		w.sleep(4 * time.Second)
		w.locked(func() {
			if hasIndex() && !slices.Contains(w.archive.Files(), object) {
				w.failf("%v gave up its events for the index of %s, which is not in the archive", n, object)
			}
			w.notef("%s is back: %v", object, w.archive.Rename("away", object))
		})
	}
}

// archivedWithout returns a peer's index of a run of which a node has events on its disk, and that run's object. It needs world.mu.
func (w *world) archivedWithout(n *node) (index, object string) {
	own := n.data.Files()
	for _, peer := range w.cluster.nodesThat(func(o *node) bool { return o.id != 0 && o.set == n.set }) {
		for _, index := range peer.data.Files() {
			a, ok := catalog.ParseFile(path.Base(index))
			holdsPart := func(name string) bool {
				r, ok := catalog.ParseFile(path.Base(name))
				return ok && !r.Archived && r.Events > 0 && a.Covers(r.Extent) && path.Dir(name) == path.Dir(index)
			}
			if !ok || !a.Archived || !slices.ContainsFunc(own, holdsPart) {
				continue
			}
			for _, object := range w.archive.Files() {
				if r, _ := parseObject(object); r.Info == a.Info {
					return index, object
				}
			}
		}
	}
	return "", ""
}
