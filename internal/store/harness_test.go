package store

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/transport"
	"github.com/driftproof/driftproof/internal/wire"
)

// small makes a run of every few entries, and a fully merged one of every nine.
var small = Options{WindowBytes: 8 << 10, FanIn: 3}

// history makes up a log, and remembers what a store must then hold.
type history struct {
	rand *rand.Rand
	log  []Batch // from index 2 on
	now  time.Duration

	mu      sync.RWMutex
	streams []modelStream
	trimmed uint64 // the index of the last trim
}

type modelStream struct {
	events     []Event
	first      wire.Seq
	trimmed    uint64 // the index of its last trim
	token      wire.Token
	tokenFirst wire.Seq
	ended      map[wire.Token]wire.Seq // 0 if it stored nothing
}

func newHistory(seed uint64, streams int) *history {
	h := &history{rand: rand.New(rand.NewPCG(seed, 0)), streams: make([]modelStream, streams)}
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
	h.add(Batch{})
	s.first, s.trimmed, h.trimmed = max(s.first, min(before, s.next())), h.last(), h.last()
}

func (h *history) lastTrimOf(id wire.ShardID) uint64 { return h.stream(id).trimmed }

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
			h.add(Batch{})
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

func (h *history) add(b Batch) {
	h.now += 10 * time.Millisecond
	b.Index, b.ServiceTime = h.last()+1, h.now
	h.log = append(h.log, b)
}

func (h *history) regrant() {
	h.mu.Lock()
	defer h.mu.Unlock()
	var b Batch
	for range 3 {
		id := h.pick()
		s := &h.streams[id]
		if s.ended[s.token] = 0; s.tokenFirst < s.next() {
			s.ended[s.token] = s.next()
			b.Ended = append(b.Ended, wire.Range{Shard: id, Token: s.token, First: s.tokenFirst, End: s.next()})
		}
		s.token, s.tokenFirst = s.token+1+wire.Token(h.rand.IntN(1000)), s.next()
	}
	h.add(b)
}

// bundle adds an entry of appends. Refused ones are mixed in.
func (h *history) bundle(appends int, draw func() (wire.ShardID, [][]byte)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var b Batch
	var builder wire.BundleBuilder
	index, now := h.last()+1, h.now+10*time.Millisecond
	label := 1_800_000_000_000 + now.Milliseconds()
	for range appends {
		id, events := draw()
		s := &h.streams[id]
		a := wire.Append{Shard: id, Token: s.token, Seq: s.next(), Count: uint32(len(events))}
		if h.rand.IntN(10) == 0 {
			refused := wire.Append{Shard: id, Token: s.token - 1, Seq: s.next(), Count: 1}
			builder.Add(&refused, wire.AppendEvent(nil, []byte("refused")))
			b.Appends, b.Statuses = append(b.Appends, refused), append(b.Statuses, wire.Fenced)
		}
		var coded []byte
		for _, data := range events {
			coded = wire.AppendEvent(coded, data)
			s.events = append(s.events, Event{Seq: s.next(), Token: s.token, UnixMilli: label, Index: index, ServiceMilli: now.Milliseconds(), Data: data})
		}
		builder.Add(&a, coded)
		b.Appends, b.Statuses = append(b.Appends, a), append(b.Statuses, wire.Stored)
	}
	b.Entry = builder.Finish(nil, 0)
	wire.StampEntry(b.Entry, 0, label)
	h.add(b)
}

// node is a store, as a server would run it.
type node struct {
	*Store
	t       testing.TB
	history *history
	fs      disk.FS
	options Options
	member  *pb.Member
	net     *transport.Network
	peers   []*pb.Member
	leading atomic.Bool
	term    atomic.Uint64

	added, cut, snapshot uint64
}

func newMem(seed uint64) *disk.Mem { return disk.NewMem(rand.New(rand.NewPCG(seed, 1))) }

func newNode(t testing.TB, h *history, fs disk.FS, options Options, peers ...*node) *node {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	n := &node{t: t, history: h, fs: fs, options: options, snapshot: catalog.Origin,
		member: &pb.Member{Id: rand.Uint64N(1<<30) + 1, PeerAddr: l.Addr().String()}}
	for _, p := range peers {
		n.peers = append(n.peers, p.member)
	}
	n.net = transport.New(transport.Config{Cluster: "test", Self: n.member.GetId(), SelfAddr: n.member.GetPeerAddr()})
	n.open()
	n.net.Serve(l)
	t.Cleanup(func() {
		must(t, n.Close())
		n.net.Close()
	})
	return n
}

// open starts the store from the node's last snapshot.
func (n *node) open() {
	n.t.Helper()
	var err error
	peers := n.peers
	n.Store, err = Open(Config{Cluster: "test", FS: n.fs, Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler), Net: n.net,
		Peers: func() []*pb.Member { return peers }, Leading: n.leading.Load, Term: n.term.Load,
		Bounds: n.history.bounds, LastAppend: n.history.lastAppend, LastTrim: n.history.lastTrim, LastTrimOf: n.history.lastTrimOf, Options: n.options})
	must(n.t, err)
	n.resume(n.snapshot)
}

func (n *node) resume(index uint64) {
	n.Resume(index)
	n.added, n.cut, n.snapshot = index, index, index
}

