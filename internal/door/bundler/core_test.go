package bundler

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pace"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// peer sends the appends of one shard.
type peer struct {
	Account
	sent, bundled wire.Seq
	unanswered    map[wire.Seq]bool
	_             [1 << 10]byte // as a transport's state would, this keeps peers out of the cache
}

// world plays a core's senders, servers and goroutines.
type world struct {
	*testing.T
	core
	random *rand.Rand
	now    clock.Instant
	peers  []*peer
	// clear has the latest erasure that each append is known to be younger than, or was screened for.
	clear     map[[2]uint64]uint64
	questions []*question
	packing   []*bundle
	sent      []*bundle
}

func keyOf(a *wire.Append) [2]uint64 { return [2]uint64{uint64(a.Shard), uint64(a.Seq)} }

func (w *world) Deliver(answers []Answer) {
	for _, a := range answers {
		for _, ack := range a.Acks {
			p := a.To.(*peer)
			if p != w.peers[ack.Shard] || !p.unanswered[ack.Seq] {
				w.Fatalf("%+v went to the wrong sender, or twice", ack)
			}
			delete(p.unanswered, ack.Seq)
		}
	}
}

func (w *world) offer(shard, size int, marked bool) {
	p := w.peers[shard]
	p.sent++
	t := Tagged{Append: wire.Append{Shard: wire.ShardID(shard), Seq: p.sent, Count: 1}, Coded: wire.AppendEvent(nil, bytes.Repeat([]byte{byte(p.sent)}, size))}
	if marked {
		t.Mark, w.clear[keyOf(&t.Append)] = w.erasure.mark, w.erasure.index
	}
	offers := []offer{{origin: origin{p, w, p.shareIn(0), nil, 0}, end: 1}}
	if w.take(offers, []Tagged{t}, w.now); offers[0].refused == 0 {
		p.unanswered[p.sent] = true
	}
	clear(t.Coded)
}

func (w *world) startWork() {
	for b, _ := w.due(w.now, 0); b != nil; b, _ = w.due(w.now, 0) {
		w.packing = append(w.packing, b)
	}
	for q, _ := w.dueQuestion(w.now, 0); q != nil; q, _ = w.dueQuestion(w.now, 0) {
		w.questions = append(w.questions, q)
	}
}

func takeAny[T any](w *world, list *[]*T) (item *T) {
	if len(*list) > 0 {
		i := w.random.IntN(len(*list))
		item = (*list)[i]
		*list = slices.Delete(*list, i, i+1)
	}
	return item
}

func (w *world) parse(body []byte) (b wire.Bundle) {
	if err := b.Parse(body); err != nil {
		w.Fatal(err)
	}
	return b
}

func (w *world) screenOne() {
	if q := takeAny(w, &w.questions); q != nil {
		statuses := make([]byte, q.count)
		for i, a := range w.parse(q.heads).Appends {
			if w.clear[keyOf(&a)] = q.erasure; a.Seq%7 == 0 {
				statuses[i], w.clear[keyOf(&a)] = byte(wire.Repeated), 0
			}
		}
		stale := w.screened(q, statuses, w.now)
		stale.deliver(wire.Credit{}, w.now, false, nil)
	}
}

func (w *world) packOne() {
	if b := takeAny(w, &w.packing); b != nil {
		b.entry = b.builder.Finish(nil, 1)
		b.size = len(b.entry)
		w.packed(b)
	}
	for b := w.nextPacked(); b != nil; b = w.nextPacked() {
		parsed := w.parse(b.entry[wire.EntryHeader:])
		events, _ := parsed.Events(nil)
		for _, a := range parsed.Appends {
			p := w.peers[a.Shard]
			if a.Seq <= p.bundled || w.clear[keyOf(&a)] < b.clearFor.index || events[a.Size-1] != byte(a.Seq) {
				w.Fatalf("%+v follows %d, is clear for erasure %d in a bundle for %d, and ends in %d", a, p.bundled, w.clear[keyOf(&a)], b.clearFor.index, events[a.Size-1])
			}
			p.bundled, events = a.Seq, events[a.Size:]
		}
		w.sent = append(w.sent, b)
	}
}

func (w *world) answerOne() {
	if b := takeAny(w, &w.sent); b != nil {
		w.answered(b, len(w.peers), w.now)
		b.replies.deliver(wire.Credit{}, w.now, false, nil)
		w.recycle(b)
	}
}

func (w *world) erase() {
	w.erasure = erasure{w.erasure.index + 1, wire.MarkFor(1, w.erasure.index+1)}
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), now: clock.Instant(time.Hour), clear: map[[2]uint64]uint64{}}
	for range 5 {
		w.peers = append(w.peers, &peer{unanswered: map[wire.Seq]bool{}})
	}
	return w
}

