package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/repair"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A run that reaches past a fork is set aside, and its earlier events are written again. One damaged block prevents that, since it
// has events of every part. The other blocks' events then go into the stand-ins. See journal/bugs/recovery-sets-all-of-a-damaged-run-aside.md.

// Abandoned is a run in some node's folder of that name, or an object in the archive. It may be of any history.
type Abandoned struct {
	run.Info
	File io.ReaderAt
}

// abandonedAt lists those of a peer, or with nil the node's own and the archive's. They stay open until the context ends.
func (s *Node) abandonedAt(ctx context.Context, peer *pb.Member) ([]Abandoned, error) {
	found, err := s.Set.Abandoned(ctx, peer)
	if err != nil || peer != nil {
		return found, err
	}
	objects, err := s.Archiver.Objects(ctx)
	committed := s.Set.Layout().State.GetArchived()
	for _, o := range objects {
		if !slices.Contains(committed, o.Run.Name()) && o.Name == s.Archiver.ObjectName(o.Run) {
			found = append(found, Abandoned{o.Run, o.Bytes})
		}
	}
	return found, err
}

// hasCut reports whether a run's history has a digest at a log index, and is thus the same up to there.
func hasCut(r *run.Reader, index, digest uint64) bool {
	return digest != 0 && (r.Header().Through == index && r.Header().Digest == digest ||
		slices.ContainsFunc(r.Cuts(), func(c run.Cut) bool { return c.Index == index && c.Digest == digest }))
}

// shares returns a test of whether an event of an abandoned run is one of a lost piece's. A bundle has no digest,
// but an entry that took the place of a lost one has other times.
func shares(r *run.Reader, lost run.Extent, l Layout) func(run.Event) bool {
	if lost.Digest != 0 {
		proven := hasCut(r, lost.Through, lost.Digest)
		return func(e run.Event) bool { return proven && lost.After < e.Index && e.Index <= lost.Through }
	}
	v := l.verdicts(lost.Through-1, lost.Through)
	return func(e run.Event) bool {
		return len(v) == 1 && e.Index == v[0].GetIndex() && e.UnixMilli == v[0].GetUnixMs() && e.ServiceMilli == v[0].GetServiceMs()
	}
}

// SurveyAbandoned yields the sound events that such runs have of some lost pieces, which are in order. No span is longer than a block.
// It goes on after a run whose index is damaged, and then refuses.
func (s *Node) SurveyAbandoned(ctx context.Context, lost []run.Extent, yield func(Holding)) (refusal error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	all, err := s.abandonedAt(ctx, nil)
	if err != nil {
		return err
	}
	for _, a := range all {
		if !slices.ContainsFunc(lost, func(p run.Extent) bool { return p.After < a.Through && a.After < p.Through }) {
			continue
		} else if err := s.surveyAbandoned(ctx, a, lost, yield); archiver.IsDamage(err) {
			refusal = pb.Errorf(pb.Code_CODE_REFUSED, "the run %s in its folder %q or in the archive %s. To give that up, move it to a safe place", a.Name(), catalog.AbandonedDir, unusable)
		} else if err != nil {
			return err
		}
	}
	return refusal
}

func (s *Node) surveyAbandoned(ctx context.Context, a Abandoned, lost []run.Extent, yield func(Holding)) error {
	index, err := run.Open(a.Info, a.File)
	if err != nil {
		return err
	}
	found, counts, l := make([]Holding, len(lost)), make([]func(run.Event) bool, len(lost)), s.Set.Layout()
	for i, p := range lost {
		found[i].Extent, counts[i] = p, shares(index, p, l)
	}
	spans := index.Seek(a.File, 0, 0)
	defer spans.Close()
	for spans.Next() && ctx.Err() == nil {
		if spans.Span().Trimmed {
			continue
		}
		events, err := spans.Events()
		if err != nil && !archiver.IsDamage(err) {
			return err
		}
		for len(events) > 0 {
			i := sort.Search(len(lost), func(i int) bool { return lost[i].Through >= events[0].Index })
			n := 0
			for i < len(lost) && n < len(events) && counts[i](events[n]) {
				n++
			}
			if n > 0 {
				if found[i].Spans = append(found[i].Spans, run.SpanOf(spans.Span().Shard, events[:n])); len(found[i].Spans) >= spansAtOnce {
					yield(found[i])
					found[i].Spans = nil
				}
			}
			events = events[max(n, 1):]
		}
	}
	for _, h := range found {
		if len(h.Spans) > 0 {
			yield(h)
		}
	}
	return cmp.Or(ctx.Err(), spans.Err())
}

// rescuer reads the Rescued events of one lost piece. It turns to the next node only when those so far lack some.
type rescuer struct {
	*Node
	ctx     context.Context
	cancel  func()
	lost    run.Extent
	unasked []*pb.Member
	sources []rescueSource
}

type rescueSource struct {
	repair.Spares
	counts func(run.Event) bool
}

func (s *Node) newRescuer(ctx context.Context, lost run.Extent) *rescuer {
	ctx, cancel := context.WithCancel(ctx)
	peers, _ := s.Set.Peers()
	return &rescuer{Node: s, ctx: ctx, cancel: cancel, lost: lost, unasked: append([]*pb.Member{nil}, peers...)}
}

func (r *rescuer) close() {
	for _, source := range r.sources {
		source.Close()
	}
	r.cancel()
}

func (r *rescuer) read(span run.Span) (_ []run.Event, failure error) {
	for i := 0; i < len(r.sources) || len(r.unasked) > 0; {
		if i == len(r.sources) {
			failure = errors.Join(failure, r.askNext())
			continue
		}
		source := r.sources[i]
		events, err := source.Read(span)
		if events = slices.DeleteFunc(events, func(e run.Event) bool { return !source.counts(e) }); len(events) == int(span.End-span.First) {
			return events, nil
		}
		i, failure = i+1, errors.Join(failure, err)
	}
	return nil, fmt.Errorf("no abandoned run gives event %d of stream %d any more (%v)", span.First, span.Shard, failure) //nolint:errorlint // no current run is to blame
}

func (r *rescuer) askNext() error {
	all, failure := r.abandonedAt(r.ctx, r.unasked[0])
	r.unasked = r.unasked[1:]
	for _, a := range all {
		if a.Through <= r.lost.After || r.lost.Through <= a.After {
			continue
		}
		index, err := run.Open(a.Info, a.File)
		if failure = errors.Join(failure, err); err == nil {
			r.sources = append(r.sources, rescueSource{repair.SpareOf(index, a.File, r.lost.Through), shares(index, r.lost, r.Set.Layout())})
		}
	}
	return failure
}
