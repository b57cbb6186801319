package query

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/storage"
)

// missedBytes is about what a stream takes in a page's list of missed events.
const missedBytes = 32 + wire.MaxNameBytes

// historyBytes is the most that a pb.HistoryStart takes.
const historyBytes = 16

// nameBytes returns what a name counts for in a packed page of some size. The server adds the real names to all that a node
// sends, and with the longest ones the page must still fit a frame.
func nameBytes(pageBytes int) int {
	const inLargePages = 112
	if pageBytes > packedPageBytes {
		return inLargePages
	}
	return packedNameBytes
}

// feedPage is one page of the feed being filled from the sets.
type feedPage struct {
	Call
	page    *page
	prefix  prefix.Prefix
	subject string
	fresh   bool         // a feed of a subject begins with this page
	at      position     // exactly after what the page has
	group   *state.Group // nil unless the feed is a share of one
	// probing says that the server reads the share for itself, with no key and whoever holds it.
	probing bool
	// only, unless it is nil, is the range of streams that such a probe looks at.
	only []wire.ShardID
	// inherited says that the prefix is wider than the caller gave it. See resumedPrefix.
	inherited bool
	// For a share that was moved to a time, start stands in for the position until that time has come and it has been told of the doubted streams.
	start   state.Start
	doubted []doubt

	// The page has so many events, and may have limit, unless that is 0. Past that, cut is the place at which it ends.
	events, limit int
	cut           *place
	// pin says that the share may fail on the page's one event. The page then ends before that event, unless the position that it
	// began from fixes it, and is not unsaved: a new holder's own, which the group lacks and a peek would not begin at.
	// careful says that the page counts toward the position's caution.
	pin, unsaved, careful bool
	from                  position
	// stripped says that a subject was left out, so the payloads are not as a node has compressed them.
	stripped bool
	// current says that the state has all that was committed before the request came.
	current bool
	// Where the present stretch of events began, and what the page had then.
	stretch       place
	beforeStretch contents

	// The state that the page goes up to.
	index   uint64
	nowMs   int64
	sources []Source
	added   []uint64 // by set: it has nothing up to this index
	moves   []uint64
	ranges  []wire.ShardID
	whole   []wire.ShardID // see state.Machine.PoolsUnder
	pooled  state.PoolStreams
	memory  *memory
	log     state.LogView
	// For a share that was moved to a time: where events that are late enough may lie, and how far those stretches cover the freed ones.
	stretches []state.Stretch
	accounted uint64
	surveyed  uint64 // the end of the survey of earlier labels, or 0 until it gets there

	// lineage gives each event's history. It is empty if the page does not say that.
	lineage   state.Lineage
	histories []*pb.HistoryStart

	firsts []firstEvent // of an early page. It may have more than the page does

	// The feed passed over events, all below these numbers: trimmed ones, and those that an operator let the group skip.
	missed, skipped passedOver
	// unbroken has, for each stream of a fresh page, the number after its first consecutive events there.
	unbroken passedOver
	// The stream of the last event, its first kept number, and whether it is under the prefix. Its name is in the page.
	shard        wire.ShardID
	kept         wire.Seq
	wanted       bool
	lookUpStream func(*state.Machine) // nameStream, bound once and not for each event
}

// fill codes the page's events, and returns its other fields.
func (f *feedPage) fill(ctx context.Context, p *page) (*pb.FeedResponse, error) {
	query := storage.PageQuery{Match: f.hasPrefix(&f.memory.names, f.prefix, f.whole), Subject: f.subject, Fresh: f.fresh}
	f.page, f.kept, f.lookUpStream, query.Ranges = p, 0, f.nameStream, f.ranges
	if told := f.tellDoubts(); !told || f.start.FromNow {
		return &pb.FeedResponse{Position: f.start.Encode(), CaughtUp: told, Missed: f.named(f.missed), Skipped: f.named(f.skipped)}, nil
	}
	if f.only != nil {
		query.Ranges = f.only
	} else if len(f.ranges) > 0 {
		query.Ranges = f.narrow(f.memory, f.prefix, f.ranges, f.whole, f.behind())
	}
	if query.Share, query.Full = f.at.Share, f.full; f.packed {
		query.NameBytes, query.Refs = nameBytes(f.pageBytes), f.refs
	}
	// What came before a failure is delivered. The next page meets the failure again.
	if err := f.advance(ctx, query); err != nil && len(p.body) == 0 {
		return nil, err
	} else if err := f.noteOvertaken(); err != nil {
		return nil, err
	}
	if f.group != nil {
		f.at.Pace.Milli, f.at.Pace.Events = uint32(f.serviceMilli()), uint16(min(f.events, math.MaxUint16))
	}
	if f.careful && f.events == 0 { // the holder has come no nearer to the event at fault
		f.at.Caution.Pages++
	}
	f.markPosition()
	rest := &pb.FeedResponse{Position: f.at.encode(), CaughtUp: f.caughtUp(), Missed: f.named(f.missed), Skipped: f.named(f.skipped)}
	if !rest.CaughtUp {
		rest.LagMs = uint64(f.lag().Milliseconds())
		rest.Reached, rest.End = f.at.oldestIndex(), f.index
	}
	return rest, nil
}

