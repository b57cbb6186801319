package driver

import (
	"math/rand/v2"
	"testing"
	"time"
)

var faults = map[string]func(*door){
	"killed":      func(d *door) { d.condition = killed },
	"unreachable": func(d *door) { d.condition = unreachable },
	"paused":      func(d *door) { d.condition = paused },
	"cut off":     func(d *door) { d.condition, d.since = cutOff, time.Now() },
	"slow":        func(d *door) { d.lag = 600 * time.Millisecond },
}

func heal(d *door) { d.condition, d.lag = well, 0 }

func TestAFailedDoorIsLeftWithinHalfASecondWithNoHandshakeAndReturnedTo(t *testing.T) {
	for name, fault := range faults {
		repeat(t, 10, 3, 1, func(c *cluster) {
			c.spread = 20 * time.Second
			home := c.start()
			for range 3 {
				c.change(fault, home)
				took := c.append()
				dials, _ := c.count()
				c.want(took <= 500*time.Millisecond && dials == 0 && c.door() != home, "%s: an append took %v and %d dials", name, took, dials)
				time.Sleep(rand.N(20 * time.Second))
				c.change(heal, home)
				time.Sleep(2 * time.Minute)
				c.want(c.door() == home, "%s: the client has not returned", name)
				c.count()
			}
		})
	}
}

func TestAShortStallMovesNobody(t *testing.T) {
	repeat(t, 10, 3, 1, func(c *cluster) {
		home := c.start()
		c.set(paused, home)
		time.AfterFunc(400*time.Millisecond, func() { c.set(well, home) })
		c.append()
		dials, _ := c.count()
		c.want(c.door() == home && dials == 0, "the client is at %s after %d dials", c.door(), dials)
	})
}

// The standby's door is the first to recover, as it is for half of a fleet.
func TestAnOutageOfAllDoorsMovesNobody(t *testing.T) {
	for _, outage := range []condition{paused, cutOff, leaderless} {
		repeat(t, 50, 2, 1, func(c *cluster) {
			home, lasts := c.start(), rand.N(5*time.Second)
			c.set(outage, c.all()...)
			time.AfterFunc(lasts, func() {
				c.set(well, without(c.all(), home)...)
				time.Sleep(80 * time.Millisecond)
				c.set(well, home)
			})
			c.append()
			c.want(c.door() == home, "the client moved after %v in condition %d", lasts, outage)
		})
	}
}

func TestADoorThatSlowsLittleByLittleIsLeftUnlessAllDo(t *testing.T) {
	for _, all := range []bool{false, true} {
		repeat(t, 5, 3, 1, func(c *cluster) {
			home := c.start()
			slowed := []string{home}
			if all {
				slowed = c.all()
			}
			for lag := 10 * time.Millisecond; lag < time.Second && c.door() == home; lag += 10 * time.Millisecond {
				c.change(func(d *door) { d.lag = lag }, slowed...)
				c.append()
			}
			dials, _ := c.count()
			c.want((c.door() == home) == all && dials == 0, "with %v slow, the client is at %s after %d dials", slowed, c.door(), dials)
		})
	}
}

func TestADoorThatStaysBadIsNotReturnedToNorKeptAsTheStandby(t *testing.T) {
	for name, fault := range faults {
		repeat(t, 5, 3, 1, func(c *cluster) {
			c.change(fault, c.start())
			c.append()
			for range 300 {
				time.Sleep(time.Second)
				took := c.append()
				c.want(took == 0, "%s: an append took %v", name, took)
			}
			_, handshakes := c.count()
			c.want(handshakes <= 20, "%s: %d handshakes in five minutes", name, handshakes)
		})
	}
}

func TestTwoBadDoorsDoNotKeepAClientFromAThird(t *testing.T) {
	for is, within := range map[condition]time.Duration{killed: time.Second / 10, foreign: time.Second / 10, paused: time.Second, leaderless: time.Second, stuck: 15 * time.Second} {
		repeat(t, 10, 3, 1, func(c *cluster) {
			c.set(is, c.start(), c.client.doors.standby.Addr)
			took := c.append()
			c.want(took <= within, "in condition %d an append took %v", is, took)
		})
	}
}

func TestAClientWithOneDoorReplacesAConnectionThatHasBroken(t *testing.T) {
	repeat(t, 5, 0, 1, func(c *cluster) {
		c.start()
		c.want(c.client.doors.standby == nil, "it has two connections to one door")
		c.set(killed, c.servers...)
		time.AfterFunc(10*time.Millisecond, func() { c.set(well, c.servers...) })
		took := c.append()
		c.want(took <= 300*time.Millisecond, "an append took %v", took)
	})
}

func TestAClientThatWaitsItsTurnToReturnStillHasAStandby(t *testing.T) {
	repeat(t, 20, 3, 1, func(c *cluster) {
		c.spread = 40 * time.Second
		home := c.start()
		c.set(killed, home)
		time.Sleep(time.Second)
		c.set(well, home)
		time.Sleep(15 * time.Second)
		c.set(paused, c.door())
		took := c.append()
		c.want(took <= 500*time.Millisecond, "an append took %v", took)
	})
}

func TestAClientKeepsItsStandbyAtAServerIfTheGatewaysHaveNoRoom(t *testing.T) {
	for says, most := range map[bool]int{true: 1, false: 2} {
		repeat(t, 3, 4, 3, func(c *cluster) {
			c.change(func(d *door) { d.full, d.saysFull = true, says }, c.gateways...)
			c.acquire()
			time.Sleep(5 * time.Minute)
			c.set(paused, c.door())
			took := c.append()
			dials, _ := c.count()
			c.want(took <= 500*time.Millisecond && dials <= most, "an append took %v, after %d dials", took, dials)
		})
	}
}
