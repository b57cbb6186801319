package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// history makes a random log for four sets, and applies it one entry at a time.
type history struct {
	*rig
	random   *rand.Rand
	sessions []*session
	log      []logged
	seen     map[wire.Status]int
}

type logged struct {
	index uint64
	entry []byte
	want  answered
}

// answered is what a replica uses of an entry's outcome.
type answered struct {
	Statuses       []wire.Status
	Counted        []wire.Append
	Ended          []wire.Range
	Weight         int
	Verdicts, Sets bool
}

func answerOf(out *Outcome, counted []wire.Append) answered {
	return answered{append([]wire.Status(nil), out.Statuses...), counted, append([]wire.Range(nil), out.Ended...), out.Weight, out.Verdicts, out.Sets}
}

func countedOf(out *Outcome) (all []wire.Append) {
	for a := range out.Counted {
		all = append(all, *a)
	}
	return all
}

// newHistory has named shards, a plain pool, a group, and two pools with partitions, of which one has adopted streams.
func newHistory(t *testing.T, seed uint64) *history {
	h := &history{rig: newRig(t), random: rand.New(rand.NewPCG(seed, 0)), seen: map[wire.Status]int{}}
	h.report(nodes(1, 2, 3), nodes(1, 2, 3))
	for set := range uint64(3) {
		h.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: uint32(set + 1), Members: nodes(3*set+4, 3*set+5, 3*set+6)})
	}
	h.reportAll()
	h.must(&pb.SetSteps{WindowBytes: 1 << 20})
	s := h.open()
	h.must(&pb.AcquireRequest{Session: s.ref(), Counter: 1, Shards: numbered("old/", 0, 64)})
	for id := range wire.ShardID(64) {
		a := wire.Append{Secret: s.secret, Shard: id, Token: 1, Seq: 1, Count: 2}
		h.apply(h.entryFor(h.m.setOf(id), 0, []wire.Append{a}))
	}
	h.must(&pb.CloseSessionRequest{Session: s.ref()})
	h.deal()
	h.must(&pb.PoolSpec{Name: "old", Shards: 64, Partitions: 32, Adopt: true})
	h.must(&pb.PoolSpec{Name: "plain", Shards: 3000, Block: 2})
	h.must(&pb.PoolSpec{Name: "parts", Shards: 6400, Partitions: 64})
	h.must(&pb.PoolSpec{Name: "group", Shards: 32, Group: &pb.GroupSpec{}})
	for range 4 {
		h.sessions = append(h.sessions, h.startWorker())
	}
	for range 40 {
		h.apply(wire.TickEntry(wire.TickCap))
		h.deal()
	}
	h.applied = func() {
		for _, status := range h.out.Statuses {
			h.seen[status]++
		}
	}
	return h
}

func (h *history) reportAll() {
	h.report(nodes(1, 2, 3), nodes(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12))
}

func (h *history) open() *session {
	secret := h.random.Uint64() | 1
	h.must(&pb.OpenSessionRequest{Secret: secret, LeaseMs: uint32(wire.MaxLease.Milliseconds())})
	return h.m.bySecret[wire.Secret(secret)]
}

func (h *history) startWorker() *session {
	s := h.open()
	for i, pool := range []string{"old", "plain", "parts", "group"} {
		h.must(&pb.JoinPoolRequest{Session: s.ref(), Counter: uint64(i + 1), Pool: pool, Blocks: i%2 == 0, Consumer: pool == "group"})
	}
	h.must(&pb.AcquireRequest{Session: s.ref(), Counter: 5, Shards: numbered("named-", h.random.IntN(500), 40)})
	return s
}

