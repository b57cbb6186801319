package storage

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/rebuilt"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// A page ends once it holds its bytes, pageBytes by default, where an event counts for its payload and eventCost, and each
// change of stream for a name. It also ends after pageWork spans, appends and events have been looked at.
const (
	pageBytes, maxPageBytes = 1 << 20, 4 << 20
	eventCost               = 32
	pageWork                = 1 << 16
	// After this much, which takes under a millisecond, a page lets short reads pass.
	yieldWork = 1 << 11
	// Unpacking counts for one piece of work for so many bytes.
	bytesPerWork = 64
	// A share unpacks for the others too, and would get a small page for it. So it may do up to this many times as much.
	sharedWork = 4
	// Opening a run counts for this much.
	runWork = 128
	// A page takes a bundle in log order only whole. With this much on top of pageBytes, it still fits gRPC's 4 MiB.
	wholeBundleBytes = 11 << 18
)

// LabelSink is a PageSink that wants only each log entry's time label. It gets no payloads, and maybe just one event of an entry.
type LabelSink interface {
	PageSink
	WantsOnlyLabels()
}

// pager fills one page of the feed.
//
// A consumer that keeps up gets the bundles as they were logged. One that is behind gets a
// run at a time in the run's own order, so that it reads each block once.
type pager struct {
	*set
	PageQuery
	ctx context.Context
	to  PageSink

	at          *pb.FeedPlace // always exactly after what has been yielded
	bytes, work int
	yieldedAt   int // in work
	// archived says that the page has got on in the archive, and has not come to the windows. It then also ends by time.
	archived bool
	began    clock.Instant
	small    smallRuns

	// What is known of the stream looked at last.
	shard          wire.ShardID
	known, matches bool
	named          bool // its name has been counted

	// For a LabelSink, the stream and the log index of the last event that was yielded.
	labels        bool
	labelledShard wire.ShardID
	labelled      uint64
}

// page gives nothing above the asker's latest verdict. If this node has more there, that is of a history which the log has lost.
func (s *set) page(ctx context.Context, latest uint64, q PageQuery, to PageSink) (*pb.FeedPlace, error) {
	goal := q.Goal
	q.Goal, q.Bytes, q.NameBytes = min(goal, latest), min(cmp.Or(q.Bytes, pageBytes), maxPageBytes), cmp.Or(q.NameBytes, wire.MaxNameBytes)
	s.node.cache.MakeRoom(q.Share.Of)
	p := pager{set: s, PageQuery: q, ctx: ctx, to: to, began: s.cfg.Clock.Now(), at: &pb.FeedPlace{After: max(q.From.GetAfter(), catalog.Origin),
		Milli: q.From.GetMilli(), Through: q.From.GetThrough(), Shard: q.From.GetShard(), Seq: q.From.GetSeq()}}
	_, p.labels = to.(LabelSink)
	defer p.small.drop()
	// What came before a failure is delivered. The next page meets the failure again.
	if err := s.serve(ctx, p.advance); err != nil && p.bytes == 0 {
		return nil, err
	}
	if p.at.Through == 0 && p.at.After >= q.Goal {
		p.at.After = max(p.at.After, goal)
	}
	return p.at, nil
}

func (p *pager) full() bool {
	return p.isFilled() || p.archived && p.cfg.Clock.Now().Sub(p.began) >= feedPageTime
}

func (p *pager) isFilled() bool {
	if p.work-p.yieldedAt >= yieldWork {
		p.yieldedAt = p.work
		if turns.Yield(p.ctx) != nil { // nobody wants the page any more
			p.work, p.yieldedAt = pageWork, pageWork
		}
	}
	return p.bytes >= p.Bytes || p.work >= pageWork || p.Full != nil && p.Full()
}

// look reports whether a stream matches.
func (p *pager) look(shard wire.ShardID) bool {
	p.work++
	if !p.known || shard != p.shard {
		p.shard, p.known, p.named = shard, true, false
		next, ok := p.inRanges(shard)
		p.matches = ok && next == shard && p.Share.Has(shard) && (p.Match == nil || p.Match(shard))
	}
	return p.matches
}

