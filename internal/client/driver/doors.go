package driver

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A standby that ranks first is given up if it has not passed its probe within this time.
const trialTimeout = 2 * time.Second

// DoorHost takes the effects of Doors. Its methods have the rules of a holder.Host's.
type DoorHost interface {
	// Dial begins a dial, which ends in Doors.Dialed.
	Dial(dial.Step)
	CancelDials()
	// WakeIn asks for Doors.Wake after so long, or never if that is 0. It replaces the last such request.
	WakeIn(time.Duration)
	// Listen has a new connection read.
	Listen(*dial.Conn)
	Probe(*dial.Conn)
	HangUp(*dial.Conn)
	// HasUnwritten reports whether the connection's socket has yet to take all that was sent.
	HasUnwritten(*dial.Conn) bool
	// PathDoor returns the address of the door at which a path is open, or "".
	PathDoor() string
	Moved(from, to, why string)
}

// Doors carries out what the core and the Finder decide about a client's connections. Every new one begins as the standby.
// It has no goroutine, timer or socket, so a simulation can run it.
type Doors struct {
	core   *holder.Core
	finder *dial.Finder
	host   DoorHost

	active, standby *dial.Conn // either may be nil
	addr            string     // of the latest active connection
	need            dial.Need
	replan          bool // the Finder may have a new step, though the need is the same
	onTrial         bool // the next Wake ends the standby's trial
}

// NewDoors returns those of a client with no connection yet.
func NewDoors(core *holder.Core, finder *dial.Finder, host DoorHost) Doors {
	return Doors{core: core, finder: finder, host: host}
}

// Active returns the active connection, or nil.
func (o *Doors) Active() *dial.Conn { return o.active }

// Keeps reports whether a connection is the active one or the standby.
func (o *Doors) Keeps(conn *dial.Conn) bool { return conn == o.active || conn == o.standby }

// searching says why the active door is of no use, or returns "".
func (o *Doors) searching() string {
	switch {
	case o.core.Err() != nil:
	case o.active == nil:
		return "the connection has ended"
	case o.core.Door() == holder.DoorSilent:
		return "the door is silent"
	case o.core.Door() == holder.DoorCutOff:
		return "the door is cut off from the leader"
	}
	return ""
}

// Mind follows every input to the core or to the Doors.
func (o *Doors) Mind() {
	if o.core.Err() != nil {
		return
	}
	if o.standby != nil && (o.active == nil || o.core.ShouldFailOver() || o.core.StandbyPassed()) {
		o.promote()
	}
	if need := o.needed(); need != o.need || o.replan {
		o.need, o.replan = need, false
		o.plan()
	}
}