func (h *history) entryFor(set wire.SetID, age uint64, appends []wire.Append) []byte {
	if set == 0 && h.random.IntN(2) == 0 {
		return bundleEntry(appends...)
	}
	var b wire.BundleBuilder
	for i := range appends {
		b.Add(&appends[i], nil)
	}
	l := h.m.ledgers[min(int(set), len(h.m.ledgers)-1)]
	heads := wire.Heads{Set: set, Name: wire.BundleName{Window: l.window().Number - min(age, l.window().Number), Door: 1, Count: h.index},
		EventBytes: h.random.IntN(200 << 10), Receipts: sets.Receipts(l.State.Members), Bundle: b.AppendHeads(nil)}
	return heads.AppendEntry(nil, 0)
}

// rarely is 1 now and then, and otherwise 0.
func (h *history) rarely() uint64 { return uint64(one(h.random.IntN(16) == 0)) }

// slip is now and then one more or one less than 0.
func (h *history) slip() uint64 {
	more := h.rarely()
	return more - h.rarely()
}

// someShard favours a few shards of each pool, so that entries meet on them.
func (h *history) someShard() wire.ShardID {
	if h.rarely() == 1 {
		return wire.ShardID(h.random.IntN(h.m.Shards() + 10))
	}
	p := h.m.pools[h.random.IntN(len(h.m.pools))]
	if h.rarely() == 0 {
		p = p.dealt()
	}
	return p.id(h.random.Uint32N(1 + h.random.Uint32N(p.size)))
}

func (h *history) someAppend(id wire.ShardID) wire.Append {
	sh := h.m.shard(id)
	cursor := bytes.Repeat([]byte{byte(h.index)}, 1+h.random.IntN(wire.MaxCursorBytes))
	a := wire.Append{Seq: sh.last + 1 + wire.Seq(h.slip()), Count: 1 + h.random.Uint32N(3), Cursor: cursor[:len(cursor)*int(1-h.rarely())]}
	if h.m.holdsNoEvents(id) == (h.rarely() == 0) {
		var items []wire.Item
		if p, block := h.m.blockAt(id); p != nil {
			first, end := p.span(block)
			for range h.random.IntN(5) {
				items = append(items, wire.Item{Shard: int(first + h.random.Uint32N(end-first+uint32(h.rarely())))})
			}
		}
		a = wire.Save{Number: h.m.Saves(id, sh.token) + 1 + h.slip(), Next: sh.last + 1, Cursor: cursor}.Head(nil, items)
	}
	a.Shard, a.Token, a.Secret = id, sh.token-wire.Token(h.rarely()), h.m.writers[sh.holder].bound+wire.Secret(h.rarely())
	return a
}

// someBundle has mostly the shards of its set. It may be for a set that does not exist, too old, or cut short.
func (h *history) someBundle() []byte {
	set, route := wire.SetID(h.random.IntN(4+int(h.rarely()))), h.m.router()
	var appends []wire.Append
	for range 60 {
		if id := h.someShard(); route.setOf(id) == set || h.m.setOf(id) == set || h.rarely() == 1 {
			appends = append(appends, h.someAppend(id))
		}
	}
	entry := h.entryFor(set, 3*h.rarely(), appends)
	return entry[:len(entry)-int(h.rarely()*h.rarely())]
}

func (h *history) add(entry []byte) {
	h.apply(entry)
	h.log = append(h.log, logged{h.index, entry, answerOf(&h.out, countedOf(&h.out))})
}

// upset changes something between rounds, on both machines.
func (h *history) upset() {
	switch h.random.IntN(6) {
	case 0:
		action := []pb.SetRequest_Action{pb.SetRequest_ACTION_DRAIN, pb.SetRequest_ACTION_RESUME, pb.SetRequest_ACTION_RESUME}[h.random.IntN(3)]
		h.do(request(&pb.SetRequest{Action: action, Set: h.random.Uint32N(4)}))
	case 1:
		i := h.random.IntN(len(h.sessions))
		h.must(&pb.CloseSessionRequest{Session: h.sessions[i].ref()})
		h.sessions[i] = h.startWorker()
	case 2:
		h.reportAll()
	}
}

// openSnapshot is being written while entries are applied.
type openSnapshot struct {
	*Snapshot
	got, want []byte
}

