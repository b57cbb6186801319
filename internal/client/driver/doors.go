package driver

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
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
	// RenewAt sends a renewal to a door as a datagram. Any answer to one with the number 0 goes to Doors.SecondDoorAnswered.
	RenewAt(addr string, r *pb.RenewRequest)
}

// Doors carries out what the chooser and the Finder decide about a client's connections. Every new one begins as the standby.
// It has no goroutine, timer or socket, so a simulation can run it.
type Doors struct {
	core   *holder.Core
	judge  *chooser.Chooser
	finder *dial.Finder
	host   DoorHost

	active, standby *dial.Conn // either may be nil
	addr            string     // of the latest active connection
	version         uint32     // of the cluster: the highest that any door has given
	need            dial.Need
	expiring        bool // as the Finder was last told
	replan          bool // the Finder may have a new step, though the need is the same
	needsPass       bool // no datagram counts until a connection has brought one
	onTrial         bool // the next Wake ends the standby's trial
	second          secondDoor
}

// NewDoors returns those of a client with no connection yet.
func NewDoors(core *holder.Core, finder *dial.Finder, host DoorHost) Doors {
	return Doors{core: core, judge: core.Doors(), finder: finder, host: host}
}

// Active returns the active connection, or nil.
func (o *Doors) Active() *dial.Conn { return o.active }

// Keeps reports whether a connection is the active one or the standby.
func (o *Doors) Keeps(conn *dial.Conn) bool { return conn == o.active || conn == o.standby }

// searching says why the active door is of no use, or returns "".
func (o *Doors) searching() string {
	switch {
	case o.core.Err() != nil, o.judge.PathWorks() && o.core.CanWait():
	case o.active == nil:
		return "the connection has ended"
	case o.judge.Door() == chooser.Silent:
		return "the door is silent"
	case o.judge.Door() == chooser.CutOff:
		return "the door is cut off from the leader"
	}
	return ""
}

// Mind follows every input to the core or to the Doors.
func (o *Doors) Mind() {
	if o.core.Err() != nil {
		return
	}
	o.finder.Runs()
	if o.standby != nil && o.judge.HasLeftConnection() {
		o.drop(o.active, failures[o.judge.Door()])
	}
	if o.standby != nil && (o.active == nil || o.judge.ShouldFailOver() || o.judge.StandbyPassed()) {
		o.promote()
	}
	o.askSecondDoor()
	if need, expiring := o.needed(), o.judge.IsExpiring(); need != o.need || expiring != o.expiring || o.replan {
		o.need, o.expiring, o.replan = need, expiring, false
		o.plan()
	}
}

func (o *Doors) needed() dial.Need {
	c := o.judge
	switch works := o.active != nil && !c.HasLeftConnection() && (c.Door() == chooser.Well || o.standby != nil && c.Standby() == chooser.Well); {
	case works && c.DatagramsPass() && o.second.isInDoubt():
		return dial.NeedStandbyLater
	case works && (c.DatagramsPass() || o.core.AwaitsFirstSession()): // datagrams change doors with no handshake, and a session brings the pass
		return dial.NeedNothing
	case works && c.DatagramsFailed():
		return dial.NeedStandbyLater
	case works:
		return dial.NeedStandby
	case o.needsPass:
		return dial.NeedDoor
	case o.core.CanWait():
		return dial.NeedDoorLater
	case c.PathWorks(), c.PathsSuffice() && o.core.NeedsConnection(): // so the door's other clients can wait
		return dial.NeedDoorNow
	}
	return dial.NeedDoor
}

// asksToLeave reports whether a door does. It then sets the pace itself.
func asksToLeave(w *pb.Welcome) bool {
	return w.GetMoveTo() != "" || slices.Contains(w.GetSlow(), w.GetSelf())
}

