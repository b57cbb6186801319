package storage

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// This file is a page of the feed between a node and a server. It is the count of events, and then, each after its size, the packed
// items, the packed payloads and the secret with which to claim those. One of the last two is empty. Then comes a pb.FeedPlace.

// Items of a page.
const (
	itemEvent = iota // shard, number, token, time label, log index, service time and wire.SizeWord
	_
	itemStretch // after, through and the service time
	itemGone    // shard, before and log index
)

// pageCoder is the PageSink of a node that answers a server.
type pageCoder struct {
	items, payloads, packed []byte
	events                  int
}

type labelCoder struct{ *pageCoder }

func (labelCoder) WantsOnlyLabels() {}

var pageCoders = sync.Pool{New: func() any { return new(pageCoder) }}

func newPageCoder() *pageCoder {
	c := pageCoders.Get().(*pageCoder)
	c.items, c.payloads, c.events = c.items[:0], c.payloads[:0], 0
	return c
}

func (c *pageCoder) Event(id wire.ShardID, e Event) {
	if len(c.payloads)+len(e.Data) > cap(c.payloads) {
		c.payloads = slices.Grow(c.payloads, len(c.payloads)) // append would copy a large page five times over
	}
	c.items = varint.Append(c.items, itemEvent, uint64(id), uint64(e.Seq), uint64(e.Token), uint64(e.UnixMilli), e.Index, uint64(e.ServiceMilli), e.SizeWord())
	c.payloads, c.events = append(c.payloads, e.Data...), c.events+1
}

func (c *pageCoder) Gone(id wire.ShardID, before wire.Seq, index uint64) {
	c.items = varint.Append(c.items, itemGone, uint64(id), uint64(before), index)
}

func (c *pageCoder) Stretch(after, through uint64, serviceMilli int64) {
	c.items = varint.Append(c.items, itemStretch, after, through, uint64(serviceMilli))
}

// pack returns a block that is valid until the next.
func (c *pageCoder) pack(part []byte) []byte {
	c.packed = wire.Pack(c.packed[:0], part)
	return c.packed
}

// begin returns the page as far as its items.
func (c *pageCoder) begin() []byte {
	return appendSized(varint.Append(nil, uint64(c.events)), c.pack(c.items))
}

func appendSized(b, part []byte) []byte { return append(varint.Append(b, uint64(len(part))), part...) }

func (c *historyCall) page(ctx context.Context) error {
	a := c.args
	q := PageQuery{From: a.GetPlace(), Goal: a.GetIndex(), Share: Share{a.GetShare(), a.GetShares(), a.GetInBlocks(), a.GetWideFirst(), a.GetWideCount()},
		Bytes: int(a.GetBytes()), NameBytes: int(a.GetNameBytes()), Subject: a.GetSubject(), Fresh: a.GetFresh()}
	if a.GetRanged() {
		q.Ranges = make([]wire.ShardID, len(a.GetRanges()))
		for i, id := range a.GetRanges() {
			q.Ranges[i] = wire.ShardID(id)
		}
	}
	coder := newPageCoder()
	var to PageSink = coder
	if a.GetLabels() {
		to = labelCoder{coder}
	}
	place, err := c.Page(ctx, c.at, q, to)
	if err != nil {
		return err
	}
	b := coder.begin()
	var payloads, secret []byte
	if a.GetPayloadRefs() {
		secret = c.node.hold(coder)
	}
	if secret == nil {
		defer pageCoders.Put(coder)
		payloads = coder.pack(coder.payloads)
	}
	c.result = wire.AppendMessage(appendSized(appendSized(b, payloads), secret), place)
	return nil
}

// Fetcher is a History in another process.
type Fetcher interface {
	// Fetch is Page for a caller that would rather not unpack the payloads. It does not apply the query's Match.
	Fetch(ctx context.Context, at At, q PageQuery) (*Fetched, error)
}

// Fetched is a page as a node sent it.
type Fetched struct {
	Place  *pb.FeedPlace // after it
	Events int
	// Payloads is those of all the events, as a block of wire.Pack. It is empty while they wait on the node under Ref.
	Payloads []byte
	Ref      *pb.PayloadRef

	items []byte
	from  *Remote
}

