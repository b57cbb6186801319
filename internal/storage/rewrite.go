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
		if err := withDraft(draft, func(made candidate) error { return s.compareParts(ctx, made, w, false) }); err != nil {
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

// candidate is a run that is to replace others: a draft, or an object that a peer has uploaded.
type candidate struct {
	info run.Info
	*run.Reader
	blocks io.ReaderAt
	// inObject says that it can only be read from start to end.
	inObject bool
}

func withDraft(d *catalog.Draft, check func(candidate) error) error {
	h, err := d.Hold()
	if err != nil {
		return err
	}
	defer h.Release()
	return check(candidate{info: d.Info, Reader: h.Reader, blocks: h.File})
}

// compareParts holds a run against those that it is to replace. A peer may have merged them in several steps.
func (s *set) compareParts(ctx context.Context, made candidate, w rewriting, byPeer bool) error {
	check := func(bySum bool) error {
		return s.withContents(ctx, w, func(c run.Contents) error {
			if byPeer {
				c.Header, c.Cuts = made.Header(), made.Cuts()
			}
			if made.inObject {
				c.Helpers = 0
			}
			if !bySum {
				c.EventSum = 0
			}
			return made.Check(ctx, made.blocks, c)
		})
	}
	// One way unpacks what the run has dropped of its parts, and the other what it has kept.
	err := check(w.through == nil && 2*int64(made.info.Events) > w.parts.Events())
	if errors.Is(err, run.ErrSumDiffers) {
		err = check(false)
	}
	if errors.Is(err, run.ErrDiffers) {
		s.problems.logger.Error("a run does not hold its parts' events, so a node's memory or disk may be faulty", "run", made.info.Name(), "error", err)
	}
	return err
}

// checkOffer is compareOffer for a copy on the disk.
func (s *set) checkOffer(ctx context.Context, d *catalog.Draft) error {
	return withDraft(d, func(made candidate) error { return s.compareOffer(ctx, made) })
}

// compareOffer compares a peer's merged run with this node's parts of it. If those cannot be read, its checksums must do.
func (s *set) compareOffer(ctx context.Context, made candidate) error {
	info := made.info
	parts := s.settled().Overlap(info.After, info.Through)
	if len(parts) == 0 || parts.Joined(info.Level) != info.Extent || slices.ContainsFunc(parts, func(r catalog.Run) bool { return r.Archived || r.Info == info }) {
		return made.Verify(ctx, made.blocks)
	}
	// The peer may know of later trims.
	err := s.compareParts(ctx, made, rewriting{parts: parts, level: info.Level, first: func(wire.ShardID) wire.Seq { return 0 }}, true)
	if failed, ok := errors.AsType[*run.Error](err); ok && failed.Run != info {
		return made.Verify(ctx, made.blocks)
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
