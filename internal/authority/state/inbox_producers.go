package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// producers is what an inbox remembers of those who have published to it.
//
// At its limit it forgets the issued id that has been idle for longest. An id that a user chose is never forgotten,
// since nothing would tell its retry from a new producer's first event. Those may take half of the room.
type producers struct {
	limit int
	// admitted counts all that ever published, and forgotten is the highest birth of any that was forgotten.
	admitted, forgotten uint64

	// The first of records is no producer's. It closes the ring of the issued ids.
	records []producer
	places  map[inbox.Producer]uint32
	named   int

	openings map[inbox.Producer]inbox.Opening // only named producers have one, so none is ever forgotten
}

// producer has no pointers, so the garbage collector passes over the table.
type producer struct {
	id                inbox.Producer
	next              uint64
	sum               uint64 // the running checksum, or 0 if any publish has come without one
	doubted           uint64 // what next was when the inbox last lost events, or 0
	firstSum, lastSum uint32
	older, newer      uint32 // places in the ring, by the last publish
	// These let the inbox compare a sender that knows no running checksum. From version 7, last is where the last publish began.
	// From version 8, call is where that publish's call began, if it had several repeats. Otherwise they are zero.
	last, call inbox.Checkpoint
}

// checkpointsAfter returns the producer's checkpoints once its next publish is stored, which comes after these repeats.
func (p *producer) checkpointsAfter(repeats inbox.Repeats) (last, call inbox.Checkpoint) {
	if last = (inbox.Checkpoint{Number: p.next, Sum: p.sum, EventBefore: p.lastSum}); repeats.Count <= 1 {
		return last, call // the first has the event before it
	}
	call = inbox.Checkpoint{Number: p.next - uint64(repeats.Count), Sum: p.sum - repeats.Added}
	for _, known := range [...]inbox.Checkpoint{p.call, p.last} {
		if known.Number == call.Number {
			call.EventBefore = known.EventBefore
		}
	}
	return last, call
}

func newProducers() producers {
	return producers{records: make([]producer, 1), places: map[inbox.Producer]uint32{}, openings: map[inbox.Producer]inbox.Opening{}}
}

var newProducer = &producer{next: 1, sum: inbox.EmptySum}

// find returns a producer's record, for reading, or says why it may not publish.
func (ps *producers) find(id inbox.Producer) (*producer, error) {
	switch place := ps.places[id]; {
	case place != 0:
		return &ps.records[place], nil
	case id.Birth == 0 && ps.named >= ps.limit/2:
		return nil, refused("the inbox has its limit of %d producers with ids of their own, which it never forgets: "+
			"let it issue the id, or raise its --producers with `driftproof inbox create`", ps.limit/2)
	case id.Birth > ps.admitted+1:
		return nil, invalid("this inbox has not issued that producer's id: an id is good only for the inbox that it came from")
	case id.Birth != 0 && id.Birth <= ps.forgotten:
		return nil, pb.Errorf(pb.Code_CODE_FORGOTTEN, "the inbox remembers only its latest %d producers, and has forgotten this one: "+
			"it stores nothing more under that id, so go on with a new one", ps.limit)
	}
	return newProducer, nil
}

// advance notes a publish that find has allowed, and returns the producer's record.
func (ps *producers) advance(h *inbox.Head, next uint64) *producer {
	place := ps.places[h.Producer]
	if place == 0 {
		place = ps.add(producer{id: h.Producer, sum: inbox.EmptySum, firstSum: h.FirstSum})
		ps.admitted++
	} else if h.Producer.Birth != 0 {
		ps.unlink(place)
		ps.linkNewest(place)
	}
	p := &ps.records[place]
	if h.Opening != "" {
		ps.openings[p.id] = ps.openings[p.id].With(p.next, h.Opening)
	}
	if p.next, p.lastSum = next, h.LastSum; h.Epoch == 0 {
		p.sum = 0
	} else if p.sum != 0 {
		p.sum += h.Added
	}
	return p
}

func (ps *producers) add(p producer) uint32 {
	place := uint32(len(ps.records))
	if len(ps.places) < ps.limit {
		ps.records = append(ps.records, p)
	} else {
		place = ps.records[0].newer
		oldest := ps.records[place].id
		ps.unlink(place)
		delete(ps.places, oldest)
		ps.records[place], ps.forgotten = p, max(ps.forgotten, oldest.Birth)
	}
	if ps.places[p.id] = place; p.id.Birth != 0 {
		ps.linkNewest(place)
	} else {
		ps.named++
	}
	return place
}

func (ps *producers) unlink(place uint32) {
	p := &ps.records[place]
	ps.records[p.older].newer, ps.records[p.newer].older = p.newer, p.older
}

