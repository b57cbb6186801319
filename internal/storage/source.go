package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
)

// access says how much of a run a cursor will read, which matters for object storage.
type access bool

const (
	oneStream access = false
	scan      access = true
)

// runCursor is a cursor that holds its run open, unless its batch does.
type runCursor struct {
	*run.FileCursor
	handle *catalog.Handle
	blocks io.ReaderAt
}

func (c runCursor) Close() {
	if c.FileCursor.Close(); c.handle != nil {
		c.handle.Release()
	}
}

// seek opens a cursor in a run, wherever its blocks are.
func (s *set) seek(ctx context.Context, r catalog.Run, shard wire.ShardID, seq wire.Seq) (runCursor, error) {
	h, err := s.hold(ctx, r)
	if err != nil {
		return runCursor{}, err
	}
	return s.cursorIn(ctx, r, h, scan, shard, seq), nil
}

func (s *set) blocks(ctx context.Context, r catalog.Run, h *catalog.Handle, how access) io.ReaderAt {
	if r.Archived {
		return s.archiver.Object(ctx, r.Info, how == scan)
	}
	return h.File
}

func (s *set) header(r catalog.Run) (run.Header, error) {
	h, err := s.catalog.Hold(r)
	if err != nil {
		return run.Header{}, err
	}
	defer h.Release()
	return h.Header(), nil
}

// withIndex calls read with a run's open file, unless the run has been replaced. It may call it again after a failure.
func (s *set) withIndex(ctx context.Context, r catalog.Run, read func(*catalog.Handle) error) error {
	return s.attempt(ctx, func(*layout) error {
		if !s.catalog.Has(r) {
			return nil
		}
		h, err := s.catalog.Hold(r)
		if err != nil {
			return err
		}
		defer h.Release()
		return read(h)
	})
}

// source is a stretch of history: a run, or else a window.
type source struct {
	run    catalog.Run
	window *heldWindow
	sorted *window.Sorted // once the window has been opened
}

// sources are consecutive stretches of history, oldest first, of which the log indexes above after,
// through through, are wanted. A run at either end may hold more than that.
type sources struct {
	list           []source
	after, through uint64
	// toStandIns has a window with rebuilt bundles hold all the later ones too.
	toStandIns bool
}

// sources finds history that is visible, in runs where it can. It fails at a hole. The caller releases the result.
func (l *layout) sources(after, through uint64) (*sources, error) {
	found := &sources{after: after, through: through}
	for at := after; at < through; {
		if r, ok := l.runs.Next(at); ok {
			found.list, at = append(found.list, source{run: r}), r.Through
		} else if w, end := l.window(at); w != nil {
			found.list, at = append(found.list, source{window: w}), end
		} else {
			return nil, errMissing(at + 1)
		}
	}
	return found, nil
}

// window returns the indexed window that holds the index after the given one, or nil, and where it ends.
func (l *layout) window(after uint64) (_ *heldWindow, through uint64) {
	through = math.MaxUint64
	for _, w := range slices.Backward(l.windows) {
		if w.After <= after {
			if w.passed.Load() {
				break
			}
			return w, through
		}
		through = w.After
	}
	return nil, 0
}

func errMissing(index uint64) error {
	return fmt.Errorf("the run that holds log entry %d is missing", index)
}

// releaseLast drops the newest source.
func (ss *sources) releaseLast() {
	last := len(ss.list) - 1
	if sorted := ss.list[last].sorted; sorted != nil {
		sorted.Close()
	}
	ss.list = ss.list[:last]
}

func (ss *sources) release() {
	for len(ss.list) > 0 {
		ss.releaseLast()
	}
}

// open opens source i from an event on. The caller closes its Spans before it releases the source.
func (s *set) open(ctx context.Context, ss *sources, i int, shard wire.ShardID, seq wire.Seq) (_ run.Contents, err error) {
	if src := &ss.list[i]; src.window != nil {
		if src.sorted == nil {
			s.node.idle.Reset(keepSortMemory)
			through := ss.through
			if ss.toStandIns && src.window.rebuilt.Load() {
				through = math.MaxUint64
			}
			if src.sorted, err = src.window.Sort(ctx, ss.after, through, 0, s.loader(ctx)); err != nil {
				return run.Contents{}, err
			}
		}
		return run.Contents{Header: src.window.Header(), Spans: src.sorted.Seek(shard, seq), Ended: src.sorted.Ended}, nil
	}
	// In a long job, the run may have been archived or rewritten since it was listed.
	r := ss.list[i].run
	if current, _ := s.runs().Next(r.After); current.Extent == r.Extent {
		r = current
	}
	c, err := s.seek(ctx, r, shard, seq)
	if err != nil {
		return run.Contents{}, err
	}
	return run.Contents{Header: c.handle.Header(), Spans: c, Ended: c.handle.Ended()}, nil
}

// attempt runs a job on the present layout. A merge may remove a run, or a run may take a window's place, before the
// job reads it, and then the job is run again. A failure of a current run gets that run checked.
func (s *set) attempt(ctx context.Context, job func(*layout) error) error {
	const tries = 8
	for try := 1; ; try++ {
		l := s.layout.Load()
		err := job(l)
		if err == nil || pb.CodeOf(err) != pb.Code_CODE_UNSPECIFIED {
			return err
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		failed, ofRun := errors.AsType[*run.Error](err)
		if ofRun {
			if r, _ := s.catalog.Runs().Next(failed.Run.After); try == tries || r.Info == failed.Run && slices.Contains(l.runs, r) {
				s.repairer.Suspect(failed)
				if try < tries && failed.InObject && !failed.InBlock && archiver.IsDamage(failed) && s.archiver.RestoreIndex(ctx, r) == nil {
					continue
				}
				return err
			}
			s.runsChanged() // the catalog is a moment ahead of the layout
		} else if try == tries || !errors.Is(err, bundlelog.ErrMissing) && !errors.Is(err, bundlelog.ErrDamaged) || s.layout.Load() == l {
			return err
		}
	}
}

// serve is attempt for a call that another node may answer instead.
func (s *set) serve(ctx context.Context, read func(*layout) error) error {
	return orElsewhere(ctx, s.attempt(ctx, read))
}

// serving runs a read on a layout.
type serving func(ctx context.Context, read func(*layout) error) error

// orElsewhere turns a failure that has no code into one that sends the asker to another node.
func orElsewhere(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil || pb.CodeOf(err) != pb.Code_CODE_UNSPECIFIED {
		return err
	}
	return unavailable(err)
}
