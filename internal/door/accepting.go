package door

import (
	"context"
	"errors"
	"net"
	"runtime"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

// A new connection costs as much as twenty renewals, and Go has no priorities. So while renewals are enough to fill it, or fill the cluster, a door lets all that is ready
// run after each connection, and rests if that took long. New clients thus get only the CPU that the others leave, and wait in the kernel, where
// they cost nothing. See journal/accepting-last.md.
const (
	// A yield that takes no longer than calmYield has only let the new connection's own work run.
	calmYield = 2 * time.Millisecond
	// A longer one than longestYield may be a pause of the process.
	longestYield, restGain = 50 * time.Millisecond, 4
)

// AcceptRest returns how long a door accepts nothing after a yield that took so long.
func AcceptRest(yield time.Duration, cores int) time.Duration {
	return restGain * min(max(yield-calmYield, 0), longestYield) / time.Duration(cores)
}

// Serve takes clients from l, in the background, until the door closes. Connections that speak
// HTTP go to serveHTTP, which returns when it is done with one.
func (d *Door) Serve(l net.Listener, serveHTTP func(net.Conn)) {
	d.serveHTTP = serveHTTP
	cores := runtime.GOMAXPROCS(0)
	context.AfterFunc(d.ctx, func() { _ = l.Close() })
	d.tasks.Go(func() {
		for {
			raw, err := l.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				d.cfg.Logger.Warn("cannot accept a client", "error", err)
				_ = clock.Sleep(d.ctx, d.cfg.Clock, beat)
				continue
			}
			if d.cfg.TLS != nil && socket.HungUp(raw) { // or else a long queue would hold only those who have given up
				_ = raw.Close()
			} else {
				d.accept(d.cfg.Faults.Conn(socket.Wrap(raw), fault.Clients))
			}
			d.giveWay(cores)
		}
	})
}

func (d *Door) accept(raw net.Conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ctx.Err() != nil {
		_ = raw.Close()
		return
	}
	c := newConn(d, raw)
	d.admit(c)
	d.tasks.Add(1)
	go c.serve()
}

// giveWay does nothing at a door with fewer renewals, since a worker that has lost its connection waits in the same queue.
func (d *Door) giveWay(cores int) {
	if !d.upstream.AcceptsLast() {
		return
	}
	clk := clock.Steady(d.cfg.Clock)
	began := clk.Now()
	runtime.Gosched()
	if rest := AcceptRest(clk.Now().Sub(began), cores); rest > 0 {
		_ = clock.Sleep(d.ctx, clk, rest) // the listener has closed too
		d.upstream.GaveWay(clk.Now().Sub(began))
	}
}
