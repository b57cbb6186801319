package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/holder"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wire"
)

// worker is a user's program: the client's core, a door, and an application that copies a source
// into the shards that it holds.
type worker struct {
	process
	door     door
	duration time.Duration

	core     *holder.Core
	advanced clock.Instant // the reading last given to core
	session  *holder.Session
	secret   wire.Secret
	label    string
	joined   bool     // the session has asked to join the pool
	leases   []*lease // that are live
	wants    []*holder.Want
	pending  int // appends with no answer

	// A Host must not call the core, so these wait for the end of the step.
	outgoing wire.BundleBuilder
	acks     []wire.Ack
}

type lease struct {
	*holder.Lease
	position uint64 // of the last item taken from the source
	recalled bool
}

func (w *world) addWorker(duration time.Duration) *worker {
	k := &worker{process: w.newProcess(fmt.Sprint("worker ", len(w.workers)+1)), duration: duration}
	w.workers = append(w.workers, k)
	k.start()
	return k
}

func (k *worker) start() {
	if k.up {
		return
	}
	k.setUp(true)
	k.door, k.pending = door{process: &k.process}, 0
	k.core = holder.New(k, rand.New(rand.NewPCG(k.w.rand.Uint64(), 0)))
	k.step(func() {
		k.core.Connected()
		k.open()
	})
}

func (k *worker) crash() {
	k.setUp(false)
	k.leases = nil
}

func (k *worker) open() {
	k.secret = wire.Secret(k.w.rand.Uint64() | 1)
	k.label, k.wants, k.joined = fmt.Sprintf("%v/%04x", k, uint16(k.secret)), nil, false
	k.session = k.core.Open(k.secret, k.duration, k.label, nil)
}

// step calls the core as the client does, and sends what came of it.
func (k *worker) step(f func()) {
	k.advanced = k.clock()
	k.core.Advance(k.advanced)
	k.w.ledger.holding(k)
	f()
	k.w.ledger.holding(k)
	if acks := k.acks; len(acks) > 0 {
		k.acks = nil
		k.door.sendAppends(&k.outgoing, func(r results) {
			k.step(func() {
				for i, ack := range acks {
					ack.Status = r.statuses[i]
					k.w.traceMessage(k, "gets", ack)
					k.core.Ack(ack)
				}
			})
		})
	}
	if at, ok := k.core.Wake(); ok {
		k.wakeAt(at, func() { k.step(func() {}) })
	}
}

// holds is what Held would return if it were called at this very instant, even during a pause.
func (k *worker) holds(l *lease) bool {
	return l.Held() && k.clock().Sub(k.advanced) < l.Session().Remaining()
}

// SendAppend implements holder.Host.
func (k *worker) SendAppend(item []byte) {
	var a wire.Append
	tag, events, _, err := wire.ParseTagged(item, &a)
	k.w.check(err, "parsing a client's append")
	k.w.check(a.CheckEvents(events), "checking a client's append")
	ack := wire.Ack{Tag: tag, Shard: a.Shard, Token: a.Token, Seq: a.Seq}
	if k.w.chance(k.w.net.lose) {
		ack.Status = pick(k.w, wire.Busy, wire.DiskFull)
		k.fromDoor(func() { k.core.Ack(ack) })
		return
	}
	k.w.traceMessage(k, "sends", a)
	k.outgoing.Add(&a, events)
	k.acks = append(k.acks, ack)
}

// SendRequest implements holder.Host.
func (k *worker) SendRequest(id uint64, r *pb.Request) {
	k.w.traceMessage(k, "sends", r)
	k.door.request(r, func(response *pb.Response) {
		k.w.traceMessage(k, "gets", response)
		k.step(func() { k.core.Reply(id, response) })
	})
}

// SendProbe implements holder.Host.
func (k *worker) SendProbe() { k.fromDoor(func() { k.core.Probed(k.door.leader != nil) }) }

func (k *worker) fromDoor(f func()) { k.after(k.w.setup.latency, func() { k.step(f) }) }

// NewLease implements holder.Host.
func (*worker) NewLease(*holder.Session) *holder.Lease { return new(holder.Lease) }

// Answered implements holder.Host.
func (k *worker) Answered(a holder.Answer) {
	k.w.ledger.answered(a)
	k.pending--
	if a.Lease.Phase() == holder.PhaseLost {
		k.w.note(map[holder.Outcome]string{holder.Stored: "settled as stored", holder.NotStored: "settled as not stored"}[a.Outcome], k)
	}
}

var eventNames = map[holder.Kind]string{
	holder.Opened: "opened", holder.Suspended: "suspended", holder.Resumed: "resumed", holder.Ended: "session ended",
	holder.Granted: "granted", holder.Refused: "refused", holder.Recalled: "recalled", holder.Released: "released", holder.Lost: "lost",
}

// Happened implements holder.Host.
func (k *worker) Happened(e holder.Event) {
	if name := eventNames[e.Kind]; name != "" {
		k.w.note(name, k)
	}
	k.wants = slices.DeleteFunc(k.wants, func(want *holder.Want) bool { return want == e.Want })
	switch e.Kind {
	case holder.Granted:
		k.w.ledger.granted(k, e.Lease)
		l := &lease{Lease: e.Lease, position: uint64(e.Lease.Next()) - 1}
		if l.usesCursor() { // then the cursor alone says where the source goes on
			l.position = binary.BigEndian.Uint64(append(bytes.Clone(l.Cursor()), positionBytes(0)...))
		}
		e.Lease.Owner, k.leases = l, append(k.leases, l)
	case holder.Recalled:
		e.Lease.Owner.(*lease).recalled = true
	case holder.ReleaseBegun, holder.Lost:
		k.leases = slices.DeleteFunc(k.leases, func(l *lease) bool { return l.Lease == e.Lease })
	}
}

func (l *lease) usesCursor() bool { return !strings.HasPrefix(l.Shard, "plain") }

// append sends the next count items of the source, unless the lease is not held. Call it in a step.
func (k *worker) append(l *lease, count int) *batch {
	w := k.w
	tag := uint64(len(w.ledger.batches))
	var events [][]byte
	for i := range uint64(count) {
		events = append(events, newEvent(tag, l.position+1+i, w.rand.IntN(pick(w, 1, 50, 700))))
	}
	var cursor []byte
	if l.usesCursor() {
		cursor = append(positionBytes(l.position+uint64(count)), make([]byte, pick(w, 0, 0, 20, 120))...)
	}
	b := &batch{stream: w.ledger.stream(l.Shard), token: l.Token, seq: l.Next(), count: count}
	if l.Append(tag, cursor, events) != nil {
		return nil
	}
	w.ledger.batches = append(w.ledger.batches, b)
	l.position += uint64(count)
	k.pending++
	return b
}

func (k *worker) acquire(shard string, wait bool) {
	k.wants = append(k.wants, k.session.Acquire(shard, wait, nil))
}

// readTail asks any server where a stream ends.
func (k *worker) readTail(shard string) {
	confirmed := k.w.ledger.stream(shard).confirmed
	k.door.request(describe(shard), func(r *pb.Response) {
		if info := r.GetShard(); info != nil {
			k.w.ledger.read(info, confirmed)
		}
	})
}
