package replica

import (
	"cmp"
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
	rest := &pb.FeedResponse{Position: f.at.encode(), CaughtUp: true}
	for _, at := range f.at.places {
		if at.After < f.index {
			rest.CaughtUp, rest.LagMs = false, max(rest.LagMs, uint64(max(f.nowMs-at.Milli, 0)))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(f.missed)) {
		rest.Missed = append(rest.Missed, &pb.MissedEvents{Shard: string(f.appendName(p.name[:0], id)), Before: uint64(f.missed[id])})
	}
	return rest, nil
}

// begin picks the state that the page goes up to, and waits for the server's own node to reach it.
func (f *feedPage) begin(req *pb.FeedRequest) (err error) {
	fresh := len(req.GetPosition()) == 0
	if f.at = newPosition(f.cfg.Cluster, req); !fresh {
		if f.at, err = parsePosition(f.cfg.Cluster, req); err != nil {
			return err
		}
	}
	f.index, err = f.view(func(m *state.Machine) error {
		f.nowMs, f.sources, f.moves, f.ranges = m.ServiceTime().Milliseconds(), allSources(m), m.Moves(), m.Ranges(req.GetPrefix())
		for set := len(f.at.places); set < m.SetCount(); set++ {
			f.at.places = append(f.at.places, place{After: m.Added(wire.SetID(set)), Milli: f.latestMilli()})
		}
		return nil
	})
	if err != nil {
		return err
	}
	if fresh {
		f.at.Began = f.index
	}
	for i, at := range f.at.places {
		if max(at.After, at.Through) > f.index || i >= len(f.sources) {
			return f.unavailable("has not reached the feed's position yet")
		} else if fresh && req.GetFromNow() {
			f.at.places[i] = place{After: f.index, Milli: f.nowMs}
		}
		f.awaitOwn(f.ctx, f.sources[i])
	}
	return nil
}

func (f *feedPage) latestMilli() (ms int64) {
	for _, at := range f.at.places {
		ms = max(ms, at.Milli)
	}
	return ms
}

func (f *feedPage) full() bool {
	return len(f.page.body)+len(f.page.stream)+len(f.missed)*missedBytes >= f.pageBytes
}

// advance goes on in the set that is furthest behind, until the page is full or all have caught up. No set
// passes an index at which slots moved before all have reached it, so each stream stays in order.
func (f *feedPage) advance(ctx context.Context, query storage.PageQuery) error {
	for !f.full() {
		last := slices.MinFunc(f.at.places, func(a, b place) int { return cmp.Compare(a.After, b.After) })
		if last.After >= f.index {
			return nil
		}
		set := slices.Index(f.at.places, last)
		src, at := f.sources[set], &f.at.places[set]
		query.From, query.Goal, query.Bytes = last.message(), f.index, f.pageBytes-len(f.page.body)
		if i, _ := slices.BinarySearch(f.moves, last.After+1); i < len(f.moves) {
			query.Goal = f.moves[i]
		}
		if src.at.Index <= last.After { // it has had no verdict since
			if *at = (place{After: query.Goal, Milli: last.Milli}); query.Goal == f.index {
				at.Milli = f.nowMs
			}
			continue
		}
		err := f.ask(ctx, src, f.local, func(h storage.History) error {
			size, missed := len(f.page.body), maps.Clone(f.missed)
			next, err := h.Page(ctx, src.at, query, f)
			if f.endStream(); err != nil {
				f.page.body, f.missed = f.page.body[:size], missed
				return err
			}
			*at = placeOf(next)
			return nil
		})
		if err != nil || at.After < query.Goal {
			return err
		}
	}
	return nil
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
