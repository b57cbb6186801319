package socket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const pollHangUp = unix.POLLHUP

// Wrap returns conn, since macOS has no raw system calls.
func Wrap(conn net.Conn) net.Conn { return conn }

// Unacknowledged returns 0, which means that it cannot tell.
func Unacknowledged(net.Conn) int { return 0 }

// RoundTrip returns 0, which means that it cannot tell.
func RoundTrip(net.Conn) time.Duration { return 0 }

// LimitRetransmission does nothing.
func LimitRetransmission(net.Conn, time.Duration) {}

// Poller exists only on Linux.
type Poller struct{}

// NewPoller returns a Poller that takes no connection.
func NewPoller(PollerConfig) *Poller { return nil }

// Take returns false.
func (*Poller) Take(net.Conn, Reader) bool { return false }

// NoteQuiet does nothing.
func (*Poller) NoteQuiet(int) {}

// Close does nothing.
func (*Poller) Close() {}

func peerUnreachable(uintptr) bool { return false }
