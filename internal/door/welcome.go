package door

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Clients that leave a door by choice spread their moves so that it sheds one in each leaveEvery at most. Only
// the door knows how many they are.
const leaveEvery = 2 * time.Millisecond

// announce tells clients which doors there are and how the sets share the slots, if that has changed.
func (d *Door) announce(t *pb.Topology) {
	w := &pb.Welcome{Cluster: d.cfg.Cluster, Self: d.cfg.Addr, Doors: t.GetGateways()}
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
	slow := slices.Contains(t.GetSlowDoors(), w.Self)
	d.mu.Lock()
	defer d.mu.Unlock()
	same := proto.Equal(w, d.welcome) && slow == (d.leaveMs.Load() > 0)
	if d.welcome, d.slowDoors = w, t.GetSlowDoors(); same {
		return
	}
	w = d.currentWelcome()
	if d.leaveMs.Store(0); slow {
		d.leaveMs.Store(w.GetSpreadMs())
	}
	d.tellAll(w)
}

// tellAll needs d.mu.
func (d *Door) tellAll(w *pb.Welcome) {
	d.toldSpreadMs = w.GetSpreadMs()
	coded := wire.AppendMessage(nil, w)
	for c := range d.conns {
		if c.welcomed {
			c.out.Send(wire.TypeWelcome, func(b []byte) []byte { return append(b, coded...) })
		}
	}
}

// currentWelcome adds what changes too often to be worth a packet to every client. d.mu is held.
func (d *Door) currentWelcome() *pb.Welcome {
	w := proto.CloneOf(d.welcome)
	w.Slow, w.SpreadMs = d.slowDoors, uint32(max(time.Duration(len(d.conns))*leaveEvery, wire.MinSpread).Milliseconds())
	return w
}

func (d *Door) greet(c *conn) {
	spared := d.upstream.DoorToSpare()
	d.mu.Lock()
	defer d.mu.Unlock()
	w := d.currentWelcome()
	// Those who came first would otherwise never learn that they are in a crowd.
	if d.toldSpreadMs = min(d.toldSpreadMs, w.GetSpreadMs()); w.GetSpreadMs() >= 2*d.toldSpreadMs {
		d.tellAll(w)
	}
	c.welcomed = true
	w.Spared = spared
	c.out.SendMessage(wire.TypeWelcome, w)
}

// LeaveWithinMs returns the time over which clients should leave this door for being slow, or 0 if they should stay.
func (d *Door) LeaveWithinMs() uint32 { return d.leaveMs.Load() }
