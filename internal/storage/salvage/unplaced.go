package salvage

import (
	"context"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A bundle whose verdict is gone cannot be served, since nothing tells its events from appends that were refused. It may still
// be their last copy, and a stand-in would let the node drop it. See journal/bugs/accept-loss-deletes-bundles-that-have-no-verdict.md.

var errFormerHasBundles = pb.Errorf(pb.Code_CODE_REFUSED, "it has bundles that may hold lost events, and nothing shows any more which of their appends were confirmed. "+
	"To give those up, stop it and move that set's folder `bundles` to a safe place")

func (s *Node) setAsideUnplaced(ctx context.Context, lost Holding) error {
	names := s.Set.LastCopies()
	verdicts := slices.Concat(lost.Verdicts, s.Set.Layout().verdicts(0, math.MaxUint64))
	seen := map[wire.BundleName]bool{}
	for _, v := range verdicts {
		name, _, _ := wire.ParseBundleName(v.GetName())
		seen[name] = true
	}
	var unplaced []wire.BundleName
	var bundle wire.Bundle
	for _, name := range names {
		if ctx.Err() != nil {
			return ctx.Err()
		} else if seen[name] || name.Door == noteDoor {
			continue
		}
		seen[name] = true
		if body, err := s.Log.Get(name, bundlelog.AnySum, nil); err == nil && bundle.Parse(body) == nil && mayHold(&bundle, lost.Spans) {
			unplaced = append(unplaced, name)
		}
	}
	if len(unplaced) == 0 {
		return nil
	} else if !s.Set.IsMember() { // the operator may not know that its folder still matters
		return errFormerHasBundles
	}
	file, err := s.Log.Export(catalog.AbandonedDir, unplaced)
	if err == nil {
		s.Logger.Warn("bundles that may hold lost events have no verdict, and were set aside", "bundles", len(unplaced), "file", file)
	}
	return err
}

// mayHold takes spans that are in order. Only its verdict gives the numbers of a block's save.
func mayHold(b *wire.Bundle, spans []run.Span) bool {
	return slices.ContainsFunc(b.Appends, func(a wire.Append) bool {
		in, _ := run.Span{Shard: a.Shard, First: a.Seq, End: a.Seq + wire.Seq(a.Count)}.Split(spans)
		return a.IsSave() || len(in) > 0
	})
}
