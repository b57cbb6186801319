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

const unjudged = "that may hold lost events, and the cluster no longer knows which of those were confirmed. To give them up, stop it and "

var (
	errFormerHasBundles = pb.Errorf(pb.Code_CODE_REFUSED, "it has bundles "+unjudged+"move that set's folder `bundles` to a safe place")
	errFormerHasEntries = pb.Errorf(pb.Code_CODE_REFUSED, "its Raft log has appends "+unjudged+"name it with --gone")
)

func (s *Node) setAsideUnplaced(ctx context.Context, lost Holding) error {
	lost.Verdicts = slices.Concat(lost.Verdicts, s.Set.Layout().verdicts(0, math.MaxUint64))
	unplaced, err := s.unplaced(ctx, s.Set.LastCopies(), lost)
	if len(unplaced) == 0 {
		return err
	}
	file, err := s.Log.Export(catalog.AbandonedDir, unplaced)
	if err == nil {
		s.Logger.Warn("bundles that may hold lost events have no verdict, and were set aside", "bundles", len(unplaced), "file", file)
	}
	return err
}

// checkNoneUnplaced is for a former node, since the operator may not know that its folder still matters. It goes by
// nothing in the node's own ledger, which is out of date and may still list it.
func (s *Node) checkNoneUnplaced(ctx context.Context, lost Holding) error {
	if unplaced, err := s.unplaced(ctx, s.Log.Names(bundlelog.Windows{End: math.MaxUint64}), lost); err != nil {
		return err
	} else if len(unplaced) > 0 {
		return errFormerHasBundles
	}
	placed := map[uint64]bool{}
	for _, v := range lost.Verdicts {
		placed[v.GetIndex()] = true
	}
	var bundle wire.Bundle
	return s.Set.EachLogged(ctx, lost.Extent, func(index uint64, body []byte) error {
		if !placed[index] && bundle.Parse(body) == nil && mayHold(&bundle, lost.Spans) {
			return errFormerHasEntries
		}
		return nil
	})
}

// unplaced returns those of some bundles that may hold lost events, and are not the Verdicts'.
func (s *Node) unplaced(ctx context.Context, names []wire.BundleName, lost Holding) (unplaced []wire.BundleName, _ error) {
	seen := map[wire.BundleName]bool{}
	for _, v := range lost.Verdicts {
		name, _, _ := wire.ParseBundleName(v.GetName())
		seen[name] = true
	}
	var bundle wire.Bundle
	for _, name := range names {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		} else if seen[name] || name.Door == noteDoor {
			continue
		}
		seen[name] = true
		if body, err := s.Log.Get(name, bundlelog.AnySum, nil); err == nil && bundle.Parse(body) == nil && mayHold(&bundle, lost.Spans) {
			unplaced = append(unplaced, name)
		}
	}
	return unplaced, nil
}

// mayHold takes spans that are in order. Only its verdict gives the numbers of a block's save.
func mayHold(b *wire.Bundle, spans []run.Span) bool {
	return slices.ContainsFunc(b.Appends, func(a wire.Append) bool {
		in, _ := run.Span{Shard: a.Shard, First: a.Seq, End: a.Seq + wire.Seq(a.Count)}.Split(spans)
		return a.IsSave() || len(in) > 0
	})
}
