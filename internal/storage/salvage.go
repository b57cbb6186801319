package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/rebuilt"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
	"github.com/driftproof/driftproof/internal/varint"
)

// Salvager is what a node does when some history is gone from every disk of its set.
type Salvager interface {
	// Survey yields what the node's own disk holds of a set, once it has the asker's ledger through a verdict. It only lists the sealed
	// runs that any other node could read as well. It may repeat itself, and call yield concurrently.
	Survey(ctx context.Context, set wire.SetID, through At, yield func(Holding)) error
	// SurveyRuns reads the listed runs, or those that have taken their place, and yields as Survey does. The list is in order.
	SurveyRuns(ctx context.Context, set wire.SetID, listed []run.Extent, yield func(Holding)) error
	// SurveyBundles yields those that the node still has of some sealed verdicts' bundles.
	SurveyBundles(ctx context.Context, set wire.SetID, verdicts []*pb.Verdict, yield func(Holding)) error
	// StandIn stores something in the place of a lost piece. It holds only its Verdicts' events, and tells feeds of the Spans' ends.
	// With an Object, it writes a run that is lost in part again: see giveUp. With BundlesUnplaced, it stores no stand-in.
	StandIn(ctx context.Context, set wire.SetID, lost Holding) error
}

// Holding is a run, or a verdict's bundle, with some of its streams' stretches.
type Holding struct {
	// A bundle's Extent is its log entry, with no digests.
	run.Extent
	// Sum tells a run from another of the same extent, which has been trimmed more or less.
	Sum    uint32
	Bundle bool
	// Listed says that the run was not read, so that Object and Spans say nothing.
	Listed bool
	Object ObjectState
	// Spans have only their Shard, First, End, Trimmed and Gap. A stand-in's gap also has its LastIndex.
	Spans []run.Span
	// Verdicts are those of a lost run that its stand-in is made from. Some node has each one's bundle.
	Verdicts []*pb.Verdict
}

// CopyDamaged says that a node's own copy of a run is damaged. The Spans are then only those that it can read.
const CopyDamaged ObjectState = 16

// CopyUnread follows CopyDamaged at least once, with the Spans that the node cannot read.
const CopyUnread ObjectState = 17

// CopyUnusable says that a node's own copy of a run is damaged, and that it cannot be mended or given gaps. Such a Holding is Listed.
const CopyUnusable ObjectState = 18

const (
	// spansAtOnce keeps a Holding well within a frame.
	spansAtOnce = 16 << 10
	// A tiny run takes its time in waiting for the disk and the archive, so many are read at once. Others are read in order,
	// which lets the asker join each stream's stretches as they come.
	tinyRunsAtOnce = 16
)

// Survey implements Salvager.
func (n *Node) Survey(ctx context.Context, id wire.SetID, through At, yield func(Holding)) error {
	return local{n, id}.long(ctx, At{}, func(ctx context.Context, s *set) error {
		if err := s.awaitLedger(ctx, through); err != nil {
			return err
		}
		return s.attempt(ctx, func(l *layout) error {
			runs, err := s.surveyable(ctx, through.Index, yield)
			if err != nil {
				return err
			}
			err = s.surveyRuns(ctx, runs, yield, func(r catalog.Run) bool {
				yield(Holding{Extent: r.Extent, Sum: r.Sum, Listed: true})
				return r.Through > l.chain.Sealed || s.anySuspect(catalog.Runs{r}) || s.archiver.Failure(r) != nil
			})
			if err == nil {
				err = s.surveyUnfetched(ctx, l, yield)
			}
			for i := 0; i < len(l.windows) && err == nil; i++ {
				w := l.windows[i]
				err = s.surveyBundles(ctx, w.Verdicts(l.chain.Sealed, w.Header().Through), yield)
			}
			return err
		})
	})
}

// awaitLedger gives the ledger time to reach the asker's, which under load is always a little ahead. It does not fail if that is still so.
func (s *set) awaitLedger(ctx context.Context, through At) error {
	shared := func() bool { return through.Digest == 0 || s.hasPassed(through) }
	_ = s.await(ctx, copyTimeout, func() bool { return s.known() >= through.Index && shared() })
	if !shared() {
		return unavailable(errors.New("it has not been given this leader's ledger"))
	}
	return nil
}

