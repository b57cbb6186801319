package run

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/sys/priority"
)

// checkInShares is checkSpans by the sum, on several goroutines. One compares the two indexes, which takes little time. Each
// of the others audits a share of the blocks. The audit then has all their keys.
func (a *Audit) checkInShares(ctx context.Context, want Contents) error {
	found, sums, audits := findings{sumsAll: true}, make([]uint64, want.Helpers+1), make([]*Audit, want.Helpers+1)
	// A stretch's blocks stay together, since its keys leave out each other's repeats. The last group may begin where the blocks end.
	size := (a.r.IndexOffset()>>stretchShift/int64(len(audits)) + 1) << stretchShift
	group, ctx := errgroup.WithContext(ctx)
	for i := range audits {
		audits[i] = a.r.Audit(a.blocks)
		defer audits[i].Close()
		group.Go(func() (err error) {
			sums[i], err = audits[i].sumBlocks(ctx, int64(i)*size, int64(i+1)*size)
			return err
		})
	}
	group.Go(func() error {
		return a.r.checkSpans(ctx, &stepper{Cursor: a.FileCursor}, &stepper{Cursor: want.Spans}, want, &found)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	for i, share := range audits {
		found.sum += sums[i]
		a.sum = keySum{a.sum.count + share.sum.count, a.sum.sum + share.sum.sum}
		has, more := a.keyer.kinds, share.keyer.kinds
		a.keyer.kinds = Kinds{has.Subjects || more.Subjects, has.Trimmed || more.Trimmed, has.Lost || more.Lost}
	}
	if found.sum != want.EventSum {
		return ErrSumDiffers
	}
	return nil
}

// sumBlocks audits the groups that begin from one offset up to another, and returns the sum of their events.
func (a *Audit) sumBlocks(ctx context.Context, from, end int64) (sum uint64, _ error) {
	c, pacer := a.FileCursor, priority.PacerOf(ctx)
	for c.jump(a.r.pageOfBlock(from - 1)); c.Next() && c.group.offset < end; {
		if c.BeginsBlock() {
			if pacer.Worked(blockTarget); ctx.Err() != nil {
				return 0, ctx.Err()
			}
		}
		if c.group.offset < from || !a.keyer.addSpan(c) || c.span.Trimmed {
			continue
		}
		events, _ := c.Events() // addSpan has read them
		if SpanOf(c.span.Shard, events) != c.span {
			return 0, fmt.Errorf("%w: at or after event %d of stream %d", ErrDiffers, c.span.First, c.span.Shard)
		}
		sum += sumOf(c.span.Shard, events)
	}
	return sum, c.Err()
}
