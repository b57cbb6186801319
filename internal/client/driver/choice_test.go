package driver

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestClientsOfOneAddressSpreadOverTheGateways(t *testing.T) {
	at := map[string]int{}
	repeat(t, 300, 3, 1, func(c *cluster) {
		c.connect()
		at[c.door()]++
	})
	if at["s0:1"] > 0 || min(at["g0:1"], at["g1:1"], at["g2:1"]) < 50 {
		t.Fatalf("the clients are at %v", at)
	}
}

// While a fleet starts, most doors take longer to answer than their distance explains.
func TestAFleetWithNoZoneSpreadsEvenlyThoughItsFirstRoundTripsMetQueues(t *testing.T) {
	const clients, gateways = 800, 4
	at := map[string]int{}
	repeat(t, clients, gateways, 1, func(c *cluster) {
		c.change(func(d *door) { d.trip = 2 * time.Millisecond }, c.all()...)
		c.change(func(d *door) { d.trip = 9 * time.Millisecond }, c.gateways[1:]...)
		c.connect()
		time.Sleep(10 * time.Second)
		c.change(func(d *door) { d.trip = 2 * time.Millisecond }, c.all()...)
		time.Sleep(time.Minute)
		at[c.door()]++
	})
	if slices.Max(slices.Collect(maps.Values(at))) > clients/gateways*13/10 {
		t.Fatalf("the clients are at %v", at)
	}
}

func TestADoorThatIsReallyFarIsTimedOnlyAFewTimes(t *testing.T) {
	repeat(t, 20, 3, 1, func(c *cluster) {
		c.change(func(d *door) { d.trip = 3 * time.Millisecond }, c.all()[1:]...)
		c.connect()
		time.Sleep(time.Hour)
		c.count()
		time.Sleep(time.Hour)
		dials, _ := c.count()
		c.want(dials == 0 && c.door() == c.gateways[0], "it is at %s, and still dials %d times in an hour", c.door(), dials)
	})
}

func TestAClientWithoutDiscoveryKeepsToItsAddress(t *testing.T) {
	repeat(t, 1, 3, 1, func(c *cluster) {
		c.config.NoDiscovery, c.config.Addrs = true, c.gateways[:1]
		c.start()
		c.change(func(d *door) { d.slow = true }, c.gateways[0])
		time.Sleep(time.Minute)
		dials, _ := c.count()
		c.want(c.door() == c.gateways[0] && dials == 0, "the client is at %s after %d dials", c.door(), dials)
	})
}

func TestOnlyANewDoorsShareOfClientsMoves(t *testing.T) {
	const clients = 600
	moved := 0
	repeat(t, clients, 3, 1, func(c *cluster) {
		added := c.gateways[2]
		c.set(killed, added)
		before := c.start()
		c.set(well, added)
		if time.Sleep(5 * time.Second); c.door() != before {
			c.want(c.door() == added, "a client moved between the old doors")
			moved++
		}
	})
	if moved < clients/3-65 || moved > clients/3+65 {
		t.Fatalf("%d of %d clients moved to the third door", moved, clients)
	}
}

func TestClientsLeaveASlowDoorAtThePaceThatItNames(t *testing.T) {
	const clients, spread = 400, 20 * time.Second
	var quarters [5]int
	repeat(t, clients, 16, 5, func(c *cluster) {
		c.spread = spread
		c.connect()
		time.Sleep(spread)
		quick := without(c.gateways[8:], c.door())
		c.change(func(d *door) { d.slow = true }, append([]string{c.door()}, c.gateways[:8]...)...)
		c.count()
		quarters[c.untilAt(quick...)*4/spread]++
		dials, _ := c.count()
		c.want(dials <= 1, "%d dials", dials)
	})
	if slices.Min(quarters[:4]) < clients/8 {
		t.Fatalf("the moves fell in the quarters of the spread as %v", quarters)
	}
}

func TestAClientStaysAtADoorThatIsNoLongerSlow(t *testing.T) {
	repeat(t, 5, 3, 1, func(c *cluster) {
		home := c.start()
		c.change(func(d *door) { d.slow = true }, home)
		c.count()
		c.change(func(d *door) { d.slow = false }, home)
		for range 100 {
			time.Sleep(20 * time.Millisecond)
			c.want(c.door() == home, "the client has moved")
		}
	})
}

