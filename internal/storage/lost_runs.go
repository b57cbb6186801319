package storage

import (
	"cmp"
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
)

// A lost run's stand-in is made from the bundles that some node has kept: see lastCopies.

// lastCopyBytes is more than the bundles from which one stand-in is made.
const lastCopyBytes = 6 * 256 << 20

// SurveyBundles implements Salvager.
func (n *Node) SurveyBundles(ctx context.Context, id wire.SetID, verdicts []*pb.Verdict, yield func(Holding)) error {
	return local{n, id}.long(ctx, At{}, func(ctx context.Context, s *set) error { return s.surveyBundles(ctx, verdicts, yield) })
}

func (s *set) standInForRun(ctx context.Context, lost Holding) error {
	// At the top level it is merged with nothing, and later runs are counted off from its end.
	lost.Level = topLevel
	now := s.serviceTime()
	header := run.Header{Extent: lost.Extent, StartMilli: now, EndMilli: now}
	if n := len(lost.Verdicts); n > 0 {
		if header.StartMilli = lost.Verdicts[0].GetServiceMs(); lost.Verdicts[n-1].GetIndex() == lost.Through {
			header.EndMilli = lost.Verdicts[n-1].GetServiceMs()
		}
	}
	sorted, err := s.sortVerdicts(ctx, lost)
	if err != nil {
		// A peer drops its bundles once it has its own stand-in, and this node then copies that.
		if s.await(ctx, longTimeout, func() bool { return s.runs().Reach(lost.After) >= lost.Through }) == nil {
			return nil
		}
		return err
	}
	defer s.node.idle.Reset(keepSortMemory)
	defer sorted.Close()
	marks := slices.SortedFunc(slices.Values(lost.Spans), run.CompareSpans)
	for i := range marks {
		marks[i].LastIndex, marks[i].Trimmed = cmp.Or(marks[i].LastIndex, lost.Through), true
	}
	draft, err := s.write(ctx, run.Contents{Header: header, Spans: &withMarks{Cursor: sorted.Seek(0, 0), marks: marks}, Ended: sorted.Ended}, func() {})
	if err != nil {
		return err
	}
	return s.install(draft)
}

func (s *set) sortVerdicts(ctx context.Context, lost Holding) (*window.Sorted, error) {
	w, load := &window.Window{After: lost.After}, s.loader(ctx)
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

func (m *withMarks) Events() ([]Event, error) {
	if m.atMark {
		return nil, nil
	}
	return m.Cursor.Events()
}
