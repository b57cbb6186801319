package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// entry is a log entry. Its verdict is nil if it did nothing to the set.
type entry struct {
	verdict *pb.Verdict
	stored  []byte // the bundle that the verdict names
}

// history makes up a log, and remembers what a set must then hold.
type history struct {
	version uint8 // of the cluster, or 0 for the newest

	rand *rand.Rand
	log  []entry // from index 2 on
	// A window is cut at this weight. The digest stays zero through the index released.
	windowWeight, weight   int
	cuts, digest, released uint64
	now                    time.Duration
	// subject, if set, draws each event's.
	subject func() string

	mu      sync.RWMutex
	streams []modelStream
	trimmed uint64 // the index of the last trim
}

type modelStream struct {
	events     []Event
	first      wire.Seq
	token      wire.Token
	tokenFirst wire.Seq
	ended      map[wire.Token]wire.Seq // 0 if it stored nothing
}

func newHistory(seed uint64, streams int) *history {
	h := &history{windowWeight: 8 << 10, rand: rand.New(rand.NewPCG(seed, 0)), streams: make([]modelStream, streams)}
	for i := range h.streams {
		h.streams[i] = modelStream{first: 1, token: 1, tokenFirst: 1, ended: map[wire.Token]wire.Seq{}}
	}
	return h
}

func (s *modelStream) next() wire.Seq { return wire.Seq(len(s.events) + 1) }

func (h *history) last() uint64 { return catalog.Origin + uint64(len(h.log)) }

func (h *history) bounds(id wire.ShardID) (first, next wire.Seq) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.streams[id].first, h.streams[id].next()
}

func (h *history) stream(id wire.ShardID) modelStream {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.streams[id]
}

func (h *history) lastAppend(id wire.ShardID) uint64 {
	events := h.stream(id).events
	return events[len(events)-1].Index
}

func (h *history) trim(id wire.ShardID, before wire.Seq) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := &h.streams[id]
	h.add(entry{}, 0)
	s.first, h.trimmed = max(s.first, min(before, s.next())), h.last()
}

func (h *history) lastTrim() uint64 {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.trimmed
}

func (h *history) trimAll() {
	for id := range h.streams {
		h.trim(wire.ShardID(id), 1<<60)
	}
}

// pick favours low ids, so that some streams are in every run and others in few.
func (h *history) pick() wire.ShardID {
	return wire.ShardID(h.rand.IntN(1 + h.rand.IntN(1+h.rand.IntN(len(h.streams)))))
}

// grow adds random entries: bundles, Raft's own entries, and changes of holder.
func (h *history) grow(entries int) {
	for range entries {
		switch h.rand.IntN(10) {
		case 0:
			h.mu.Lock()
			h.add(entry{}, 0)
			h.mu.Unlock()
		case 1:
			h.regrant()
		default:
			h.bundle(1+h.rand.IntN(8), func() (wire.ShardID, [][]byte) {
				events := make([][]byte, 1+h.rand.IntN(1+h.rand.IntN(5)))
				for i := range events {
					events[i] = bytes.Repeat(fmt.Appendf(nil, "%x", h.rand.Uint64()), h.rand.IntN(6))
				}
				return h.pick(), events
			})
		}
	}
}

func (h *history) regrant() {
	h.mu.Lock()
	defer h.mu.Unlock()
	v := new(pb.Verdict)
	for range 3 {
		id := h.pick()
		s := &h.streams[id]
		if s.ended[s.token] = 0; s.tokenFirst < s.next() {
			s.ended[s.token] = s.next()
			v.Ended = append(v.Ended, uint64(id), uint64(s.token), uint64(s.tokenFirst), uint64(s.next()))
		}
		s.token, s.tokenFirst = s.token+1+wire.Token(h.rand.IntN(1000)), s.next()
	}
	h.add(entry{verdict: v}, 32*len(v.Ended))
}