// SurveyRuns implements Salvager.
func (n *Node) SurveyRuns(ctx context.Context, id wire.SetID, listed []run.Extent, yield func(Holding)) error {
	return local{n, id}.long(ctx, At{}, func(ctx context.Context, s *set) error {
		runs, err := s.surveyable(ctx, 0, yield)
		if err != nil {
			return err
		}
		n.archive.Forget() // the cache may have sound blocks of a damaged object
		return s.surveyRuns(ctx, runs, yield, func(r catalog.Run) bool {
			for len(listed) > 0 && listed[0].Through <= r.After {
				listed = listed[1:]
			}
			return len(listed) > 0 && listed[0].After < r.Through
		})
	})
}

// surveyable returns the runs of this history. Of those that are suspected of damage, it returns the ones that can be mended.
func (s *set) surveyable(ctx context.Context, through uint64, yield func(Holding)) (catalog.Runs, error) {
	s.mu.Lock()
	runs, ready := s.catalog.Runs(), s.chain.Current && s.chain.Known >= through
	_, refuted := s.chain.Judge(runs)
	s.mu.Unlock()
	if !ready {
		return nil, unavailable(errors.New("it has not been given the whole ledger"))
	}
	return slices.DeleteFunc(slices.Clone(runs), func(r catalog.Run) bool {
		return slices.Contains(refuted, r) || s.unusable(ctx, r, yield)
	}), nil
}

// unusable reports whether a run is suspected of damage that mending cannot get past. Some of its events may still be read, so it says so.
func (s *set) unusable(ctx context.Context, r catalog.Run, yield func(Holding)) bool {
	if !s.anySuspect(catalog.Runs{r}) || !r.Archived && s.canMend(ctx, r) {
		return false
	} else if !r.Archived && r.Events > 0 {
		yield(Holding{Extent: r.Extent, Sum: r.Sum, Listed: true, Object: CopyUnusable})
	}
	return true
}

// findDamage reads all of a run, unless it is known to be damaged. It fails if it cannot tell.
func (s *set) findDamage(ctx context.Context, r catalog.Run) error {
	if s.anySuspect(catalog.Runs{r}) {
		return nil
	} else if s.catalog.Verify(ctx, r, nil) != nil && ctx.Err() == nil {
		s.repairer.suspect(&run.Error{Run: r.Info})
		return nil
	} else if !r.Archived || s.archiver.Reach(ctx, r) != nil {
		return ctx.Err()
	}
	return s.withIndex(ctx, r, func(h *catalog.Handle) error {
		err := h.Verify(ctx, s.archiver.Object(ctx, r.Info, true))
		if failed, ok := errors.AsType[*run.Error](err); ok && archiver.IsDamage(err) {
			s.repairer.suspect(failed)
			return nil
		}
		return err
	})
}

