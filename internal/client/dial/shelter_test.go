package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestAClientStaysAtAServerWhileMostGatewaysAreMissing(t *testing.T) {
	welcome := func(gateways int) *pb.Welcome {
		w := &pb.Welcome{Self: "server:1", Servers: []string{"server:1"}}
		for i := range gateways {
			w.Doors = append(w.Doors, fmt.Sprint("gateway:", i+1))
		}
		return w
	}
	for name, ending := range map[string]func(*Finder){
		"they come back": func(f *Finder) { f.Learn(welcome(16)) },
		"they never do":  func(*Finder) { time.Sleep(lossesLast) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var dials atomic.Int64
			f := NewFinder(Config{Clock: clock.System{}, Access: Access{Dialer: func(context.Context, string) (net.Conn, error) {
				dials.Add(1)
				return nil, errors.New("refused")
			}}})
			f.Learn(welcome(16))
			why := f.Learn(welcome(4))
			go func() { _, _ = f.Another(t.Context(), "server:1", why) }()
			if time.Sleep(lossesLast / 2); dials.Load() != 0 {
				t.Errorf("%d dials while 12 of 16 gateways were missing", dials.Load())
			}
			ending(f)
			if time.Sleep(2 * evenOutOver); dials.Load() == 0 {
				t.Errorf("the client keeps to its server after %s", name)
			}
		})
	}
}

func TestAClientFleesFromAServerToAGatewayOnceTheyAreBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLargeCluster()
		c.dead = c.gateways
		c.settle(t, 5*time.Second)
		c.dead = nil
		c.finder.Learn(c.welcome(c.at))
		if move(t, c.finder, &c.at, Silent); !slices.Contains(c.gateways, c.at) {
			t.Errorf("the client went to %s", c.at)
		}
	})
}