func (o *Doors) needed() dial.Need {
	c := o.core
	switch works := o.active != nil && (c.Door() == holder.DoorWell || o.standby != nil && c.Standby() == holder.DoorWell); {
	case c.Stranded() && (o.standby == nil || c.Standby() != holder.DoorWell):
		return dial.NeedDoorNow
	case c.SharesAnOverload():
		return dial.NeedNothing
	case works && c.LostOnlyDatagrams():
		return dial.NeedStandbyLater
	case works && o.wantsStandby():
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
func (o *Doors) wantsStandby() bool { return !o.core.UsesDatagrams() || o.core.DoorIsSlow() }

func (o *Doors) plan() {
	if o.onTrial && o.need < dial.NeedDoorLater {
		return
	}
	c := o.core
	step := o.finder.Plan(dial.State{Active: o.active, Standby: o.standby, Need: o.need, Late: c.AnswersAreLate(), Expiring: c.Expiring(),
		ActiveSilent: c.Door() == holder.DoorSilent, StandbySilent: c.StandbyIsSilent(), MissesLeader: c.DoorMissesLeader()})
	if o.onTrial = step.Promote; step.Promote {
		c.TryStandby()
		step.Wait = trialTimeout
	}
	if step.Dial != "" {
		o.host.Dial(step)
	}
	o.host.WakeIn(step.Wait)
}

// Wake follows DoorHost.WakeIn. latest is false for a request that was replaced too late to stop it.
func (o *Doors) Wake(latest bool) {
	if o.replan = true; o.onTrial && latest {
		o.Lose(o.standby)
	}
}

// Dialed takes the end of a dial, with nil if it has failed.
func (o *Doors) Dialed(step dial.Step, conn *dial.Conn, cancelled bool) {
	switch o.replan = true; {
	case conn == nil:
	case cancelled || step.Urgent && o.standby != nil && o.needed() < dial.NeedDoorLater:
		o.host.HangUp(conn)
	default:
		o.Take(conn)
	}
}

// Take makes a new connection the standby.
func (o *Doors) Take(conn *dial.Conn) {
	if o.core.Standby() != holder.DoorWell {
		o.Lose(o.standby)
	}
	o.closeStandby()
	o.standby = conn
	o.core.StandbyConnected(o.prober(conn), conn.Handshake)
	o.host.Listen(conn)
}

func (o *Doors) prober(conn *dial.Conn) func() { return func() { o.host.Probe(conn) } }

var failures = [...]dial.Failure{holder.DoorWell: dial.Ended, holder.DoorSilent: dial.Silent, holder.DoorCutOff: dial.Stuck}

// promote makes the standby the active connection. The old one becomes the standby, so that going back takes no handshake either.
func (o *Doors) promote() {
	c, old, next, why := o.core, o.active, o.standby, o.searching()
	rerouted := c.Rerouted()
	var probe func()
	if old != nil {
		if c.ShouldFailOver() {
			why = cmp.Or(why, "another door answers sooner")
			o.finder.Eject(old, failures[c.Door()])
		}
		// A backlog would take the link from its own copies. And two doors that are stuck must not keep the client from a third.
		if o.host.HasUnwritten(old) || c.Door() == holder.DoorCutOff || old.Addr == next.Addr || why == "" && !o.wantsStandby() {
			o.host.HangUp(old)
			old = nil
		} else {
			probe = o.prober(old)
		}
	}
	if o.addr != "" {
		o.host.Moved(o.addr, next.Addr, cmp.Or(why, "it ranks first"))
	}
	o.host.CancelDials()
	o.active, o.addr = next, next.Addr
	o.standby, o.onTrial, o.replan = old, false, true
	o.finder.Adopt(next)
	o.heed(next.Welcome())
	if c.Swapped(probe); o.host.PathDoor() == next.Addr && rerouted {
		c.PathIsOwn()
	}
}

// Welcomed takes a later Welcome on either connection.
func (o *Doors) Welcomed(conn *dial.Conn, w *pb.Welcome) {
	o.finder.Learn(conn, w, conn == o.active)
	if o.replan = true; conn == o.active {
		o.heed(w)
	}
}

func (o *Doors) heed(w *pb.Welcome) {
	o.core.Place(w.GetSlotSets())
	o.core.FirstCredit(int(w.GetFirstCredit()))
	o.core.InCrowd(time.Duration(w.GetSpreadMs())*time.Millisecond > wire.MinSpread)
}

// Lose gives up either connection for having failed.
func (o *Doors) Lose(conn *dial.Conn) {
	o.finder.Eject(conn, dial.Ended)
	if o.replan = true; conn == o.standby {
		o.closeStandby()
		return
	}
	o.host.HangUp(conn)
	o.active = nil
	o.core.Disconnected()
}

func (o *Doors) closeStandby() {
	if o.standby != nil {
		o.host.HangUp(o.standby)
		o.standby, o.onTrial = nil, false
		o.core.StandbyDisconnected()
	}
}

// A PathRound is the doors that a client has yet to ask for a path, other than its connection's.
type PathRound []string

// DoorForPath returns the address for holder.Paths.OpenPath, or "" if there is none.
func (o *Doors) DoorForPath(own bool, try int, round *PathRound) (addr string) {
	if own {
		return o.addr
	}
	if try == 0 || len(*round) == 0 {
		servers, gateways := o.finder.Known()
		left := func(door string) bool { return door == o.addr || door == o.host.PathDoor() }
		servers, gateways = slices.DeleteFunc(servers, left), slices.DeleteFunc(gateways, left)
		first, second := min(len(gateways), 1), min(len(servers), 1) // gateways fail in groups
		*round = slices.Concat(gateways[:first], servers[:second], gateways[first:], servers[second:])
		if o.finder.AcrossZones(*round); o.core.DoorMissesLeader() {
			o.finder.ZoneLast(*round, o.addr)
		}
	}
	if len(*round) > 0 {
		addr, *round = (*round)[0], (*round)[1:]
	}
	return addr
}