// markPosition has the position name the log, before it is given out.
func (f *feedPage) markPosition() {
	reached := f.log.MarkAt(f.at.highest())
	f.at.Epoch, f.at.Lineage, f.at.OwnPrefix = reached.GetEpoch(), reached.GetLineage(), !f.inherited
}

func (f *feedPage) named(before passedOver) (list []*pb.MissedEvents) {
	for _, id := range slices.Sorted(maps.Keys(before)) {
		list = append(list, &pb.MissedEvents{Shard: string(f.appendName(f.page.name[:0], id)), Before: uint64(before[id])})
	}
	return list
}

// begin picks the state that the page goes up to, and waits for the server's own node to reach it.
func (f *feedPage) begin(req *pb.FeedRequest) (err error) {
	f.at, f.prefix, f.subject = newPosition(f.cfg.Cluster, req), prefix.Parse(req.GetPrefix()), req.GetSubject()
	f.fresh = f.subject != "" && len(req.GetPosition()) == 0
	var share state.Share
	f.index, err = f.server.View(func(m *state.Machine) (err error) {
		f.memory, f.log, f.whole = f.memoryOf(m), m.Log(), m.PoolsUnder(f.prefix)
		f.lineage, f.pooled = m.FeedLineage(), m.PoolStreams()
		f.nowMs, f.sources, f.moves, f.ranges = m.ServiceTime().Milliseconds(), AllSources(m), m.Moves(), m.Ranges(req.GetPrefix())
		if f.group != nil {
			if f.probing {
				err = checkSameGroup(m.GroupNamed(req.GetGroup()), req.GetGroup(), f.group)
			} else {
				err = refreshGroup(m, f.key, req.GetGroup(), f.group) // it may skip more than it did before a wait
			}
			if err != nil {
				return err
			}
			if len(req.GetPosition()) == 0 && !f.group.Resized() {
				if err = m.CheckEmptyPosition(req.GetGroup(), req.GetPart()); err != nil {
					return err
				}
			}
			if start, _ := state.ParseStart(req.GetPosition()); start.SinceUnixMilli != 0 {
				f.stretches, f.accounted = m.StretchesFrom(start.SinceUnixMilli), m.Accounted(start.Index)
				if after, through := m.Unsurveyed(); after >= through {
					f.surveyed = after
				}
			}
			first, count := m.WidestRange(req.GetGroup())
			if f.at.Share.WideFirst, f.at.Share.WideCount = uint32(first), count; !f.probing {
				share = m.Share(req.GetGroup(), req.GetPart())
			}
		}
		for set := range m.SetCount() {
			f.added = append(f.added, m.Added(wire.SetID(set)))
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := f.locate(req); err != nil {
		return err
	}
	f.at.Pace.believe(req.GetNsPerEvent(), f.nowMs)
	f.unsaved = share.Lease > 0 && f.at.Pace.suspect(share) && !f.isSaved(req)
	f.setLimit(share, int(req.GetLimit()))
	for _, src := range f.sources {
		f.nodes.AwaitOwn(f.ctx, src)
	}
	return nil
}

// setLimit decides how many events the page may have, and whether it is pinned. Only a page of one event can be.
func (f *feedPage) setLimit(share state.Share, limit int) {
	if f.limit = limit; share.Lease > 0 {
		suspect, caution := f.at.Pace.suspect(share), f.at.Caution
		f.limit = f.at.plan(share, f.nowMs, f.limit)
		f.careful = caution.Pages > 0 || f.at.Caution != caution
		f.pin, f.from = f.limit == 1 && (f.pin || suspect || f.careful), f.at
	} else {
		f.at.Pace, f.pin = pace{}, false // the share may have had a lease when the request began to wait
	}
}

// notReached answers a position that lies past the state. A position is only ever given for what is committed, so if the state is
// current, the log has lost that part. Waiting would let other entries take its indexes.
func (f *feedPage) notReached() error {
	if f.current {
		return lostPosition(f.group != nil)
	}
	return f.unavailable("has not reached the feed's position yet")
}

// wasOlder reports whether a position's log had a version before 4 where this one had a later one.
func (f *feedPage) wasOlder(mark *pb.LogMark) bool {
	return mark.GetEpoch() == 0 && mark.GetLineage() == 0 && f.log.MarkAt(mark.GetIndex()).GetLineage() != 0
}

// isSaved reports whether the state has the position as its share's cursor. It is then of this history, even if its epoch
// has been forgotten, or the fork had to be guessed and lies before it.
func (f *feedPage) isSaved(req *pb.FeedRequest) (saved bool) {
	if f.group != nil {
		f.server.Peek(func(m *state.Machine) {
			id, ok := m.Lookup(fmt.Sprintf("%s/%d", req.GetGroup(), req.GetPart()))
			saved = ok && bytes.Equal(m.Cursor(id), req.GetPosition())
		})
	}
	return saved
}

// locate finds where the page begins. f.at has the request's streams, and no place yet.
func (f *feedPage) locate(req *pb.FeedRequest) (err error) {
	start, sought := state.ParseStart(req.GetPosition())
	switch split := f.at.Share; {
	case sought && f.group != nil:
	case split.InBlocks && split.Of > 1 && len(req.GetPosition()) == 0:
		return f.checkSplit(req)
	case len(req.GetPosition()) > 0:
		if f.at, err = parsePosition(f.cfg.Cluster, req); err == nil {
			err = f.checkSplit(req)
		}
		if err == nil && split.Of > 1 && f.at.Share != split {
			err = pb.Errorf(pb.Code_CODE_INVALID, "the position comes from a feed that splits its streams in another way, and would skip events: "+
				"a consumer group's positions are good only for that group, and it takes no others")
		} else if err == nil {
			err = f.checkKept(req)
		}
		return err
	case f.group != nil && f.group.Resized():
		return errOwnPositions
	case f.group != nil:
		start = f.group.Start()
	default:
		start = state.Start{Index: f.index, Time: time.Duration(f.nowMs) * time.Millisecond, FromNow: req.GetFromNow()}
	}
	switch f.at.Began = start.Index; {
	case start.Index > f.index:
		return f.notReached()
	case start.SinceUnixMilli != 0:
		err = f.placeAtTime(start)
	case start.FromNow:
		f.at.At = place{After: start.Index, Milli: start.Time.Milliseconds()}
	default:
		f.at.At = place{After: state.Origin}
	}
	return err
}

func (f *feedPage) lag() time.Duration {
	return time.Duration(max(f.nowMs-f.at.oldestMilli(), 0)) * time.Millisecond
}

// behind reports whether the feed is too far back to share its bundles with those that keep up.
func (f *feedPage) behind() bool { return f.lag() > time.Second }

func (f *feedPage) caughtUp() bool { return f.at.To.Index == 0 && f.at.At.After >= f.index }

func (f *feedPage) full() bool {
	return f.cut != nil || f.page.size()+(len(f.missed)+len(f.skipped))*missedBytes+len(f.histories)*historyBytes >= f.pageBytes
}

// advance goes on until the page is full or has caught up.
func (f *feedPage) advance(ctx context.Context, query storage.PageQuery) error {
	at, noStreams := &f.at, query.Ranges != nil && len(query.Ranges) == 0
	for resized := false; !f.caughtUp(); {
		if at.To.Index == 0 {
			if f.beginRound(); !noStreams {
				f.askLaterSets(query)
			}
		}
		if src := f.sources[at.Set]; src.At.Index <= at.At.After || noStreams { // the set has nothing more for this feed
			at.At = place{After: at.To.Index, Milli: at.At.Milli}
		} else if !f.full() {
			if err := f.takeOrPass(ctx, src, query); err != nil {
				return err
			}
		}
		switch {
		case f.cut != nil && f.events == 0 && f.cut.Seq == 0: // see cutBefore
			f.cut = nil
		case at.At.After < at.To.Index && !resized && 0 < f.events && f.events < f.limit && !f.full() && f.page.size() > f.events*bytesPerEvent:
			resized = true
		case at.At.After < at.To.Index:
			if len(f.sources) == 1 { // no other set waits its turn, so the next page may aim further
				at.From, at.To = mark{}, mark{}
			}
			return nil
		case int(at.Set) == len(f.sources)-1: // a set's own time is that of its next event, which may come after those of other sets
			at.From, at.To, at.Set, at.At = mark{}, mark{}, 0, place{After: at.To.Index, Milli: at.To.Milli}
		default:
			at.Set++
			at.At = f.startOf(at.Set)
		}
	}
	return nil
}

// startOf returns the place at which the round takes up a set after the first.
func (f *feedPage) startOf(set wire.SetID) place {
	return place{After: min(max(f.at.From.Index, f.added[set]), f.at.To.Index), Milli: f.at.From.Milli}
}

// beginRound aims for the end of the log. No round passes an index at which slots moved, so each stream stays in order.
func (f *feedPage) beginRound() {
	at := &f.at
	at.From, at.To = mark{at.At.After, at.At.Milli}, mark{f.index, f.nowMs}
	if i, _ := slices.BinarySearch(f.moves, at.From.Index+1); i < len(f.moves) && f.moves[i] < f.index {
		at.To = mark{f.moves[i], at.From.Milli}
	}
}

func (r *Readers) serviceMilli() (now int64) {
	r.server.Peek(func(m *state.Machine) { now = m.ServiceTime().Milliseconds() })
	return now
}