func (o *Doors) plan() {
	// A worker that a full cluster keeps waiting must cost it no more handshakes.
	if o.onTrial && o.need < dial.NeedDoorLater || o.need == dial.NeedNothing && o.core.AwaitsFirstSession() {
		return
	}
	c := o.judge
	state := dial.State{Active: o.active, Standby: o.standby, Need: o.need, Expiring: c.Expiring(),
		ActiveSilent: c.Door() == chooser.Silent, StandbySilent: c.StandbyIsSilent(), MissesLeader: c.DoorMissesLeader() || o.needsPass && o.active == nil}
	canWait := o.need <= dial.NeedDoorLater || c.PathWorks() && !o.core.NeedsConnection() && !o.needsPass
	state.DialIn = c.DialIn(canWait && (o.active == nil || !asksToLeave(o.active.Welcome())))
	if c.PathWorks() {
		state.PathDoor = o.host.PathDoor()
	}
	step := o.finder.Plan(state)
	if o.onTrial = step.Promote; step.Promote {
		c.TryStandby()
		step.Wait = trialTimeout
	}
	if step.Dial != "" {
		c.Dialed()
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
	if o.judge.Standby() != chooser.Well {
		o.Lose(o.standby)
	}
	o.closeStandby()
	o.standby = conn
	o.judge.StandbyConnected(o.prober(conn), conn.Handshake)
	o.host.Listen(conn)
}

func (o *Doors) prober(conn *dial.Conn) func() { return func() { o.host.Probe(conn) } }

var failures = [...]dial.Failure{chooser.Well: dial.Ended, chooser.Silent: dial.Silent, chooser.CutOff: dial.Stuck}

// promote makes the standby the active connection. The old one becomes the standby, so that going back takes no handshake either.
func (o *Doors) promote() {
	c, old, next, why := o.judge, o.active, o.standby, o.searching()
	var probe func()
	if old != nil {
		if c.ShouldFailOver() {
			why = cmp.Or(why, "another door answers sooner")
			o.finder.Eject(old, failures[c.Door()])
		}
		// A backlog would take the link from its own copies. And two doors that are stuck must not keep the client from a third.
		if o.host.HasUnwritten(old) || c.Door() == chooser.CutOff || old.Addr == next.Addr || why == "" && c.DatagramsPass() && !o.second.isInDoubt() {
			o.host.HangUp(old)
			old = nil
		} else {
			probe = o.prober(old)
		}
	}
	if o.addr != "" {
		o.host.Moved(o.addr, next.Addr, cmp.Or(why, "it ranks first"))
	}
	if why != "" && o.second.isInDoubt() && o.host.PathDoor() == o.addr && o.addr != next.Addr { // no other door is likely to open a path
		c.LeavePath()
	}
	o.host.CancelDials()
	o.active, o.addr = next, next.Addr
	o.standby, o.onTrial, o.replan = old, false, true
	o.finder.Adopt(next)
	o.heed(next.Welcome())
	if o.core.Swapped(probe); o.host.PathDoor() == next.Addr {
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
	o.version = max(o.version, w.GetVersion())
	o.core.Place(w.GetSlotSets())
	o.core.FirstCredit(int(w.GetFirstCredit()))
	o.judge.SetCrowd(time.Duration(w.GetSpreadMs())*time.Millisecond > wire.MinSpread)
}

// lackPass follows a notice that the pass is outdated, if only a connection can bring another. The door that sent it hears a leader.
// So one that does not is left at once, as a revoked one must be.
func (o *Doors) lackPass() {
	if o.needsPass = true; o.active != nil && o.judge.DoorMissesLeader() {
		o.drop(o.active, dial.Stuck)
		o.judge.ReplacePath()
	}
}

// Lose gives up either connection for having failed.
func (o *Doors) Lose(conn *dial.Conn) { o.drop(conn, dial.Ended) }

func (o *Doors) drop(conn *dial.Conn, how dial.Failure) {
	o.finder.Eject(conn, how)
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
		o.judge.StandbyDisconnected()
	}
}

// A PathRound is the doors that a client has yet to ask for a path.
type PathRound []string

// DoorForPath returns the address for holder.Paths.OpenPath.
func (o *Doors) DoorForPath(own bool, try int, round *PathRound) (addr string) {
	if own {
		return o.addr
	}
	if try == 0 || len(*round) == 0 {
		servers, gateways := o.finder.Known()
		last := slices.Compact([]string{o.addr, cmp.Or(o.host.PathDoor(), o.addr)}) // only the way there may have failed
		left := func(door string) bool { return slices.Contains(last, door) }
		servers, gateways = slices.DeleteFunc(servers, left), slices.DeleteFunc(gateways, left)
		first, second := min(len(gateways), 1), min(len(servers), 1) // gateways fail in groups
		*round = slices.Concat(gateways[:first], servers[:second], gateways[first:], servers[second:])
		if o.finder.AcrossZones(*round); o.judge.DoorMissesLeader() {
			o.finder.ZoneLast(*round, last[len(last)-1])
		}
		*round = append(*round, last...)
	}
	addr, *round = (*round)[0], (*round)[1:]
	return addr
}
