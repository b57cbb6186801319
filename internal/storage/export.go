package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// export gives add each run between two cuts. Archived runs are read from object storage, and every checksum is
// checked on the way.
func (s *set) export(ctx context.Context, tip Tip, through uint64, first firstKept, add func(func(io.Writer) (run.Info, error)) error) error {
	err := s.await(ctx, longTimeout, func() bool { return s.runs().Reach(catalog.Origin) >= through })
	for at := tip.Index; at < through && err == nil; {
		var r catalog.Run
		var h *catalog.Handle
		err = s.serve(ctx, func(l *layout) (err error) {
			var ok bool
			if r, ok = l.runs.Next(at); !ok {
				return errMissing(at + 1)
			}
			h, err = s.hold(ctx, r)
			return err
		})
		if err == nil {
			err = s.exportRun(ctx, r, h, Tip{at, tip.Overlaps}, through, first, add)
			h.Release()
			at = r.Through
		}
	}
	return err
}

// Each part that is taken out of a run costs two passes through all of it. So a run that is larger than so many small groups, or 4 GiB, goes
// whole to a repository that has its start.
const splitGroups = 64

// exportRun gives add what a run holds above after, through through. Merges go on during an export, so it may
// hold more at either end. The caller waits only briefly for a run to begin, so all that takes long comes after that.
func (s *set) exportRun(ctx context.Context, r catalog.Run, held *catalog.Handle, tip Tip, through uint64, first firstKept,
	send func(func(io.Writer) (run.Info, error)) error) error {
	after, out := tip.Index, &showingProgress{clock: s.cfg.Clock, last: s.cfg.Clock.Boot()}
	ctx = archiver.WithProgress(ctx, out.show)
	h, blocks := s.within(ctx, r, held, out), out.reader(s.allBlocks(ctx, r, held))
	var restored *catalog.Handle
	defer func() {
		if restored != nil {
			restored.Release()
		}
	}()
	// What has been sent cannot be taken back for another try.
	checkIndex := sync.OnceValue(func() error {
		if !held.InObject() {
			return nil
		} else if err := s.archiver.RestoreIfDamaged(ctx, r); err != nil {
			return err
		} else if own, err := s.catalog.HoldWith(r, nil); err == nil {
			restored, h = own, s.within(ctx, r, own, out)
		}
		return nil
	})
	add := func(write func(io.Writer) (run.Info, error)) error {
		return send(func(dst io.Writer) (info run.Info, err error) {
			out.begin(dst)
			if err = checkIndex(); err == nil {
				info, err = write(out)
			}
			if failed := out.end(); failed != nil { // the caller's own, for which no node is to blame
				return info, failed
			}
			return info, s.exportElsewhere(ctx, err)
		})
	}
	if r.After != after && !slices.ContainsFunc(h.Cuts(), func(c run.Cut) bool { return c.Index == after }) {
		return pb.Errorf(pb.Code_CODE_CONFLICT, "no run of set %d has ended at log index %d", s.id, after)
	}
	if large := r.Bytes > splitGroups*s.cfg.SmallGroup && h.Version3() && tip.Overlaps; (r.After == after || large) && r.Through <= through {
		return add(func(dst io.Writer) (run.Info, error) {
			if trimmed, err := h.HoldsTrimmed(first); err != nil {
				return r.Info, err
			} else if trimmed {
				return run.WriteTwice(dst, func(dst io.Writer) (run.Info, error) {
					return h.WriteKept(ctx, dst, blocks, first, s.scratchLeaving(logRoom))
				})
			}
			return r.Info, copyWhole(ctx, &teeAt{src: blocks, dst: dst}, r, h)
		})
	}
	through = min(through, r.Through)
	parts := h.Parts(after, through)
	if len(parts) == 0 || parts[0].After != after || parts[len(parts)-1].Through != through {
		return unavailable(fmt.Errorf("the run that ended at log index %d or %d is already merged with others", after, through))
	}
	for _, part := range parts {
		write := func(dst io.Writer) (run.Info, error) {
			contents := h.Part(blocks, part, unknownNext)
			defer contents.Spans.Close()
			contents.First, contents.Scratch = first, s.scratchLeaving(logRoom)
			return run.Write(ctx, dst, contents)
		}
		if err := add(func(dst io.Writer) (run.Info, error) { return run.WriteTwice(dst, write) }); err != nil {
			return err
		}
	}
	return nil
}

// exportElsewhere leaves the backup to another node, which may have a sound copy, room for scratch files or sound memory.
func (s *set) exportElsewhere(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil {
		return err
	} else if failed, ok := errors.AsType[*run.Error](err); ok {
		s.repairer.Suspect(failed)
	}
	return orElsewhere(ctx, fmt.Errorf("node %d: %w", s.cfg.ID, err))
}

// within returns a view of a handle, whose reads of the index show progress, and end with a context if that is evicted.
// Only the handle itself is released.
func (s *set) within(ctx context.Context, r catalog.Run, h *catalog.Handle, out *showingProgress) *catalog.Handle {
	if !h.InObject() {
		return &catalog.Handle{Reader: h.Through(out.reader), File: h.File}
	}
	object := out.reader(s.blocks(ctx, r, h, scan))
	return &catalog.Handle{Reader: s.indexOf(ctx, h, object), File: io.NewSectionReader(object, h.IndexOffset(), h.File.Size())}
}

// unknownNext has every part keep the whole of each trimmed span that may begin in it. Any part may be the last that
// comes from this node, and a span that is left out would be a hole. The restore cuts the spans to fit.
func unknownNext(run.Span) wire.Seq { return math.MaxInt64 }

func copyWhole(ctx context.Context, blocks *teeAt, r catalog.Run, h *catalog.Handle) error {
	if err := h.Verify(ctx, blocks); err != nil {
		return err
	}
	if blocks.copied != h.IndexOffset() {
		return fmt.Errorf("the run %s has %d bytes of blocks, and its index names %d", r.Name(), h.IndexOffset(), blocks.copied)
	}
	index := r.Bytes - h.IndexOffset()
	if _, err := io.CopyN(blocks.dst, io.NewSectionReader(h.File, h.File.Size()-index, index), index); err != nil {
		return err
	}
	// The handle read the top and the footer when it was opened, and the file may have been damaged since.
	// An archived run's file holds only its end, and so starts at a negative offset.
	_, err := run.Open(r.Info, io.NewSectionReader(h.File, h.File.Size()-r.Bytes, r.Bytes))
	return err
}

// teeAt copies out the blocks that Verify reads, which is each one once and in order. So they are
// read only once, and the bytes sent are the bytes checked.
type teeAt struct {
	src    io.ReaderAt
	dst    io.Writer
	copied int64
}

func (t *teeAt) ReadAt(b []byte, offset int64) (int, error) {
	n, err := t.src.ReadAt(b, offset)
	if n == len(b) && offset == t.copied {
		t.copied += int64(n)
		if _, err := t.dst.Write(b); err != nil {
			return 0, err
		}
	}
	return n, err
}
