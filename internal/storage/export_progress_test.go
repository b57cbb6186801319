package storage

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// crawling is a disk each of whose reads can take ten seconds of its own clock.
type crawling struct {
	disk.FS
	clock.System
	slow  atomic.Bool
	reads atomic.Int64
}

func (c *crawling) Boot() clock.Instant {
	return c.System.Boot().Add(time.Duration(c.reads.Load()) * 10 * time.Second)
}

func (c *crawling) Open(name string) (disk.File, error) {
	file, err := c.FS.Open(name)
	return crawlingFile{file, c}, err
}

type crawlingFile struct {
	disk.File
	of *crawling
}

func (f crawlingFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.of.slow.Load() {
		f.of.reads.Add(1)
	}
	return f.File.ReadAt(b, offset)
}

// emptyWrites counts those since the last bytes.
type emptyWrites int

func (w *emptyWrites) Write(b []byte) (int, error) {
	if *w++; len(b) > 0 {
		*w = 0
	}
	return len(b), nil
}

func TestAnExportShowsProgressWhileItMakesARunASecondTime(t *testing.T) {
	t.Parallel()
	h, slow := newHistory(13, 30), &crawling{FS: newMem(1)}
	n := newNode(t, h, slow, small)
	n.shut()
	n.clock = slow
	n.open()
	h.grow(20)
	h.cut()
	n.settle()
	slow.slow.Store(true)
	errEnough := errors.New("one run is enough")
	for range 2 { // in its own process, and over a connection
		var signs emptyWrites
		err := n.call().Export(t.Context(), Tip{Index: 1}, n.latest(), func(wire.ShardID) wire.Seq { return 2 }, func(write func(io.Writer) (run.Info, error)) error {
			_, err := write(&signs)
			return errors.Join(err, errEnough)
		})
		if signs == 0 {
			t.Errorf("nothing followed the run's last bytes (%v)", err)
		}
	}
}
