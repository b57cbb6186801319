package repair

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

// margin stays free on the disk beside a reassembled run.
const margin = 64 << 20

// CanReassemble reports whether a run is sealed, and has a sound index of its spans and ranges.
func (rp *Repairer) CanReassemble(ctx context.Context, r catalog.Run) bool {
	if !slices.Contains(rp.Set.Settled(), r) {
		return false
	}
	h, err := rp.Catalog.Hold(r)
	if err != nil {
		return false
	}
	defer h.Release()
	return h.VerifyContents(ctx, nil) == nil
}

// reassemble replaces a damaged run. It needs no copy of the events that first says are trimmed.
func (rp *Repairer) reassemble(ctx context.Context, r catalog.Run, first FirstKept) (err error) {
	if !rp.CanReassemble(ctx, r) {
		return errors.New("it is not sealed, or its index is damaged")
	}
	c := rp.Set.Claim(catalog.Runs{r})
	if c == nil {
		return errors.New("another job is replacing it")
	}
	defer c.Release()
	if !c.HasRoom(r.Bytes + margin) {
		return errors.New("the disk has no room to repair it")
	}
	peers := rp.PeerEvents(ctx, r)
	defer peers.Close()
	if peers.Spares, err = rp.formerSpares(ctx, r); err != nil {
		return err
	}
	behind := func(own run.Cursor) run.Cursor { return &fallbackCursor{Cursor: own, peers: peers, first: first} }
	// This is tried over and over, so nothing is written until it is known to work.
	if err := rp.Set.Scan(ctx, r, behind, func(spans run.Cursor) error {
		for spans.Next() && ctx.Err() == nil {
			if !spans.Span().Trimmed {
				if _, err := spans.Events(); err != nil {
					return err
				}
			}
		}
		return cmp.Or(spans.Err(), ctx.Err())
	}); err != nil {
		return err
	}
	return rp.Set.Rewrite(ctx, r, first, behind)
}

// ReassembleTrimmed reassembles those of some runs that no peer could complete, since what they lack may have been trimmed by now. lastTrim
// changes whenever first does. The node that leads does the same for an archived run whose object is damaged.
func (rp *Repairer) ReassembleTrimmed(ctx context.Context, runs catalog.Runs, first FirstKept, lastTrim uint64, lead bool) {
	tried := map[run.Info]uint64{}
	for _, in := range runs {
		damaged := rp.Suspects(in) && rp.Set.Failing()
		if in.Archived {
			failed := rp.Archiver.Failure(in)
			damaged = lead && failed != nil && archiver.IsDamage(failed)
		}
		if !damaged || rp.Set.AwaitsErasure(in) {
			continue
		}
		if tried[in.Info] = rp.reassembledAt[in.Info]; tried[in.Info] != lastTrim {
			if err := rp.reassemble(ctx, in, first); err == nil {
				rp.Wake()
			} else if errors.Is(err, errNowhere) {
				tried[in.Info] = lastTrim
			}
		}
	}
	rp.reassembledAt = tried
}

// errNowhere is wrapped when no peer gives an event.
var errNowhere = errors.New("no node has a sound copy")

// PeerEvents reads a run's events from the set's other nodes.
type PeerEvents struct {
	// Spares, if the caller sets them, are asked first.
	Spares Spares

	set     Set
	ctx     context.Context
	in      catalog.Run
	dialled map[uint64]Peer
}

// PeerEvents returns the reader for a run. The caller closes it.
func (rp *Repairer) PeerEvents(ctx context.Context, r catalog.Run) *PeerEvents {
	return &PeerEvents{set: rp.Set, ctx: ctx, in: r, dialled: map[uint64]Peer{}}
}

// Close ends the connections, and closes the Spares.
func (p *PeerEvents) Close() {
	p.Spares.Close()
	for _, r := range p.dialled {
		r.Close()
	}
}

// Read returns the events of a span of the run's index.
func (p *PeerEvents) Read(span run.Span) ([]run.Event, error) {
	events, err := p.ReadAny(span)
	if err == nil && run.SpanOf(span.Shard, events) != span {
		return nil, fmt.Errorf("the peers' events from %d of stream %d are not those of the run's index", span.First, span.Shard)
	}
	return events, err
}

// ReadAny returns the events with a span's numbers. They may come from several nodes, whose blocks need not end where this node's do.
func (p *PeerEvents) ReadAny(span run.Span) ([]run.Event, error) {
	var events []run.Event
	spare, err := p.Spares.Read(span)
	if err != nil {
		return nil, err
	}
	for left := span; left.First < left.End; {
		if len(spare) > 0 && spare[0].Seq <= left.First {
			if spare[0].Seq == left.First {
				events, left.First = append(events, spare[0]), left.First+1
			}
			spare = spare[1:]
			continue
		}
		before := left.First
		peers, _ := p.set.Peers()
		if _, err := blob.FromAny(p.ctx, peers, func(peer *pb.Member) (struct{}, error) {
			if p.dialled[peer.GetId()] == nil {
				p.dialled[peer.GetId()] = p.set.Dial(peer)
			}
			err := p.dialled[peer.GetId()].Read(p.ctx, left, p.in.Through, func(e run.Event) bool {
				e.Data = slices.Clone(e.Data)
				events, left.First = append(events, e), left.First+1
				return true
			})
			if left.First == before {
				return struct{}{}, cmp.Or(err, fmt.Errorf("node %d lacks it too", peer.GetId()))
			}
			return struct{}{}, nil
		}); err != nil {
			return nil, fmt.Errorf("%w of event %d of stream %d", errNowhere, left.First, span.Shard)
		}
	}
	return events, nil
}

// fallbackCursor is a cursor over a damaged run, which turns to the peers for the blocks that it cannot read.
type fallbackCursor struct {
	run.Cursor
	peers   *PeerEvents
	first   FirstKept // or nil
	span    run.Span
	fetched []run.Event
}

func (m *fallbackCursor) Next() bool {
	if !m.Cursor.Next() {
		return false
	}
	m.span, m.fetched = m.Cursor.Span(), nil
	if first := m.first; first != nil && m.span.End <= first(m.span.Shard) {
		m.span.Trimmed, m.span.Bytes = true, 0
	}
	return true
}

func (m *fallbackCursor) Span() run.Span { return m.span }

func (m *fallbackCursor) Events() (_ []run.Event, err error) {
	if m.fetched == nil {
		if events, failed := m.Cursor.Events(); failed == nil {
			return events, nil
		}
		m.fetched, err = m.peers.Read(m.span)
	}
	return m.fetched, err
}
