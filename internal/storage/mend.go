package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/net/blob"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// When no node has a sound copy of a whole run, each event may still be sound on some node. A node then writes the
// run again from its own sound blocks, and reads the other events from its peers.
// See journal/bugs/accept-loss-deletes-events-with-sound-copies.md.

// canMend reports whether a run is sealed, and has a sound index.
func (s *set) canMend(ctx context.Context, r catalog.Run) bool {
	if !slices.Contains(s.settled(), r) {
		return false
	}
	h, err := s.catalog.Hold(r)
	if err != nil {
		return false
	}
	defer h.Release()
	return h.Verify(ctx, nil) == nil
}

// mend replaces a damaged run. It needs no copy of the events that first says are trimmed.
func (s *set) mend(ctx context.Context, r catalog.Run, first firstKept) error {
	if !s.canMend(ctx, r) {
		return errors.New("it is not sealed, or its index is damaged")
	}
	c := s.claimToErase(catalog.Runs{r}) // it only ever leaves events out
	if c == nil {
		return errors.New("another job is replacing it")
	}
	defer s.release(c)
	if !s.hasRoomBeside(c, r.Bytes+shrinkMargin) {
		return errors.New("the disk has no room to mend it")
	}
	peers := &peerEvents{set: s, ctx: ctx, in: r, first: first, dialled: map[uint64]*Remote{}}
	defer peers.close()
	// This is tried over and over, so nothing is written until it is known to work.
	if err := s.withContents(ctx, rewriting{parts: catalog.Runs{r}, through: peers.behind}, func(c run.Contents) error {
		for c.Spans.Next() && ctx.Err() == nil {
			if span := c.Spans.Span(); !span.Trimmed {
				if _, err := c.Spans.Events(); err != nil {
					return err
				}
			}
		}
		return cmp.Or(c.Spans.Err(), ctx.Err())
	}); err != nil {
		return err
	}
	_, err := s.rewriteAs(ctx, rewriting{parts: catalog.Runs{r}, level: r.Level, first: first, through: peers.behind})
	return err
}

// mendTrimmed mends the runs that no peer could complete, since what they lack may have been trimmed by now.
// The node that leads does the same for an archived run whose object is damaged.
func (r round) mendTrimmed() {
	tried := map[run.Info]uint64{}
	for _, in := range r.settled() {
		damaged := r.anySuspect(catalog.Runs{in}) && r.problems.any(repairing)
		if in.Archived {
			failed := r.archiver.Failure(in)
			damaged = r.Lead && failed != nil && archiver.IsDamage(failed)
		}
		if !damaged || r.awaitsErasure(in) {
			continue
		}
		if tried[in.Info] = r.mendedAt[in.Info]; tried[in.Info] != r.Last {
			if err := r.mend(r.ctx, in, r.First); err == nil {
				r.repairer.wake.Ring()
			} else if errors.Is(err, errNowhere) {
				tried[in.Info] = r.Last
			}
		}
	}
	r.mendedAt = tried
}

// errNowhere is wrapped when every node has answered that it cannot read an event.
var errNowhere = errors.New("no node has a sound copy")

// peerEvents reads a run's events from the set's other nodes.
type peerEvents struct {
	*set
	ctx     context.Context
	in      catalog.Run
	first   firstKept // or nil
	dialled map[uint64]*Remote
}

func (p *peerEvents) close() {
	for _, r := range p.dialled {
		r.Close()
	}
}

// read returns the events of a span of the run's index.
func (p *peerEvents) read(span run.Span) ([]Event, error) {
	events, err := p.readAny(span)
	if err == nil && run.SpanOf(span.Shard, events) != span {
		return nil, fmt.Errorf("the peers' events from %d of stream %d are not those of the run's index", span.First, span.Shard)
	}
	return events, err
}

// readAny returns the events with a span's numbers. They may come from several nodes, whose blocks need not end where this node's do.
func (p *peerEvents) readAny(span run.Span) ([]Event, error) {
	var events []Event
	state := p.layout.Load().state
	at, next, allAnswered := At{Index: state.GetSealed(), Digest: state.GetSealedDigest()}, span.First, true
	for next < span.End {
		before := next
		if _, err := blob.FromAny(p.ctx, p.watcher.peersUpFirst(), func(peer *pb.Member) (struct{}, error) {
			if p.dialled[peer.GetId()] == nil {
				p.dialled[peer.GetId()] = Dial(p.cfg.Net, p.cfg.Clock, &pb.SetMember{Id: peer.GetId(), PeerAddr: peer.GetPeerAddr()})
			}
			h := p.dialled[peer.GetId()].Set(p.id)
			err := h.Await(p.ctx, at) // which shows that the peer is of this history
			if allAnswered = allAnswered && err == nil; err == nil {
				err = h.Read(p.ctx, at, span.Shard, next, span.End, p.in.Through, func(e Event) bool {
					e.Data = slices.Clone(e.Data)
					events, next = append(events, e), next+1
					return true
				})
			}
			if next == before {
				return struct{}{}, cmp.Or(err, fmt.Errorf("node %d lacks it too", peer.GetId()))
			}
			return struct{}{}, nil
		}); err != nil && allAnswered {
			return nil, fmt.Errorf("%w of event %d of stream %d", errNowhere, next, span.Shard)
		} else if err != nil {
			return nil, fmt.Errorf("event %d of stream %d: %w", next, span.Shard, err)
		}
	}
	return events, nil
}

func (p *peerEvents) behind(own run.Cursor) run.Cursor { return &mending{Cursor: own, peers: p} }

// mending is a cursor over a damaged run, which turns to the peers for the blocks that it cannot read.
type mending struct {
	run.Cursor
	peers   *peerEvents
	span    run.Span
	fetched []Event
}

func (m *mending) Next() bool {
	if !m.Cursor.Next() {
		return false
	}
	m.span, m.fetched = m.Cursor.Span(), nil
	if first := m.peers.first; first != nil && m.span.End <= first(m.span.Shard) {
		m.span.Trimmed, m.span.Bytes = true, 0
	}
	return true
}

func (m *mending) Span() run.Span { return m.span }

func (m *mending) Events() (_ []Event, err error) {
	if m.fetched == nil {
		if events, failed := m.Cursor.Events(); failed == nil {
			return events, nil
		}
		m.fetched, err = m.peers.read(m.span)
	}
	return m.fetched, err
}
