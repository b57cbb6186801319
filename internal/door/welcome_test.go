package door

import (
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// crowd returns clients that have read all that the door has to tell them.
func (r *rig) crowd(size int) (clients []*client) {
	for range size {
		clients = append(clients, r.greet())
	}
	for range size / ToldInABeat {
		r.door.tellMore()
	}
	welcomesOf(clients)
	return clients
}

// welcomesOf returns those that the clients have been sent since it was last called.
func welcomesOf(clients []*client) (all []*pb.Welcome) {
	for _, c := range clients {
		c.send(wire.TypeProbe, nil)
	}
	for _, c := range clients {
		for t, body, err := c.frames.Next(); must(t, err) != wire.TypeProbed; t, body, err = c.frames.Next() {
			if w := new(pb.Welcome); t == wire.TypeWelcome {
				all = append(all, must(w, wire.ParseMessage(body, w)))
			}
		}
	}
	return all
}

func TestACrowdIsToldOfAChangeLittleByLittle(t *testing.T) {
	r := newRig(t)
	clients, gateways := r.crowd(ToldInABeat+50), []string{r.addr, "another:1"}
	r.door.announce(&pb.Topology{Members: r.servers.Members(), Gateways: gateways})
	for _, want := range []int{ToldInABeat, 50, 0} {
		told := welcomesOf(clients)
		if len(told) != want || want > 0 && !slices.Equal(told[0].GetDoors(), gateways) {
			t.Fatalf("%d clients were told in a beat, and not %d", len(told), want)
		}
		r.door.tellMore()
	}
}

func TestACrowdIsNotToldOfABriefSlowness(t *testing.T) {
	r := newRig(t)
	const beats = 2
	clients := r.crowd(int((wire.MinSpread + 4*beats*beat) / leaveEvery))
	slowFor := func(d time.Duration) {
		r.door.announce(&pb.Topology{Members: r.servers.Members(), SlowDoors: []string{r.addr}})
		for range d / beat {
			r.door.tellMore()
		}
	}
	for range 3 {
		slowFor((beats - 1) * beat)
		r.door.announce(&pb.Topology{Members: r.servers.Members()})
	}
	if told := welcomesOf(clients); len(told) > 0 {
		t.Fatalf("%d clients were told", len(told))
	}
	slowFor(time.Second)
	told := welcomesOf(clients)
	if len(told) != len(clients) || !slices.Contains(told[0].GetSlow(), r.addr) || r.door.LeaveWithinMs() == 0 {
		t.Errorf("%d of %d clients were told of a slowness that lasts", len(told), len(clients))
	}
}
