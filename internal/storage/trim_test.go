package storage

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestReclaimFreesTrimmedEventsAndKeepsTheRest(t *testing.T) {
	t.Parallel()
	h := newHistory(1, 40)
	n := newNode(t, h, newMem(1), small)
	h.grow(1500)
	n.settle()
	full := n.report()
	h.trimSome()
	n.settle()
	n.reclaim(false)
	n.check()
	if now := n.report(); now.RunBytes > full.RunBytes/2 {
		t.Errorf("%d of %d bytes are left", now.RunBytes, full.RunBytes)
	}
	first, _ := h.bounds(0)
	trimmed, _ := errors.AsType[*pb.Error](n.read(0, 1, 2))
	if trimmed.GetCode() != pb.Code_CODE_TRIMMED || trimmed.GetFirst() < 2 || trimmed.GetFirst() > uint64(first) {
		t.Errorf("reading a trimmed event gave %v, and the first is %d", trimmed, first)
	}

	h.grow(1500)
	h.trimAll()
	n.settle()
	n.reclaim(false)
	n.check() // which settles every token
	if now := n.report(); now.RunEvents != 0 || now.Runs > 10 {
		t.Errorf("after a full trim there are %d events in %d runs", now.RunEvents, now.Runs)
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
	t.Parallel()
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
		var since time.Duration
		for range 6 {
			h.grow(250)
			n.settle()
			found := map[wire.ShardID]wire.Seq{}
			must(t, n.call().Expire(t.Context(), n.latest(), Retention{First: h.first, Now: h.now, Limit: limitOf, Streams: len(h.streams), Since: since,
				Trim: func(id wire.ShardID, before wire.Seq) error {
					found[id] = max(found[id], before)
					return nil
				}}))
			for id := range wire.ShardID(len(h.streams)) {
				limit := limitOf(id)
				got, most := max(found[id], h.stream(id).first), h.within(id, limit)
				limit.Age += limit.Age / 16
				if least := h.within(id, limit); got < least || got > most {
					t.Fatalf("stream %d would keep events from %d, not from between %d and %d", id, got, least, most)
				}
			}
			since = h.now
			for id, before := range found {
				h.trim(id, before)
			}
			n.apply()
			n.reclaim(false)
		}
		n.check()
	}
}

func TestDigestsAgreeExactlyWhenHistoriesDo(t *testing.T) {
	t.Parallel()
	h, other := newHistory(3, 40), newHistory(3, 40)
	for _, h := range []*history{h, other} {
		h.grow(400)
		h.trimSome()
	}
	h.bundle(1, func() (wire.ShardID, [][]byte) { return 1, [][]byte{[]byte("this")} })
	other.bundle(1, func() (wire.ShardID, [][]byte) { return 1, [][]byte{[]byte("that")} })
	merged, unmerged, differing := newNode(t, h, newMem(1), small), newNode(t, h, newMem(2), Options{FanIn: 1000}), newNode(t, other, newMem(3), small)
	merged.settle()
	merged.reclaim(false)
	differing.settle()
	at := h.checkpoint()
	kept := uint64(0)
	for _, s := range h.streams {
		kept += uint64(s.next() - s.first)
	}

	// What follows the checkpoint must not count.
	h.grow(400)
	h.trimAll()
	merged.settle()
	unmerged.apply()
	var digests [3]Digest
	for i, n := range []*node{merged, unmerged, differing} {
		var err error
		digests[i], err = n.call().Digest(t.Context(), n.history.at(at.Index), at)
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
	t.Parallel()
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
	fs.free.Store(8<<10 + 1000)
	if err := n.tryReclaim(false); err == nil || !n.catalog.Has(oldest) {
		t.Fatalf("with no room for the kept events, Reclaim gave %v for %s", err, oldest.Name())
	}
	h.trimAll()
	n.apply()
	if n.reclaim(false); n.catalog.Runs()[0].Events != 0 || n.problem() != "" {
		t.Errorf("after a full trim the runs are %v, and the problem %q", n.catalog.Runs(), n.problem())
	}
}

func TestAFullDiskIsFreedWithNextToNoRoom(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(4, 6), crowdedFS{newMem(1), new(atomic.Uint64)}
	fs.free.Store(1 << 30)
	n := newNode(t, h, fs, small)
	h.grow(400)
	n.settle()
	h.trim(1, 1<<40) // well under half of each run
	n.settle()
	before := n.report().RunEvents
	if n.reclaim(false); n.report().RunEvents != before {
		t.Fatal("runs that are mostly kept were written again, on a disk with room")
	}
	fs.free.Store(mergeReserve / 2)
	if n.reclaim(false); n.report().RunEvents > before*9/10 {
		t.Errorf("a disk that is short of room keeps %d of %d events", n.report().RunEvents, before)
	}
	n.check()
	h.trimAll()
	n.apply()
	fs.free.Store(1000)
	if n.reclaim(false); n.report().RunEvents != 0 {
		t.Errorf("after a full trim the runs are %v", n.catalog.Runs())
	}
}

func (h *history) checkpoint() Checkpoint {
	streams := slices.Clone(h.streams)
	return Checkpoint{Index: h.last(), Stream: func(id wire.ShardID) (wire.Token, wire.Seq) {
		if int(id) >= len(streams) {
			return 0, 0
		}
		return streams[id].token, streams[id].first
	}}
}
