package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// serveLate answers renewals after one time and their copies after another, and returns how many copies there were.
func (h *bypassHarness) serveLate(d, onConnection, byDatagram time.Duration) (copies int) {
	const step = 50 * time.Millisecond
	due := map[clock.Instant][]func(){}
	for end := h.boot.Add(d); h.boot < end; h.pass(step) {
		for _, arrive := range due[h.boot] {
			arrive()
		}
		for _, r := range takeAll(h.harness, (*pb.Request).GetRenew) {
			at := h.boot.Add(onConnection)
			due[at] = append(due[at], func() { h.reply(r, testHold) })
		}
		for _, r := range h.datagrams {
			at := h.boot.Add(byDatagram)
			due[at] = append(due[at], func() { h.answer(r) })
		}
		copies, h.datagrams = copies+len(h.datagrams), nil
		h.core.Probed(true)
	}
	return copies
}

func TestARenewalThatIsAsLateAsUsualIsNotCopied(t *testing.T) {
	const late = 2200 * time.Millisecond
	h := newBypassHarness(t)
	h.serveLate(testLease, late, late/4)
	copies := h.serveLate(6*testLease, late, late/4)
	h.want("there is hardly a copy, and no suspension", copies <= 2 && h.count(Suspended) == 0, copies)
}
