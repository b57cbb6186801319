package recovery

import (
	"cmp"
	"context"
	"io"
	"math"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
)

// keep saves what this history needs of a run: the bundles of the windows that it has yet to seal, and a lost run's first parts.
func (e *entry) keep(r catalog.Run, lost bool) ([]*catalog.Draft, error) {
	h, err := e.Catalog.Hold(r)
	if err != nil {
		return nil, err
	}
	defer h.Release()
	src := Source{e.Catalog, h, h.File}
	if r.Archived {
		src.Blocks = e.Archive.Object(e.ctx, r.Info)
	}
	if r.Digest == 0 {
		return e.version1Start(src, lost)
	} else if undecided, err := e.anyUndecided(h, lost); undecided || err != nil {
		return nil, err // whatever came of it would have a hole that nothing reports
	} else if err := e.rebuildBundles(r, src, lost); err != nil || !lost {
		return nil, err
	}
	shared := r.After
	for _, c := range h.Cuts() {
		if digest, known := e.chain.Digest(c.Index); known && digest == c.Digest || !known && c.Index <= min(e.fork, e.chain.Sealed) {
			shared = c.Index
		}
	}
	return src.Parts(e.ctx, shared, e.fit)
}

func (e *entry) anyUndecided(h *catalog.Handle, lost bool) (bool, error) {
	spans := h.Seek(nil, 0, 0)
	defer spans.Close()
	for lost && spans.Next() {
		if e.undecided(spans.Span()) {
			return true, nil
		}
	}
	return false, spans.Err()
}

// Source is a run that is about to be set aside.
type Source struct {
	Catalog *catalog.Catalog
	Run     *catalog.Handle
	Blocks  io.ReaderAt
}

// Parts writes again the runs through a cut that were merged into this one. It may hold the only copy of them.
//
// A merge joins a stream's trimmed spans, so one that ends after the cut does not say how many of its events the log counts.
// That is for fit to say. Without it, such a run gives no parts, since they would have a hole that nothing reports.
func (s Source) Parts(ctx context.Context, shared uint64, fit func(run.Span) run.Span) (drafts []*catalog.Draft, _ error) {
	for _, part := range s.Run.Parts(s.Run.Header().After, shared) {
		unknown := false
		// Each part gets all of a span that may begin in it. A feed may take the next part from a node that has freed nothing.
		draft, err := s.write(ctx, s.Run.Part(s.Blocks, part, func(span run.Span) wire.Seq {
			if span.LastIndex <= shared {
				return span.End
			} else if fit == nil {
				unknown = true
			} else if span = fit(span); span.LastIndex > part.After {
				return span.End
			}
			return 0
		}))
		if err == nil {
			drafts = append(drafts, draft)
		}
		if err != nil || unknown {
			for _, d := range drafts {
				d.Discard()
			}
			return nil, err
		}
	}
	return drafts, nil
}

func (s Source) write(ctx context.Context, c run.Contents) (*catalog.Draft, error) {
	defer c.Spans.Close()
	c.Scratch = s.Catalog.Scratch
	return s.Catalog.Draft(func(dst io.Writer) (catalog.Run, error) {
		info, err := run.Write(ctx, dst, c)
		return catalog.Run{Info: info}, err
	})
}

// version1Start writes what a lost run of format version 1 has from before the ledger, whose verdicts of that version hold
// their events themselves. Such a run says neither where its parts met nor when its tokens ended.
func (e *entry) version1Start(src Source, lost bool) ([]*catalog.Draft, error) {
	header, sealed := src.Run.Header(), e.chain.Sealed
	if !lost || !e.GetDated() || e.chain.Cuts[sealed] != 0 || sealed <= header.After || sealed >= header.Through || len(e.Verdicts) == 0 {
		return nil, nil
	}
	endedLater := map[wire.ShardID]wire.Token{}
	for _, v := range e.Verdicts {
		for r := range window.Ranges(v) {
			endedLater[r.Shard] = cmp.Or(endedLater[r.Shard], r.Token)
		}
	}
	header.Through, header.EndMilli = sealed, e.Verdicts[0].GetServiceMs()
	draft, err := src.write(e.ctx, src.Run.Start(src.Blocks, header, func(s run.Span) wire.Seq { return e.stream(s.Shard).End },
		func(r wire.Range) bool {
			return r.Token < min(e.stream(r.Shard).Token, cmp.Or(endedLater[r.Shard], math.MaxInt64))
		}))
	if err != nil {
		return nil, err
	}
	return []*catalog.Draft{draft}, nil
}
