package driftproof

import "slices"

// A line is the calls that wait for their numbers, in the order in which they were made. Only the first may take any,
// and a new call may do so only while the line is empty. The client's lock guards it.
type line []*blockedCall

// A blockedCall waits for room or for a renewal.
type blockedCall struct {
	turn, done chan struct{} // closed when it is first, and when it has left

	// These are for a lease's Flush.
	isAppend bool
	refusal  error
}

// admits reports whether it is the turn of a call, which is nil if it has not joined.
func (l *line) admits(call *blockedCall) bool { return len(*l) == 0 || (*l)[0] == call }

func (l *line) join() *blockedCall {
	call := &blockedCall{turn: make(chan struct{}), done: make(chan struct{})}
	if *l = append(*l, call); len(*l) == 1 {
		close(call.turn)
	}
	return call
}

// leave takes nil too.
func (l *line) leave(call *blockedCall) {
	if call == nil {
		return
	}
	close(call.done)
	if at := slices.Index(*l, call); at > 0 {
		*l = slices.Delete(*l, at, at+1)
	} else if (*l)[0], *l = nil, (*l)[1:]; len(*l) > 0 {
		close((*l)[0].turn)
	}
}
