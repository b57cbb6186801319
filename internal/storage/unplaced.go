package storage

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A bundle whose verdict is gone cannot be served, since nothing tells its events from appends that were refused. It may still
// be their last copy, and a stand-in would let the node drop it. See journal/bugs/accept-loss-deletes-bundles-that-have-no-verdict.md.

// BundlesUnplaced asks a node to set aside the bundles that may hold some of the Spans, apart from those of the Verdicts.
const BundlesUnplaced ObjectState = 19

func (s *set) setAsideUnplaced(ctx context.Context, lost Holding) error {
	var names []wire.BundleName
	verdicts := slices.Clone(lost.Verdicts)
	s.mu.Lock()
	for _, c := range s.lastCopies {
		names = append(names, s.log.Names(c.named)...)
	}
	for _, w := range s.windows {
		verdicts = append(verdicts, w.Verdicts(w.After, s.chain.Known)...)
	}
	s.mu.Unlock()
	seen := map[wire.BundleName]bool{}
	for _, v := range verdicts {
		seen[nameOf(v)] = true
	}
	var unplaced []wire.BundleName
	var bundle wire.Bundle
	var buf []byte
	for _, name := range names {
		if ctx.Err() != nil {
			return ctx.Err()
		} else if seen[name] {
			continue
		}
		seen[name] = true
		if body, err := s.bundle(name, bundlelog.AnySum, &buf); err == nil && bundle.Parse(body) == nil && mayHold(&bundle, lost.Spans) {
			unplaced = append(unplaced, name)
		}
	}
	if len(unplaced) == 0 {
		return nil
	}
	file, err := s.log.Export(catalog.AbandonedDir, unplaced)
	if err == nil {
		s.problems.logger.Warn("bundles that may hold lost events have no verdict, and were set aside", "bundles", len(unplaced), "file", file)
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
