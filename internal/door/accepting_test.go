package door

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// abandoned is a listen queue of connections whose clients have given up. A door that reads one panics.
type abandoned struct {
	net.Listener
	left, closed int
}

type abandonedConn struct {
	net.Conn
	of *abandoned
}

func (l *abandoned) Accept() (net.Conn, error) {
	if l.left--; l.left < 0 {
		return nil, net.ErrClosed
	}
	return abandonedConn{of: l}, nil
}

func (*abandoned) Close() error    { return nil }
func (abandonedConn) HungUp() bool { return true }

func (c abandonedConn) Close() error {
	c.of.closed++
	return nil
}

// busyClock is that of a process in which each yield takes so long. Only the clock beneath it moves.
type busyClock struct {
	clock.System
	steady *steppingClock
}

type steppingClock struct {
	clock.System
	step time.Duration
	now  clock.Instant
}

func (c busyClock) Steady() clock.Clock { return c.steady }
func (busyClock) Now() clock.Instant    { return clock.Instant(time.Hour) }

func (c *steppingClock) Now() clock.Instant {
	c.now = c.now.Add(c.step)
	return c.now
}

func TestADoorRestsBetweenConnectionsOnlyWhileTheClusterIsFullAndOtherWorkWaits(t *testing.T) {
	const queued = 100
	for _, c := range []struct {
		yield       time.Duration
		full, rests bool
	}{{0, true, false}, {time.Millisecond, true, false}, {20 * time.Millisecond, true, true}, {time.Hour, true, true}, {20 * time.Millisecond, false, false}} {
		synctest.Test(t, func(t *testing.T) {
			d := &Door{cfg: Config{TLS: new(tls.Config), Clock: busyClock{steady: &steppingClock{step: c.yield}}}, ctx: context.Background(), upstream: new(upstream.Upstream)}
			if c.full {
				d.upstream.AnyIsFull()
			}
			l, began := &abandoned{left: queued}, time.Now()
			d.Serve(l, nil)
			d.tasks.Wait()
			if each := time.Since(began) / queued; l.closed != queued || each > 0 != c.rests || each > 200*time.Millisecond {
				t.Errorf("%+v: the door has closed %d connections, and rested for %v after each", c, l.closed, each)
			}
			for _, want := range []bool{c.rests, false} {
				if d.upstream.OnSecond(1, 0, false); d.upstream.KeepsWaiting() != want {
					t.Errorf("%+v: the door says that it keeps connections waiting: %v", c, !want)
				}
			}
		})
	}
}
