package controller

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// History that is gone from every disk of its set leaves holes in streams. Accepting the loss trims a stream through those before
// which nothing can be read, and marks the others as gaps. Only then do the nodes store stand-ins, with which they go on.
// See journal/accepting-a-loss.md.

const (
	// Nodes answer at different moments, while runs take the place of bundles. So a piece is lost only if two surveys
	// miss it, with enough time between them for a node to sort what it has.
	surveyPause = 3 * time.Second
)

// lostPiece is a run or a bundle that no node has. Its Spans are what feeds must be told there.
type lostPiece struct {
	set wire.SetID
	salvage.Holding
	// window counts the unsealed windows before a bundle's, and marks the numbers in its gaps.
	window, marks int
	// saved has the periods of a run whose events its stand-in gets from bundles, in order.
	saved []period
}

// heldStretch is consecutive events of a stream that some node of a set has. The first is in the piece `in`,
// and the last in the piece `out`, after the log index `last`.
type heldStretch struct {
	first, end wire.Seq
	in, out    run.Extent
	last       uint64
	set        wire.SetID
}

// survey is what all nodes hold, as against one state.
type survey struct {
	sources []query.Source
	absent  []uint64 // the nodes that are left out of sources
	strays  strays
	ends    []wire.Seq // by stream
	held    [][]heldStretch
	lost    []lostPiece
	// holes has, for each stream of which no node holds some kept event, the number from which it is whole. That takes
	// no lost piece: entries that the log has since lost may have trimmed the events.
	holes map[wire.ShardID]wire.Seq
	// freed has, by stream, the end of its last span that is trimmed.
	freed []wire.Seq
	// gone is freed, with the events of lost objects. lastAppends has the log index of each stream's last append.
	gone        []wire.Seq
	lastAppends []uint64
	windowMarks map[setWindow]int
	damage      damage
	readable    readable
	rewrites    []*rewrite
	sets        [sets.Max]inventory
}

// AcceptLoss returns the streams that have lost events. A dry run gives nothing up.
func (c *Controller) AcceptLoss(s *RaftView, r LossRequest) (*pb.StorageSet, error) {
	answer, err := c.acceptLoss(s, r)
	if err != nil && s.Ctx.Err() != nil { // whatever was under way has failed for that, and no node is to blame
		return nil, c.unavailable("no longer leads")
	}
	return answer, err
}

func (c *Controller) acceptLoss(s *RaftView, r LossRequest) (*pb.StorageSet, error) {
	ctx := s.Ctx // a survey reads all history, and may outlast its request
	found, err := c.surveyWithStrays(ctx, s)
	if err != nil {
		return nil, err
	} else if err := c.findAbandoned(ctx, found); err != nil {
		return nil, err
	}
	unheld := found.unheld() // before the plan fills that with gaps
	plan := c.planLoss(ctx, found)
	plan.term, plan.events, plan.former = s.Ctx, found.lostEvents(unheld), c.unaskedFor(found, plan.ids())
	answer, trims := plan.describe(c.nameOf), new(pb.TrimMany)
	answer.Missing = found.missing()
	if err := c.checkRewrites(found, plan); err != nil {
		return nil, err
	} else if err := plan.checkSpares(c.nameOf); err != nil {
		return nil, err
	} else if err := found.checkNoneUnusable(); err != nil {
		return nil, err
	} else if err := c.checkStraysUnplaced(ctx, found, unheld); err != nil {
		return nil, err
	} else if r.DryRun {
		if err := c.list(s, r, plan, answer); err != nil {
			return nil, err
		}
		// A run that can be made again in full gives nothing up, and the operator would see no reason to go on.
		return answer, c.storeStandIns(ctx, found, (*lostPiece).allSaved)
	} else if err := c.checkConsent(r, plan); err != nil {
		return nil, err
	} else if err := plan.checkGone(r.Gone); err != nil {
		return nil, err
	} else if err := c.setAsideUnplaced(ctx, found, unheld); err != nil {
		return nil, err
	}
	for _, id := range plan.ids() {
		loss := plan.streams[id]
		trims.ShardIds, trims.Before = append(trims.ShardIds, uint32(id)), append(trims.Before, uint64(loss.trim))
		trims.WholeFrom = append(trims.WholeFrom, uint64(loss.whole))
		if loss.whole > loss.trim {
			c.cfg.Logger.Warn("an operator has accepted the loss of events, and their stream has a gap", "shard", c.nameOf(id), "before", loss.whole)
		}
		if loss.trim != 0 {
			c.cfg.Logger.Warn("an operator has accepted the loss of events, and their stream is trimmed", "shard", c.nameOf(id), "before", loss.trim)
		}
	}
	for i := 0; i < len(trims.ShardIds); i += trimBatch {
		end := min(i+trimBatch, len(trims.ShardIds))
		batch := &pb.TrimMany{ShardIds: trims.ShardIds[i:end], Before: trims.Before[i:end], LeavesGaps: true}
		if c.server.Version() >= uint32(version.V8) {
			batch.WholeFrom = trims.WholeFrom[i:end]
		}
		if err := c.server.Submit(ctx, s, &pb.Request{Body: &pb.Request_TrimMany{TrimMany: batch}}); err != nil {
			return nil, err
		}
	}
	for _, src := range found.sources {
		c.showDamage(ctx, src, &found.sets[src.Set].objects)
	}
	if err := c.storeStandIns(ctx, found, func(*lostPiece) bool { return true }); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(found.lost, func(p lostPiece) bool { return p.set == 0 && p.Bundle }) {
		// A server keeps and reports a damaged log entry until the window after the entry's own is sealed.
		cut := &pb.Request{KeyId: r.Key, Body: &pb.Request_Cut{Cut: &pb.CutRequest{}}}
		for range 2 {
			if err := c.server.Submit(ctx, s, cut); err != nil {
				return nil, err
			}
		}
	}
	if err := c.rewriteRuns(ctx, found); err != nil {
		return nil, err
	}
	c.listedLoss.Clear()
	return answer, nil
}

