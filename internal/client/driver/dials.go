package driver

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// dials has the goroutines and the timer that Doors asks for.
type dials struct {
	timer  clock.Timer     // or nil
	ctx    context.Context // nil while none has begun since the last move
	cancel context.CancelFunc
}

// doorHost implements DoorHost.
type doorHost struct{ *Driver }

// Searching says why the active door is of no use, or returns "". The lock is held.
func (d *Driver) Searching() string { return d.doors.searching() }

func (h doorHost) Dial(step dial.Step) {
	if h.dials.ctx == nil {
		h.dials.ctx, h.dials.cancel = context.WithCancel(context.Background())
	}
	go h.dial(h.dials.ctx, step)
}

func (d *Driver) dial(ctx context.Context, step dial.Step) {
	conn, refusal := d.cfg.Finder.Dial(ctx, step)
	d.Lock()
	defer d.unlockAndRunHooks()
	cancelled := ctx.Err() != nil
	if d.doors.Dialed(step, conn, cancelled); conn == nil && refusal != nil && !cancelled && d.doors.active == nil {
		d.Abort(refusal)
	}
}

func (h doorHost) CancelDials() {
	if h.dials.ctx != nil {
		h.dials.cancel()
		h.dials.ctx = nil
	}
}

func (h doorHost) WakeIn(wait time.Duration) {
	if h.dials.timer != nil {
		h.dials.timer.Stop()
	}
	var timer clock.Timer
	if wait > 0 {
		timer = h.cfg.Clock.AfterFunc(wait, func() {
			h.Lock()
			defer h.unlockAndRunHooks()
			h.doors.Wake(h.dials.timer == timer)
		})
	}
	h.dials.timer = timer
}

func (h doorHost) Listen(conn *dial.Conn)          { go h.receive(conn) }
func (doorHost) Probe(conn *dial.Conn)             { conn.Probe() }
func (doorHost) HangUp(conn *dial.Conn)            { conn.Close() }
func (doorHost) HasUnwritten(conn *dial.Conn) bool { return conn.Out.Unwritten() > 0 }

func (h doorHost) PathDoor() string {
	if h.paths.link == nil {
		return ""
	}
	return h.paths.link.Addr
}

func (h doorHost) RenewAt(addr string, r *pb.RenewRequest) { h.connection.datagrams.SendTo(addr, r) }

func (h doorHost) Moved(from, to, why string) {
	go h.cfg.Logger.Debug("driftproof: moved to another door", "from", from, "to", to, "why", why)
}

// welcomed takes a later Welcome on either connection.
func (d *Driver) welcomed(conn *dial.Conn, body []byte) error {
	w := &pb.Welcome{}
	err := wire.ParseMessage(body, w)
	if err == nil {
		d.doors.Welcomed(conn, w)
		d.allowPaths()
	}
	return err
}

func (d *Driver) closeDoors() {
	d.doors.closeStandby()
	doorHost{d}.CancelDials()
	doorHost{d}.WakeIn(0)
}
