// Package socket makes small reads and writes of TCP connections cheaper.
//
// The standard library tells the runtime of every system call, in case it blocks. That wakes the
// runtime's monitor thread, which then polls every 20 µs, and on a virtual machine those wake-ups
// cost more than the traffic. A socket's calls never block, so they can go unannounced. Waiting is
// still done by the runtime's poller, so deadlines and Close work as ever.
package socket

import (
	"errors"
	"os"
	"strconv"
)

// ErrDrained ends a connection's turn in a Loop's round.
var ErrDrained = errors.New("nothing more to read in this round")

// Knob returns an experiment's setting, from the environment variable DP_name.
func Knob(name string, otherwise int) int {
	if n, err := strconv.Atoi(os.Getenv("DP_" + name)); err == nil {
		return n
	}
	return otherwise
}

// NowWriter is a connection that can take bytes without ever blocking.
type NowWriter interface {
	// WriteNow returns how many bytes it took. It reports no error: the next Write does. It must
	// not overlap a Write.
	WriteNow(p []byte) int
}
