// Package driver joins the Go client's pure core, package holder, to the clock and the network.
//
// Whoever has an input for the core takes the lock, which reads the clock. Unlocking starts whatever the core
// now needs: a timer, a change of door, or hooks. So an idle client has one goroutine for each connection, which reads.
package driver

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// Appends within this time share a reading of the boot clock.
	burst = 20 * time.Microsecond
	// CloseTimeout is how long a client that closes waits while nothing is stored.
	CloseTimeout = 5 * time.Second
)

// Owner is the client that a driver works for. Its methods are called with the lock held, except for RunHooks.
type Owner interface {
	// These are as in holder.Host.
	NewLease(*holder.Session) *holder.Lease
	Answered(holder.Answer)
	Happened(holder.Event)
	Waiter(*holder.Lease) any
	// ClaimHooks reports whether hooks are due and nobody is running them. RunHooks then follows.
	ClaimHooks() bool
	RunHooks()
	// Stopping is called when the driver stops for good.
	Stopping()
}

// Config sets up a driver.
type Config struct {
	Clock  clock.Clock
	Finder *dial.Finder
	// DialDatagrams is nil if all must use only the connection.
	DialDatagrams func(ctx context.Context, addr string) (net.Conn, error)
	Logger        *slog.Logger
}

// Driver runs one client's core.
type Driver struct {
	cfg          Config
	owner        Owner
	sideRenewals *dial.Side

	// Mu guards all that follows, and whatever the owner likes. To use the core, take it with Lock.
	Mu         sync.Mutex
	Core       *holder.Core
	paths      paths
	connection connection
	doors      Doors
	dials      dials
	// These call Advance: see holder.Core.Wakes.
	watchAlarm, alarm alarm
	// burstAt is the monotonic time at which an append last read the boot clock.
	burstAt clock.Instant
}