func (p *pager) deliver(shard wire.ShardID, e Event) bool {
	if e.Token == rebuilt.GoneToken {
		p.gone(shard, e.Seq+1, e.Index)
		return true
	}
	if !e.IsAbout(p.Subject) {
		p.work += len(e.Data) / bytesPerWork
		return true
	}
	if !p.named {
		p.named, p.bytes = true, p.bytes+p.NameBytes
	}
	p.bytes += len(e.Data) + eventCost
	if p.labels {
		if p.labelled == e.Index {
			return true
		}
		p.labelledShard, p.labelled, e.Data = shard, e.Index, nil
	}
	p.to.Event(shard, e)
	return true
}

func (p *pager) gone(shard wire.ShardID, before wire.Seq, index uint64) {
	p.bytes += eventCost + wire.MaxNameBytes
	p.to.Gone(shard, before, index)
}

// pass moves to the end of a log entry.
func (p *pager) pass(index uint64, serviceMilli int64) {
	p.at.After, p.at.Milli, p.at.Through, p.at.Shard, p.at.Seq = index, max(p.at.Milli, serviceMilli), 0, 0, 0
}

// advance goes on until the page is full or has reached its goal.
func (p *pager) advance(l *layout) (err error) {
	for err == nil && (p.at.After < p.Goal || p.at.Through != 0) && !p.full() {
		if p.at.Through != 0 {
			err = p.inRunOrder(l)
			continue
		}
		w, end := l.window(p.at.After)
		r, inRun := l.runs.Next(p.at.After)
		switch {
		case w != nil && !w.rebuilt.Load() && (!inRun || len(w.Unindexed()) == 0 && !p.runIsCheaper(l, w, r)):
			if err = p.inLogOrder(w, min(p.Goal, end)); err != nil && inRun {
				p.at.Through, err = min(r.Through, p.Goal), nil
			}
		case inRun && r.Archived && p.passesEarlierStreams(l):
		case inRun && p.Subject != "" && r.Archived:
			err = p.fewInArchive(l)
		case inRun && p.Subject != "":
			err = p.fewInRun(l, r)
		case inRun:
			p.at.Through = min(r.Through, p.Goal)
		case w != nil:
			// A gap's mark is in a later bundle than its events were. In log order, a reader could pass their
			// bundles here and that one at a node that has the events, and so no mark.
			p.at.Through = min(end, p.Goal)
		default:
			err = errMissing(p.at.After + 1)
		}
	}
	if failed, ok := errors.AsType[*run.Error](err); ok && errors.Is(err, run.ErrDamaged) {
		p.node.parts.forget(p.archiver.ObjectName(failed.Run))
	}
	return err
}

// runIsCheaper reports whether a reader is better off in a window's run. In the window, a share that is on its own unpacks
// every other share's events too. In the run it passes only over its own, but also over those that it has had.
// Until the run is sealed, the node that is asked next may lack it.
func (p *pager) runIsCheaper(l *layout, w *heldWindow, r catalog.Run) bool {
	end := w.Header().Through
	return r.Through <= l.chain.Sealed && r.Extent == w.Header().Extent && 2*(end-p.at.After)*uint64(max(p.Share.Of, 1)) > end-w.After
}

func (p *pager) inLogOrder(w *heldWindow, through uint64) error {
	// Unpacking is the work of the reader that does it. The others find the bundle in the cache.
	var unpacked bool
	p.archived = false
	local, slow := func(v *pb.Verdict, buf *[]byte) ([]byte, error) {
		unpacked = true
		return p.loadLocal(v, buf)
	}, p.loader(p.ctx)
	split := p.Share.split()
	verdicts := w.Verdicts(p.at.After, through)
	foreign := w.Foreign(verdicts, p.Ranges)
	var lacksSubject func(int) bool
	if p.Subject != "" {
		lacksSubject = w.Lacking(p.Subject, p.at.After)
	}
	for i, v := range verdicts {
		if p.full() {
			return nil
		}
		if p.work++; window.HasBundle(v) && (foreign == nil || !foreign[i]) && (lacksSubject == nil || !lacksSubject(i)) {
			unpacked = false
			b, err := p.node.cache.Hold(v, local, slow)
			if err != nil {
				return err
			}
			if unpacked {
				p.work += b.EventBytes() / bytesPerWork / int(min(max(p.Share.Of, 1), sharedWork))
			}
			err = p.takeBundle(v, b.Share(split, p.Share.Number, p.Share.Of))
			if b.Release(); err != nil || p.at.Through != 0 {
				return err
			}
		}
		p.pass(v.GetIndex(), v.GetServiceMs())
	}
	p.pass(through, 0)
	return nil
}