// bundle adds an entry of appends. Refused ones are mixed in.
func (h *history) bundle(appends int, draw func() (wire.ShardID, [][]byte)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	v, weight := new(pb.Verdict), 0
	var builder wire.BundleBuilder
	index, now := h.last()+1, h.now+10*time.Millisecond
	label := 1_800_000_000_000 + now.Milliseconds()
	for range appends {
		id, events := draw()
		s := &h.streams[id]
		a := wire.Append{Shard: id, Token: s.token, Seq: s.next(), Count: uint32(len(events)), Cursor: cursorOf(s.next() + wire.Seq(len(events)))}
		if h.rand.IntN(10) == 0 {
			refused := wire.Append{Shard: id, Token: s.token - 1, Seq: s.next(), Count: 1}
			v.Skipped = append(v.Skipped, uint32(builder.Len()))
			builder.Add(&refused, wire.AppendEvent(nil, []byte("refused")))
		}
		var coded []byte
		for _, data := range events {
			var subject string
			if h.subject != nil {
				subject = h.subject()
			}
			coded = wire.AppendAbout(coded, subject, data)
			s.events = append(s.events, Event{Seq: s.next(), Token: s.token, UnixMilli: label, Index: index, ServiceMilli: now.Milliseconds(),
				Data: append([]byte(subject), data...), SubjectLen: uint8(len(subject))})
		}
		builder.Add(&a, coded)
		weight += len(coded) + 32*len(events)
	}
	e := entry{verdict: v, stored: builder.AppendStored(nil)}
	if v.UnixMs = label; index <= h.released || h.rand.IntN(5) == 0 {
		v.Body, e.stored = e.stored, nil
	} else {
		name := wire.BundleName{Window: h.cuts - min(h.cuts, h.rand.Uint64N(2)), Door: h.rand.Uint64(), Count: index}
		v.Name, v.Sum = name.AppendTo(nil), wire.BundleSum(e.stored)
	}
	h.add(e, weight)
}

func cursorOf(end wire.Seq) []byte { return fmt.Append(nil, end) }

// add needs h.mu.
func (h *history) add(e entry, weight int) {
	h.now += 10 * time.Millisecond
	if v := e.verdict; v != nil {
		v.Index, v.ServiceMs, h.weight = h.last()+1, h.now.Milliseconds(), h.weight+weight
		if v.Index > h.released {
			h.digest = hash(h.digest, v.GetIndex(), h.rand.Uint64())
		}
		if v.Digest, v.Cut = h.digest, h.weight >= h.windowWeight; v.GetCut() {
			h.weight, h.cuts = 0, h.cuts+1
		}
	}
	h.log = append(h.log, e)
}

func (h *history) cut() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.add(entry{verdict: new(pb.Verdict)}, h.windowWeight)
}

func (h *history) first(id wire.ShardID) wire.Seq {
	if int(id) >= len(h.streams) {
		return 1
	}
	return h.stream(id).first
}

// entries returns those above after, through through.
func (h *history) entries(after, through uint64) []entry {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.log[after-catalog.Origin : through-catalog.Origin]
}

// at returns the latest verdict through an index.
func (h *history) at(index uint64) At {
	for _, e := range slices.Backward(h.entries(catalog.Origin, index)) {
		if e.verdict != nil {
			return At{e.verdict.GetIndex(), e.verdict.GetDigest()}
		}
	}
	return At{Index: catalog.Origin}
}

func (h *history) cutsThrough(index uint64) (count, last uint64) {
	last = catalog.Origin
	for _, e := range h.entries(catalog.Origin, index) {
		if e.verdict.GetCut() {
			count, last = count+1, e.verdict.GetIndex()
		}
	}
	return count, last
}

// trimSome trims most of most streams.
func (h *history) trimSome() {
	for id := range wire.ShardID(len(h.streams)) {
		if _, next := h.bounds(id); id%7 != 6 {
			h.trim(id, next-wire.Seq(h.rand.Uint64N(uint64(next)/4+1)))
		}
	}
}

// growFat adds about 40 KB with each entry, so that runs take several pages.
func (h *history) growFat(entries int) {
	for range entries {
		h.bundle(20, func() (wire.ShardID, [][]byte) {
			return h.pick(), [][]byte{bytes.Repeat([]byte{byte(h.rand.Uint32())}, h.rand.IntN(4000))}
		})
	}
}
