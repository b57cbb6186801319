package socket

import (
	"net"
	"time"
)

// ErrDrained is what Read returns, in place of waiting, once a Poller has the connection.
var ErrDrained error = drained{}

// drained is a temporary net.Error, so that crypto/tls goes on after it.
type drained struct{}

func (drained) Error() string   { return "nothing more has arrived" }
func (drained) Timeout() bool   { return false }
func (drained) Temporary() bool { return true }

// A Reader reads a connection until Read fails. In a round others wait for it, so if it meets
// anything slow there it returns true, and is called again in a goroutine of its own.
type Reader func(inRound bool) (leave bool)

// PollerConfig sets up a Poller.
type PollerConfig struct {
	// Period is the time from one round to the next while there is a crowd.
	Period time.Duration
	// AfterRound is called whenever a round of reading is done, perhaps in several goroutines at once.
	AfterRound func()
}

// A Holder wraps a connection, and may hold back what has arrived on it, as an injected fault does.
type Holder interface {
	NetConn() net.Conn
	// SetRecall reports whether a Poller may take the connection. The Holder's Read then returns ErrDrained in place of
	// waiting, and it calls recall once it has more. Nil takes that back.
	SetRecall(recall func()) bool
}
