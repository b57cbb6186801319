package holder

import (
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestTheWindowFollowsBandwidthTimesDelay(t *testing.T) {
	for _, c := range []struct {
		distance    time.Duration
		rate        int // batches of 8 KiB that the service stores in a millisecond
		mostPending int
	}{{time.Millisecond, 6, 4 << 20}, {160 * time.Millisecond, 6, 27 << 20}, {320 * time.Millisecond, 6, wire.MaxCredit + 9<<10}} {
		h := newHarness(t)
		l := h.acquire("a")
		var sent []wire.Ack
		var dueAt []time.Duration
		stored := 0
		for now := time.Duration(0); now < 8*time.Second; now += time.Millisecond {
			h.fill(l)
			for _, a := range h.copies() {
				sent, dueAt = append(sent, a), append(dueAt, now+c.distance)
			}
			h.pass(time.Millisecond)
			for n := 0; n < c.rate && len(sent) > 0 && dueAt[0] <= now+time.Millisecond; n++ {
				h.ack(wire.Stored, sent[0])
				if sent, dueAt = sent[1:], dueAt[1:]; now >= 6*time.Second {
					stored++
				}
			}
			for _, r := range takeAll(h, (*pb.Request).GetRenew) {
				h.reply(r, testHold)
			}
			h.want("memory is bounded", h.core.flowTo(0).pending <= c.mostPending, c, h.core.flowTo(0).pending)
		}
		h.want("the service never idles", stored == 2000*c.rate, c, stored)
	}
}

func TestTinyEventsCountForWhatTheyCostTheServers(t *testing.T) {
	h := newHarness(t)
	l, events := h.acquire("a"), make([][]byte, wire.MaxAppendEvents)
	taken := 0
	for l.Append(0, nil, events) == nil {
		taken++
	}
	h.want("two batches fill the window", taken == 2, taken)
}

// marks notes the mark of each copy.
type marks struct {
	*harness
	sent []wire.ErasureMark
}

func (m *marks) SendAppend(item []byte) {
	m.sent = append(m.sent, wire.MarkOf(item))
	m.harness.SendAppend(item)
}

func TestABatchKeepsTheMarkOfTheErasureBeforeIt(t *testing.T) {
	h := &marks{harness: newHarness(t)}
	h.core.host = h
	l := h.acquire("a")
	var first []wire.Ack
	for _, mark := range []wire.ErasureMark{7, 8, 9} {
		first = append(first, h.send(l, 1)...)
		h.want("the frame", h.core.Frame(wire.TypeCredit, wire.Credit{Bytes: wire.MaxCredit, Mark: mark}.AppendTo(nil)) == nil)
	}
	h.core.Connected()
	h.want("the copies", slices.Equal(h.copies(), first) && slices.Equal(h.sent, []wire.ErasureMark{0, 7, 8, 0, 7, 8}), h.sent)
}

func TestAFarClientOpensItsWindowInAFewRoundTrips(t *testing.T) {
	for distance, growth := range map[time.Duration]int{time.Millisecond: 2, 160 * time.Millisecond: 6, 500 * time.Millisecond: 3} {
		h := newHarness(t)
		l := h.acquire("a")
		var flights []int
		for range 3 {
			h.fill(l)
			sent := h.copies()
			flights = append(flights, len(sent))
			h.pass(distance)
			h.ack(wire.Stored, sent...)
		}
		h.want("each flight is so many times the last", flights[2] > (growth-1)*flights[1] && flights[2] <= growth*flights[1]+1, distance, flights)
	}
}

func TestAHotShardKeepsItsRateBehindTheQueueOfACrowd(t *testing.T) {
	const queue = 500 * time.Millisecond
	for crowd, least := range map[bool]int{true: 16 << 20, false: 0} {
		h := newHarness(t)
		h.core.InCrowd(crowd)
		l := h.acquire("a")
		h.roundTrip(l, time.Millisecond)
		var flight int
		for range 14 {
			for l.Append(0, nil, [][]byte{make([]byte, 128<<10)}) == nil {
				continue
			}
			sent := h.copies()
			flight = h.core.InFlight()
			h.pass(queue)
			h.ack(wire.Stored, sent...)
		}
		h.want("the bytes in each round trip", flight > least && flight < least+2*sendBufferBytes, crowd, flight)
	}
}
