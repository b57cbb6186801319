package salvage

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/rebuilt"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
)

// StandIn stores something in the place of a lost piece. It holds only its Verdicts' events and the Rescued ones, and tells feeds of the Spans' ends.
// With an Object, it writes a run that is lost in part again: see giveUp. With BundlesUnplaced or FormerUnplaced, it stores no stand-in.
func (s *Node) StandIn(ctx context.Context, lost Holding) error {
	if lost.Bundle {
		return s.standInForBundle(ctx, lost)
	} else if lost.Object == BundlesUnplaced {
		return s.setAsideUnplaced(ctx, lost)
	} else if lost.Object == FormerUnplaced {
		return s.checkNoneUnplaced(ctx, lost)
	} else if lost.Object != NotArchived {
		return s.giveUp(ctx, lost)
	}
	return s.standInForRun(ctx, lost)
}

// standInForBundle marks each number of a Trimmed span as a gap. For any other span it gives the stream one empty event,
// which the state has trimmed. No reader gets either, and a feed reports them as missed.
func (s *Node) standInForBundle(ctx context.Context, lost Holding) error {
	verdicts := s.Set.Layout().verdicts(lost.After, lost.Through)
	if len(verdicts) == 0 {
		return nil // it has been sealed, with a peer's stand-in
	}
	v := verdicts[0]
	b := rebuilt.Builder{Verdict: v}
	abandoned := s.newRescuer(ctx, lost.Extent)
	defer abandoned.close()
	for _, span := range lost.inserts() {
		switch {
		case span.rescued:
			events, err := abandoned.read(span.Span)
			if err != nil {
				return err
			}
			for _, e := range events {
				b.Add(rebuilt.Event{Shard: span.Shard, Event: e})
			}
		case span.Trimmed:
			b.AddGap(span.Shard, span.First, span.End)
		default:
			b.Add(rebuilt.Event{Shard: span.Shard, Event: run.Event{Seq: span.End - 1, Token: 1}})
		}
	}
	return rebuilt.Store(s.Log, v, b.Body())
}

// insert is a span of a stand-in that comes from no bundle: a mark, or else some rescued events.
type insert struct {
	run.Span
	rescued bool
}

// inserts returns them in order.
func (h Holding) inserts() (all []insert) {
	for i, span := range slices.Concat(h.Spans, h.Rescued) {
		all = append(all, insert{span, i >= len(h.Spans)})
	}
	slices.SortFunc(all, func(a, b insert) int { return run.CompareSpans(a.Span, b.Span) })
	return all
}

func (s *Node) standInForRun(ctx context.Context, lost Holding) error {
	// At the top level it is merged with nothing, and later runs are counted off from its end.
	lost.Level = catalog.TopLevel
	now := s.Set.ServiceMilli()
	header := run.Header{Extent: lost.Extent, StartMilli: now, EndMilli: now}
	if n := len(lost.Verdicts); n > 0 {
		if header.StartMilli = lost.Verdicts[0].GetServiceMs(); lost.Verdicts[n-1].GetIndex() == lost.Through {
			header.EndMilli = lost.Verdicts[n-1].GetServiceMs()
		}
	}
	var fromOutside atomic.Bool
	sorted, err := sortVerdicts(ctx, lost, s.loaderWithFormer(ctx, &fromOutside))
	if err != nil {
		// A peer drops its bundles once it has its own stand-in, and this node then copies that.
		if s.Set.AwaitRuns(ctx, lost.Extent) == nil {
			return nil
		}
		return err
	}
	defer s.Set.Sorted()
	defer sorted.Close()
	spans := &withInserts{Cursor: sorted.Seek(0, 0), inserts: lost.inserts(), abandoned: s.newRescuer(ctx, lost.Extent)}
	defer spans.abandoned.close()
	draft, err := s.Catalog.Draft(func(dst io.Writer) (catalog.Run, error) {
		info, err := run.Write(ctx, dst, run.Contents{Header: header, Spans: spans, Ended: sorted.Ended, Scratch: s.Catalog.Scratch, Version3: true})
		return catalog.Run{Info: info}, err
	})
	if err != nil {
		return err
	}
	if fromOutside.Load() || len(lost.Rescued) > 0 {
		return s.Set.InstallUnerased(draft)
	}
	return s.Set.Install(draft)
}

func sortVerdicts(ctx context.Context, lost Holding, load window.Loader) (*window.Sorted, error) {
	w := &window.Window{After: lost.After}
	var bundle wire.Bundle
	var buf []byte
	for _, v := range lost.Verdicts {
		if w.Add(v); !window.HasBundle(v) {
			w.Index(nil, 0)
			continue
		}
		body, err := load(v, &buf)
		if err == nil {
			err = bundle.Parse(body)
		}
		if err != nil {
			return nil, err
		}
		w.Index(&bundle, len(body))
	}
	return w.Sort(ctx, lost.After, lost.Through, 0, load)
}

// withInserts is a cursor that puts a stand-in's inserts among the spans of another.
type withInserts struct {
	run.Cursor
	inserts   []insert
	abandoned *rescuer
	// more says that the other cursor is at a span, and atInsert that inserts[0] comes before that, and is in current.
	more, atInsert bool
	current        piece
	err            error
}

func (m *withInserts) Next() bool {
	if m.err != nil {
		return false
	} else if m.atInsert {
		m.inserts = m.inserts[1:]
	} else {
		m.more = m.Cursor.Next()
	}
	if m.atInsert = len(m.inserts) > 0 && (!m.more || run.CompareSpans(m.inserts[0].Span, m.Cursor.Span()) < 0); m.atInsert {
		m.current, m.err = m.load(m.inserts[0], m.inserts[1:])
	}
	return m.err == nil && (m.more || m.atInsert)
}

func (m *withInserts) load(in insert, later []insert) (piece, error) {
	if in.rescued {
		events, err := m.abandoned.read(in.Span)
		if err != nil {
			return piece{}, err
		}
		return piece{run.SpanOf(in.Shard, events), events}, nil
	}
	in.LastIndex, in.Trimmed = cmp.Or(in.LastIndex, m.abandoned.lost.Through), true
	if len(later) > 0 && later[0].rescued && later[0].Shard == in.Shard {
		next, err := m.abandoned.read(later[0].Span)
		if err != nil {
			return piece{}, err
		}
		in.LastIndex = min(in.LastIndex, next[0].Index) // so that a feed meets the mark before that event
	}
	return piece{Span: in.Span}, nil
}

func (m *withInserts) Span() run.Span {
	if m.atInsert {
		return m.current.Span
	}
	return m.Cursor.Span()
}

func (m *withInserts) Events() ([]run.Event, error) {
	if m.atInsert {
		return m.current.events, nil
	}
	return m.Cursor.Events()
}

func (m *withInserts) Err() error { return cmp.Or(m.err, m.Cursor.Err()) }
