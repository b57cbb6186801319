package store

import (
	"context"
	"fmt"
	"io"

	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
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

// Copy writes each run whole, oldest first, to what begin returns for it. Archived runs are read
// from object storage. Every checksum is checked on the way.
func (e *Export) Copy(ctx context.Context, begin func(run.Info) (io.Writer, error)) error {
	for _, r := range e.runs {
		if err := e.copyRun(ctx, r, begin); err != nil {
			return err
		}
	}
	return nil
}

func (e *Export) copyRun(ctx context.Context, r catalog.Run, begin func(run.Info) (io.Writer, error)) error {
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
			return err
		}
	}
	defer h.Release()
	dst, err := begin(r.Info)
	if err != nil {
		return err
	}
	blocks := &teeAt{src: h.File, dst: dst}
	if r.Archived {
		blocks.src = s.object(ctx, r.Info, scan)
	}
	if err := h.Verify(ctx, blocks); blocks.failed != nil {
		return blocks.failed
	} else if err != nil {
		s.suspect(&run.Error{Run: r.Info})
		return err
	}
	if blocks.copied != h.IndexOffset() {
		return fmt.Errorf("the run %s has %d bytes of blocks, and its index names %d", r.Name(), h.IndexOffset(), blocks.copied)
	}
	index := r.Bytes - h.IndexOffset()
	_, err = io.CopyN(dst, io.NewSectionReader(h.File, h.File.Size()-index, index), index)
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
