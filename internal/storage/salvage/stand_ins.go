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

// StandIn stores something in the place of a lost piece. It holds only its Verdicts' events, and tells feeds of the Spans' ends.
// With an Object, it writes a run that is lost in part again: see giveUp. With BundlesUnplaced, it stores no stand-in.
func (s *Node) StandIn(ctx context.Context, lost Holding) error {
	if lost.Bundle {
		return s.standInForBundle(lost)
	} else if lost.Object == BundlesUnplaced {
		return s.setAsideUnplaced(ctx, lost)
	} else if lost.Object != NotArchived {
		return s.giveUp(ctx, lost)
	}
	return s.standInForRun(ctx, lost)
}

// standInForBundle marks each number of a Trimmed span as a gap. For any other span it gives the stream one empty event,
// which the state has trimmed. No reader gets either, and a feed reports them as missed.
func (s *Node) standInForBundle(lost Holding) error {
	verdicts := s.Set.Layout().verdicts(lost.After, lost.Through)
	if len(verdicts) == 0 {
		return nil // it has been sealed, with a peer's stand-in
	}
	v := verdicts[0]
	b := rebuilt.Builder{Verdict: v}
	for _, span := range lost.Spans {
		if !span.Trimmed {
			b.Add(rebuilt.Event{Shard: span.Shard, Event: run.Event{Seq: span.End - 1, Token: 1}})
			continue
		}
		b.AddGap(span.Shard, span.First, span.End)
	}
	return rebuilt.Store(s.Log, v, b.Body())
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
	marks := slices.SortedFunc(slices.Values(lost.Spans), run.CompareSpans)
	for i := range marks {
		marks[i].LastIndex, marks[i].Trimmed = cmp.Or(marks[i].LastIndex, lost.Through), true
	}
	draft, err := s.Catalog.Draft(func(dst io.Writer) (catalog.Run, error) {
		info, err := run.Write(ctx, dst, run.Contents{Header: header, Spans: &withMarks{Cursor: sorted.Seek(0, 0), marks: marks}, Ended: sorted.Ended,
			Version3: true})
		return catalog.Run{Info: info}, err
	})
	if err != nil {
		return err
	}
	if fromOutside.Load() {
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

// withMarks is a cursor that puts some trimmed spans, which are in order, among those of another.
type withMarks struct {
	run.Cursor
	marks []run.Span
	// more says that the other cursor is at a span, and atMark that marks[0] comes before that.
	more, atMark bool
}

func (m *withMarks) Next() bool {
	if m.atMark {
		m.marks = m.marks[1:]
	} else {
		m.more = m.Cursor.Next()
	}
	m.atMark = len(m.marks) > 0 && (!m.more || run.CompareSpans(m.marks[0], m.Cursor.Span()) < 0)
	return m.more || m.atMark
}

func (m *withMarks) Span() run.Span {
	if m.atMark {
		return m.marks[0]
	}
	return m.Cursor.Span()
}

func (m *withMarks) Events() ([]run.Event, error) {
	if m.atMark {
		return nil, nil
	}
	return m.Cursor.Events()
}
