package driver

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

func without(addrs []string, addr string) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(other string) bool { return other == addr })
}

// ask has a client with no session wait for an answer.
func (c *cluster) ask() {
	c.client.Lock()
	defer c.client.Unlock()
	c.client.Core.Call(&pb.Request{}, 0, func(*pb.Response, error) {})
}

func (c *cluster) untilAt(addrs ...string) time.Duration {
	c.Helper()
	return c.until(func() bool { return slices.Contains(addrs, c.client.Door()) })
}

func TestLosingMostGatewaysAndThenAllCostsAClientFiveDialsAndThreeStandbys(t *testing.T) {
	repeat(t, 200, 16, 5, func(c *cluster) {
		c.start()
		c.standbys = 0
		for _, stage := range []struct {
			dead  int
			lasts time.Duration
		}{{12, 35 * time.Second}, {16, 5 * time.Second}} {
			c.set(killed, c.gateways[:stage.dead]...)
			c.want(c.append() < 100*time.Millisecond, "the move was slow")
			time.Sleep(stage.lasts)
		}
		c.set(well, c.gateways...)
		time.Sleep(5 * time.Second)
		dials, _ := c.count()
		c.want(dials-c.standbys <= 5 && c.standbys <= 3 && slices.Contains(c.gateways, c.door()), "the client is at %s after %d dials, %d for standbys", c.door(), dials, c.standbys)
	})
}

func TestAThirdOfTheDoorsCutOffDelayNoClientLong(t *testing.T) {
	for _, is := range []condition{unreachable, paused} {
		repeat(t, 100, 16, 5, func(c *cluster) {
			c.acquire()
			time.Sleep(rand.N[time.Duration](2) * 2 * time.Second) // so about half have a standby
			c.set(is, slices.Concat(c.gateways[:5], c.servers[:1], []string{c.door()})...)
			c.count()
			took := c.append()
			dials, _ := c.count()
			c.want(took <= noticed+1050*time.Millisecond && dials <= 3, "the move took %v and %d dials", took, dials)
		})
	}
}

// noticed is how long a calm client takes to find its door silent.
const noticed = 350 * time.Millisecond

func TestFailoverIsAsQuickWhenFaultsRepeat(t *testing.T) {
	repeat(t, 20, 16, 5, func(c *cluster) {
		c.start()
		c.set(paused, slices.Concat(c.gateways, c.servers[:1])...)
		for range 10 {
			took := c.append()
			c.want(took <= noticed+1050*time.Millisecond, "the move took %v", took)
			c.set(well, c.servers[1:]...)
			for range 50 {
				time.Sleep(100 * time.Millisecond)
				c.append()
			}
			c.set(paused, c.door())
		}
	})
}

func TestAnOutageIsWaitedOutQuietly(t *testing.T) {
	for name, o := range map[string]struct {
		is       condition
		holds    bool
		lasts    time.Duration
		maxDials int
	}{
		"an election":         {leaderless, false, 2550 * time.Millisecond, 5},
		"swamped doors":       {paused, false, noticed + 5*time.Second, 4},
		"doors that stay so":  {paused, false, time.Minute, 11},
		"a partition":         {unreachable, false, 5 * time.Minute, 500},
		"hung doors, a lease": {paused, true, 5 * time.Minute, 187},
		"no leader, a lease":  {leaderless, true, 5 * time.Minute, 187},
	} {
		repeat(t, 5, 3, 1, func(c *cluster) {
			if o.holds {
				c.acquire()
			} else {
				c.connect()
			}
			c.set(o.is, c.all()...)
			c.count()
			c.ask()
			time.Sleep(o.lasts)
			dials, _ := c.count()
			c.want(dials <= o.maxDials, "%s: %d dials in %v", name, dials, o.lasts)
		})
	}
}

func TestAClientThatStaysCutOffMovesSoonAfterALongOutage(t *testing.T) {
	repeat(t, 50, 3, 1, func(c *cluster) {
		c.connect()
		c.set(killed, without(c.gateways, c.door())...)
		c.set(leaderless, c.door(), c.servers[0])
		c.ask()
		time.Sleep(30*time.Second + rand.N(10*time.Second))
		c.set(well, c.servers...)
		late := c.untilAt(c.servers...)
		c.want(late <= 2450*time.Millisecond, "it moved %v after the outage", late)
	})
}

func TestTheFirstServerThatReturnsIsFoundWithinHalfALease(t *testing.T) {
	for _, others := range []condition{paused, unreachable, leaderless} {
		repeat(t, 30, 16, 5, func(c *cluster) {
			c.start()
			c.set(others, c.all()...)
			c.set(killed, c.servers[0])
			time.Sleep(lease + rand.N(time.Minute))
			c.set(well, c.servers[0])
			late := c.untilAt(c.servers[0])
			c.want(late <= lease/2+200*time.Millisecond, "in condition %d it took %v", others, late)
		})
	}
}

// All doors take the waiting dials in the same instant.
func TestTheEndOfAPartitionCostsOneHandshake(t *testing.T) {
	repeat(t, 20, 16, 5, func(c *cluster) {
		c.acquire()
		c.set(killed, c.all()...)
		time.Sleep(time.Second)
		c.set(unreachable, c.all()...)
		time.Sleep(time.Minute + rand.N(time.Minute))
		c.count()
		c.set(well, c.all()...)
		_, handshakes := c.count()
		c.want(handshakes == 1 && c.door() != "", "%d handshakes", handshakes)
	})
}

func TestACrowdWithNoStandbysSpreadsItsDials(t *testing.T) {
	const clients, over = 100, 2 * time.Second
	late := 0
	repeat(t, clients, 3, 1, func(c *cluster) {
		c.spread = 21 * time.Second // 10,500 clients
		c.acquire()
		c.set(killed, c.door())
		took := c.append()
		if c.want(took <= over+100*time.Millisecond, "the move took %v", took); took > over/2 {
			late++
		}
	})
	if late < clients/4 || late > clients*3/4 {
		t.Fatalf("%d of %d clients moved in the second half", late, clients)
	}
}

func TestOnlyAStrangerThatStaysEndsTheClient(t *testing.T) {
	for _, stays := range []bool{true, false} {
		repeat(t, 5, 3, 1, func(c *cluster) {
			c.connect()
			c.set(foreign, c.servers...)
			c.set(killed, c.gateways...)
			if !stays {
				time.Sleep(time.Second)
				c.set(paused, c.servers...)
				time.Sleep(9 * time.Second)
				c.set(well, c.servers...)
			}
			c.until(func() bool { return c.client.Door() != "" || c.client.Core.Err() != nil })
			err := c.client.Core.Err()
			c.want((pb.CodeOf(err) == pb.Code_CODE_WRONG_CLUSTER) == stays, "got %v", err)
		})
	}
}

func TestAnOutageLeavesNoBackoffForTheNextFailure(t *testing.T) {
	repeat(t, 20, 2, 1, func(c *cluster) {
		c.acquire()
		c.set(paused, c.all()...)
		time.Sleep(2 * lease)
		c.set(well, c.all()...)
		c.until(c.held.Held)
		c.set(killed, c.all()...)
		c.set(well, c.all()...)
		took := c.append()
		c.want(took <= 2100*time.Millisecond, "reconnecting took %v", took)
	})
}
