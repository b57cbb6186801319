package replica

import (
	"context"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/state"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/wire"
)

// missedBytes is about what a stream takes in a page's list of missed events.
const missedBytes = 32 + wire.MaxNameBytes

// feedPage is one page of the feed being filled from the sets.
type feedPage struct {
	asked
	page *page
	at   position // exactly after what the page has

	// The state that the page goes up to.
	index   uint64
	nowMs   int64
	sources []source
	added   []uint64 // by set: it has nothing up to this index
	moves   []uint64
	ranges  []wire.ShardID

	missed map[wire.ShardID]wire.Seq // the feed passed over trimmed events, all below these numbers
	// The stream of the last event, and its first kept number.
	shard wire.ShardID
	kept  wire.Seq
}

// fill codes the page's events, and returns its other fields.
func (f *feedPage) fill(ctx context.Context, p *page, query storage.PageQuery) (*pb.FeedResponse, error) {
	f.page, query.Ranges = p, f.ranges
	query.Share, query.Full = f.at.Share, f.full
	// What came before a failure is delivered. The next page meets the failure again.
	if err := f.advance(ctx, query); err != nil && len(p.body) == 0 {
		return nil, err
	}
	rest := &pb.FeedResponse{Position: f.at.encode(), CaughtUp: f.caughtUp()}
	if !rest.CaughtUp {
		rest.LagMs = uint64(max(f.nowMs-f.at.oldestMilli(), 0))
	}
	for _, id := range slices.Sorted(maps.Keys(f.missed)) {
		rest.Missed = append(rest.Missed, &pb.MissedEvents{Shard: string(f.appendName(p.name[:0], id)), Before: uint64(f.missed[id])})
	}
	return rest, nil
}

// begin picks the state that the page goes up to, and waits for the server's own node to reach it.
func (f *feedPage) begin(req *pb.FeedRequest, group *state.Group) (err error) {
	fresh := len(req.GetPosition()) == 0
	split := newPosition(f.cfg.Cluster, req).Share // of a group
	if f.at = newPosition(f.cfg.Cluster, req); !fresh {
		if f.at, err = parsePosition(f.cfg.Cluster, req); err != nil {
			return err
		}
	}
	f.index, err = f.view(func(m *state.Machine) error {
		f.nowMs, f.sources, f.moves, f.ranges = m.ServiceTime().Milliseconds(), allSources(m), m.Moves(), m.Ranges(req.GetPrefix())
		if group != nil {
			first, count := m.WidestRange(req.GetGroup())
			split.WideFirst, split.WideCount = uint32(first), count
		}
		for set := range m.SetCount() {
			f.added = append(f.added, m.Added(wire.SetID(set)))
		}
		return nil
	})
	if fresh {
		f.at.Share = split
	}
	switch {
	case err != nil:
		return err
	case group != nil && f.at.Share != split:
		return pb.Errorf(pb.Code_CODE_INVALID, "the position is of a feed that splits its streams otherwise than the group %q, and would skip events: give one of the group's own", req.GetGroup())
	case !fresh:
	case group != nil && group.FromNow:
		f.at.Began, f.at.At = group.Index, place{After: group.Index, Milli: group.Created.Milliseconds()}
	case req.GetFromNow():
		f.at.Began, f.at.At = f.index, place{After: f.index, Milli: f.nowMs}
	default:
		f.at.Began, f.at.At = f.index, place{After: state.Origin}
	}
	if max(f.at.At.After, f.at.At.Through, f.at.To.Index) > f.index || int(f.at.Set) >= len(f.sources) {
		return f.unavailable("has not reached the feed's position yet")
	}
	for _, src := range f.sources {
		f.awaitOwn(f.ctx, src)
	}
	return nil
}

func (f *feedPage) caughtUp() bool { return f.at.To.Index == 0 && f.at.At.After >= f.index }

func (f *feedPage) full() bool {
	return len(f.page.body)+len(f.page.stream)+len(f.missed)*missedBytes >= f.pageBytes
}