// New returns a driver with no connection yet.
func New(cfg Config, owner Owner) *Driver {
	d := &Driver{cfg: cfg, owner: owner, sideRenewals: dial.NewSide(cfg.Finder)}
	d.Core = holder.New(host{d, owner}, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	d.doors = NewDoors(d.Core, cfg.Finder, doorHost{d})
	d.Core.UseSideRenewals(d.sendSideRenewal)
	d.watchAlarm.Alarm = clock.NewQuietAlarm(cfg.Clock, func() { d.wake(&d.watchAlarm) })
	d.alarm.Alarm = clock.NewAlarm(cfg.Clock, func() { d.wake(&d.alarm) })
	return d
}

// Start gives the driver its first connection.
func (d *Driver) Start(conn *dial.Conn) {
	d.Lock()
	defer d.Unlock()
	d.doors.Take(conn)
}

// Door returns the address of the present connection, or "" if there is none. The lock is held.
func (d *Driver) Door() string {
	if d.doors.active == nil {
		return ""
	}
	return d.doors.active.Addr
}

// MayWrite says that the holder of the lock can spare the time to write to the socket when it unlocks.
func (d *Driver) MayWrite() { d.connection.mayWrite = true }

// connection is what the client sends with, besides its active door.
type connection struct {
	// datagrams is nil until a door gives a pass, and if the client cannot send any.
	datagrams *datagram.Sender

	// These last until the lock is given up.
	mayWrite bool         // the caller can spare the time for a write
	staged   *wire.Outbox // to be flushed then, or nil
}

// Lock takes the lock, and tells the core the time.
func (d *Driver) Lock() {
	d.Mu.Lock()
	d.Core.Advance(d.cfg.Clock.Boot())
}

// LockToAppend is Lock, except that appends in a burst share one reading of the boot clock, which
// costs a system call. It only delays a suspension by less than a write to the socket can take
// anyway. Whether an append is stored depends on no clock, and Held never comes this way.
func (d *Driver) LockToAppend() {
	d.Mu.Lock()
	if now := d.cfg.Clock.Now(); now.Sub(d.burstAt) >= burst {
		d.burstAt = now
		d.Core.Advance(d.cfg.Clock.Boot())
	}
}

// Unlock leaves hooks to another goroutine, since the caller may hold a lock that they take.
func (d *Driver) Unlock() {
	if d.release() {
		go d.owner.RunHooks()
	}
}

// unlockAndRunHooks is for the client's own goroutines.
func (d *Driver) unlockAndRunHooks() {
	if d.release() {
		d.owner.RunHooks()
	}
}

// release gives up the lock, and says whether the caller must have the hooks run.
func (d *Driver) release() bool {
	d.doors.Mind()
	d.sendStaged()
	watch, rest := d.Core.Wakes()
	d.watchAlarm.follow(d.Core, watch)
	d.alarm.follow(d.Core, rest)
	run, staged := d.owner.ClaimHooks(), d.connection.staged
	d.connection.mayWrite, d.connection.staged = false, nil
	d.Mu.Unlock()
	if staged != nil {
		staged.Flush()
	}
	return run
}

type alarm struct {
	clock.Alarm // zero once the client has stopped
	due         holder.Due
}

func (a *alarm) follow(core *holder.Core, due holder.Due) {
	switch {
	case due == a.due || a.Alarm == clock.Alarm{}:
	case due.Set:
		a.Set(core.Until(due.At))
	default:
		a.Stop()
	}
	a.due = due
}

func (a *alarm) close() {
	if a.Alarm != (clock.Alarm{}) {
		a.Close()
		a.Alarm = clock.Alarm{}
	}
}

func (d *Driver) wake(by *alarm) {
	d.Mu.Lock()
	d.connection.mayWrite, by.due = true, holder.Due{}
	d.Core.Advance(d.cfg.Clock.Boot())
	d.unlockAndRunHooks()
}

// Abort stops the client for good. The lock is held.
func (d *Driver) Abort(cause error) {
	d.owner.Stopping()
	d.Core.Abort(cause)
	if d.connection.datagrams != nil {
		d.connection.datagrams.Close()
	}
	d.paths.close()
	d.sideRenewals.Close()
	d.closeDoors()
	d.watchAlarm.close()
	d.alarm.close()
	if conn := d.doors.active; conn != nil {
		d.doors.active = nil
		conn.Out.Close() // a session's close may still be queued
		d.cfg.Clock.AfterFunc(CloseTimeout, conn.Close)
	}
}

// noteCarrying tells the core of frames that are on their way, once in a beat at most.
func (d *Driver) noteCarrying(conn *dial.Conn) {
	var told clock.Instant
	conn.OnPartial(func() {
		if now := d.cfg.Clock.Now(); now.Sub(told) >= wire.Beat {
			told = now
			d.Lock()
			if d.doors.active == conn {
				d.Core.Doors().Carrying()
			}
			d.unlockAndRunHooks()
		}
	})
}

func (d *Driver) receive(conn *dial.Conn) {
	d.noteCarrying(conn)
	for kept := true; kept; {
		t, body, err := conn.Next()
		var id uint64
		var reply *pb.Response
		if err == nil && t == wire.TypeReply {
			id, reply, err = dial.ParseReply(body) // a page of events takes a while, so not under the lock
		}

		d.Lock()
		active := d.doors.active == conn
		switch kept = d.doors.Keeps(conn); {
		case !kept || err != nil:
		case t == wire.TypeWelcome:
			err = d.welcomed(conn, body)
		case !active: // anything else answers what has since been sent again
			if t == wire.TypeProbed {
				d.Core.Doors().StandbyProbed(wire.ParseProbed(body))
			}
		case reply != nil:
			d.takePass(reply.GetPass())
			d.Core.Reply(id, reply)
		default:
			err = d.Core.Frame(t, body)
		}
		if kept && err != nil {
			kept = false
			d.doors.Lose(conn)
		}
		d.unlockAndRunHooks()
	}
}
