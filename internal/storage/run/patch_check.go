package run

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// Check is Reader.Check for a patch. It compares the events of the stretches that have changed, and of all others what the two indexes
// say, which includes their blocks' checksums. The old run must be opened afresh.
func (p *Patch) Check(ctx context.Context, old *Reader, oldBlocks io.ReaderAt, first func(wire.ShardID) wire.Seq) error {
	bytes := p.Over(oldBlocks)
	r, err := Open(p.Info, bytes)
	if err != nil {
		return err
	} else if r.Header() != old.Header() || r.IndexOffset() != old.IndexOffset() || !slices.Equal(r.cuts, old.cuts) {
		return fmt.Errorf("%w: it covers another stretch of the log", ErrDiffers)
	}
	audit := r.Audit(bytes)
	defer audit.Close()
	got := &changedOnly{FileCursor: audit.FileCursor, stretches: p.stretches, keyer: &audit.keyer}
	want := &changedOnly{FileCursor: old.Seek(oldBlocks, 0, 0), stretches: p.stretches}
	defer want.Close()
	if err := r.checkSpans(ctx, &stepper{Cursor: got}, &stepper{Cursor: want}, Contents{First: first}, &got.found); err != nil {
		return err
	} else if got.others != want.others || got.lacksStream {
		return fmt.Errorf("%w: its index has other blocks where nothing was to change", ErrDiffers)
	}
	fewerBits := old.shape().hashBits - r.shape().hashBits
	var has keySum
	if err := old.eachKey(ctx, func(hash, stretch uint64) {
		if !p.stretches[int64(stretch)] {
			audit.sum.add(hash>>max(fewerBits, 0), stretch)
			audit.keyer.kinds.Subjects = audit.keyer.kinds.Subjects || hash != trimmedHash
		}
	}); err != nil {
		return err
	} else if err := r.eachKey(ctx, has.add); err != nil {
		return err
	} else if has != audit.sum || r.summary.Kinds != audit.keyer.kinds {
		return fmt.Errorf("%w: its index of subjects has other keys", ErrDiffers)
	}
	return r.checkEnded(old.Ended())
}

// changedOnly gives the spans of the blocks that begin in some stretches.
type changedOnly struct {
	*FileCursor
	stretches map[int64]bool
	// keyer, if set, is given those.
	keyer *keyer
	// found counts the events of all other spans too, and others is a hash of what the index says of those.
	found  findings
	others uint64
	// lacksStream says that the run's filter rules out a stream that it has.
	lacksStream bool
}

func (c *changedOnly) Next() bool {
	for skipped := false; c.FileCursor.Next(); skipped = true {
		if (!skipped || c.BeginsBlock()) && c.stretches[c.stretch()] {
			return c.keyer == nil || c.keyer.addSpan(c.FileCursor)
		}
		s, g := c.span, c.group
		if c.BeginsBlock() {
			c.others = wire.Mix(wire.Mix(c.others, uint64(g.offset)), g.size<<32|uint64(g.sum))
		}
		for _, number := range [...]uint64{uint64(s.Shard), uint64(s.First), uint64(s.End), s.Bytes, s.LastIndex, g.events} {
			c.others = wire.Mix(c.others, number)
		}
		if c.lacksStream = c.lacksStream || c.keyer != nil && !c.r.MayHold(s.Shard); !s.Trimmed {
			c.found.events += uint64(s.End - s.First)
		}
	}
	return false
}
