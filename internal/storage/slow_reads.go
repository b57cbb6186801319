package storage

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// Turns share out the processor, so a reader gives up its turn while it waits for the disk. A read from the page cache is not
// worth that, and one cannot tell beforehand. So readers do it for slowReadsKept reads after one that took slowRead.
const slowRead, slowReadsKept = 500 * time.Microsecond, 64

// onDisk runs a reader's call to the node's disk.
func (n *Node) onDisk(ctx context.Context, call func() error) error {
	timed := func() error {
		began := n.cfg.Clock.Now()
		err := call()
		if took := n.cfg.Clock.Now().Sub(began); took >= slowRead {
			n.speed.doubtful.CompareAndSwap(false, took >= doubtfulAfter)
			n.slowReads.Store(slowReadsKept)
		} else if n.slowReads.Load() > 0 {
			n.slowReads.Add(-1)
		}
		return err
	}
	if n.slowReads.Load() <= 0 {
		return timed()
	}
	return turns.ForDisk(ctx, timed)
}

// readersFile is a file as one reader reads it.
type readersFile struct {
	node *Node
	ctx  context.Context
	file io.ReaderAt
}

func (f readersFile) ReadAt(b []byte, offset int64) (n int, _ error) {
	err := f.node.onDisk(f.ctx, func() (err error) {
		n, err = f.file.ReadAt(b, offset)
		return err
	})
	return n, err
}

// hold opens a run for a reader or a job.
func (s *set) hold(ctx context.Context, r catalog.Run) (*catalog.Handle, error) {
	h, err := s.holdNearby(ctx, r)
	if errors.Is(err, catalog.ErrNoIndex) {
		return s.catalog.HoldWith(r, s.archiver.Object(ctx, r.Info, false))
	}
	return h, err
}

// holdNearby is hold, but gives catalog.ErrNoIndex in place of a request to the archive.
func (s *set) holdNearby(ctx context.Context, r catalog.Run) (h *catalog.Handle, _ error) {
	if !turns.Held(ctx) || s.node.slowReads.Load() <= 0 {
		return s.catalog.HoldWith(r, nil)
	}
	err := s.node.onDisk(ctx, func() (err error) {
		h, err = s.catalog.HoldWith(r, nil)
		return err
	})
	if err != nil && h != nil {
		h.Release()
	}
	return h, err
}

// cursorIn returns a cursor that takes over the handle.
func (s *set) cursorIn(ctx context.Context, r catalog.Run, h *catalog.Handle, how access, shard wire.ShardID, seq wire.Seq) runCursor {
	blocks := s.blocks(ctx, r, h, how)
	if turns.Held(ctx) && !r.Archived {
		blocks = readersFile{s.node, ctx, blocks}
	}
	return runCursor{s.indexOf(ctx, h, blocks).Seek(blocks, shard, seq), h, blocks}
}

// indexOf returns a run's index as one caller reads it, given that caller's way to the run's blocks.
func (s *set) indexOf(ctx context.Context, h *catalog.Handle, blocks io.ReaderAt) *run.Reader {
	if h.InObject() {
		return h.Through(func(io.ReaderAt) io.ReaderAt { return blocks })
	} else if turns.Held(ctx) {
		return h.Through(func(file io.ReaderAt) io.ReaderAt { return readersFile{s.node, ctx, file} })
	}
	return h.Reader
}
