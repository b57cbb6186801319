package store

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
	"github.com/driftproof/driftproof/internal/wire"
)

// Export is the history through one cut, held for copying out.
type Export struct {
	store *Store
	runs  catalog.Runs
	// held has a handle for each run that a merge could remove. The others may be too many to
	// keep open, and only ever give way to a run of the same extent.
	held map[catalog.Run]*catalog.Handle
}

// Export holds the runs through an index at which Add reported a cut. Call it at once, before a
// merge joins them with later ones. The caller releases the result.
func (s *Store) Export(ctx context.Context, through uint64) (*Export, error) {
	if err := s.WaitSealed(ctx, through); err != nil {
		return nil, err
	}
	e := &Export{store: s, held: map[catalog.Run]*catalog.Handle{}}
	err := s.serve(ctx, func() error {
		e.Release()
		e.runs = s.catalog.Runs().Overlap(catalog.Origin, through)
		if reach := e.runs.Reach(catalog.Origin); reach < through {
			return errMissing(reach + 1)
		} else if reach > through {
			return fmt.Errorf("the run that ended at log index %d is already merged with later ones", through)
		}
		for _, r := range e.runs {
			if r.Level < topLevel {
				h, err := s.catalog.Hold(r)
				if err != nil {
					return err
				}
				e.held[r] = h
			}
		}
		return nil
	})
	if err != nil {
		e.Release()
		return nil, err
	}
	return e, nil
}

// Release lets go of the runs.
func (e *Export) Release() {
	for _, h := range e.held {
		h.Release()
	}
	clear(e.held)
}

// Copy gives add each run, oldest first, as a function that writes it out and says what it wrote. Events
// below their stream's first kept number are left out. Archived runs are read from object storage. Every
// checksum is checked on the way.
func (e *Export) Copy(ctx context.Context, first func(wire.ShardID) wire.Seq, add func(func(io.Writer) (run.Info, error)) error) error {
	for _, r := range e.runs {
		err := add(func(dst io.Writer) (run.Info, error) { return e.copyRun(ctx, dst, r, first) })
		if failed, ok := errors.AsType[*run.Error](err); ok && ctx.Err() == nil {
			e.store.suspect(failed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *Export) copyRun(ctx context.Context, dst io.Writer, r catalog.Run, first func(wire.ShardID) wire.Seq) (run.Info, error) {
	s, h := e.store, e.held[r]
	delete(e.held, r)
	if h == nil {
		if err := s.attempt(ctx, func() (err error) {
			current, _ := s.catalog.Runs().Next(r.After)
			if current.Extent != r.Extent {
				return errMissing(r.After + 1)
			}
			r = current
			h, err = s.catalog.Hold(r)
			return err
		}); err != nil {
			return r.Info, err
		}
	}
	defer h.Release()
	var blocks io.ReaderAt = h.File
	if r.Archived {
		blocks = s.object(ctx, r.Info, scan)
	}
	if trimmed, err := h.HoldsTrimmed(first); err != nil {
		return r.Info, err
	} else if trimmed {
		return h.WriteKept(ctx, dst, blocks, first)
	}
	return r.Info, copyWhole(ctx, &teeAt{src: blocks, dst: dst}, r, h)
}

func copyWhole(ctx context.Context, blocks *teeAt, r catalog.Run, h *catalog.Handle) error {
	if err := h.Verify(ctx, blocks); blocks.failed != nil {
		return blocks.failed
	} else if err != nil {
		return err
	}
	if blocks.copied != h.IndexOffset() {
		return fmt.Errorf("the run %s has %d bytes of blocks, and its index names %d", r.Name(), h.IndexOffset(), blocks.copied)
	}
	index := r.Bytes - h.IndexOffset()
	_, err := io.CopyN(blocks.dst, io.NewSectionReader(h.File, h.File.Size()-index, index), index)
	return err
}

// teeAt copies out the blocks that Verify reads, which is each one once and in order. So they are
// read only once, and the bytes sent are the bytes checked.
type teeAt struct {
	src    io.ReaderAt
	dst    io.Writer
	copied int64
	failed error // of dst, for which the run is not to blame
}

func (t *teeAt) ReadAt(b []byte, offset int64) (int, error) {
	n, err := t.src.ReadAt(b, offset)
	if n == len(b) && offset == t.copied {
		t.copied += int64(n)
		if _, t.failed = t.dst.Write(b); t.failed != nil {
			return 0, t.failed
		}
	}
	return n, err
}
