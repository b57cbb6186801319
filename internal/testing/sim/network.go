package sim

import "time"

// network loses, delays and repeats messages, each with its own chance.
type network struct {
	lose, delay, repeat float64
	// cut says whether messages from one process to another are dropped. It may be nil.
	cut  func(from, to *process) bool
	cuts int // counts the partitions, so that the end of one does not end the next
	// arrival keeps the messages between two processes in order, apart from the delayed ones.
	arrival map[[2]*process]time.Duration
}

// send runs deliver in the receiver. A late message may find a later life of it.
func (w *world) send(from, to *process, deliver func()) {
	n := &w.net
	if w.now < from.muteUntil || w.now < to.deafUntil || n.cut != nil && n.cut(from, to) || w.chance(n.lose) {
		return
	}
	arrive := func() { to.do(deliver) }
	if w.chance(n.repeat) {
		w.after(w.skewed(4*time.Second), arrive)
	}
	if w.chance(n.delay) {
		w.after(w.skewed(4*time.Second), arrive)
		return
	}
	pair := [2]*process{from, to}
	at := max(n.arrival[pair], w.now+w.between(w.setup.latency/2, w.setup.latency))
	n.arrival[pair] = at
	w.after(at-w.now, arrive)
}

// isolate cuts the given processes off from all others.
func (w *world) isolate(few ...*process) {
	inside := map[*process]bool{}
	for _, p := range few {
		inside[p] = true
	}
	w.net.cut = func(from, to *process) bool { return inside[from] != inside[to] }
}