func (h remoteSet) Fetch(ctx context.Context, at At, q PageQuery) (*Fetched, error) {
	return h.fetch(ctx, at, q, false)
}

func (h remoteSet) fetch(ctx context.Context, at At, q PageQuery, labels bool) (*Fetched, error) {
	args := &pb.HistoryCall{Place: q.From, Index: q.Goal, Share: q.Share.Number, Shares: q.Share.Of, InBlocks: q.Share.InBlocks,
		WideFirst: q.Share.WideFirst, WideCount: q.Share.WideCount, Subject: q.Subject, Fresh: q.Fresh,
		Ranged: q.Ranges != nil, Bytes: uint32(q.Bytes), NameBytes: uint32(q.NameBytes), PayloadRefs: q.Refs, Labels: labels}
	for _, id := range q.Ranges {
		args.Ranges = append(args.Ranges, uint32(id))
	}
	r, err := h.call(ctx, typePage, at, args, nil, nil)
	if err != nil {
		return nil, err
	}
	p := &Fetched{Place: new(pb.FeedPlace), Events: int(r.Next()), from: h.Remote}
	p.items, p.Payloads = r.Bytes(r.Next()), r.Bytes(r.Next())
	if secret := r.Bytes(r.Next()); len(secret) > 0 {
		p.Ref = &pb.PayloadRef{Node: h.to.GetId(), Secret: secret}
	}
	return p, errors.Join(garbledUnless(!r.Bad), wire.ParseMessage(r.Rest, p.Place))
}

func (h remoteSet) Page(ctx context.Context, at At, q PageQuery, to PageSink) (*pb.FeedPlace, error) {
	q.Refs = false
	_, labels := to.(LabelSink)
	p, err := h.fetch(ctx, at, q, labels)
	if err != nil {
		return nil, err
	}
	return p.Place, p.replay(q.Match, to, true)
}

// RunHolder returns the id of the node that sent the page if the page ends inside a run, and otherwise 0.
func (p *Fetched) RunHolder() uint64 {
	if p.Place.GetThrough() == 0 {
		return 0
	}
	return p.from.to.GetId()
}

// Replay gives the page to a sink. It claims the payloads if need be.
func (p *Fetched) Replay(ctx context.Context, to PageSink) error {
	if p.Ref != nil {
		if err := away(ctx, func() error {
			return p.from.claims.Claim(ctx, p.from.to, p.Ref.GetSecret(), func(block []byte) { p.Payloads = slices.Clone(block) })
		}); err != nil {
			return err
		}
		p.Ref = nil
	}
	return p.replay(nil, to, true)
}

// ReplayHeads is Replay with payloads that have the right sizes, but hold only zeros.
func (p *Fetched) ReplayHeads(to PageSink) error { return p.replay(nil, to, false) }

var zeros [wire.MaxFrame]byte

func (p *Fetched) replay(match func(wire.ShardID) bool, to PageSink, withPayloads bool) (err error) {
	c := newPageCoder()
	defer pageCoders.Put(c)
	data := varint.Reader{Rest: zeros[:]}
	if c.items, err = wire.Unpack(c.items, p.items); err == nil && withPayloads {
		c.payloads, err = wire.Unpack(c.payloads, p.Payloads)
		data.Rest = c.payloads
	}
	r := varint.Reader{Rest: c.items}
	for err == nil && len(r.Rest) > 0 && !r.Bad && !data.Bad {
		kind := r.Next()
		if kind == itemStretch {
			to.Stretch(r.Next(), r.Next(), int64(r.Next()))
			continue
		}
		id, seq := wire.ShardID(r.Next()), wire.Seq(r.Next())
		e := Event{Seq: seq}
		switch kind {
		case itemEvent:
			e.Token, e.UnixMilli, e.Index, e.ServiceMilli = wire.Token(r.Next()), int64(r.Next()), r.Next(), int64(r.Next())
			e.TakeData(&data, r.Next())
		case itemGone:
			e.Index = r.Next()
		}
		switch {
		case r.Bad || data.Bad || match != nil && !match(id):
		case kind == itemEvent:
			to.Event(id, e)
		default:
			to.Gone(id, seq, e.Index)
		}
	}
	return errors.Join(err, garbledUnless(!r.Bad && !data.Bad))
}
