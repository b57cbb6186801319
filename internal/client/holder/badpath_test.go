package holder

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// badPath is a model of a client whose door and connection are sound, and whose datagrams meet trouble. Times are in milliseconds.
type badPath struct {
	lost, heldUp float64 // shares of the datagrams each way. A hold lasts up to 3 s.
	oneWay       int     // to the door
	service      int     // what an append takes from there
	crowd        bool
}

// longestWait returns how much longer than usual the slowest append took.
func (m badPath) longestWait(t *testing.T, seed uint64) (longest int) {
	const calm, end, gap = 2000, 20000, 80
	h, l := newPathHarness(t)
	h.core.Connected() // the harness opened the session in no time
	h.core.doors.SetCrowd(m.crowd)
	random, now, due := rand.New(rand.NewPCG(seed, 0)), 0, map[int][]func(){}
	after := func(d int, f func()) { due[now+d] = append(due[now+d], f) }
	door := new(datagram.Reply) // its end of the present path
	carry := func(end *datagram.Reply, f func()) {
		d := m.oneWay
		if now > calm && random.Float64() < m.heldUp {
			d += random.IntN(3000)
		}
		if closes := h.closes; now <= calm || random.Float64() >= m.lost {
			after(d, func() {
				if end == door && closes == h.closes {
					f()
				}
			})
		}
	}
	next := wire.Seq(1)
	store := func(a wire.Ack, answer func(frames []byte)) {
		if a.Status = wire.OutOfOrder; a.Seq <= next {
			a.Status, next = wire.Stored, max(next, a.Seq+1)
		}
		var frames []byte
		if m.crowd {
			frames = datagram.AppendFrame(nil, wire.TypeHeld, func(b []byte) []byte { return wire.AppendHeld(b, time.Duration(m.service)*time.Millisecond) })
		}
		after(m.service, func() { answer(datagram.AppendFrame(frames, wire.TypeAcks, a.AppendTo)) })
	}
	reply := func(end *datagram.Reply, frames []byte) {
		if r := (datagram.Reply{Highest: end.Highest, Held: end.Held, Frames: frames}); h.open {
			carry(end, func() { h.core.PathReply(r) })
		}
	}
	for ; now < end || l.Pending(); now++ {
		for _, f := range due[now] {
			f()
		}
		if delete(due, now); random.IntN(gap) == 0 && now > calm/4 && now < end {
			h.want("an append", l.Append(uint64(now), nil, [][]byte{nil}) == nil)
		}
		for _, a := range h.copies() {
			after(m.oneWay, func() { store(a, func(frames []byte) { after(m.oneWay, func() { h.frames(frames) }) }) })
		}
		if sent, end, number := h.datagrams(), door, h.packets; len(sent)+h.pathProbes > 0 {
			carry(end, func() {
				if end.Highest = max(end.Highest, number); len(sent) == 0 {
					reply(end, datagram.AppendFrame(nil, wire.TypeProbed, wire.Probed{HasLeader: true}.AppendTo))
				}
				for _, a := range sent {
					slot := wire.WindowSlotOf(a.Tag).Bit()
					end.Held |= slot
					store(a, func(frames []byte) { end.Held &^= slot; reply(end, frames) })
				}
			})
		}
		for _, own := range h.asked {
			carry(door, func() { carry(door, func() { door = new(datagram.Reply); h.opened(own) }) })
		}
		if h.probes > 0 {
			after(2*m.oneWay, func() { h.probedWith(wire.Probed{HasLeader: true, HoldsAppends: true}) })
		}
		h.probes, h.pathProbes, h.asked = 0, 0, nil
		for _, r := range takeAll(h.harness, (*pb.Request).GetRenew) {
			after(2*m.oneWay+m.service, func() { h.reply(r, testHold) })
		}
		for _, a := range h.answers {
			h.want("it is stored", a.Outcome == Stored)
			longest = max(longest, now-int(a.Tag)-2*m.oneWay-m.service)
		}
		h.answers = nil
		h.pass(time.Millisecond)
	}
	h.want("some appends went as datagrams", h.packets > 0)
	return longest
}

// frames has the frames of a reply arrive on the connection.
func (h *harness) frames(frames []byte) {
	r := datagram.Reply{Frames: frames}
	for t, body, ok := r.NextFrame(); ok; t, body, ok = r.NextFrame() {
		h.want("a frame", h.core.Frame(t, body) == nil)
	}
}

func TestNoAppendWaitsLongForABadPathBesideASoundConnection(t *testing.T) {
	for name, c := range map[string]struct {
		badPath
		most int
	}{
		"blocked":                    {badPath{lost: 1, oneWay: 1, service: 4}, 350},
		"blocked, with far servers":  {badPath{lost: 1, oneWay: 1, service: 160}, 750},
		"blocked, with a far door":   {badPath{lost: 1, oneWay: 40, service: 80}, 900},
		"lossy":                      {badPath{lost: 1. / 6, oneWay: 1, service: 4}, 350},
		"lossy, with far servers":    {badPath{lost: 1. / 6, oneWay: 1, service: 160}, 750},
		"lossy, with a far door":     {badPath{lost: 1. / 6, oneWay: 40, service: 80}, 1100},
		"lossy, and holding some up": {badPath{lost: 1. / 6, heldUp: 1. / 3, oneWay: 1, service: 4}, 350},
	} {
		for seed := range uint64(30) {
			c.crowd = seed%2 == 0
			if waited := c.longestWait(t, seed); waited > c.most {
				t.Errorf("%s, seed %d: an append waited %d ms longer than usual", name, seed, waited)
				break
			}
		}
	}
}

func TestTheAnswerToAnEarlierCopyIsNotTakenForAQuickOne(t *testing.T) {
	h, l := withPath(t)
	first := h.sendOnPath(l)
	h.tell(nil)
	h.pass(overtakenFor)
	h.want("a second copy", len(h.datagrams()) == 1)
	h.tell(nil, first...)
	next := h.sendOnPath(l)
	h.pass(200 * time.Millisecond)
	h.tell(nil, next...)
	h.sendOnPath(l)
	h.pass(time.Millisecond)
	h.want("distance holds nothing back", len(h.sendOnPath(l)) == 1)
}

func TestABlockedPathIsLeftThoughTheConnectionIsReplacedMeanwhile(t *testing.T) {
	h, l := withPath(t)
	h.tell(nil, h.sendOnPath(l)...)
	h.sendOnPath(l)
	h.core.Connected()
	h.reply(take(h.harness, (*pb.Request).GetRenew), testHold)
	h.passAnswering(300*time.Millisecond, func() {})
	h.want("a copy on the connection", len(h.copies()) == 1)
}

func TestAnOverloadedCrowdLeavesABlockedPathToo(t *testing.T) {
	h, l := withPath(t)
	h.core.doors.SetCrowd(true)
	h.sendOnPath(l)
	for range 3000 {
		if h.pass(time.Millisecond); h.probing && h.core.now.Sub(h.core.doors.ProbedAt()) > 250*time.Millisecond {
			h.probed(true)
		}
	}
	h.want("a copy on the connection", len(h.copies()) == 1)
}
