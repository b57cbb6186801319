package door

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Clients that leave a door by choice spread their moves so that it sheds one in each leaveEvery at most. Only
// the door knows how many they are.
const leaveEvery = 2 * time.Millisecond

// ToldInABeat is how many clients a door tells of a change in each beat. Thousands of packets at once would hold up its answers to
// probes, just when another door has failed, and its own clients would take it for silent.
const ToldInABeat = 256

// ToldOfALossInABeat is for the news that doors are gone, on which no client acts. The door has their clients to take in just then.
const ToldOfALossInABeat = 16

// OnlyLoses reports whether a list of doors lacks some of an earlier one, and has no others.
func OnlyLoses(was, is []string) bool {
	return len(is) < len(was) && !slices.ContainsFunc(is, func(addr string) bool { return !slices.Contains(was, addr) })
}

// announce tells clients which doors there are and how the sets share the slots, if that has changed.
func (d *Door) announce(t *pb.Topology) {
	w := &pb.Welcome{Cluster: d.cfg.Cluster, Founding: d.Founding(), Self: d.cfg.Addr, Doors: t.GetGateways(), Version: uint32(d.Version()), Zones: t.GetZones(),
		Revocations: t.GetRevocations()}
	for _, m := range t.GetMembers() {
		w.Servers = append(w.Servers, m.GetDoorAddr())
		if m.GetId() == d.cfg.Server {
			w.Self = m.GetDoorAddr()
		}
	}
	if len(w.Doors) == 0 {
		w.Doors = w.GetServers()
	}
	for _, set := range d.bundler.Owners() {
		w.SlotSets = append(w.SlotSets, byte(set))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	same, sameSets := proto.Equal(w, d.welcome), bytes.Equal(w.GetSlotSets(), d.welcome.GetSlotSets())
	was := d.welcome
	d.welcome, d.slowDoors = w, t.GetSlowDoors()
	if changed := d.followSlowness(0); changed || !same {
		lostOnly := OnlyLoses(was.GetDoors(), w.GetDoors()) && proto.Equal(was.GetRevocations(), w.GetRevocations()) && was.GetVersion() == w.GetVersion()
		calm := !changed && lostOnly && (len(d.untold) == 0 || d.toldInABeat == ToldOfALossInABeat)
		if d.tellAll(); calm {
			d.toldInABeat = ToldOfALossInABeat
		}
	}
	if !sameSets {
		d.tellSome(len(d.untold))
	}
}

// Revocations is what a Welcome says, for the clients that get none. Until a leader has spoken, it is what any server says.
func (d *Door) Revocations() *pb.Revocations {
	d.mu.Lock()
	told := d.welcome.GetRevocations()
	d.mu.Unlock()
	if told != nil {
		return told
	}
	var revoked []string
	for _, l := range d.upstream.View().Links {
		revoked = append(revoked, l.Topology.GetRevocations().GetRevoked()...)
	}
	slices.Sort(revoked)
	return &pb.Revocations{Revoked: slices.Compact(revoked)}
}

// followSlowness takes how long the leader's word has stood since the last call, and reports whether clients must be told. d.mu is held.
//
// Telling a crowd is work that makes a door slow, or keeps it so. So the word must first stand for a quarter of the time that they take to leave.
func (d *Door) followSlowness(passed time.Duration) (changed bool) {
	was := d.leaveMs.Load() > 0
	if d.calledSlow.Store(slices.Contains(d.slowDoors, d.welcome.GetSelf())); !d.calledSlow.Load() && !d.draining {
		d.slowFor = 0
		d.leaveMs.Store(0)
		return was
	}
	if d.slowFor += passed; was || d.slowFor < (d.spread()-wire.MinSpread)/4 {
		return false
	}
	d.leaveMs.Store(uint32(d.spread().Milliseconds()))
	return true
}

func (d *Door) spread() time.Duration { return Spread(d.inUse()) }

// Spread returns the time over which so many clients can leave a door at leisure.
func Spread(clients int) time.Duration { return max(time.Duration(clients)*leaveEvery, wire.MinSpread) }

// tellAll has every client sent the latest Welcome, beginning at once. d.mu is held.
func (d *Door) tellAll() {
	d.toldSpreadMs, d.untold, d.toldInABeat = uint32(d.spread().Milliseconds()), nil, ToldInABeat
	for c := range d.conns {
		if c.welcomed {
			d.untold = append(d.untold, c)
		}
	}
	d.tellSome(ToldInABeat)
}

func (d *Door) tellSome(n int) {
	if n = min(n, len(d.untold)); n == 0 {
		return
	}
	w := d.currentWelcome()
	coded := wire.AppendMessage(nil, w)
	for _, c := range d.untold[:n] {
		c.sendWelcome(w, coded)
	}
	clear(d.untold[:n])
	d.untold = d.untold[n:]
}

// tellMore runs at each beat.
func (d *Door) tellMore() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.followSlowness(beat) {
		d.tellAll()
	} else {
		d.tellSome(d.toldInABeat)
	}
}

// currentWelcome adds what changes too often to be worth a packet to every client. d.mu is held.
func (d *Door) currentWelcome() *pb.Welcome {
	w := proto.CloneOf(d.welcome)
	w.DoorName = d.name
	w.NoStandbys, w.RecoveryFloor, w.FirstCredit = !d.takesStandbys(), new(d.recoveryFloor), d.bundler.FirstCredit()
	if w.Slow, w.SpreadMs = d.slowDoors, uint32(d.spread().Milliseconds()); d.leaveMs.Load() == 0 {
		w.Slow = slices.DeleteFunc(slices.Clone(w.Slow), func(addr string) bool { return addr == w.GetSelf() })
	} else if !slices.Contains(w.Slow, w.GetSelf()) { // it drains
		w.Slow = append(slices.Clone(w.Slow), w.GetSelf())
	}
	return w
}

func (d *Door) greet(c *conn) {
	spared := d.upstream.DoorToSpare()
	d.mu.Lock()
	defer d.mu.Unlock()
	w := d.currentWelcome()
	// Those who came first would otherwise never learn that they are in a crowd.
	if d.toldSpreadMs = min(d.toldSpreadMs, w.GetSpreadMs()); w.GetSpreadMs() >= 2*d.toldSpreadMs {
		d.tellAll()
	}
	c.welcomed = true
	d.unlistKeyless(c)
	w.Spared = spared
	c.sendWelcome(w, wire.AppendMessage(nil, w))
}

// LeaveWithinMs returns the time over which clients should leave this door, which is slow or drains, or 0 if they should stay.
func (d *Door) LeaveWithinMs() uint32 { return d.leaveMs.Load() }

// touch is Upstream.Touch. A door also counts as late while it alone gets nothing stored on a set, so that clients which wait fail over at once.
func (d *Door) touch() (inTouch, late bool) {
	inTouch, late = d.upstream.Touch()
	return inTouch, late || inTouch && d.calledSlow.Load() && len(d.upstream.Blocked().Lasting(wire.LeftBehindBeats)) > 0
}

// TakesStandbys is what a Welcome says, for the clients that get none.
func (d *Door) TakesStandbys() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.takesStandbys()
}
