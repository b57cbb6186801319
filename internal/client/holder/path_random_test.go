package holder

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// randomDoor plays a door and the service, with trouble of every kind for as long as trouble is above 0.
type randomDoor struct {
	*pathHarness
	*rand.Rand
	trouble float64
	refusal wire.Status // of every append, or 0
	next    map[wire.ShardID]wire.Seq
	held    []wire.Ack
}

func (d *randomDoor) chance(p float64) bool { return d.Float64() < p*d.trouble }

func (d *randomDoor) forget(onPath bool) {
	d.held = slices.DeleteFunc(d.held, func(a wire.Ack) bool { return (wire.WindowSlotOf(a.Tag) != 0) == onPath })
}

func (d *randomDoor) arrive() {
	d.held = append(d.held, d.copies()...)
	d.held = append(d.held, slices.DeleteFunc(d.datagrams(), func(wire.Ack) bool { return d.chance(0.1) })...)
}

func (d *randomDoor) replyOnPath(frames []byte) {
	d.arrive()
	r := datagram.Reply{Highest: d.packets, Frames: frames}
	for _, a := range d.held {
		r.Held |= wire.WindowSlotOf(a.Tag).Bit()
	}
	if d.open && !d.chance(0.1) {
		d.core.PathReply(r)
	}
}

func (d *randomDoor) answer(a wire.Ack) {
	switch a.Status = d.refusal; {
	case a.Status != 0:
	case a.Seq > d.next[a.Shard]+1:
		a.Status = wire.OutOfOrder
	default:
		a.Status, d.next[a.Shard] = wire.Stored, max(d.next[a.Shard], a.Seq)
	}
	if wire.WindowSlotOf(a.Tag) != 0 {
		d.replyOnPath(datagram.AppendFrame(nil, wire.TypeAcks, a.AppendTo))
	} else {
		d.want("a frame", d.core.Frame(wire.TypeAcks, a.AppendTo(nil)) == nil)
	}
}

func (d *randomDoor) step() {
	if d.pass(5 * time.Millisecond); d.chance(0.01) {
		d.pass(time.Duration(d.IntN(600)) * time.Millisecond)
	}
	switch d.arrive(); {
	case d.core.connected && d.chance(0.005):
		d.forget(false)
		d.core.Disconnected()
	case !d.core.connected && !d.chance(0.98):
		d.core.Connected()
	case d.chance(0.01):
		d.refusal = []wire.Status{wire.Busy, wire.DiskFull, wire.SetStopped}[d.IntN(3)]
	case !d.chance(0.95):
		d.refusal = 0
	}
	if asked := d.asked; len(asked) > 0 && !d.chance(0.7) {
		d.asked, d.onPath = nil, nil
		d.forget(true)
		d.opened(asked[d.IntN(len(asked))] && d.core.connected)
	}
	for range len(d.held) {
		if len(d.held) > 0 && !d.chance(0.3) {
			a := d.held[0]
			d.held = d.held[1:]
			d.answer(a)
		}
	}
	if d.pathProbes > 0 {
		d.pathProbes = 0
		d.replyOnPath(nil)
	}
	if d.probes > 0 && d.core.connected {
		d.probes = 0
		d.probedWith(wire.Probed{HasLeader: true, HoldsAppends: true})
	}
	for _, r := range takeAll(d.harness, (*pb.Request).GetRenew) {
		d.reply(r, testHold)
	}
}

func TestEveryAppendIsStoredOnceTheTroubleEnds(t *testing.T) {
	for seed := range uint64(6000) {
		h, l := withPath(t)
		d := &randomDoor{pathHarness: h, Rand: rand.New(rand.NewPCG(seed, 0)), trouble: []float64{1, 0.1, 1}[seed%3], next: map[wire.ShardID]wire.Seq{}}
		h.core.doors.SetCrowd(seed%2 == 0)
		leases, appended := []*Lease{l, h.acquire("b"), h.acquire("c"), h.acquire("d")}, 0
		for range d.IntN(200) {
			for range []int{0, 0, 1, 1, 2, 40}[d.IntN(3+int(seed%4))] {
				size := []int{10, 200, 200, 1000, 5000}[d.IntN(3+int(seed/4%3))]
				if leases[d.IntN(len(leases))].Append(0, nil, [][]byte{make([]byte, size)}) == nil {
					appended++
				}
			}
			d.step()
		}
		d.trouble = 0
		for end := h.boot.Add(5 * time.Second); len(h.answers) < appended && h.boot < end; {
			d.step()
		}
		stored := slices.DeleteFunc(h.answers, func(a Answer) bool { return a.Outcome != Stored })
		if len(stored) != appended || h.core.InFlight() != 0 {
			t.Fatalf("seed %d: %d of %d appends are stored, and %d bytes in flight", seed, len(stored), appended, h.core.InFlight())
		}
	}
}

func TestLongPausesAtAnyMomentLoseNoAppend(t *testing.T) {
	for seed := range uint64(1500) {
		h, l := withPath(t)
		d := &randomDoor{pathHarness: h, Rand: rand.New(rand.NewPCG(seed, 1)), trouble: 1, next: map[wire.ShardID]wire.Seq{}}
		h.core.doors.SetCrowd(seed%2 == 0)
		h.session.duration = time.Hour
		h.pass(testLease / 2)
		h.reply(take(h.harness, (*pb.Request).GetRenew), time.Hour)
		leases, appended := []*Lease{l, h.acquire("b")}, 0
		for range 100 {
			for range []int{0, 1, 2, 40}[d.IntN(4)] {
				if leases[d.IntN(2)].Append(0, nil, [][]byte{make([]byte, []int{10, 200, 5000}[d.IntN(2+int(seed/2%2))])}) == nil {
					appended++
				}
			}
			if d.step(); d.chance(0.05) {
				h.boot = h.boot.Add(datagram.PathLifetime/2 + time.Second)
				h.core.Advance(h.boot)
			}
		}
		d.trouble = 0
		for end := h.boot.Add(time.Minute); len(h.answers) < appended && h.boot < end; {
			d.step()
		}
		if stored := slices.DeleteFunc(h.answers, func(a Answer) bool { return a.Outcome != Stored }); len(stored) != appended {
			t.Fatalf("seed %d: %d of %d appends are stored", seed, len(stored), appended)
		}
	}
}
