package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
	"github.com/driftproof/driftproof/internal/store/tail"
	"github.com/driftproof/driftproof/internal/wire"
)

// access says how much of a run a cursor will read, which matters for object storage.
type access bool

const (
	oneStream access = false
	scan      access = true
)

// runCursor is a cursor that holds its run open.
type runCursor struct {
	*run.FileCursor
	handle *catalog.Handle
}

func (c runCursor) Close() {
	c.FileCursor.Close()
	c.handle.Release()
}

// seek opens a cursor in a run, wherever its blocks are.
func (s *Store) seek(ctx context.Context, r catalog.Run, how access, shard wire.ShardID, seq wire.Seq) (runCursor, error) {
	h, err := s.catalog.Hold(r)
	if err != nil {
		return runCursor{}, err
	}
	var blocks io.ReaderAt = h.File
	if r.Archived {
		blocks = s.object(ctx, r.Info, how)
	}
	return runCursor{h.Seek(blocks, shard, seq), h}, nil
}

func (s *Store) header(r catalog.Run) (run.Header, error) {
	h, err := s.catalog.Hold(r)
	if err != nil {
		return run.Header{}, err
	}
	defer h.Release()
	return h.Header(), nil
}

// source is a stretch of history: a run, or else a window that is held.
type source struct {
	run    catalog.Run
	window *tail.Window
}

// sources are consecutive stretches of history, oldest first, of which the log indexes above after,
// through through, are wanted. A run at either end may hold more than that.
type sources struct {
	list           []source
	after, through uint64
}

// sources finds history that is visible. It fails at a hole. The caller releases the result.
func (s *Store) sources(after, through uint64) (*sources, error) {
	// A window leaves the tail only after its run has been published, so in this order nothing is missed.
	windows := s.tail.Hold(after, through)
	runs := s.catalog.Runs()
	defer func() { tail.Release(windows) }()
	found := &sources{after: after, through: through}
	for at := after; at < through; {
		if r, ok := runs.Next(at); ok {
			found.list, at = append(found.list, source{run: r}), r.Through
			continue
		}
		i := slices.IndexFunc(windows, func(w *tail.Window) bool { return w.After() <= at && at < w.Through() })
		if i < 0 {
			found.release()
			return nil, errMissing(at + 1)
		}
		found.list, at = append(found.list, source{window: windows[i]}), windows[i].Through()
		windows = slices.Delete(windows, i, i+1)
	}
	return found, nil
}

func errMissing(index uint64) error {
	return fmt.Errorf("the run that holds log entry %d is missing", index)
}

// releaseLast drops the newest source.
func (ss *sources) releaseLast() {
	last := len(ss.list) - 1
	if w := ss.list[last].window; w != nil {
		w.Release()
	}
	ss.list = ss.list[:last]
}

func (ss *sources) release() {
	for len(ss.list) > 0 {
		ss.releaseLast()
	}
}

// open opens source i from an event on. The caller closes its Spans.
func (s *Store) open(ctx context.Context, ss *sources, i int, shard wire.ShardID, seq wire.Seq) (run.Contents, error) {
	if w := ss.list[i].window; w != nil {
		return run.Contents{Header: w.Header(), Spans: w.Sorted(ss.after, ss.through, shard, seq), Ended: w.Ended}, nil
	}
	// In a long job, the run may have been archived or rewritten since it was listed.
	r := ss.list[i].run
	if current, _ := s.catalog.Runs().Next(r.After); current.Extent == r.Extent {
		r = current
	}
	c, err := s.seek(ctx, r, scan, shard, seq)
	if err != nil {
		return run.Contents{}, err
	}
	return run.Contents{Header: c.handle.Header(), Spans: c, Ended: c.handle.Ended()}, nil
}

// attempt runs a job that reads runs. A merge may remove a run between the job's listing it and
// opening it, and then the job is run again. A failure of a current run gets that run checked.
func (s *Store) attempt(ctx context.Context, job func() error) error {
	const tries = 8
	for try := 1; ; try++ {
		before := s.catalog.Runs()
		err := job()
		if err == nil || pb.CodeOf(err) != pb.Code_CODE_UNSPECIFIED {
			return err
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		failed, ok := errors.AsType[*run.Error](err)
		if !ok {
			return err
		}
		r, _ := before.Next(failed.Run.After)
		if r.Info == failed.Run && s.catalog.Has(r) || try == tries {
			s.suspect(failed)
			return err
		}
	}
}

// serve is attempt for a client's read, whose door can ask another server.
func (s *Store) serve(ctx context.Context, read func() error) error {
	err := s.attempt(ctx, read)
	if err == nil || ctx.Err() != nil || pb.CodeOf(err) != pb.Code_CODE_UNSPECIFIED {
		return err
	}
	return unavailable(err)
}
