// Package line keeps the calls of a lease or a producer in the order in which they were made.
package line

import "slices"

// A Line is the calls that wait for their numbers, in the order in which they were made. Only the first may take any,
// and a new call may do so only while the line is empty. The client's lock guards it.
type Line []*Call

// A Call waits for room or for a renewal.
type Call struct {
	Turn, Done chan struct{} // closed when it is first, and when it has left

	// These are for a lease's Flush.
	IsAppend bool
	Refusal  error
}

// Admits reports whether it is the turn of a call, which is nil if it has not joined.
func (l *Line) Admits(call *Call) bool { return len(*l) == 0 || (*l)[0] == call }

// Join puts a new call at the end.
func (l *Line) Join() *Call {
	call := &Call{Turn: make(chan struct{}), Done: make(chan struct{})}
	if *l = append(*l, call); len(*l) == 1 {
		close(call.Turn)
	}
	return call
}

// Leave takes a call out, and gives the next its turn. It takes nil too.
func (l *Line) Leave(call *Call) {
	if call == nil {
		return
	}
	close(call.Done)
	if at := slices.Index(*l, call); at > 0 {
		*l = slices.Delete(*l, at, at+1)
	} else if (*l)[0], *l = nil, (*l)[1:]; len(*l) > 0 {
		close((*l)[0].Turn)
	}
}
