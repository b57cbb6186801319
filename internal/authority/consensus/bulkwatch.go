package consensus

import (
	"io"
	"sync/atomic"
	"time"
)

// A bulk connection can stall while heartbeats pass on the other: one wrong byte between two chunks is enough.
// So each end dials it afresh if an answer that depends on it stays out.

// longestWait is the most ticks that an answer is waited for.
const longestWait = int(2 * time.Minute / TickEvery)

// answerWatch times the oldest question that has had no answer. Its patience follows the latest waits, so that a
// peer that is only slow is not made to start over again and again.
type answerWatch struct {
	ticks int // zero if no answer is awaited
	last  int // the longest recent wait, however it ended; one quick answer to a small question does not undo it
}

func (w *answerWatch) ask() { w.ticks = max(w.ticks, 1) }

func (w *answerWatch) answered() {
	if w.ticks > 0 {
		w.ticks, w.last = 0, max(w.ticks, w.last-w.last/16)
	}
}

// moved starts the wait again, since a large message is still on its way, and makes it last for pieceGap.
func (w *answerWatch) moved() {
	w.ticks, w.last = min(w.ticks, 1), max(w.last, int(pieceGap/TickEvery)/2)
}

// overdue counts a tick, and reports whether the wait is given up.
func (w *answerWatch) overdue() bool {
	if w.ticks == 0 {
		return false
	}
	if w.ticks++; w.ticks < min(max(silentTicks, 2*w.last), longestWait) {
		return false
	}
	w.answered()
	return true
}

// bulkWatch watches the bulk connections to and from one server.
type bulkWatch struct {
	out, in answerWatch
	arrived atomic.Bool // bytes have come in since the last tick
	taken   uint64      // of a large append, as in the other server's latest reply to a heartbeat
}

func (w *bulkWatch) sent(m *Message) {
	switch {
	case m.Kind == KindAppend && !m.Reject:
		w.out.ask()
	case m.Kind == KindProbe, m.Kind == KindWant:
		w.in.ask()
	}
}

func (w *bulkWatch) received(m *Message) {
	switch {
	case m.Kind == KindAppended:
		w.out.answered()
	case m.Kind == KindHeartbeatReply && m.Beat != w.taken:
		w.taken = m.Beat
		w.out.moved()
	}
}

// tick reports which of the two connections should be dialled afresh.
func (w *bulkWatch) tick() (out, in bool) {
	if w.arrived.Swap(false) {
		w.in.answered()
	}
	return w.out.overdue(), w.in.overdue()
}

// notingReader sets a flag whenever it has read something.
type notingReader struct {
	io.Reader
	arrived *atomic.Bool
}

func (r notingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 {
		r.arrived.Store(true)
	}
	return n, err
}
