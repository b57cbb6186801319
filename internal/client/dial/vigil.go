package dial

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A door that has taken a connection answers it when it wakes, so a vigil waits long for a handshake and begins no
// second one beside it. The caller's own dialer may lead to a proxy, which can hold a connection that leads nowhere.
const vigilTimeout, proxiedVigilTimeout = 30 * time.Second, 10 * time.Second

// IsFailure reports whether the client's door is of no use to it, so that its move is not by choice.
func (r Reason) IsFailure() bool { return r == Dead || r.leavesSlowDoor() }

// Vigil runs beside Another while a session with this lease time is running out or suspended. It returns a connection,
// or nil when ctx ends.
//
// Service time runs again as soon as an outage ends, and the gate may then stay shut for longer than the session has
// left. So each server, and one other door, is tried once in half a lease whatever the gate says. That adds little to
// the load of a busy door, since only an attempt that has ended is followed by another.
func (f *Finder) Vigil(ctx context.Context, from string, why Reason, lease time.Duration) *Conn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clk, pace := f.config.Clock, max(lease/2, shortestShut)
	servers, others := f.Known()
	if len(servers) == 0 { // any of the given addresses may be a server's
		n := min(len(others), mostServers)
		servers, others = others[:n], others[n:]
	}
	others = others[:min(len(others), gatewaysInARound)]
	if why == CutOff && len(servers) > 1 { // its connection works, and will tell of a leader
		servers = slices.DeleteFunc(servers, func(addr string) bool { return addr == from })
	}
	found := make(chan attempt)
	step := pace / time.Duration(len(servers)+2)
	// A door that is not reached costs nothing, and TCP repeats its first packet ever more rarely. So a server is dialled afresh.
	redial := max(pace/3, shortestShut)
	stand := func(addr string, first, every time.Duration) {
		isServer := slices.Contains(servers, addr)
		// When an outage ends, all doors take their connections at once, and a handshake with one is enough.
		awaitTurn := func(ctx context.Context) (err error) {
			for wait := step; wait > 0 && err == nil; {
				if wait = f.gate.squeeze(clk.Now(), step, isServer); wait > 0 {
					err = clock.Sleep(ctx, clk, wait)
				}
			}
			return err
		}
		for wait := first; clock.Sleep(ctx, clk, wait) == nil; {
			began := clk.Now()
			conn, err := f.openPatiently(ctx, addr, why == CutOff, redial, awaitTurn)
			if err == nil {
				deliver(ctx, found, attempt{conn: conn})
				return
			}
			if errors.Is(err, errNoLeader) {
				f.gate.hold(clk.Now(), min(pace, 2*outageGap)) // this handshake takes the place of the search's
			}
			wait = every
			if _, unreached := errors.AsType[dialError](err); unreached && isServer {
				wait = redial
			}
			wait = max(wait-rand.N(wait/8)-clk.Now().Sub(began), 0)
		}
	}
	// The search has the first turn, since most often it finds a door at once.
	for i, addr := range servers {
		go stand(addr, time.Duration(i+1)*step+rand.N(step), pace)
	}
	for i, addr := range others {
		go stand(addr, time.Duration(i+1)*pace-rand.N(step), time.Duration(len(others))*pace)
	}
	select {
	case a := <-found:
		if why.leavesSlowDoor() && clock.Sleep(ctx, clk, grace) != nil {
			a.conn.Close()
			return nil
		}
		return a.conn
	case <-ctx.Done():
		return nil
	}
}

// mostServers is how many of the given addresses a vigil takes for servers, if the client has learned of none.
const mostServers = 5

// openPatiently is open for a vigil. It gives up connecting after redial.
func (f *Finder) openPatiently(ctx context.Context, addr string, needLeader bool, redial time.Duration, awaitTurn func(context.Context) error) (*Conn, error) {
	clk, timeout := f.config.Clock, vigilTimeout
	if f.config.Dialer != nil {
		timeout = proxiedVigilTimeout
	}
	ctx, cancel := clock.WithTimeout(ctx, clk, timeout)
	defer cancel()
	connecting, stop := clock.WithTimeout(ctx, clk, redial)
	defer stop()
	dialled := clk.Now()
	raw, stream, err := f.config.connect(connecting, addr)
	if err != nil {
		return nil, err
	}
	if err := awaitTurn(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	// A machine that hung and was then restarted says so only when it is sent something.
	socket.KeepAlive(raw, net.KeepAliveConfig{Enable: true, Idle: redial, Interval: redial})
	defer socket.KeepAlive(raw, net.KeepAliveConfig{Enable: true})
	return f.shakeHands(ctx, addr, raw, stream, dialled, needLeader)
}