// missing counts the runs and bundles that a dry run leaves as they are.
func (v *survey) missing() (count uint64) {
	for _, p := range v.lost {
		if !p.allSaved() {
			count++
		}
	}
	for _, rw := range v.rewrites {
		if rw.needed {
			count++
		}
	}
	return count
}

func (c *Controller) storeStandIns(ctx context.Context, v *survey, wanted func(*lostPiece) bool) error {
	for _, piece := range v.lost {
		if !wanted(&piece) {
			continue
		}
		if err := onEachNode(ctx, v.sources[piece.set], func(ctx context.Context, m *pb.SetMember) error {
			return c.salvager(m).StandIn(ctx, piece.set, piece.Holding)
		}); err != nil {
			return err
		}
	}
	return nil
}

// planLoss works out what each stream loses, and adds its gaps and marks to the survey's lost pieces.
func (c *Controller) planLoss(ctx context.Context, found *survey) *lossPlan {
	plan := &lossPlan{streams: map[wire.ShardID]streamLoss{}, absent: found.absent}
	inRuns := found.leaveGapsInRuns()
	for id := range wire.ShardID(len(found.ends)) {
		if whole, _ := found.lastStretch(id); whole.first <= 1 && found.holes[id] == 0 {
			continue
		}
		first, stream, afterGaps := c.server.FirstKept(id), c.lostStream(ctx, found, id), wire.Seq(0)
		if found.holes[id] != 0 {
			if afterGaps = max(inRuns[id], found.leaveGaps(stream, first)); afterGaps != 0 {
				whole, _ := found.lastStretch(id)
				found.holes[id] = max(whole.first, found.gone[id])
			}
		}
		if before := max(found.markTrim(stream), found.holes[id]); before > first {
			plan.streams[id] = streamLoss{max(before, afterGaps), before}
			if found.readsBefore(id, first) {
				plan.unspared = append(plan.unspared, id)
			}
		} else if afterGaps > first {
			plan.streams[id] = streamLoss{whole: afterGaps}
		}
	}
	return plan
}

// readsBefore reports whether some node can read a kept event of a stream before the last hole that has not become a gap.
func (v *survey) readsBefore(id wire.ShardID, firstKept wire.Seq) bool {
	whole, _ := v.lastStretch(id)
	lowest := v.readable.lowest[id]
	return lowest != 0 && max(lowest, firstKept) < max(whole.first, v.gone[id])
}

