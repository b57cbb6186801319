package door

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestADoorShedsTheConnectionThatEvensTheLoadOutBest(t *testing.T) {
	r := newRig(t)
	var clients []*client
	for _, kib := range []int{2, 60, 90, 400} {
		c := r.greet()
		c.append(1, kib<<10)
		c.sync()
		clients = append(clients, c)
	}
	r.pass(0) // which leaves half of those sizes as the loads

	for _, to := range []string{"first", "second", "third"} {
		r.door.shed(&pb.Shed{To: to, BytesPerSecond: 50 << 10})
	}
	for i, want := range []string{"", "second", "first", ""} {
		c, got := clients[i], ""
		c.send(wire.TypeProbe, nil)
		for kind := wire.TypeWelcome; kind != wire.TypeProbed; {
			var body []byte
			var err error
			if kind, body, err = c.frames.Next(); err != nil {
				t.Fatal(err)
			}
			if w := new(pb.Welcome); kind == wire.TypeWelcome && wire.ParseMessage(body, w) == nil {
				got += w.GetMoveTo()
			}
		}
		if got != want {
			t.Errorf("client %d is sent to %q, want %q", i, got, want)
		}
	}
}