func TestAppendsKeepTheirOrderAndAreAnsweredOnceThroughErasures(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(t, seed)
		steps := []func(){w.startWork, w.screenOne, w.packOne, w.answerOne, func() { w.now = w.now.Add(minSpacing) }}
		for range 1000 {
			switch n := w.random.IntN(200); {
			case n == 0:
				w.erase()
			case n == 1:
				w.offer(w.random.IntN(len(w.peers)), LargeBundle, w.random.IntN(2) > 0)
			case n < 80:
				w.offer(w.random.IntN(len(w.peers)), 20, w.random.IntN(4) > 0)
			default:
				steps[n%len(steps)]()
			}
		}
		for n := range 5000 {
			steps[n%len(steps)]()
		}
		if w.budget != (budget{}) || w.inFlight+w.inFlightBytes != 0 ||
			slices.ContainsFunc(w.peers, func(p *peer) bool { return len(p.unanswered) > 0 || *p.shareIn(0) != share{use: p.shareIn(0).use} }) {
			t.Fatalf("seed %d leaves %+v, and %d bundles", seed, w.budget, w.inFlight)
		}
	}
}

func TestAMarkedAppendWaitsOnlyForItsOwnSendersScreening(t *testing.T) {
	w := newWorld(t, 0)
	w.erase()
	const busy, unmarked, other = 0, 1, 2
	step := func() {
		w.now = w.now.Add(time.Second)
		w.startWork()
		w.packOne()
	}
	w.offer(busy, 20, false)
	step()
	w.offer(unmarked, 20, false)
	w.offer(busy, 20, true)
	w.offer(other, 20, true)
	if step(); w.peers[other].bundled != 1 || w.peers[busy].bundled != 0 || len(w.questions) != 2 || w.questions[1].count != 1 {
		t.Fatal("a marked append waited for another sender, overtook its own, or was asked about")
	}
	w.questions = w.questions[:1]
	w.screenOne()
	w.offer(busy, 20, true)
	if step(); w.peers[busy].bundled != 3 || w.peers[unmarked].bundled != 0 {
		t.Fatal("the sender still waits after its own screening, or the other no longer does")
	}
}

func TestAQuestionIsBoundedHoweverManyAppendsWait(t *testing.T) {
	w := newWorld(t, 0)
	w.erase()
	const appends = mostHeads / 10
	for range appends {
		w.offer(0, 1, false)
	}
	for rounds := 0; len(w.screenings.waiting) > 0; rounds++ {
		if w.startWork(); rounds > 2 || w.questions[0].count == appends {
			t.Fatalf("question %d has %d heads", rounds, w.questions[0].count)
		}
		w.screenOne()
	}
	w.startWork()
	for len(w.packing) > 0 {
		w.packOne()
		w.answerOne()
		w.startWork()
	}
}

// fleet sends lone appends from random peers through an intake, in batches as from recvmmsg.
type fleet struct {
	queue  *queue
	intake *Intake
	peers  []peer
	bodies [][]byte
	random *rand.Rand
	coded  []byte
}

const inABatch, inABundle = 32, 128

func newFleet() *fleet {
	s := New(context.Background(), Config{Upstream: upstream.New(context.Background(), upstream.Config{}), Clock: clock.System{}})
	s.SetConnections(pace.Crowd)
	f := &fleet{queue: s.queues()[0], peers: make([]peer, 40_000), random: rand.New(rand.NewPCG(1, 2))}
	f.intake = s.NewIntake(f)
	for range inABundle {
		event := fmt.Appendf(nil, `{"parcel":"%x","hub":"%x","kind":"scanned at the sorting belt","weight":%d,"route":"%x",`+
			`"note":"handle with care, and keep this side up at all times","scanner":"%x"}`, f.random.Uint64(), f.random.Uint32(), f.random.Uint32(), f.random.Uint64(), f.random.Uint64())
		a := wire.Append{Secret: wire.Secret(f.random.Uint64()), Shard: wire.ShardID(f.random.IntN(2e6)), Token: 1, Seq: 1000, Count: 1, Size: wire.CodedSize([][]byte{event})}
		f.bodies = append(f.bodies, wire.AppendEvent(wire.AppendTagged(nil, 1, &a), event))
	}
	return f
}

func (f *fleet) Deliver(answers []Answer) {
	for i := range answers {
		f.coded = answers[i].AppendAcks(answers[i].Credit.AppendTo(f.coded[:0]))
	}
}

var allStored = bytes.Repeat([]byte{byte(wire.Stored)}, inABundle)

func (f *fleet) sendBundle(pack bool) {
	for i, body := range f.bodies {
		if _ = f.intake.Add(&f.peers[f.random.IntN(len(f.peers))], body, 1); i%inABatch == inABatch-1 {
			f.intake.Submit()
		}
	}
	c := &f.queue.core
	b, _ := c.due(0, 0)
	if pack {
		f.queue.pack(b)
	}
	b.builder.Reset()
	c.packed(b)
	f.queue.answer(c.nextPacked(), allStored)
}

func TestQueueingAndAnsweringDoNotAllocate(t *testing.T) {
	f := newFleet()
	if n := testing.AllocsPerRun(100, func() { f.sendBundle(false) }); n > 0 || len(f.coded) == 0 {
		t.Errorf("a bundle takes %v allocations", n)
	}
}

func BenchmarkLoneAppendsOfACrowd(b *testing.B) {
	for name, pack := range map[string]bool{"queue": false, "packed": true} {
		b.Run(name, func(b *testing.B) {
			f := newFleet()
			b.ReportAllocs()
			for b.Loop() {
				f.sendBundle(pack)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*inABundle), "ns/append")
		})
	}
}
