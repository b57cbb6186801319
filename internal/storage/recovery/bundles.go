package recovery

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/rebuilt"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// The log may have gone back to windows that were sealed long ago. Their verdicts count, their bundles have been dropped, and
// only a run has their events. So the bundles are made again, and the set seals those windows as it does any others.
//
// The run may have freed some of those events. Their trims are committed by now, and the last of each stream's gets a mark in
// its own bundle. Any node's copy of that bundle has the mark or the event, so a feed is told however copies are mixed.

// rebuildBundles stores the bundles that the node lacks, of the verdicts that a run covers.
func (e *entry) rebuildBundles(r catalog.Run, src Source, lost bool) error {
	ends := append(endsOf(r, src.Run.Reader), run.Cut{Index: r.After, Digest: r.AfterDigest})
	shares := func(index uint64) bool {
		return slices.ContainsFunc(ends, func(c run.Cut) bool { return c.Index == index && c.Digest == e.chain.Cuts[index] })
	}
	fit := e.fit
	if !lost {
		fit = func(s run.Span) run.Span { return s }
	}
	for after, rest := e.chain.Sealed, e.Verdicts; len(rest) > 0; {
		n := slices.IndexFunc(rest, (*pb.Verdict).GetCut) + 1
		if n == 0 {
			n = len(rest)
		}
		verdicts, through := rest[:n], rest[n-1].GetIndex()
		if after < r.Through && shares(after) && slices.ContainsFunc(verdicts, func(v *pb.Verdict) bool { return !e.Holds(v) }) {
			spans := src.Run.Seek(src.Blocks, 0, 0)
			bundles, err := rebuilt.Gather(e.ctx, spans, verdicts, fit)
			if spans.Close(); err != nil {
				return err
			} else if !shares(through) {
				bundles = e.shared(bundles, after)
			}
			if err := e.store(bundles); err != nil {
				return err
			}
		}
		after, rest = through, rest[n:]
	}
	return nil
}

// shared returns those of the bundles of the window in which the histories part that both had.
//
// A run has no event of a bundle if it has freed them all, or if the lost history had another entry in that place. Only the
// log's end can be of that kind, and then some stream's last event is not accounted for. Such a bundle is left missing.
func (e *entry) shared(bundles []*rebuilt.Bundle, after uint64) []*rebuilt.Bundle {
	ends, confirmed := map[wire.ShardID]wire.Seq{}, 0
	for i, b := range bundles {
		for _, event := range b.Events {
			ends[event.Shard] = event.Seq + 1
		}
		if b.Confirmed {
			confirmed = i + 1
		}
	}
	whole := e.GetDated()
	for id, s := range e.streams {
		whole = whole && (s.LastAppend <= after || s.Elsewhere || ends[wire.ShardID(id)] == s.End)
	}
	for whole && confirmed < len(bundles) && bundles[confirmed].GetIndex() <= e.fork {
		confirmed++
	}
	return bundles[:confirmed]
}

func (e *entry) store(bundles []*rebuilt.Bundle) error {
	const atOnce = 4 << 20 // bytes, which wait for one sync
	stored, waiting, bytes := make(chan error, len(bundles)), 0, 0
	for i, b := range bundles {
		if !e.Holds(b.Verdict) {
			body := b.Body()
			e.Log.Append(rebuilt.Name(b.Verdict), wire.BundleSum(body), body, func(err error) { stored <- err })
			waiting, bytes = waiting+1, bytes+len(body)
		}
		for ; waiting > 0 && (bytes >= atOnce || i == len(bundles)-1); waiting-- {
			if err := <-stored; err != nil {
				return err
			}
		}
		if waiting == 0 {
			bytes = 0
		}
	}
	return nil
}
