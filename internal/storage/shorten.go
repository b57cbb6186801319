package storage

import (
	"math"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
)

// A run of format version 1 says neither where its parts met nor when its tokens ended. If it reaches past the end of a
// log that has lost entries, the server's state says what of it is older than the ledger. See journal/abandoned-runs.md.

// StreamEnd is where a stream stands: the first number of its latest token, and its next number.
type StreamEnd struct{ TokenFirst, Next wire.Seq }

// version1Start writes what a run of version 1 holds from before the windows, which have the rest of that version's log.
func (j job) version1Start(r catalog.Run, h *catalog.Handle) ([]*catalog.Draft, error) {
	if j.cfg.StreamEnds == nil {
		return nil, nil
	}
	latest, ends := j.cfg.StreamEnds()
	if err := j.awaitVisible(latest); err != nil {
		return nil, err
	}
	windows := j.layout.Load().windows
	// The last cut of version 1 is at a later version's entry, and the run's entry of that index may be another.
	first := windows[0].Header()
	if len(windows) == 1 || first.Digest != 0 || first.After <= r.After || first.After >= r.Through {
		return nil, nil
	}
	rewind(ends, windows)
	header := h.Header()
	header.Through, header.EndMilli = first.After, first.StartMilli
	endOf := func(id wire.ShardID) (end StreamEnd) {
		if int(id) < len(ends) {
			end = ends[id]
		}
		return end
	}
	contents := h.Start(j.blocks(j.ctx, r, h, scan), header, func(s run.Span) wire.Seq { return endOf(s.Shard).Next },
		func(ended wire.Range) bool { return ended.End <= endOf(ended.Shard).TokenFirst })
	defer contents.Spans.Close()
	contents.Scratch = j.catalog.Scratch
	draft, err := j.write(j.ctx, contents, j.progressed)
	if err != nil {
		return nil, err
	}
	return []*catalog.Draft{draft}, nil
}

func (j job) awaitVisible(index uint64) error {
	for {
		moved := j.visible.moved.Wait()
		if j.visible.index.Load() >= index {
			return nil
		}
		select {
		case <-moved:
		case <-j.ctx.Done():
			return j.ctx.Err()
		}
	}
}

// rewind takes the streams back to where they stood before the windows.
func rewind(ends []StreamEnd, windows []*heldWindow) {
	for _, w := range windows {
		for _, v := range w.Verdicts(0, math.MaxUint64) {
			for ended := range window.Ranges(v) {
				if int(ended.Shard) < len(ends) {
					ends[ended.Shard].TokenFirst = min(ends[ended.Shard].TokenFirst, ended.First)
				}
			}
		}
		for id := range ends {
			if found, first := w.Find(wire.ShardID(id), 1, ends[id].Next); len(found) > 0 {
				ends[id].Next = first
			}
		}
	}
}
