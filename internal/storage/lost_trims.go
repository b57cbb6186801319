package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Entries that the log has lost may have trimmed events that it still counts. Their bytes are gone, and the run that is
// being set aside has one trimmed span for them and for the lost entries' own events together. Only a server's state can
// say where those begin. With that, the node records each gap, so that a feed reports it. See journal/holes-in-backups.md.

// goneToken marks an event that stands for a gap in a rebuilt bundle, and so in the run of that window. No grant has it.
const goneToken wire.Token = 0

// lostTrimAfter reports whether an event stands for some that lost entries trimmed. Its payload is a log index before all of those.
func lostTrimAfter(e Event) (index uint64, ok bool) {
	if e.Token != goneToken {
		return 0, false
	}
	index, n := binary.Uvarint(e.Data)
	return index, n > 0
}

// Tails are a server's answers to a node that is setting aside a run.
type Tails struct {
	// Of must take ids that do not exist.
	Of func(wire.ShardID) StreamTail
	// CutAtOthers ends each claim at the first of its numbers that another set holds. It is nil before ElsewhereSince.
	CutAtOthers func(Claims) error
}

// StreamTail is where a stream stands in a server's state.
type StreamTail struct {
	Next wire.Seq
	// LastAppend is the log index of its last append, and Moved the last one up to there at which it belonged to another set, or zero.
	LastAppend, Moved uint64
}

// gaps is what is known of one stream whose trimmed spans reach past the last cut that both histories share.
type gaps struct {
	StreamTail
	// trimmed has those spans, without the numbers that another set may hold.
	trimmed []run.Span
	// expected is the next number that is not accounted for.
	expected wire.Seq
	// after is the index of the last verdict that held some of the stream, or zero.
	after uint64
	// cutAt is where the trimmed spans end in the part of the run that is kept.
	cutAt wire.Seq
}

// tailsQuestion is answered by the next call of TellTails from a server that has applied the index.
type tailsQuestion struct {
	index, shared uint64
	streams       map[wire.ShardID]*gaps
	answered      chan bool
	// failure says why the last server that had applied the index could not answer.
	failure error
}

var errMovedBeforeUpgrade = errors.New("it has trimmed events of a stream that has moved, and other sets can be asked about those only after `driftproof upgrade finish`")

// TellTails implements Salvager.
func (n *Node) TellTails(ctx context.Context, id wire.SetID, applied uint64, tails Tails) error {
	s, err := n.set(id)
	if err != nil {
		return err
	}
	select {
	case q := <-s.tails:
		for id, g := range q.streams {
			g.StreamTail = tails.Of(id)
		}
		able := applied >= q.index && ctx.Err() == nil
		if able {
			q.failure = q.cutMoved(tails)
		}
		q.answered <- able && q.failure == nil
	default:
	}
	return nil
}

// cutMoved takes the numbers that other sets may hold out of the trimmed spans. It changes nothing if it fails.
func (q *tailsQuestion) cutMoved(tails Tails) error {
	var claims []run.Span
	for _, id := range slices.Sorted(maps.Keys(q.streams)) {
		if g := q.streams[id]; g.Moved > q.shared {
			claims = append(claims, g.trimmed...)
		}
	}
	for some := range slices.Chunk(claims, claimsAtOnce) {
		if tails.CutAtOthers == nil {
			return errMovedBeforeUpgrade
		} else if err := tails.CutAtOthers(Claims{q.shared, some}); err != nil {
			return err
		}
	}
	for _, span := range claims {
		q.streams[span.Shard].trimmed = nil
	}
	for _, span := range claims {
		if g := q.streams[span.Shard]; span.First < span.End {
			g.trimmed = append(g.trimmed, span)
		}
	}
	return nil
}

