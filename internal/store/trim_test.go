package store

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// trimSome trims most of most streams.
func (h *history) trimSome() {
	for id := range wire.ShardID(len(h.streams)) {
		if _, next := h.bounds(id); id%7 != 6 {
			h.trim(id, next-wire.Seq(h.rand.Uint64N(uint64(next)/4+1)))
		}
	}
}

// reclaim runs Reclaim until it changes nothing.
func (n *node) reclaim(leading bool) {
	n.t.Helper()
	for before := (catalog.Runs{}); !slices.Equal(before, n.catalog.Runs()); {
		before = n.catalog.Runs()
		must(n.t, n.Reclaim(n.t.Context(), leading))
	}
}

func TestReclaimFreesTrimmedEventsAndKeepsTheRest(t *testing.T) {
	h := newHistory(1, 40)
	n := newNode(t, h, newMem(1), small)
	h.grow(1500)
	n.settle()
	full := n.Stats()
	h.trimSome()
	n.settle()
	n.reclaim(false)
	n.check()
	if now := n.Stats(); now.SealedBytes > full.SealedBytes/2 {
		t.Errorf("%d of %d bytes are left", now.SealedBytes, full.SealedBytes)
	}
	first, _ := h.bounds(0)
	trimmed, _ := errors.AsType[*pb.Error](n.read(0, 1, 2))
	if trimmed.GetCode() != pb.Code_CODE_TRIMMED || trimmed.GetFirst() != uint64(first) {
		t.Errorf("reading a trimmed event gave %v, and the first is %d", trimmed, first)
	}

	h.grow(1500)
	h.trimAll()
	n.settle()
	n.reclaim(false)
	n.check() // which settles every token
	if now := n.Stats(); now.SealedEvents != 0 || now.Runs > 10 {
		t.Errorf("after a full trim there are %d events in %d runs", now.SealedEvents, now.Runs)
	}
	h.grow(300)
	n.settle()
	n.check()
}

// within returns the first number that a stream should keep under a limit.
func (h *history) within(id wire.ShardID, limit Limit) wire.Seq {
	s := h.stream(id)
	size := uint64(0)
	for _, e := range slices.Backward(s.events) {
		size += uint64(len(e.Data))
		if limit.Bytes > 0 && size > limit.Bytes || limit.Age > 0 && e.ServiceMilli <= (h.now-limit.Age).Milliseconds() {
			return max(e.Seq+1, s.first)
		}
	}
	return s.first
}

func TestExpireFindsWhatIsPastEachLimit(t *testing.T) {
	limits := []Limit{{Bytes: 3000}, {Age: 2 * time.Second}, {}, {Bytes: 1}, {Age: 9 * time.Second, Bytes: 9000}, {Age: time.Hour}}
	for _, bySize := range []bool{true, false} {
		h := newHistory(2, 60)
		n := newNode(t, h, newMem(1), small)
		limitOf := func(id wire.ShardID) Limit {
			limit := limits[int(id)%len(limits)]
			if !bySize {
				limit.Bytes = 0
			}
			return limit
		}
		for range 6 {
			h.grow(250)
			n.settle()
			found := map[wire.ShardID]wire.Seq{}
			must(t, n.Expire(t.Context(), Retention{Limit: limitOf, MinAge: 2 * time.Second, BySize: bySize,
				Trim: func(id wire.ShardID, before wire.Seq) error {
					found[id] = max(found[id], before)
					return nil
				}}))
			for id := range wire.ShardID(len(h.streams)) {
				limit := limitOf(id)
				got, most := max(found[id], h.stream(id).first), h.within(id, limit)
				limit.Age += limit.Age / ageSlack
				if least := h.within(id, limit); got < least || got > most {
					t.Fatalf("stream %d would keep events from %d, not from between %d and %d", id, got, least, most)
				}
			}
			for id, before := range found {
				h.trim(id, before)
			}
			n.apply()
			n.reclaim(false)
		}
		n.check()
	}
}

