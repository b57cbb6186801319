package storage

import (
	"sync"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestAMergeDuringASweepMakesItCountNoByteTwice(t *testing.T) {
	t.Parallel()
	h := newHistory(1, 10)
	n := newNode(t, h, newMem(1), small)
	h.grow(200)
	n.seal()
	var merge sync.Once
	held, before := make([]uint64, len(h.streams)), len(n.runs())
	must(t, n.node.Set(0).Expire(t.Context(), n.latest(), Retention{Streams: len(h.streams),
		Limit: func(wire.ShardID) Limit { return Limit{Bytes: 1 << 40, Moved: true} },
		First: func(id wire.ShardID) wire.Seq {
			merge.Do(n.mergeAlone)
			return h.first(id)
		},
		Holds: func(id wire.ShardID, _, _ wire.Seq, bytes uint64) error {
			held[id] += bytes
			return nil
		}}))
	for id, s := range h.streams {
		want := uint64(0)
		for _, e := range s.events {
			want += uint64(len(e.Data))
		}
		if held[id] != want || len(n.runs()) == before {
			t.Errorf("stream %d has %d bytes, and was said to have %d, in %d runs that were %d", id, want, held[id], len(n.runs()), before)
		}
	}
}

// The caller's log may have lost the later entries that a node's runs hold.
func TestASweepCountsNothingBeyondItsCallersLog(t *testing.T) {
	t.Parallel()
	h, limit := newHistory(2, 10), Limit{Bytes: 500}
	n := newNode(t, h, newMem(1), small)
	h.grow(50)
	n.apply()
	at, most := n.latest(), map[wire.ShardID]wire.Seq{}
	for id := range wire.ShardID(len(h.streams)) {
		most[id] = h.within(id, limit)
	}
	h.grow(300)
	n.settle()
	must(t, n.call().Expire(t.Context(), at, Retention{First: h.first, Streams: len(h.streams), Limit: func(wire.ShardID) Limit { return limit },
		Trim: func(id wire.ShardID, before wire.Seq) error {
			if before > most[id] {
				t.Errorf("stream %d is trimmed before %d, though its events from %d on fit", id, before, most[id])
			}
			return nil
		}}))
}

// The events before a set's first one of a stream are in another set, and may be just as young.
func TestASweepTrimsNoEventThatItHasNotSeen(t *testing.T) {
	t.Parallel()
	h := newHistory(3, 2)
	h.windowWeight = 1 << 30
	n := newNode(t, h, newMem(1), small)
	add := func(id wire.ShardID, size int) {
		h.bundle(1, func() (wire.ShardID, [][]byte) { return id, [][]byte{make([]byte, size)} })
	}
	add(1, 100)
	for range 100 {
		h.add(entry{}, 0)
	}
	for id := range wire.ShardID(2) {
		h.streams[id].events = append(h.streams[id].events, make([]Event, 10)...) // elsewhere
		add(id, 1)
	}
	h.cut()
	n.seal()
	for _, limit := range []Limit{{Age: h.now / 2}, {Bytes: 50}} {
		trims := map[wire.ShardID]wire.Seq{}
		must(t, n.call().Expire(t.Context(), n.latest(), Retention{First: h.first, Now: h.now, Streams: len(h.streams),
			Limit: func(wire.ShardID) Limit { return limit },
			Trim: func(id wire.ShardID, before wire.Seq) error {
				trims[id] = before
				return nil
			}}))
		if len(trims) != 1 || trims[1] != 2 {
			t.Errorf("only event 1 of stream 1 is past %+v, and the trims are %v", limit, trims)
		}
	}
}