// advance goes on until the page is full or has caught up.
func (f *feedPage) advance(ctx context.Context, query storage.PageQuery) error {
	at := &f.at
	for !f.caughtUp() {
		if at.To.Index == 0 {
			f.beginRound()
		}
		if src := f.sources[at.Set]; src.at.Index <= at.At.After { // it has had no verdict since
			at.At = place{After: at.To.Index, Milli: at.At.Milli}
		} else if !f.full() {
			if err := f.take(ctx, src, query); err != nil {
				return err
			}
		}
		switch {
		case at.At.After < at.To.Index:
			if len(f.sources) == 1 { // no other set waits its turn, so the next page may aim further
				at.From, at.To = mark{}, mark{}
			}
			return nil
		case int(at.Set) == len(f.sources)-1:
			at.From, at.To, at.Set, at.At = mark{}, mark{}, 0, place{After: at.To.Index, Milli: max(at.To.Milli, at.At.Milli)}
		default:
			at.To.Milli = max(at.To.Milli, at.At.Milli)
			at.Set++
			at.At = place{After: min(max(at.From.Index, f.added[at.Set]), at.To.Index), Milli: at.From.Milli}
		}
	}
	return nil
}

// beginRound aims for the end of the log. No round passes an index at which slots moved, so each stream stays in order.
func (f *feedPage) beginRound() {
	at := &f.at
	at.From, at.To = mark{at.At.After, at.At.Milli}, mark{f.index, f.nowMs}
	if i, _ := slices.BinarySearch(f.moves, at.From.Index+1); i < len(f.moves) && f.moves[i] < f.index {
		at.To = mark{f.moves[i], at.From.Milli}
	}
}

// take adds one set's next events to the page, or none if it fails.
func (f *feedPage) take(ctx context.Context, src source, query storage.PageQuery) error {
	if f.at.At.After == f.at.To.Index {
		return nil
	}
	query.From, query.Goal, query.Bytes = f.at.At.message(), f.at.To.Index, f.pageBytes-len(f.page.body)
	return f.ask(ctx, src, f.local, func(h storage.History) error {
		size, missed := len(f.page.body), maps.Clone(f.missed)
		next, err := h.Page(ctx, src.at, query, f)
		if f.endStream(); err != nil {
			f.page.body, f.missed = f.page.body[:size], missed
			return err
		}
		f.at.At = placeOf(next)
		return nil
	})
}

func (f *feedPage) endStream() {
	if p := f.page; len(p.stream) > 0 {
		p.body, p.stream = appendBytes(p.body, feedStreams, p.stream), p.stream[:0]
	}
}

func (f *feedPage) look(id wire.ShardID) {
	if f.kept == 0 || id != f.shard {
		f.endStream()
		f.shard, f.kept = id, f.firstKept(id)
	}
}

// Event implements storage.PageSink.
func (f *feedPage) Event(id wire.ShardID, e storage.Event) {
	if f.look(id); e.Seq < f.kept {
		f.Gone(id, e.Seq+1)
		return
	}
	p := f.page
	if len(p.stream) == 0 {
		p.name = f.appendName(p.name[:0], id)
		p.stream = appendBytes(p.stream, streamShard, p.name)
	}
	p.stream = appendEvent(p.stream, streamEvents, e)
}

// Gone implements storage.PageSink. If the stream has been trimmed since the feed began, that trim took either these
// events or later ones, and the feed has delivered neither. If it has not, they were gone before, and are not missed.
func (f *feedPage) Gone(id wire.ShardID, before wire.Seq) {
	if f.look(id); before > f.kept || f.lastTrimOf(id) > f.at.Began {
		f.missed[id] = max(f.missed[id], before, f.kept)
	}
}

// firstKept spares the state machine's lock where it can.
func (r *Replica) firstKept(id wire.ShardID) wire.Seq {
	if r.lastTrim.Load() == 0 {
		return 1
	}
	first, _ := r.bounds(id)
	return first
}

func (r *Replica) lastTrimOf(id wire.ShardID) uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.machine.LastTrimOf(id)
}
