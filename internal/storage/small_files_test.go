package storage

import (
	"log/slog"
	"path"
	"strings"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// unreadable fails to open or list one name, as a disk may for a moment.
type unreadable struct {
	disk.FS
	name string
}

func (u unreadable) Open(name string) (disk.File, error) {
	if name == u.name {
		return nil, syscall.EIO
	}
	return u.FS.Open(name)
}

func (u unreadable) List(name string) ([]string, error) {
	if strings.HasPrefix(name, u.name) {
		return nil, syscall.EIO
	}
	return u.FS.List(name)
}

func TestANodeDoesNotStartWithoutAFileThatItHasFailedToRead(t *testing.T) {
	t.Parallel()
	h := newHistory(1, 40)
	h.grow(100)
	v := newVoter(t, h)
	v.id = 1
	n := v.add(newMem(1), small)
	n.settle()
	n.shut()
	names := []string{"archive-places", setDir(1)}
	for _, file := range []string{followedFile, epochsFile, sealedFile, erasedFile, indexesErasedFile, beganFile, floorFile, "archive-marker"} {
		names = append(names, path.Join(setDir(1), file))
	}
	for _, name := range names {
		opened, err := Open(Config{ID: 1, FS: unreadable{n.fs, name}, Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler), Net: n.net})
		if err == nil {
			t.Errorf("it took %s for missing", name)
			must(t, opened.Close())
		}
	}
	n.open()
	n.settle()
	n.check()
}