func (n *node) send() {
	for _, b := range n.history.log[n.added-catalog.Origin:] {
		if n.added = b.Index; n.Add(b) {
			n.cut = b.Index
		}
	}
}

// apply adds the rest of the log.
func (n *node) apply() {
	n.t.Helper()
	n.send()
	must(n.t, n.WaitVisible(patience(n.t), n.added))
}

// settle applies the log, takes a snapshot at the last cut, and waits until nothing is left to merge.
func (n *node) settle() {
	n.t.Helper()
	n.apply()
	must(n.t, n.WaitSealed(patience(n.t), n.cut))
	n.snapshot = n.cut
	eventually(n.t, "merging ends", n.merged)
}

func (n *node) merged() bool {
	n.merges.mu.Lock()
	defer n.merges.mu.Unlock()
	for group := range n.catalog.Runs().Groups(n.cfg.FanIn) {
		if group[0].Level < topLevel {
			return false
		}
	}
	return len(n.merges.busy[0])+len(n.merges.busy[1])+len(n.unsealed) == 0
}

func sameEvent(a, b Event) bool {
	return a.Seq == b.Seq && a.Token == b.Token && a.UnixMilli == b.UnixMilli && a.Index == b.Index &&
		a.ServiceMilli == b.ServiceMilli && bytes.Equal(a.Data, b.Data)
}

// read compares one read with the model.
func (n *node) read(id wire.ShardID, from, end wire.Seq) error {
	events, wrong := n.history.stream(id).events, false
	err := n.Read(n.t.Context(), id, from, end, func(e Event) bool {
		if wrong = from == end || !sameEvent(e, events[from-1]); wrong {
			n.t.Errorf("stream %d: got %+v where event %d of those below %d was due", id, e, from, end)
		}
		from++
		return !wrong
	})
	if err == nil && !wrong && from < end {
		n.t.Errorf("stream %d: the read stopped at %d, before %d, with no error", id, from, end)
	}
	return err
}

func (n *node) readAll() error {
	for id := range wire.ShardID(len(n.history.streams)) {
		first, next := n.history.bounds(id)
		if err := n.read(id, first, next); err != nil {
			return err
		}
	}
	return nil
}

// check compares all that the store can be asked with the model.
func (n *node) check() {
	n.t.Helper()
	must(n.t, n.readAll())
	for id := range wire.ShardID(len(n.history.streams)) {
		s := n.history.stream(id)
		if s.first < s.next() {
			from := s.first + wire.Seq(n.history.rand.Uint64N(uint64(s.next()-s.first)))
			must(n.t, n.read(id, from, min(from+3, s.next())))
		}
		for token, want := range s.ended {
			if got, err := n.Ended(n.t.Context(), id, token); err != nil || got != want {
				n.t.Fatalf("Ended(%d, %d) = %d, %v; want %d", id, token, got, err, want)
			}
		}
	}
	c := newConsumer(n.history)
	c.drain(n)
	c.checkDone(n.t)
	if len(c.missed) > 0 {
		n.t.Errorf("a new feed missed %v", c.missed)
	}
}

// consumer checks a feed against the model.
type consumer struct {
	history  *history
	match    func(wire.ShardID) bool
	position []byte
	next     []wire.Seq // by stream
	missed   map[wire.ShardID]wire.Seq
}

func newConsumer(h *history) *consumer {
	c := &consumer{history: h, missed: map[wire.ShardID]wire.Seq{}}
	for id := range h.streams {
		c.next = append(c.next, h.stream(wire.ShardID(id)).first)
	}
	return c
}

func (c *consumer) page(n *node, wait time.Duration) (FeedPage, error) {
	type delivered struct {
		id  wire.ShardID
		seq wire.Seq
	}
	var got []delivered
	size := 0
	page, err := n.Feed(n.t.Context(), FeedQuery{Position: c.position, HasPrefix: c.match, Wait: wait}, func(id wire.ShardID, e Event) {
		if !sameEvent(e, c.history.stream(id).events[e.Seq-1]) || c.match != nil && !c.match(id) {
			n.t.Errorf("the feed gave stream %d the event %+v", id, e)
		}
		got, size = append(got, delivered{id, e.Seq}), size+len(e.Data)+eventCost
	})
	if err != nil {
		return page, err
	}
	if size > 2*pageBytes+wire.MaxEventBytes {
		n.t.Errorf("a page has %d bytes", size)
	}
	for _, m := range page.Missed {
		c.missed[m.Shard] = max(c.missed[m.Shard], m.Before)
	}
	for _, d := range got {
		if d.seq < c.next[d.id] || d.seq > max(c.next[d.id], c.missed[d.id]) {
			n.t.Errorf("the feed gave event %d of stream %d where %d was due", d.seq, d.id, c.next[d.id])
		}
		c.next[d.id] = d.seq + 1
	}
	c.position = page.Position
	return page, nil
}

func (c *consumer) drain(n *node) {
	n.t.Helper()
	for page := (FeedPage{}); !page.CaughtUp; {
		var err error
		page, err = c.page(n, 0)
		must(n.t, err)
	}
}

func (c *consumer) checkDone(t testing.TB) {
	t.Helper()
	for i, next := range c.next {
		id := wire.ShardID(i)
		if _, want := c.history.bounds(id); max(next, c.missed[id]) != want && (c.match == nil || c.match(id)) {
			t.Fatalf("the feed left stream %d at %d, not %d", id, next, want)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func patience(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}