func (c *Controller) lostStream(ctx context.Context, v *survey, id wire.ShardID) lostStream {
	m, _ := c.server.RLock()
	defer c.server.RUnlock()
	return lostStream{id, m.Stays(id), func(set wire.SetID, in run.Extent, seq wire.Seq) (index uint64) {
		if slices.ContainsFunc(v.lost, func(p lostPiece) bool { return p.is(setExtent{set, in}) }) {
			return 0
		}
		_ = c.Nodes.Ask(ctx, v.sources[set], false, func(h storage.History) error {
			return h.Read(ctx, storage.At{Index: in.Through, Digest: in.Digest}, id, seq, seq+1, in.Through, func(e storage.Event) bool {
				index = e.Index
				return false
			})
		})
		return index
	}}
}

func (c *Controller) nameOf(id wire.ShardID) string {
	m, _ := c.server.RLock()
	defer c.server.RUnlock()
	return string(m.AppendName(nil, id))
}

func (c *Controller) holders(id wire.ShardID) []wire.SetID {
	m, _ := c.server.RLock()
	defer c.server.RUnlock()
	return m.Holders(id)
}

func (c *Controller) surveyTwice(ctx context.Context, s *RaftView) (*survey, error) {
	absent, err := c.absentNodes(ctx)
	if err != nil {
		return nil, err
	}
	v := &survey{absent: absent}
	if v.strays, err = c.findStrays(ctx, s); err != nil {
		return nil, err
	}
	if err := c.survey(ctx, s, v); err != nil || len(v.lost)+len(v.holes) == 0 {
		v.ends = nil // no stream needs a look
		return v, err
	}
	if clock.Sleep(ctx, c.cfg.Clock, surveyPause) != nil {
		return nil, c.unavailable("is no longer the leader")
	}
	lost, holes := v.lost, v.holes
	if v.strays, err = c.findStrays(ctx, s); err != nil { // one may just have started
		return nil, err
	} else if err := c.survey(ctx, s, v); err != nil {
		return nil, err
	}
	if absent, err = c.absentNodes(ctx); err != nil {
		return nil, err
	}
	if !slices.Equal(absent, v.absent) || !slices.EqualFunc(lost, v.lost, func(a, b lostPiece) bool {
		return a.set == b.set && a.Extent == b.Extent && slices.Equal(a.saved, b.saved)
	}) {
		return nil, errStillFinding()
	}
	maps.DeleteFunc(v.holes, func(id wire.ShardID, before wire.Seq) bool { return holes[id] != before })
	return v, nil
}