// surveyRuns reads the wanted ones of some runs. For one that is replaced meanwhile, it reads what has taken its place.
func (s *set) surveyRuns(ctx context.Context, runs catalog.Runs, yield func(Holding), wanted func(catalog.Run) bool) error {
	archived := archiver.Counting(s.layout.Load().state.GetArchived())
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(tinyRunsAtOnce)
	var large sync.Mutex
	for _, listed := range runs {
		if !wanted(listed) {
			continue
		}
		done := func() {}
		if listed.Bytes > tinyGroup {
			large.Lock()
			done = large.Unlock
		}
		tasks.Go(func() error {
			defer done()
			return s.attempt(ctx, func(l *layout) error {
				for _, r := range s.catalog.Runs().Overlap(listed.After, listed.Through) {
					if err := s.surveyRun(ctx, r, r.Through > l.chain.Sealed, archived, yield); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	return tasks.Wait()
}

// surveyRun also makes an unsealed run's missing bundles again, since the peers cannot check it without them.
func (s *set) surveyRun(ctx context.Context, r catalog.Run, unsealed bool, archived catalog.Runs, yield func(Holding)) error {
	if err := s.findDamage(ctx, r); err != nil || s.unusable(ctx, r, yield) {
		return err
	}
	spans, err := s.seek(ctx, r, 0, 0)
	if err != nil {
		return err
	}
	defer spans.Close()
	if unsealed {
		if err := s.rebuildBundles(ctx, r, spans.handle); err != nil {
			return err
		}
	}
	h := Holding{Extent: r.Extent, Sum: r.Sum}
	if h.Object, err = s.stateOfObject(ctx, r, archived); err != nil {
		return err
	} else if stale, err := s.isStale(ctx, r, h.Object, archived); stale || err != nil {
		return err
	}
	// A whole copy that cannot take a lost object's place is as good as a damaged one: its events can be saved from it.
	damaged := !r.Archived && (s.anySuspect(catalog.Runs{r}) || h.Object == ObjectMissing || h.Object == ObjectDamaged)
	if damaged {
		h.Sum, h.Object = ^r.Sum, CopyDamaged // so that it does not pass for the other nodes' copies
	}
	// The node has an index of its own, so a damaged object has lost only the spans that cannot be read.
	lost := Holding{Extent: r.Extent, Sum: r.Sum, Object: ObjectDamaged}
	inPart := h.Object == ObjectDamaged && r.Archived
	if inPart {
		h.Object = ObjectFound
	}
	freed := rebuilt.MarkFinder{Reads: !damaged && !inPart && (!r.Archived || h.Object == ObjectFound)}
	for spans.Next() && ctx.Err() == nil {
		if (damaged || inPart) && !spans.Span().Trimmed {
			if _, err := spans.Events(); err != nil && inPart && !archiver.IsDamage(err) {
				return err
			} else if err != nil {
				lost.Spans = append(lost.Spans, spans.Span())
				continue
			}
		}
		if h.Spans = freed.AppendSpan(h.Spans, spans); len(h.Spans) >= spansAtOnce {
			yield(h)
			h.Spans = nil
		}
	}
	if err := errors.Join(spans.Err(), ctx.Err()); err != nil {
		return err
	}
	if yield(h); damaged {
		if lost.Sum, lost.Object = h.Sum, CopyUnread; len(lost.Spans) == 0 {
			yield(lost)
		}
	}
	for some := range slices.Chunk(lost.Spans, spansAtOnce) {
		lost.Spans = some
		yield(lost)
	}
	return nil
}

// rebuildBundles stores the bundles that unsealed verdicts lack, and of which a run has events.
func (s *set) rebuildBundles(ctx context.Context, r catalog.Run, h *catalog.Handle) error {
	l := s.layout.Load()
	for _, w := range l.windows {
		lacking := slices.DeleteFunc(slices.Clone(w.Verdicts(max(r.After, l.chain.Sealed), r.Through)), func(v *pb.Verdict) bool {
			written, _ := s.inLog(v)
			return written
		})
		spans := h.Seek(s.blocks(ctx, r, h, scan), 0, 0)
		bundles, err := rebuilt.Gather(ctx, spans, lacking, func(span run.Span) run.Span { return span })
		spans.Close()
		for i := 0; i < len(bundles) && err == nil; i++ {
			if len(bundles[i].Events) > 0 {
				err = rebuilt.Store(s.log, bundles[i].Verdict, bundles[i].Body())
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *set) surveyBundles(ctx context.Context, verdicts []*pb.Verdict, yield func(Holding)) error {
	var u window.Unpacked
	for _, v := range verdicts {
		if ctx.Err() != nil {
			return ctx.Err()
		} else if !window.HasBundle(v) || u.Unpack(v, s.loadLocal) != nil {
			continue
		}
		h := Holding{Extent: run.Extent{After: v.GetIndex() - 1, Through: v.GetIndex()}, Bundle: true}
		for a := range u.Appends {
			freed := a.Token == rebuilt.GoneToken && a.Size > a.Count // the other marks have no payload
			h.Spans = append(h.Spans, run.Span{Shard: a.Shard, First: a.Seq, End: a.Seq + wire.Seq(a.Count), Trimmed: freed})
		}
		yield(h)
	}
	return nil
}

// StandIn implements Salvager.
func (n *Node) StandIn(ctx context.Context, id wire.SetID, lost Holding) error {
	return local{n, id}.long(ctx, At{}, func(ctx context.Context, s *set) error {
		if lost.Bundle {
			return s.standInForBundle(lost)
		} else if lost.Object == BundlesUnplaced {
			return s.setAsideUnplaced(ctx, lost)
		} else if lost.Object != NotArchived {
			return s.giveUp(ctx, lost)
		}
		return s.standInForRun(ctx, lost)
	})
}

// standInForBundle marks each number of a Trimmed span as a gap. For any other span it gives the stream one empty event,
// which the state has trimmed. No reader gets either, and a feed reports them as missed.
func (s *set) standInForBundle(lost Holding) error {
	v, _ := s.layout.Load().verdict(lost.Through)
	if v == nil {
		return nil // it has been sealed, with a peer's stand-in
	}
	b := rebuilt.Builder{Verdict: v}
	for _, span := range lost.Spans {
		if !span.Trimmed {
			b.Add(rebuilt.Event{Shard: span.Shard, Event: Event{Seq: span.End - 1, Token: 1}})
			continue
		}
		b.AddGap(span.Shard, span.First, span.End)
	}
	return rebuilt.Store(s.log, v, b.Body())
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func appendHolding(b []byte, h Holding) []byte {
	b = varint.Append(b, h.After, h.Through, h.AfterDigest, h.Digest, uint64(h.Level), uint64(h.Sum), bit(h.Bundle), bit(h.Listed), uint64(h.Object))
	for _, span := range h.Spans {
		b = varint.Append(b, uint64(span.Shard), uint64(span.First), uint64(span.End), bit(span.Trimmed)+bit(span.Gap))
		if span.Gap {
			b = varint.Append(b, span.LastIndex)
		}
	}
	return b
}

func parseHolding(b []byte) (h Holding, _ error) {
	r := varint.Reader{Rest: b}
	h.After, h.Through, h.AfterDigest, h.Digest, h.Level = r.Next(), r.Next(), r.Next(), r.Next(), uint8(r.Next())
	h.Sum, h.Bundle, h.Listed, h.Object = uint32(r.Next()), r.Next() == 1, r.Next() == 1, ObjectState(r.Next())
	for len(r.Rest) > 0 && !r.Bad {
		span, kind := run.Span{Shard: wire.ShardID(r.Next()), First: wire.Seq(r.Next()), End: wire.Seq(r.Next())}, r.Next()
		if span.Trimmed, span.Gap = kind > 0, kind > 1; span.Gap {
			span.LastIndex = r.Next()
		}
		h.Spans = append(h.Spans, span)
	}
	if r.Bad {
		return h, fmt.Errorf("%w: a list of held events is cut short", wire.ErrGarbled)
	}
	return h, nil
}

// Survey implements Salvager.
func (r *Remote) Survey(ctx context.Context, id wire.SetID, through At, yield func(Holding)) error {
	return r.survey(ctx, typeSurvey, varint.Append(nil, uint64(id), through.Index, through.Digest), yield)
}

// SurveyRuns implements Salvager.
func (r *Remote) SurveyRuns(ctx context.Context, id wire.SetID, listed []run.Extent, yield func(Holding)) error {
	request := varint.Append(nil, uint64(id))
	for _, e := range listed {
		request = varint.Append(request, e.After, e.Through)
	}
	return r.survey(ctx, typeSurveyRuns, request, yield)
}

func (r *Remote) survey(ctx context.Context, t wire.Type, request []byte, yield func(Holding)) error {
	return r.do(ctx, rpc.Call{Type: t, Request: request, Frame: func(_ *rpc.Conn, _ wire.Type, body []byte) error {
		h, err := parseHolding(body)
		if err == nil {
			yield(h)
		}
		return err
	}})
}

func (n *Node) serveSalvage(ctx context.Context, c *rpc.Conn, t wire.Type, request []byte) error {
	r := varint.Reader{Rest: request}
	id := wire.SetID(r.Next())
	// A caller that misses a frame has lost the connection, and so gets no result.
	send := func(h Holding) { _ = c.Send(typeBytes, appendHolding(nil, h)) }
	switch t {
	case typeStandIn:
		lost, err := parseHolding(r.Rest)
		if err != nil {
			return err
		}
		return n.StandIn(ctx, id, lost)
	case typeStandInPart:
		return n.takeStandInPart(ctx, id, &r)
	case typeSurvey:
		return n.Survey(ctx, id, At{r.Next(), r.Next()}, send) // an earlier release sends no digest
	case typeSurveyBundles:
		verdicts, err := parseVerdicts(&r)
		if err != nil {
			return err
		}
		return n.SurveyBundles(ctx, id, verdicts, send)
	}
	var listed []run.Extent
	for len(r.Rest) > 0 && !r.Bad {
		listed = append(listed, run.Extent{After: r.Next(), Through: r.Next()})
	}
	return n.SurveyRuns(ctx, id, listed, send)
}
