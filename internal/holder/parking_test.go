package holder

import (
	"errors"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/wire"
)

// fill appends until the lease takes no more, and returns how many it took.
func (h *harness) fill(l *Lease) int {
	for n, event := 0, make([]byte, 8<<10); ; n++ {
		if err := l.Append(0, nil, [][]byte{event}); err != nil {
			h.want("the refusal", errors.Is(err, ErrWindowFull), err)
			return n
		}
	}
}

// answerAll answers copies until none follows, and returns how many.
func (h *harness) answerAll(status wire.Status) (n int) {
	for copies := h.copies(); len(copies) > 0; copies = h.copies() {
		n += len(copies)
		h.ack(status, copies...)
	}
	return n
}

func TestAStoppedSetLeavesTheWindowToOtherShards(t *testing.T) {
	h := newHarness(t)
	well := h.acquire("A")
	var stopped []*Lease
	taken := 0
	for name := 'a'; name <= 'z'; name++ {
		l := h.acquire(string(name))
		stopped = append(stopped, l)
		for range 2 {
			taken += h.fill(l)
			h.answerAll(wire.SetStopped)
		}
	}
	whole := windowBytes / (8 << 10)
	h.want("the stopped set's batches are bounded", taken <= 2*whole+len(stopped), taken)
	h.want("they are out of the window", h.core.window.arena.used == 0, h.core.window.arena.used)

	h.want("a first batch", h.fill(well) == 1)
	h.answerAll(wire.Stored)
	last := h.events[len(h.events)-1]
	h.want("its answer wakes the lease", last.Kind == Writable && last.Lease == well)
	more := h.fill(well)
	h.want("then most of a window", more > whole/2 && h.answerAll(wire.Stored) == more, more)

	h.pass(stoppedSetPause)
	h.want("each parked lease tries one batch", h.answerAll(wire.SetStopped) == len(stopped))
	h.pass(stoppedSetPause)
	h.want("all are sent when the set is back", h.answerAll(wire.Stored) == taken)
	w := &h.core.window
	h.want("nothing is left", w.arena.used == 0 && w.parking.bytes == 0 && !slices.ContainsFunc(stopped, (*Lease).Pending))
}

func TestAParkedLeaseThatIsLostIsSettled(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	h.ack(wire.SetStopped, h.send(l, 2)...)
	h.want("nothing is sent behind the refusal", len(h.send(l, 1)) == 0)
	h.pass(stoppedSetPause)
	h.answerAll(wire.Fenced)
	h.settle(true, 2)
	h.wantOutcomes(Stored, NotStored, NotStored)
	h.want("nothing is left", h.core.window.arena.used == 0 && h.core.window.parking.bytes == 0)
}