// takeBundle leaves a bundle that is too large for one page to the order of runs, which has places inside an entry.
func (p *pager) takeBundle(v *pb.Verdict, share window.Share) error {
	bytes, appends, events := share.Size()
	if weight := bytes + events*eventCost; weight > pageBytes || weight+appends*wire.MaxNameBytes > wholeBundleBytes {
		p.pass(v.GetIndex()-1, v.GetServiceMs())
		p.at.Through = v.GetIndex()
		return nil
	}
	if appends > 0 {
		p.to.Stretch(v.GetIndex()-1, 0, v.GetServiceMs())
	}
	return share.Events(p.look, p.deliver)
}

// inRunOrder goes on through the place's stretch of the log. That is one run where it began, but
// here and now it may be several, or part of one.
func (p *pager) inRunOrder(l *layout) error {
	l = p.awaitRun(l)
	ss, err := l.sources(p.at.After, p.at.Through)
	if err != nil {
		return err
	}
	defer ss.release()
	ss.toStandIns = true
	// One bundle is quicker to sort than a whole run is to pass through.
	if w, _ := l.window(p.at.After); w != nil && p.at.Through == p.at.After+1 && len(w.Unindexed()) == 0 {
		ss.list[0] = source{window: w}
	}
	var parts []run.Cursor
	var endMilli int64
	for i := range ss.list {
		c, err := p.openSource(l, ss, i)
		if err != nil {
			run.Merge(parts...).Close()
			return err
		}
		p.work, p.archived = p.work+runWork, p.archived || ss.list[i].run.Archived
		start, end := timesReached(c.Header)
		if parts = append(parts, p.seekIn(c.Spans)); i == 0 {
			p.at.Milli = max(p.at.Milli, start)
		}
		if c.Through <= p.at.Through {
			endMilli = max(endMilli, end)
		}
	}
	spans := run.MergeSparse(parts...)
	defer spans.Close()
	p.to.Stretch(p.at.After, p.at.Through, p.at.Milli)
	for spans.Next() {
		if err := p.takeSpan(spans); err != nil || p.full() {
			return err
		}
	}
	if spans.Err() == nil {
		p.pass(p.at.Through, endMilli)
	}
	return spans.Err()
}

// timesReached returns service times that a feed has reached at a run's start and end. Retention relies on their not being too late.
// A run that stands in for a lost one is at the top level, and has the time of its making for its end, or for both.
func timesReached(h run.Header) (start, end int64) {
	switch {
	case h.Level != catalog.TopLevel:
		return h.StartMilli, h.EndMilli
	case h.StartMilli == h.EndMilli:
		return 0, 0
	}
	return h.StartMilli, h.StartMilli
}

// awaitRun gives this node a moment to get the run in which another node left the reader. Without that run, it sorts the window for each page.
func (p *pager) awaitRun(l *layout) *layout {
	const fewVerdicts, timeout = 64, 500 * time.Millisecond
	w, end := l.window(p.at.Through - 1)
	if w == nil || end == math.MaxUint64 || l.inRuns(w) || len(w.Verdicts(p.at.After, p.at.Through)) <= fewVerdicts {
		return l
	}
	_ = p.await(p.ctx, timeout, func() bool { return p.layout.Load().inRuns(w) }) // or else the window will do
	return p.layout.Load()
}

func (p *pager) takeSpan(spans run.Cursor) error {
	span := spans.Span()
	if span.Shard != wire.ShardID(p.at.Shard) {
		p.at.Shard, p.at.Seq = uint32(span.Shard), uint64(span.First)
	}
	sameEntry := span.LastIndex == p.labelled && span.Shard == p.labelledShard // so its block has no other label
	if p.work++; span.LastIndex > p.at.After && !sameEntry && p.look(span.Shard) {
		if span.Trimmed {
			if !span.Gap || span.LastIndex <= p.at.Through { // or else events before the gap may be yet to come
				p.gone(span.Shard, span.End, span.LastIndex)
			}
		} else if events, err := spans.Events(); err != nil {
			return err
		} else {
			p.work += len(events)
			for _, e := range events {
				// A stand-in counts in every stretch that may have some of its gap, since the next node may have the rest, and no stand-in.
				since := e.Index
				if after, ok := rebuilt.TrimmedAfter(e); ok {
					since = after + 1
				}
				if uint64(e.Seq) >= p.at.Seq && p.at.After < e.Index && since <= p.at.Through {
					p.deliver(span.Shard, e)
				}
			}
		}
	}
	p.at.Seq = uint64(span.End)
	return nil
}