// TellTails implements Salvager.
func (r *Remote) TellTails(ctx context.Context, id wire.SetID, applied uint64, tails Tails) error {
	args := &pb.HistoryCall{Set: uint32(id), Index: applied, Lead: tails.CutAtOthers != nil}
	return r.do(ctx, rpc.Call{Type: typeTails, Request: wire.AppendMessage(nil, args), Frame: func(c *rpc.Conn, t wire.Type, body []byte) error {
		if t == typeClaims && tails.CutAtOthers != nil {
			return answerNode(c, body, tails.CutAtOthers)
		} else if t != typeRows {
			return garbledUnless(false)
		}
		return sendRows(c, body, func(id wire.ShardID) row {
			tail := tails.Of(id)
			return row{uint64(tail.Next), tail.LastAppend, tail.Moved}
		})
	}})
}

func (c *historyCall) tails() Tails {
	tails := Tails{Of: c.table.tail}
	if c.args.GetLead() {
		tails.CutAtOthers = func(claims Claims) error { return askCaller(c.conn, claims) }
	}
	return tails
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
func (j job) askTails(shared uint64, streams map[wire.ShardID]*gaps) error {
	q := &tailsQuestion{index: j.known(), shared: shared, streams: streams, answered: make(chan bool)}
	for answered := false; !answered; {
		select {
		case j.tails <- q:
			if answered = <-q.answered; errors.Is(q.failure, errMovedBeforeUpgrade) {
				return q.failure
			}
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
// It returns nil if the set has sealed so far past the cut that this node cannot tell, and can copy a peer's part instead.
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
			streams[span.Shard].trimmed = append(streams[span.Shard].trimmed, span)
		}
	}
	if spans.Err() != nil || len(streams) == 0 {
		return cutAt, spans.Err()
	}
	if err := j.askTails(shared, streams); err != nil {
		return nil, err
	}
	windows := j.layout.Load().windows
	if windows[0].After > shared {
		if held, err := j.peerHolds(h.Header().After, shared); held || err != nil {
			return nil, err
		}
		return cutAt, nil
	}
	f := gapFinder{shared: shared, streams: streams}
	missing := f.follow(windows, bundles, j.load())
	for _, id := range slices.Sorted(maps.Keys(streams)) {
		if g := streams[id]; g.LastAppend < missing {
			f.found(id, g.Next, true)
		}
	}
	return cutAt, j.ctx.Err()
}

// peerHolds reports whether another node has sound runs for a stretch of the log. It fails if only one that does not answer may have them.
func (j job) peerHolds(after, through uint64) (held bool, failure error) {
	for _, peer := range j.watcher.peersUpFirst() {
		if view, _, err := j.ask(j.ctx, peer, &pb.ListRuns{After: after, Through: through}); err != nil {
			failure = err
		} else if view.Runs.Reach(after) >= through {
			return true, nil
		}
	}
	return false, failure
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
	end := wire.Seq(0)
	for _, span := range g.trimmed {
		if span.First < next {
			end = min(next, span.End)
		}
	}
	if next = end; next <= g.expected {
		return
	}
	if needsStandIn && f.latest != nil && f.latest.GetIndex() > g.after {
		next--
		after := binary.AppendUvarint(nil, max(g.after, f.shared))
		f.latest.standIns = append(f.latest.standIns, streamEvent{id, Event{Seq: next, Token: goneToken, Data: after}})
	}
	if g.after == 0 {
		g.cutAt = next
	}
}

// standInFinder lets a survey list a stand-in as a trimmed span. In a run's index it looks like an event, and a gap of one leaves no other trace.
type standInFinder struct {
	// reads says that the run's blocks can be read.
	reads bool
	last  run.Span
}

// appendSpan appends the cursor's span. A stand-in that follows an event of the same run stays a gap: a trim would delete that event.
func (f *standInFinder) appendSpan(spans []run.Span, c run.Cursor) []run.Span {
	span, last := c.Span(), f.last
	if f.last = span; !f.reads || span.Trimmed || !last.Trimmed && last.Shard == span.Shard && last.End == span.First {
		return append(spans, span)
	}
	events, err := c.Events()
	if f.reads = err == nil; f.reads {
		if _, ok := lostTrimAfter(events[0]); ok {
			spans = append(spans, run.Span{Shard: span.Shard, First: span.First, End: span.First + 1, Trimmed: true})
			if span.First++; span.First == span.End {
				return spans
			}
		}
	}
	return append(spans, span)
}
