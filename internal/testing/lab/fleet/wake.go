package fleet

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// A machine that wakes from a long pause has late events to send, and the news that its leases are
// lost to read. If it read first, it would test nothing. So in a scenario that pauses machines, its
// connections stay deaf until the generator has made one pass.

func pausesMachines(s *scenario.Scenario) bool {
	return slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool {
		return f.Do == scenario.Pause && (f.Target.Kind == scenario.Machines || f.Target.Kind == scenario.HotOwner)
	})
}

// overslept says whether the generator's last whole pass began more than a lease ago.
func (m *machine) overslept(now record.Time) bool {
	passed := record.Time(m.passed.Load())
	return passed != 0 && now.Sub(passed) > m.Scenario.Fleet.Lease.Duration
}

// writeFirstOnWaking wraps the machine's dialers. Call it before anything dials.
func (m *machine) writeFirstOnWaking() {
	dial := m.Dial
	if dial == nil {
		dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	m.Dial = m.drowsy(dial)
	if m.DialDatagrams != nil {
		m.DialDatagrams = m.drowsy(m.DialDatagrams)
	}
}

type dialFunc = func(ctx context.Context, addr string) (net.Conn, error)

func (m *machine) drowsy(dial dialFunc) dialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return &drowsyConn{socket.Wrap(conn), m}, nil
	}
}

type drowsyConn struct {
	net.Conn
	machine *machine
}

// WriteNow and NetConn leave the client all that it would have without the wrapper.
func (c *drowsyConn) WriteNow(p []byte) int { return socket.WriteNow(c.Conn, p) }
func (c *drowsyConn) NetConn() net.Conn     { return c.Conn }

func (c *drowsyConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for c.machine.overslept(record.Now()) {
		time.Sleep(time.Millisecond)
	}
	return n, err
}