func (ps *producers) linkNewest(place uint32) {
	newest := ps.records[0].older
	ps.records[place].older, ps.records[place].newer = newest, 0
	ps.records[newest].newer, ps.records[0].older = place, place
}

// doubtPublishes follows the loss of some streams' events. An inbox does not know whose those were, so it confirms no repeat of
// any event that it has had so far. See journal/bugs/lost-events-that-are-published-again-pass-for-repeats.md.
func (ps *poolTable) doubtPublishes(lost []uint32) {
	done := map[*pool]bool{}
	for _, id := range lost {
		if p, _ := ps.poolOf(wire.ShardID(id)); p != nil && p.inbox != nil && !done[p] {
			for i := range p.inbox.records {
				p.inbox.records[i].doubted = p.inbox.records[i].next
			}
			done[p] = true
		}
	}
}

// appendTo writes the records with their places, so that a table which was loaded goes on as its original does.
func (ps *producers) appendTo(b []byte) []byte {
	const usualBytes = 32
	b = varint.Append(slices.Grow(b, usualBytes*len(ps.records)), uint64(ps.limit), ps.admitted, ps.forgotten, uint64(len(ps.places)))
	for i := range ps.records {
		p := &ps.records[i]
		b = varint.Append(b, p.id.Birth, p.id.Sum, p.next, uint64(p.firstSum), uint64(p.lastSum), uint64(p.newer))
	}
	return b
}

func (ps *producers) read(d *decoder) {
	ps.limit, ps.admitted, ps.forgotten, ps.records = int(d.upTo(maxProducers)), d.count(), d.count(), nil
	count := d.upTo(uint64(ps.limit))
	for place := uint32(0); uint64(place) <= count && d.ok(); place++ {
		p := producer{id: inbox.Producer{Birth: d.count(), Sum: d.any()}, next: d.count(), firstSum: d.uint32(), lastSum: d.uint32(), newer: uint32(d.upTo(count))}
		if ps.records = append(ps.records, p); place > 0 {
			ps.places[p.id], ps.named = place, ps.named+one(p.id.Birth == 0)
		}
	}
	d.require(ps.limit > 0 && len(ps.places) == int(count) && ps.named <= ps.limit/2, "an inbox's producers are not valid")
	for place, left := uint32(0), int(count)-ps.named; left >= 0 && d.ok(); left-- {
		newer := ps.records[place].newer
		d.require((newer == 0) == (left == 0) && (newer == 0 || ps.records[newer].id.Birth != 0), "an inbox's producers are out of order")
		ps.records[newer].older, place = place, newer
	}
}

// allProducers yields the records of all inboxes.
func (ps *poolTable) allProducers(yield func(*inboxState, *producer) bool) {
	for _, p := range ps.pools {
		for i := 1; p.inbox != nil && i < len(p.inbox.records); i++ {
			if !yield(p.inbox, &p.inbox.records[i]) {
				return
			}
		}
	}
}

func (ps *poolTable) appendRunningSums(b []byte) []byte {
	for in, p := range ps.allProducers {
		opening := in.openings[p.id]
		b = append(varint.Append(b, p.sum, p.doubted, uint64(len(opening))), opening...)
	}
	return b
}

func (ld *loader) readRunningSums() {
	d := ld.from
	for in, p := range ld.allProducers {
		p.sum, p.doubted = d.any(), d.upTo(p.next)
		if opening := d.bytes(inbox.MaxOpeningBytes); len(opening) > 0 {
			in.openings[p.id] = inbox.Opening(opening)
		}
	}
}

func appendCheckpoint(b []byte, c inbox.Checkpoint) []byte {
	return varint.Append(b, c.Number, c.Sum, uint64(c.EventBefore))
}

func (p *producer) readCheckpoint(d *decoder) inbox.Checkpoint {
	return inbox.Checkpoint{Number: d.upTo(p.next), Sum: d.any(), EventBefore: d.uint32()}
}

func (ps *poolTable) appendLastPublishes(b []byte) []byte {
	for _, p := range ps.allProducers {
		b = appendCheckpoint(b, p.last)
	}
	return b
}

func (ld *loader) readLastPublishes() {
	for _, p := range ld.allProducers {
		p.last = p.readCheckpoint(ld.from)
	}
}

func (ps *poolTable) appendLastCalls(b []byte) []byte {
	for _, p := range ps.allProducers {
		b = appendCheckpoint(b, p.call)
	}
	return b
}

func (ld *loader) readLastCalls() {
	for _, p := range ld.allProducers {
		p.call = p.readCheckpoint(ld.from)
	}
}
