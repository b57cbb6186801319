package driver

import (
	"cmp"
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A standby that ranks first is given up if it has not passed its probe within this time.
const trialTimeout = 2 * time.Second

// doors carries out what the core and the Finder decide about the client's connections. Every new one begins as the standby.
type doors struct {
	standby *dial.Conn // or nil
	need    dial.Need
	replan  bool        // the Finder may have a new step, though the need is the same
	timer   clock.Timer // for its next step, or nil
	onTrial bool        // the timer ends the standby's trial instead

	dials     context.Context // nil while none has begun since the last move
	stopDials context.CancelFunc
}

// Searching says why the active door is of no use, or returns "". The lock is held.
func (d *Driver) Searching() string {
	switch {
	case d.Core.Err() != nil:
	case d.connection.conn == nil:
		return "the connection has ended"
	case d.Core.Door() == holder.DoorSilent:
		return "the door is silent"
	case d.Core.Door() == holder.DoorCutOff:
		return "the door is cut off from the leader"
	}
	return ""
}

// mindDoors runs whenever the lock is given up.
func (d *Driver) mindDoors() {
	if d.Core.Err() != nil {
		return
	}
	if d.doors.standby != nil && (d.connection.conn == nil || d.Core.ShouldFailOver() || d.Core.StandbyPassed()) {
		d.promote()
	}
	if need := d.need(); need != d.doors.need || d.doors.replan {
		d.doors.need, d.doors.replan = need, false
		d.plan()
	}
}

func (d *Driver) need() dial.Need {
	c := d.Core
	switch works := d.connection.conn != nil && (c.Door() == holder.DoorWell || d.doors.standby != nil && c.Standby() == holder.DoorWell); {
	case c.Stranded() && (d.doors.standby == nil || c.Standby() != holder.DoorWell):
		return dial.NeedDoorNow
	case c.SharesAnOverload():
		return dial.NeedNothing
	case works && c.LostOnlyDatagrams():
		return dial.NeedStandbyLater
	case works && d.wantsStandby():
		return dial.NeedStandby
	case works:
		return dial.NeedNothing
	case c.CanWait():
		return dial.NeedDoorLater
	case c.Rerouted() || c.TooBusyForDatagrams():
		return dial.NeedDoorNow
	}
	return dial.NeedDoor
}

// wantsStandby is false for most of a fleet with UDP, since datagrams change doors with no handshake anyway.
func (d *Driver) wantsStandby() bool { return !d.Core.UsesDatagrams() || d.Core.DoorIsSlow() }

func (d *Driver) plan() {
	o := &d.doors
	if o.onTrial && o.need < dial.NeedDoorLater {
		return
	}
	step := d.cfg.Finder.Plan(dial.State{Active: d.connection.conn, Standby: o.standby, Need: o.need, Late: d.Core.AnswersAreLate(), Expiring: d.Core.Expiring(),
		ActiveSilent: d.Core.Door() == holder.DoorSilent, StandbySilent: d.Core.StandbyIsSilent(), MissesLeader: d.Core.DoorMissesLeader()})
	if o.onTrial = step.Promote; step.Promote {
		d.Core.TryStandby()
		step.Wait = trialTimeout
	}
	if step.Dial != "" {
		if o.dials == nil {
			o.dials, o.stopDials = context.WithCancel(context.Background())
		}
		go d.dial(o.dials, step)
	}
	if d.stopTimer(); step.Wait > 0 {
		var timer clock.Timer
		timer = d.cfg.Clock.AfterFunc(step.Wait, func() {
			d.Lock()
			defer d.unlockAndRunHooks()
			if o.replan = true; o.onTrial && o.timer == timer {
				d.lose(o.standby)
			}
		})
		o.timer = timer
	}
}

func (d *Driver) dial(ctx context.Context, step dial.Step) {
	conn, refusal := d.cfg.Finder.Dial(ctx, step)
	d.Lock()
	defer d.unlockAndRunHooks()
	switch d.doors.replan = true; {
	case conn != nil && (ctx.Err() != nil || step.Urgent && d.doors.standby != nil && d.need() < dial.NeedDoorLater):
		conn.Close()
	case conn != nil:
		d.takeStandby(conn)
	case refusal != nil && ctx.Err() == nil && d.connection.conn == nil:
		d.Abort(refusal)
	}
}

func (d *Driver) takeStandby(conn *dial.Conn) {
	if d.Core.Standby() != holder.DoorWell {
		d.lose(d.doors.standby)
	}
	d.closeStandby()
	d.doors.standby = conn
	d.Core.StandbyConnected(conn.Probe, conn.Handshake)
	go d.receive(conn)
}

var failures = [...]dial.Failure{holder.DoorWell: dial.Ended, holder.DoorSilent: dial.Silent, holder.DoorCutOff: dial.Stuck}

// promote makes the standby the active connection. The old one becomes the standby, so that going back takes no handshake either.
func (d *Driver) promote() {
	old, next, why := d.connection.conn, d.doors.standby, d.Searching()
	rerouted := d.Core.Rerouted()
	var probe func()
	if old != nil {
		if d.Core.ShouldFailOver() {
			why = cmp.Or(why, "another door answers sooner")
			d.cfg.Finder.Eject(old, failures[d.Core.Door()])
		}
		// A backlog would take the link from its own copies. And two doors that are stuck must not keep the client from a third.
		if old.Out.Unwritten() > 0 || d.Core.Door() == holder.DoorCutOff || old.Addr == next.Addr || why == "" && !d.wantsStandby() {
			old.Close()
			old = nil
		} else {
			probe = old.Probe
		}
	}
	if from := d.connection.addr; from != "" {
		go d.cfg.Logger.Debug("driftproof: moved to another door", "from", from, "to", next.Addr, "why", cmp.Or(why, "it ranks first"))
	}
	d.cancelDials()
	d.connection.conn, d.connection.addr = next, next.Addr
	d.doors.standby, d.doors.onTrial, d.doors.replan = old, false, true
	d.cfg.Finder.Adopt(next)
	d.heed(next.Welcome())
	if d.Core.Swapped(probe); d.paths.link != nil && d.paths.link.Addr == next.Addr && rerouted {
		d.Core.PathIsOwn()
	}
}

// welcomed takes a later Welcome on either connection.
func (d *Driver) welcomed(conn *dial.Conn, body []byte) error {
	w, active := &pb.Welcome{}, conn == d.connection.conn
	if err := wire.ParseMessage(body, w); err != nil {
		return err
	}
	d.cfg.Finder.Learn(conn, w, active)
	if d.doors.replan = true; active {
		d.heed(w)
	}
	return nil
}

func (d *Driver) heed(w *pb.Welcome) {
	d.Core.Place(w.GetSlotSets())
	d.Core.InCrowd(time.Duration(w.GetSpreadMs())*time.Millisecond > wire.MinSpread)
}

// lose gives up either connection for having failed.
func (d *Driver) lose(conn *dial.Conn) {
	d.cfg.Finder.Eject(conn, dial.Ended)
	if d.doors.replan = true; conn == d.doors.standby {
		d.closeStandby()
		return
	}
	conn.Close()
	d.connection.conn = nil
	d.Core.Disconnected()
}

func (d *Driver) closeStandby() {
	if o := &d.doors; o.standby != nil {
		o.standby.Close()
		o.standby, o.onTrial = nil, false
		d.Core.StandbyDisconnected()
	}
}

func (d *Driver) cancelDials() {
	if o := &d.doors; o.dials != nil {
		o.stopDials()
		o.dials = nil
	}
}

func (d *Driver) stopTimer() {
	if o := &d.doors; o.timer != nil {
		o.timer.Stop()
		o.timer = nil
	}
}

func (d *Driver) closeDoors() {
	d.closeStandby()
	d.cancelDials()
	d.stopTimer()
}
