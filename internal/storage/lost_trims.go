package storage

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/window"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Entries that the log has lost may have trimmed events that it still counts. Their bytes are gone, and the run that is
// being set aside has one trimmed span for them and for the lost entries' own events together. Only a server's state can
// say where those begin. With that, the node records each gap, so that a feed reports it. See journal/holes-in-backups.md.

// goneToken marks an event that stands for a gap in a rebuilt bundle, and so in the run of that window. No grant has it.
const goneToken wire.Token = 0

// StreamTail is where a stream stands in a server's state.
type StreamTail struct {
	Next wire.Seq
	// LastAppend is the log index of its last append, and Moved the last one up to there at which it belonged to another set, or zero.
	LastAppend, Moved uint64
}

// gaps is what is known of one stream whose trimmed spans reach past the last cut that both histories share.
type gaps struct {
	StreamTail
	// expected is the next number that is not accounted for, and end is where the trimmed spans end.
	expected, end wire.Seq
	// after is the index of the last verdict that held some of the stream, or zero.
	after uint64
	// cutAt is where the trimmed spans end in the part of the run that is kept.
	cutAt wire.Seq
}

// tailsQuestion is answered by the next call of TellTails from a server that has applied the index.
type tailsQuestion struct {
	index    uint64
	streams  map[wire.ShardID]*gaps
	answered chan bool
}

// TellTails implements Salvager.
func (n *Node) TellTails(ctx context.Context, id wire.SetID, applied uint64, tail func(wire.ShardID) StreamTail) error {
	s, err := n.set(id)
	if err != nil {
		return err
	}
	select {
	case q := <-s.tails:
		for id, g := range q.streams {
			g.StreamTail = tail(id)
		}
		q.answered <- applied >= q.index && ctx.Err() == nil
	default:
	}
	return nil
}

// TellTails implements Salvager.
func (r *Remote) TellTails(ctx context.Context, id wire.SetID, applied uint64, tail func(wire.ShardID) StreamTail) error {
	_, err := remoteSet{r, id, false}.call(ctx, typeTails, At{}, &pb.HistoryCall{Index: applied}, func(id wire.ShardID) row {
		t := tail(id)
		return row{uint64(t.Next), t.LastAppend, t.Moved}
	}, nil)
	return err
}

func (t *table) tail(id wire.ShardID) StreamTail {
	numbers := t.row(id)
	return StreamTail{wire.Seq(numbers[0]), numbers[1], numbers[2]}
}

func (s *set) known() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.chain.Known
}

// askTails returns once each stream has its tail, and the ledger has reached its last append.
func (j job) askTails(streams map[wire.ShardID]*gaps) error {
	q := &tailsQuestion{j.known(), streams, make(chan bool)}
	for answered := false; !answered; {
		select {
		case j.tails <- q:
			answered = <-q.answered
		case <-j.ctx.Done():
			return j.ctx.Err()
		}
	}
	for _, g := range streams {
		for j.known() < g.LastAppend {
			if err := clock.Sleep(j.ctx, j.cfg.Clock, fetchRetry); err != nil {
				return err
			}
		}
	}
	return nil
}

// markGaps finds the events that a run has trimmed and the log still counts, after the shared cut or before it. It adds
// a stand-in for each gap to the rebuilt bundles, and returns where each stream's trimmed spans end in the run's kept part.
func (j job) markGaps(h *catalog.Handle, shared uint64, bundles rebuiltBundles) (cutAt func(wire.ShardID) wire.Seq, _ error) {
	streams := map[wire.ShardID]*gaps{}
	cutAt = func(id wire.ShardID) wire.Seq {
		if g := streams[id]; g != nil {
			return g.cutAt
		}
		return 0
	}
	spans := h.Seek(nil, 0, 0)
	defer spans.Close()
	for spans.Next() {
		if span := spans.Span(); span.Trimmed && span.LastIndex > shared {
			if streams[span.Shard] == nil {
				streams[span.Shard] = &gaps{expected: span.First}
			}
			streams[span.Shard].end = span.End
		}
	}
	if spans.Err() != nil || len(streams) == 0 {
		return cutAt, spans.Err()
	}
	if err := j.askTails(streams); err != nil {
		return nil, err
	}
	// If the set has sealed past the cut, its other nodes have the runs that count.
	if windows := j.layout.Load().windows; windows[0].After <= shared {
		f := gapFinder{shared: shared, streams: streams}
		missing := f.follow(windows, bundles, j.load())
		for _, id := range slices.Sorted(maps.Keys(streams)) {
			if g := streams[id]; g.LastAppend < missing {
				f.found(id, g.Next, true)
			}
		}
	}
	return cutAt, j.ctx.Err()
}

// gapFinder follows some streams through the verdicts after the shared cut.
type gapFinder struct {
	shared  uint64
	streams map[wire.ShardID]*gaps
	// latest is the last bundle so far that this node has rebuilt, or nil.
	latest *rebuiltBundle
}

// follow returns the index of the first verdict whose bundle is nowhere. Feeds stop there, until the loss is accepted.
func (f *gapFinder) follow(windows []*heldWindow, bundles rebuiltBundles, load window.Loader) (missing uint64) {
	var u window.Unpacked
	for _, w := range windows {
		for _, v := range w.Verdicts(f.shared, math.MaxUint64) {
			if b := bundles[v.GetIndex()]; b != nil {
				f.latest = b
				for _, e := range b.events {
					f.holds(v, &wire.Append{Shard: e.shard, Token: e.Token, Seq: e.Seq, Count: 1})
				}
			} else if !window.HasBundle(v) {
				continue
			} else if u.Unpack(v, load) != nil {
				return v.GetIndex()
			} else {
				for a := range u.Appends {
					f.holds(v, a)
				}
			}
		}
	}
	return math.MaxUint64
}

func (f *gapFinder) holds(v *pb.Verdict, a *wire.Append) {
	if g := f.streams[a.Shard]; g != nil && a.Count > 0 {
		f.found(a.Shard, a.Seq, a.Token != goneToken)
		g.expected, g.after = max(g.expected, a.Seq+wire.Seq(a.Count)), v.GetIndex()
	}
}

// found records the gap, if any, before a number at which a stream goes on. The stand-in goes as late as it can, so that
// every feed that has yet to pass some of the gap meets it.
func (f *gapFinder) found(id wire.ShardID, next wire.Seq, needsStandIn bool) {
	g := f.streams[id]
	if next = min(next, g.end); next <= g.expected || g.Moved > f.shared { // another set may hold those numbers
		return
	}
	if needsStandIn && f.latest != nil && f.latest.GetIndex() > g.after {
		next--
		f.latest.standIns = append(f.latest.standIns, streamEvent{id, Event{Seq: next, Token: goneToken}})
	}
	if g.after == 0 {
		g.cutAt = next
	}
}