func (h *history) checkpoint() Checkpoint {
	at := Checkpoint{Index: h.last()}
	for _, s := range h.streams {
		at.Streams = append(at.Streams, StreamState{s.token, s.first})
	}
	return at
}

func TestDigestsAgreeExactlyWhenHistoriesDo(t *testing.T) {
	h, other := newHistory(3, 40), newHistory(3, 40)
	for _, h := range []*history{h, other} {
		h.grow(400)
		h.trimSome()
	}
	h.bundle(1, func() (wire.ShardID, [][]byte) { return 1, [][]byte{[]byte("this")} })
	other.bundle(1, func() (wire.ShardID, [][]byte) { return 1, [][]byte{[]byte("that")} })
	merged, unsealed, differing := newNode(t, h, newMem(1), small), newNode(t, h, newMem(2), Options{}), newNode(t, other, newMem(3), small)
	merged.settle()
	merged.reclaim(false)
	differing.settle()
	at := h.checkpoint()
	kept := uint64(0)
	for _, s := range h.streams {
		kept += uint64(s.next() - s.first)
	}

	// What follows the checkpoint must not count.
	defer merged.KeepTrimmed()()
	h.grow(400)
	h.trimAll()
	merged.settle()
	merged.reclaim(false)
	unsealed.apply()
	var digests [3]Digest
	for i, n := range []*node{merged, unsealed, differing} {
		var err error
		digests[i], err = n.Digest(t.Context(), at)
		must(t, err)
	}
	if digests[0] != digests[1] || digests[0].Events != kept || digests[0].Ended == 0 {
		t.Errorf("with %d events kept, the digests are %v and %v", kept, digests[0], digests[1])
	}
	if digests[2] == digests[0] {
		t.Error("one changed event left the digest as it was")
	}
}

// crowdedFS claims to have only so much room.
type crowdedFS struct {
	disk.FS
	free *atomic.Uint64
}

func (c crowdedFS) Free() (uint64, error) { return c.free.Load(), nil }

func TestReclaimTakesNoMoreRoomThanThereIs(t *testing.T) {
	h, fs := newHistory(4, 6), crowdedFS{newMem(1), new(atomic.Uint64)}
	fs.free.Store(1 << 30)
	n := newNode(t, h, fs, small)
	h.grow(400)
	n.settle()
	for id := range wire.ShardID(2) {
		h.trim(id, 1<<40)
	}
	n.settle()
	oldest := n.catalog.Runs()[0]
	fs.free.Store(uint64(small.WindowBytes) + 1000)
	if err := n.Reclaim(t.Context(), false); err == nil || !n.catalog.Has(oldest) {
		t.Fatalf("with no room for the kept events, Reclaim gave %v for %s", err, oldest.Name())
	}
	h.trimAll()
	n.apply()
	if n.reclaim(false); n.catalog.Runs()[0].Events != 0 || n.Stats().Problem != "" {
		t.Errorf("after a full trim the runs are %v, and the problem %q", n.catalog.Runs(), n.Stats().Problem)
	}
}

func TestAFullDiskIsFreedWithNextToNoRoom(t *testing.T) {
	h, fs := newHistory(4, 6), crowdedFS{newMem(1), new(atomic.Uint64)}
	fs.free.Store(1 << 30)
	n := newNode(t, h, fs, small)
	h.grow(400)
	n.settle()
	h.trim(1, 1<<40) // well under half of each run
	n.settle()
	before := n.Stats().SealedEvents
	if n.reclaim(false); n.Stats().SealedEvents != before {
		t.Fatal("runs that are mostly kept were written again, on a disk with room")
	}
	fs.free.Store(uint64(4 * small.WindowBytes))
	if n.reclaim(false); n.Stats().SealedEvents > before*9/10 {
		t.Errorf("a disk that is short of room keeps %d of %d events", n.Stats().SealedEvents, before)
	}
	n.check()
	h.trimAll()
	n.apply()
	fs.free.Store(1000)
	if n.reclaim(false); n.Stats().SealedEvents != 0 {
		t.Errorf("after a full trim the runs are %v", n.catalog.Runs())
	}
}
