package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archive"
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

// The caller waits only a few seconds for a run to begin, and then only while it sees progress.
func TestAnExportBeginsBeforeItChecksAnEvictedIndex(t *testing.T) {
	t.Parallel()
	slow, begun := &crawling{}, atomic.Bool{}
	bucket := &troubled{Bucket: archive.Folder{FS: newMem(9)}}
	options := withBucket(bucket)
	options.IndexCache, options.Locators.LeafRuns = 1, 1000
	n := newNode(t, newHistory(5, 30), newMem(1), options)
	n.shut()
	n.clock = slow
	n.open()
	n.history.grow(300)
	n.settle()
	must(t, n.tryArchive(new(record), true))
	n.until("the indexes are evicted", func() bool { return n.countRuns(n.isCached) == 0 })
	_, err := n.header(n.runs()[0]) // which leaves it open
	must(t, err)

	type exporting struct{}
	bucket.before.Store(new(func(ctx context.Context, request, _ string) error {
		if ctx.Value(exporting{}) != nil && request == "get" {
			if slow.reads.Add(1); !begun.Load() {
				t.Error("the archive was read before the run began")
			}
		}
		return ctx.Err()
	}))
	var first firstWrite
	errEnough := errors.New("one run is enough")
	err = n.node.Set(0).Export(context.WithValue(t.Context(), exporting{}, true), Tip{Index: 1}, n.history.at(n.sealed), n.history.first,
		func(write func(io.Writer) (run.Info, error)) error {
			begun.Store(true)
			first.reads = &slow.reads
			_, err := write(&first)
			return cmp.Or(err, errEnough)
		})
	if !errors.Is(err, errEnough) || first.after != 1 {
		t.Errorf("the first sign came after %d reads (%v)", first.after, err)
	}
}

// firstWrite notes how many reads came before it.
type firstWrite struct {
	reads *atomic.Int64
	after int64
}

func (w *firstWrite) Write(b []byte) (int, error) {
	w.after = cmp.Or(w.after, w.reads.Load())
	return len(b), nil
}
