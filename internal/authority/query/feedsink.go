package query

import (
	"maps"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/storage"
)

// This file is feedPage as a storage.PageSink. It leaves out what is trimmed or skipped, and ends the page at its limit.

// passedOver has, for some streams, a number below which the feed has passed over events. It is nil while it is empty.
type passedOver map[wire.ShardID]wire.Seq

func (p *passedOver) raise(id wire.ShardID, before wire.Seq) {
	if *p == nil {
		*p = passedOver{}
	}
	(*p)[id] = max((*p)[id], before)
}

// contents is how much a page held at some moment.
type contents struct {
	size, payloads, payloadBytes, events, histories int
	missed, skipped                                 passedOver
}

func (f *feedPage) contents() contents {
	f.endStream()
	return contents{len(f.page.body), len(f.page.payloads), f.page.payloadBytes, f.events, len(f.histories), maps.Clone(f.missed), maps.Clone(f.skipped)}
}

func (f *feedPage) goBackTo(c contents) {
	f.endStream()
	f.page.body, f.page.payloads, f.page.payloadBytes = f.page.body[:c.size], f.page.payloads[:c.payloads], c.payloadBytes
	f.events, f.histories, f.missed, f.skipped = c.events, f.histories[:c.histories], maps.Clone(c.missed), maps.Clone(c.skipped)
}

func (f *feedPage) endStream() {
	p := f.page
	if p.named = false; len(p.stream) > 0 {
		p.body, p.stream = appendBytes(p.body, feedStreams, p.stream), p.stream[:0]
	}
}

// look reports whether a stream is under the feed's prefix. It takes the state machine's lock only for a shard that is in no pool.
func (f *feedPage) look(id wire.ShardID) bool {
	if f.kept == 0 || id != f.shard {
		f.endStream()
		f.shard = id
		if f.page.name, f.kept = f.pooled.Look(f.page.name[:0], id); f.kept == 0 {
			f.server.Peek(f.lookUpStream)
		}
		f.wanted = prefix.Covers(f.prefix, f.page.name)
	}
	return f.wanted
}

// nameStream notes the name and the first kept number of the present stream.
func (f *feedPage) nameStream(m *state.Machine) {
	f.page.name, f.kept = m.AppendName(f.page.name[:0], f.shard), keptOf(m, f.shard)
}

func keptOf(m *state.Machine, id wire.ShardID) wire.Seq {
	if m.LastTrim() == 0 || int(id) >= m.Shards() {
		return 1
	}
	first, _ := m.Bounds(id)
	return first
}

// Stretch implements storage.PageSink.
func (f *feedPage) Stretch(after, through uint64, serviceMilli int64) {
	if f.limit > 0 && f.cut == nil {
		f.stretch, f.beforeStretch = place{After: after, Milli: max(serviceMilli, f.at.At.Milli), Through: through}, f.contents()
	}
}

// Event implements storage.PageSink.
func (f *feedPage) Event(id wire.ShardID, e storage.Event) {
	switch {
	case f.cut != nil || !f.look(id):
	case e.Seq < f.kept:
		f.Gone(id, e.Seq+1, e.Index)
	case f.limit > 0 && f.events == f.limit, f.pin && (f.unsaved || !f.from.fixes(f.at.Set, e.Index)):
		f.cutBefore(id, e)
	case f.group != nil && f.group.Skips(id, e.Seq):
		f.endStream() // a StreamEvents has consecutive events
		f.skipped.raise(id, e.Seq+1)
	case f.packed:
		if f.isEarly && !f.page.named {
			f.firsts = append(f.firsts, firstEvent{id, e.Seq})
		}
		if e.SubjectLen > 0 && !f.subjects {
			e.Data, e.SubjectLen, f.stripped = e.Data[e.SubjectLen:], 0, true
		}
		f.noteHistory(e.Index)
		f.page.addPacked(e)
		f.count(id, e.Seq)
	default:
		p := f.page
		if len(p.stream) == 0 {
			p.stream = appendBytes(p.stream, streamShard, p.name)
		}
		p.stream = appendEvent(p.stream, streamEvents, e)
		f.count(id, e.Seq)
	}
}

// noteHistory is called before each event of a packed page.
func (f *feedPage) noteHistory(index uint64) {
	if sum, n := f.lineage.Covering(index), len(f.histories); sum != 0 && (n == 0 || f.histories[n-1].Sum != sum) {
		f.histories = append(f.histories, &pb.HistoryStart{Event: uint32(f.events), Sum: sum})
	}
}

func (f *feedPage) count(id wire.ShardID, seq wire.Seq) {
	if f.events++; f.fresh && (f.unbroken[id] == 0 || f.unbroken[id] == seq) {
		f.unbroken.raise(id, seq+1)
	}
}

// noteOvertaken ends a fresh page, for which the nodes have passed over the marks of trims. A trim that came before all of a stream's events
// in the page is like one from before the feed began. One that came after some of them may have left a gap.
func (f *feedPage) noteOvertaken() error {
	if len(f.unbroken) == 0 {
		return nil
	} else if len(f.sources) > 1 { // another set's node may have freed events for a trim that this server has yet to apply
		if err := f.freshen(false); err != nil {
			return err
		}
	}
	f.server.Peek(func(m *state.Machine) {
		for id, next := range f.unbroken {
			if kept, _ := m.Bounds(id); next < kept {
				f.missed.raise(id, kept)
			}
		}
	})
	return nil
}

// cutBefore ends the page before an event. A bundle in the order of the log has no places inside it, so the page
// ends before the bundle. If nothing would be left, the feed takes that bundle again in the order of its streams.
func (f *feedPage) cutBefore(id wire.ShardID, e storage.Event) {
	f.cut = new(f.stretch)
	if f.cut.Through != 0 {
		f.cut.Shard, f.cut.Seq = id, e.Seq
	} else if f.goBackTo(f.beforeStretch); f.events == 0 {
		f.cut.Through = e.Index
	}
}

// Gone implements storage.PageSink. If the stream has been trimmed since the feed began, that trim took either these
// events or later ones, and the feed has delivered neither. If it has not, they were gone before, and are not missed.
func (f *feedPage) Gone(id wire.ShardID, before wire.Seq, index uint64) {
	if f.cut != nil || !f.look(id) {
		return
	} else if before > f.kept { // the trim may have come since the page began
		f.server.Peek(func(m *state.Machine) { f.kept = keptOf(m, id) })
	}
	began, passed := f.beforeResizes(id, before, index)
	if passed {
		return
	}
	trim, list := f.lastTrimOf(id), &f.missed
	lost := before > f.kept // no trim admits it, and there may never be one
	if lost {
		f.server.Peek(func(m *state.Machine) { trim = m.LastGap() })
	}
	if f.group != nil && f.group.SkipsTrim(trim) {
		list = &f.skipped
	}
	if lost || trim > began {
		list.raise(id, max(before, f.kept))
	}
}

func (r *Readers) lastTrimOf(id wire.ShardID) (index uint64) {
	r.server.Peek(func(m *state.Machine) { index = m.LastTrimOf(id) })
	return index
}