// survey adds what the nodes hold now to v, and works out afresh what is lost. The streams are those of the first call.
func (c *Controller) survey(ctx context.Context, s *RaftView, v *survey) error {
	var verdicts [][]*pb.Verdict
	var kept [sets.Max][]state.KeptWindow
	if _, err := c.server.ViewAs(s, func(m *state.Machine) error {
		if v.sources == nil {
			v.ends, v.held, v.freed = make([]wire.Seq, m.Shards()), make([][]heldStretch, m.Shards()), make([]wire.Seq, m.Shards())
			v.lastAppends = make([]uint64, m.Shards())
			v.readable.firsts, v.readable.lowest = make([]wire.Seq, m.Shards()), make([]wire.Seq, m.Shards())
			for id := range v.ends {
				v.readable.firsts[id], v.ends[id] = m.Bounds(wire.ShardID(id))
				v.lastAppends[id] = m.LastAppend(wire.ShardID(id))
			}
		}
		v.sources = without(v.absent, query.AllSources(m))
		for _, src := range v.sources {
			kept[src.Set] = m.KeptWindows(src.Set)
			verdicts, v.readable.archived[src.Set] = append(verdicts, m.Verdicts(src.Set, 0)), archiver.Counting(ArchivedRuns(m, src.Set))
		}
		return nil
	}); err != nil {
		return err
	}
	var adding sync.Mutex
	tasks, asking := errgroup.WithContext(ctx)
	for _, src := range v.sources {
		tasks.Go(func() error {
			return v.sets[src.Set].take(asking, src, c.salvager, func(h salvage.Holding) {
				adding.Lock()
				defer adding.Unlock()
				if v.damage.note(src.Set, h); h.Object != salvage.CopyUnread {
					v.add(src.Set, h)
					v.readable.note(src.Set, h)
					v.noteFreed(v.freed, h)
				}
			})
		})
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	v.lost, v.holes = nil, map[wire.ShardID]wire.Seq{}
	v.gone = slices.Clone(v.freed) // an object that is missing now may be found the next time
	for set := range v.sources {
		v.sets[set].dropStale(v.readable.archived[set])
	}
	saved, err := c.findBundlesOfObjects(ctx, v, &kept)
	if err != nil {
		return err
	}
	v.noteLostObjects()
	for _, rw := range v.rewrites {
		rw.Verdicts = saved[setExtent{rw.set, rw.Extent}]
	}
	for set, src := range v.sources {
		found := &v.sets[set]
		v.findLost(src, found.extents(), found.bundles, verdicts[set])
		for _, info := range v.readable.archived[set] {
			if !found.objects.goneWhole(info.Extent, len(sets.Nodes(src.State))) && slices.ContainsFunc(v.lost, func(p lostPiece) bool { return p.set == src.Set && p.After < info.Through && info.After < p.Through }) {
				return pb.Errorf(pb.Code_CODE_REFUSED, "nothing was changed, because the archive has the run %s, which the nodes of set %d have yet to fetch", info.Name(), set)
			}
		}
	}
	for _, src := range v.sources {
		if slices.ContainsFunc(v.lost, func(p lostPiece) bool { return p.set == src.Set && !p.Bundle }) {
			if err := c.addNoted(ctx, v, src.Set, &kept[src.Set]); err != nil {
				return err
			}
		}
	}
	v.lost = splitLost(v.lost, &kept)
	for i := range v.lost {
		if err := c.findBundles(ctx, v, &v.lost[i], kept[v.lost[i].set]); err != nil {
			return err
		}
	}
	for id := range wire.ShardID(len(v.ends)) {
		if whole, _ := v.lastStretch(id); max(whole.first, v.gone[id]) > c.server.FirstKept(id) {
			v.holes[id] = c.pastStandIn(ctx, v, id, max(whole.first, v.gone[id]))
		}
	}
	return nil
}

func (c *Controller) salvager(m *pb.SetMember) storage.Salvager { return c.Nodes.Of(m) }

func (v *survey) noteFreed(freed []wire.Seq, h salvage.Holding) {
	for _, span := range h.Spans {
		if span.Trimmed && !span.Gap && int(span.Shard) < len(v.ends) {
			freed[span.Shard] = max(freed[span.Shard], min(span.End, v.ends[span.Shard]))
		}
	}
}

// pastStandIn returns the number after a hole, or the one after that if a node has stored a stand-in there, which looks like an event to a survey.
func (c *Controller) pastStandIn(ctx context.Context, v *survey, id wire.ShardID, seq wire.Seq) wire.Seq {
	if seq == v.ends[id] || len(v.lost) > 0 { // while a piece is lost, a read may only wait
		return seq
	}
	for _, set := range c.holders(id) {
		src := v.sources[set]
		if pb.CodeOf(c.Nodes.Ask(ctx, src, false, func(h storage.History) error {
			return h.Read(ctx, src.At, id, seq, seq+1, src.At.Index, func(storage.Event) bool { return false })
		})) == pb.Code_CODE_TRIMMED {
			return seq + 1
		}
	}
	return seq
}

// lastStretch returns the stretch from which a stream is held to its end, if any, and a log index at or after its first event.
func (v *survey) lastStretch(id wire.ShardID) (whole heldStretch, index uint64) {
	whole, index = heldStretch{first: v.ends[id]}, math.MaxUint64
	slices.SortFunc(v.held[id], func(a, b heldStretch) int { return cmp.Compare(b.end, a.end) })
	for _, s := range v.held[id] {
		if s.first < whole.first && whole.first <= s.end {
			whole, index = s, s.in.Through
		}
	}
	return whole, index
}

// fitsGap reports whether a set's events of a stream stay in order if a lost piece holds the one before number `before`.
func (v *survey) fitsGap(p lostPiece, id wire.ShardID, before wire.Seq) bool {
	return !slices.ContainsFunc(v.held[id], func(s heldStretch) bool {
		return s.set == p.set && (s.first < before && s.last >= p.Through || s.first >= before && s.in.Through <= p.After)
	})
}

// add joins a piece's stretches with those of its set that they touch.
func (v *survey) add(set wire.SetID, h salvage.Holding) {
	for _, span := range h.Spans {
		if int(span.Shard) >= len(v.ends) || span.First >= v.ends[span.Shard] {
			continue // it is newer than the state
		}
		joined := heldStretch{span.First, span.End, h.Extent, h.Extent, h.After, set}
		apart := slices.DeleteFunc(v.held[span.Shard], func(o heldStretch) bool {
			if o.set != set || o.end < span.First || span.End < o.first {
				return false
			} else if o.first < joined.first {
				joined.first, joined.in = o.first, o.in
			}
			if o.end > joined.end {
				joined.end, joined.out = o.end, o.out
			}
			joined.last = max(joined.last, o.last)
			return true
		})
		v.held[span.Shard] = append(apart, joined)
	}
}

// findLost adds the holes between a set's sealed runs, and then the verdicts whose bundles nothing holds.
func (v *survey) findLost(src query.Source, runs []run.Extent, bundles map[uint64]bool, verdicts []*pb.Verdict) {
	sealed := src.State.GetSealed()
	runs = append(runs, run.Extent{After: sealed, Through: sealed, AfterDigest: src.State.GetSealedDigest(), Digest: src.State.GetSealedDigest()})
	slices.SortFunc(runs, func(a, b run.Extent) int { return cmp.Compare(a.After, b.After) })
	reached := run.Extent{Through: state.Origin}
	for _, r := range runs {
		if r.After > reached.Through && r.After <= sealed {
			hole := run.Extent{After: reached.Through, AfterDigest: reached.Digest, Through: r.After, Digest: r.AfterDigest}
			v.lost = append(v.lost, lostPiece{set: src.Set, Holding: salvage.Holding{Extent: hole}})
		}
		if r.Through > reached.Through {
			reached = r
		}
	}
	window := 0
	for _, verdict := range verdicts {
		index := verdict.GetIndex()
		inRun := slices.ContainsFunc(runs, func(r run.Extent) bool { return r.After < index && index <= r.Through })
		if len(verdict.GetName()) > 0 && !bundles[index] && !inRun {
			v.lost = append(v.lost, lostPiece{set: src.Set, Holding: salvage.Holding{Extent: run.Extent{After: index - 1, Through: index}, Bundle: true}, window: window})
		}
		if verdict.GetCut() {
			window++
		}
	}
}

// markTrim returns the number from which a stream is whole, or 0 if no lost piece can have held any of it. In each set that may
// have held it, it marks the last lost piece before that event, so that a feed learns of the trim before it goes on.
func (v *survey) markTrim(s lostStream) (before wire.Seq) {
	whole, index := v.lastStretch(s.id)
	if whole.first <= 1 || len(v.lost) == 0 {
		return 0
	}
	// If the slot has moved, another set's lost pieces may lie beside the run that has the event.
	if len(s.stays) > 1 && whole.in.Through > whole.in.After+1 {
		index = cmp.Or(s.indexOf(whole.set, whole.in, whole.first), index) // or else a feed is told later in that run's time
	}
	var marked [sets.Max]bool
	last := v.lastAppends[s.id] // a feed that is past it has had every event
	for i, p := range slices.Backward(v.lost) {
		if marked[p.set] {
			continue
		}
		parts := s.lostIn(&p)
		if len(parts) > 0 && parts[0].after < last && (parts[0].after+1 < index || p.is(setExtent{whole.set, whole.in})) && v.fitsGap(p, s.id, whole.first) {
			mark := run.Span{Shard: s.id, First: whole.first - 1, End: whole.first}
			if !p.Bundle && p.Digest != 0 && whole.first == v.ends[s.id] && last < p.Through { // only a gap can say where in the run it lies
				mark.Trimmed, mark.Gap, mark.LastIndex = true, true, last
			}
			v.lost[i].Spans, before = append(p.Spans, mark), whole.first
			marked[p.set] = true
		}
	}
	return before
}
