package storage

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A run takes the place of others only once it has been read back and compared with them.
// See journal/bugs/bit-flip-in-a-merge-reaches-every-copy.md.

// maxMergeHelpers leave the thread that reads the parts as the slowest.
const maxMergeHelpers = 2

// rewriting says what a new run is made from.
type rewriting struct {
	parts catalog.Runs
	level uint8
	first firstKept
	// through, if set, stands between the parts' spans and their reader.
	through func(run.Cursor) run.Cursor
}

// rewrite replaces consecutive runs by one, without their trimmed events. It does nothing if one of
// them has been replaced already. It returns the run that it wrote, if any.
func (s *set) rewrite(ctx context.Context, parts catalog.Runs, level uint8, first firstKept) (run.Info, error) {
	return s.rewriteAs(ctx, rewriting{parts: parts, level: level, first: first})
}

func (s *set) rewriteAs(ctx context.Context, w rewriting) (written run.Info, _ error) {
	err := s.attempt(ctx, func(*layout) error {
		if slices.ContainsFunc(w.parts, func(r catalog.Run) bool { return !s.catalog.Has(r) }) {
			return nil
		}
		var draft *catalog.Draft
		if err := s.withContents(ctx, w, func(c run.Contents) (err error) {
			draft, err = s.write(ctx, c, func() {
				// A bounded pause, since sealing may be waiting for the very space that this write will free.
				if s.sealingGoesFirst() {
					_ = clock.Sleep(ctx, s.cfg.Clock, 10*time.Millisecond)
				}
			})
			return err
		}); err != nil {
			return err
		}
		if err := s.checkDraft(ctx, draft, w, func(*run.Contents, *catalog.Handle) {}); err != nil {
			draft.Discard()
			return err
		}
		written = draft.Info
		s.erasure.passOnClean(s.layout.Load().state.GetErasure(), w.parts, written)
		return s.install(draft)
	})
	return written, err
}

// withContents opens the parts afresh.
func (s *set) withContents(ctx context.Context, w rewriting, use func(run.Contents) error) error {
	var cursors []run.Cursor
	var readers []*run.Reader
	defer func() { run.Merge(cursors...).Close() }()
	for _, r := range w.parts {
		h, err := s.catalog.Hold(r)
		if err != nil {
			return err
		}
		blocks := s.allBlocks(ctx, r, h)
		c := runCursor{FileCursor: h.Seek(blocks, 0, 0), handle: h, blocks: blocks}
		cursors, readers = append(cursors, c), append(readers, c.handle.Reader)
	}
	contents := run.Merged(readers, cursors, w.level)
	contents.First = w.first
	// One thread alone can fall behind a busy set. See journal/keeping-up-with-the-archive.md.
	if w.parts.Bytes() > s.cfg.SmallGroup {
		contents.Helpers = min(s.cfg.Cores/coresPerHelper, maxMergeHelpers)
	}
	if w.level == topLevel && len(contents.Cuts) == len(w.parts)-1 && len(w.parts) == s.cfg.FanIn*s.cfg.FanIn {
		raiseCuts(contents.Cuts, s.cfg.FanIn)
	}
	if w.through != nil {
		contents.Spans = w.through(contents.Spans)
	}
	return use(contents)
}

// raiseCuts marks where the runs of the skipped level would have ended, so that a run comes apart in the same way however it was merged.
func raiseCuts(cuts []run.Cut, fanIn int) {
	for i := fanIn - 1; i < len(cuts); i += fanIn {
		cuts[i].Level = 1
	}
}

// checkDraft compares a draft with the runs that it is to replace. allow may change what is expected.
func (s *set) checkDraft(ctx context.Context, d *catalog.Draft, w rewriting, allow func(*run.Contents, *catalog.Handle)) error {
	h, err := d.Hold()
	if err != nil {
		return err
	}
	defer h.Release()
	check := func(bySum bool) error {
		return s.withContents(ctx, w, func(c run.Contents) error {
			if allow(&c, h); !bySum {
				c.EventSum = 0
			}
			return h.Check(ctx, h.File, c)
		})
	}
	// One way unpacks what the draft has dropped of its parts, and the other what it has kept.
	if err = check(w.through == nil && 2*int64(d.Events) > w.parts.Events()); errors.Is(err, run.ErrSumDiffers) {
		err = check(false)
	}
	if errors.Is(err, run.ErrDiffers) {
		s.problems.logger.Error("a run does not hold its parts' events, so a node's memory or disk may be faulty", "run", d.Name(), "error", err)
	}
	return err
}

// checkOffer compares a peer's merged run with this node's parts of it. If those cannot be read, its checksums must do.
func (s *set) checkOffer(ctx context.Context, d *catalog.Draft) error {
	parts := s.settled().Overlap(d.After, d.Through)
	if len(parts) == 0 || parts.Joined(d.Level) != d.Extent || slices.ContainsFunc(parts, func(r catalog.Run) bool { return r.Archived }) {
		return d.Verify(ctx)
	}
	// The peer may know of later trims, and may have merged the parts in several steps.
	w := rewriting{parts: parts, level: d.Level, first: func(wire.ShardID) wire.Seq { return 0 }}
	err := s.checkDraft(ctx, d, w, func(c *run.Contents, h *catalog.Handle) { c.Header, c.Cuts = h.Header(), h.Cuts() })
	if failed, ok := errors.AsType[*run.Error](err); ok && failed.Run != d.Info {
		return d.Verify(ctx)
	}
	return err
}

// allBlocks returns a reader for a job that goes through a run, wherever its blocks are.
func (s *set) allBlocks(ctx context.Context, r catalog.Run, h *catalog.Handle) io.ReaderAt {
	if r.Archived {
		return s.archiver.Bulk(ctx, r.Info)
	}
	return h.File
}