func TestAClientGoesToTheListedDoorThatItsOwnNames(t *testing.T) {
	for _, to := range []string{"g0:1", "g1:1", "g2:1", "s0:1"} {
		repeat(t, 5, 3, 1, func(c *cluster) {
			want := c.start()
			c.mu.Lock()
			for out, addr := range c.conns {
				w := c.welcome(addr)
				w.MoveTo = to
				out.SendMessage(wire.TypeWelcome, w)
			}
			c.mu.Unlock()
			if slices.Contains(c.gateways, to) {
				want = to
			}
			for _, wait := range []time.Duration{time.Second / 4, time.Minute} {
				time.Sleep(wait)
				c.want(c.door() == want, "sent to %s, the client is at %s", to, c.door())
			}
		})
	}
}

func TestAClientStaysAtAServerWhileMostGatewaysAreMissing(t *testing.T) {
	for _, comeBack := range []bool{true, false} {
		repeat(t, 10, 16, 1, func(c *cluster) {
			c.start()
			c.set(killed, c.gateways...)
			c.untilAt(c.servers...)
			c.set(well, c.gateways[:4]...)
			time.Sleep(30 * time.Second)
			if c.want(c.door() == c.servers[0], "the client has left the server"); comeBack {
				c.set(well, c.gateways...)
			} else {
				time.Sleep(30 * time.Second)
			}
			c.want(c.untilAt(c.gateways...) < 6*time.Second, "the client keeps to the server")
		})
	}
}

func TestAClientUsesItsOwnZoneWhileThatIsWell(t *testing.T) {
	overloaded := func(d *door) { d.slow = true }
	for _, fault := range []func(*door){faults["killed"], faults["paused"], overloaded} {
		for _, named := range []bool{true, false} {
			repeat(t, 10, 6, 1, func(c *cluster) {
				own := c.gateways[:2]
				if named {
					c.config.Zone = "here"
					c.change(func(d *door) { d.zone = "here" }, own...)
				} else {
					c.change(func(d *door) { d.trip = 3 * time.Millisecond }, c.all()[2:]...)
				}
				c.acquire()
				c.want(slices.Contains(own, c.door()), "the client starts at %s", c.door())
				time.Sleep(5 * time.Second)
				_, handshakes := c.count()
				c.want(slices.Contains(own, c.client.doors.standby.Addr) && handshakes == 1, "its standby is far, or took %d handshakes", handshakes)

				c.change(fault, own...)
				c.append()
				c.want(c.untilAt(c.gateways[2:]...) < 5*time.Second, "it was slow to leave")
				time.Sleep(time.Minute)
				c.change(func(d *door) { d.condition, d.slow = well, false }, own...)
				c.want(c.untilAt(own...) < 70*time.Second, "it was slow to return")
			})
		}
	}
}

func TestAClientFarFromAllDoorsUsesTheNearest(t *testing.T) {
	repeat(t, 10, 0, 3, func(c *cluster) {
		c.change(func(d *door) { d.trip = 80 * time.Millisecond }, c.servers...)
		c.change(func(d *door) { d.trip = 30 * time.Millisecond }, c.servers[2])
		c.acquire()
		c.want(c.door() == c.servers[2], "the client is at %s", c.door())
	})
}

func TestOnlyANewDoorsShareOfClientsDialsItAcrossASlowSite(t *testing.T) {
	repeat(t, 20, 3, 1, func(c *cluster) {
		added := c.gateways[2]
		c.change(func(d *door) { d.trip = 3 * time.Millisecond }, c.all()...)
		c.set(killed, added)
		c.start()
		c.set(well, added)
		time.Sleep(5 * time.Second)
		dials, _ := c.count()
		c.want(dials == 0 || c.door() == added, "a client that stays has dialled %d times", dials)
	})
}

func TestAWorkerThatMustWaitMovesToABetterDoorOnlyOnceItIsAdmitted(t *testing.T) {
	repeat(t, 5, 2, 3, func(c *cluster) {
		c.set(killed, c.gateways...)
		c.change(func(d *door) { d.closed = true }, c.all()...)
		c.connect()
		c.client.Lock()
		c.client.Core.Open(7, lease, "worker", nil)
		c.client.Unlock()
		c.count()
		c.set(well, c.gateways...)
		time.Sleep(time.Minute)
		dials, _ := c.count()
		c.want(dials == 0, "it has dialled %d times while it waited", dials)
		c.change(func(d *door) { d.closed = false }, c.all()...)
		time.Sleep(10 * time.Second)
		c.want(slices.Contains(c.gateways, c.door()), "it has stayed at %s", c.door())
	})
}
