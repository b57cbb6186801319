package replica

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Clients pick doors at random. That spreads thousands of small connections evenly, but not a few large ones, and then
// one door's network is full while another's is idle. So the leader pairs the busiest doors with the idlest, and
// asks each busy one to send a connection over. See journal/spreading-busy-connections.md.
const (
	// balanceBeats leaves time for a move, and for the doors' loads to show it.
	balanceBeats = 40
	// A door that takes fewer bytes of appends a second than this is far from any limit, and keeps its clients.
	busyDoor = 32 << 20
)

type doorLoad struct {
	addr string
	load uint64
	link *doorLink
}

// balance compares the doors that clients should use: the gateways, or else the followers' doors.
func (d *doors) balance(s *controller.RaftView, now int64) {
	if !s.Leading || now%balanceBeats != 0 {
		return
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	var loads []doorLoad
	hasGateways := len(d.gatewaysLocked()) > 0
	for _, l := range d.links {
		addr := d.addr(l, s.Members)
		if addr != "" && (l.gateway != "") == hasGateways && l.answers() && !slices.Contains(d.slow, addr) {
			loads = append(loads, doorLoad{addr, l.load.Load(), l})
		}
	}
	for from, shed := range pairDoors(loads) {
		from.out.SendMessage(wire.TypeShed, shed)
	}
}

// pairDoors asks a busy door to shed half of the difference, if its partner has at most three quarters of its load.
func pairDoors(doors []doorLoad) map[*doorLink]*pb.Shed {
	slices.SortFunc(doors, func(a, b doorLoad) int { return cmp.Compare(a.load, b.load) })
	sheds := map[*doorLink]*pb.Shed{}
	for i := range len(doors) / 2 {
		idle, busy := doors[i], doors[len(doors)-1-i]
		if gap := busy.load - idle.load; busy.load >= busyDoor && gap >= busy.load/4 {
			sheds[busy.link] = &pb.Shed{To: idle.addr, BytesPerSecond: gap / 2}
		}
	}
	return sheds
}