func TestBatchesLeaveWhatEntriesAppliedInTurnDo(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := newHistory(t, seed)
			m := reload(t, snapshotOf(h.m))
			var batch Batch
			var open []*openSnapshot
			finished, together := 0, 0
			for round := range 60 {
				for h.log = nil; len(h.log) < 50; {
					switch h.random.IntN(25) {
					case 0:
						h.add(wire.TickEntry(wire.TickCap))
					case 1:
						h.add(dealEntry)
					default:
						h.add(h.someBundle())
					}
				}
				for rest := h.log; len(rest) > 0; {
					n := applyBatch(t, &batch, m, rest)
					rest, together = rest[n:], together+one(len(batch.busy) > 1)
				}
				want := snapshotOf(h.m)
				if !bytes.Equal(snapshotOf(m), want) {
					t.Fatalf("round %d: the states differ", round)
				}
				open = slices.DeleteFunc(open, func(s *openSnapshot) bool {
					chunk, done := s.Next(nil)
					if s.got = append(s.got, chunk...); done && !bytes.Equal(s.got, s.want) {
						t.Fatalf("round %d: a snapshot shows what was applied while it was open", round)
					}
					finished += one(done)
					return done
				})
				if round%2 == 0 {
					open = append(open, &openSnapshot{Snapshot: m.BeginSnapshot(), want: want})
				}
				h.twin = m
				h.upset()
				h.twin = nil
			}
			if finished < 10 || together < 100 || len(h.seen) < 8 || h.seen[wire.Stored] < 5000 {
				t.Errorf("too little was tried: %d snapshots, %d batches of several sets, answers %v", finished, together, h.seen)
			}
		})
	}
}

// applyBatch applies as many entries as one batch takes, checks their outcomes, and returns their count.
func applyBatch(t *testing.T, b *Batch, m *Machine, log []logged) (n int) {
	for b.Reset(m); n < len(log) && b.Add(log[n].index, log[n].entry, false); {
		n++
	}
	counted := make([][]wire.Append, n)
	outcomes, err := b.Apply(func(place int, out *Outcome) { counted[place] = countedOf(out) })
	if err != nil {
		t.Fatal(err)
	}
	for i, e := range log[:n] {
		if got := answerOf(&outcomes[i], counted[i]); !reflect.DeepEqual(got, e.want) {
			t.Fatalf("entry %d gave\n%+v\nand not\n%+v", e.index, got, e.want)
		}
	}
	return n
}

func TestWithOneSetEachEntryIsABatchOfItsOwn(t *testing.T) {
	f := startSets(t)
	var b Batch
	b.Reset(f.m)
	if entry := bundleEntry(f.nextAppend(0)); !b.Add(f.index+1, entry, false) || b.Add(f.index+2, entry, false) {
		t.Error("the first entry's answer would wait for the second")
	}
}

// A door that has the layout of version 2 sends a share's save to the set that has its slot.
func TestOnlySetZeroTakesASharesSavesAndDoorsAreToldSo(t *testing.T) {
	h := newHistory(t, 1)
	id := h.m.poolsBy["group"].id(0)
	for h.m.setOf(id) == 0 {
		id++
	}
	a := wire.Save{Number: 1, Next: 1, Cursor: []byte("c")}.Head(nil, nil)
	a.Shard, a.Token, a.Secret = id, h.m.Token(id), h.m.Holder(id)
	h.m.version = 2
	if h.apply(h.entryFor(h.m.setOf(id), 0, []wire.Append{a})); h.out.Statuses[0] != wire.Busy || !h.out.Sets {
		t.Errorf("through its slot's set: %v, and a new layout: %v", h.out.Statuses, h.out.Sets)
	}
	if h.apply(h.entryFor(0, 0, []wire.Append{a})); h.out.Statuses[0] != wire.Stored {
		t.Errorf("through set 0: %v", h.out.Statuses)
	}
}
