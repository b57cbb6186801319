package server_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// crampedDisk reports no free space, and has room for only so many bytes of the log.
type crampedDisk struct {
	disk.FS
	logDir string
	room   int64
	filled *atomic.Bool
}

type crampedSegment struct {
	disk.File
	of crampedDisk
}

func (crampedDisk) Free() (uint64, error)                   { return 0, nil }
func (d crampedDisk) Open(name string) (disk.File, error)   { return d.wrap(name, d.FS.Open) }
func (d crampedDisk) Create(name string) (disk.File, error) { return d.wrap(name, d.FS.Create) }

func (d crampedDisk) wrap(name string, open func(string) (disk.File, error)) (disk.File, error) {
	file, err := open(name)
	if err == nil && path.Dir(name) == "log" {
		file = crampedSegment{file, d}
	}
	return file, err
}

func (f crampedSegment) WriteAt(b []byte, offset int64) (int, error) {
	room := f.of.room
	files, _ := os.ReadDir(f.of.logDir)
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			room -= info.Size()
		}
	}
	size, _ := f.Size()
	if fits := max(size+max(room, 0)-offset, 0); fits < int64(len(b)) {
		f.of.filled.Store(true)
		n, _ := f.File.WriteAt(b[:fits], offset)
		return n, syscall.ENOSPC
	}
	return f.File.WriteAt(b, offset)
}

func TestAFollowerWhoseLogFillsItsDiskGoesOnOnceItsPeersHaveSealed(t *testing.T) {
	c := startWithWindows(t, nil, 4<<20)
	cramped, filled := c.layout.Servers[2], new(atomic.Bool)
	c.limits.SnapshotBytes, c.limits.Log.SegmentBytes = 64<<10, 128<<10
	c.diskOf = func(n *local.Node) disk.FS {
		if n == cramped {
			return crampedDisk{disk.Dir(n.Dir), filepath.Join(n.Dir, "log"), 3 << 20, filled}
		}
		return disk.Dir(n.Dir)
	}
	c.whileStopped(func(*local.Node) {})
	lease, err := c.client.Acquire(c.ctx, "large")
	c.check(err)
	noise := make([]byte, 32<<10)
	for range 150 {
		_, _ = rand.Read(noise)
		_, err := lease.Append(nil, noise)
		c.check(err)
	}
	c.until("its log has filled the disk, and has then taken the last event", func() bool {
		segments, _ := filepath.Glob(filepath.Join(cramped.Dir, "log", "*.seg"))
		return filled.Load() && slices.ContainsFunc(segments, func(name string) bool {
			data, _ := os.ReadFile(name)
			return bytes.Contains(data, noise[1000:1016]) || bytes.Contains(data, noise[1100:1116]) // a sector may end inside one
		})
	})
}
