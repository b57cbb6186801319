package driver

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// lapse returns for how long a session is left without a confirmation beyond its hold, in the next minute.
func (c *cluster) lapse() (longest time.Duration) {
	var lapsed time.Duration
	for range 600 {
		time.Sleep(100 * time.Millisecond)
		c.client.Lock()
		if lapsed += 100 * time.Millisecond; c.client.Core.Sessions()[0].Remaining() > 0 {
			lapsed = 0
		}
		c.client.Unlock()
		longest = max(longest, lapsed)
	}
	return longest
}

// A crowd renews by datagram, and an idle worker has nothing else to notice a fault by.
func TestAnIdleWorkerInACrowdKeepsItsLeaseWhenDatagramsStopCounting(t *testing.T) {
	block := func(p *ports) { p.blocked.Store(true) }
	bar := func(p *ports) {
		p.Learn(datagram.NewSecretOf(1), true)
		p.barred.Store(true)
	}
	for name, f := range map[string]struct {
		door  condition
		after time.Duration
		then  func(*ports)
	}{
		"UDP is blocked":                              {well, 0, block},
		"its door dies, and UDP is blocked":           {killed, 0, block},
		"its door dies, and later UDP is blocked":     {killed, 5 * time.Second, block},
		"its door is paused, and UDP is blocked":      {paused, 0, block},
		"its door dies, and a node is revoked":        {killed, 5 * time.Second, bar},
		"its door is paused, and a node is revoked":   {paused, time.Second, bar},
		"its door is cut off, and UDP is blocked":     {cutOff, 0, block},
		"its door is unreachable, and UDP is blocked": {unreachable, 0, block},
		"its door is revoked, and goes on running":    {cutOff, time.Second, bar},
	} {
		for _, spread := range []time.Duration{2 * time.Second, 20 * time.Second} {
			t.Run(fmt.Sprint(name, " with a spread of ", spread), func(t *testing.T) {
				var lapses []time.Duration
				repeat(t, 40, 3, 3, func(c *cluster) {
					c.spread = spread
					p := c.startWithDatagrams()
					time.Sleep(2*lease + rand.N(lease))
					c.set(f.door, c.door())
					time.Sleep(f.after)
					f.then(p)
					if lapse := c.lapse(); lapse > 0 {
						lapses = append(lapses, lapse)
					}
				})
				if len(lapses) > 0 {
					t.Errorf("%d sessions were suspended, for %v", len(lapses), lapses)
				}
			})
		}
	}
}

// Only answers wear down a client's patience, so that must not be what ends its wait.
func TestAPatientWorkerInACrowdDialsWhenItsDoorDiesAndUDPIsBlocked(t *testing.T) {
	repeat(t, 40, 3, 3, func(c *cluster) {
		c.spread = 2 * time.Second
		p := c.startWithDatagrams()
		time.Sleep(2*lease + rand.N(lease))
		c.client.Lock()
		c.client.Core.Doors().LateTimer(time.Second / 2)
		c.client.Unlock()
		p.blocked.Store(true)
		c.set([]condition{killed, paused}[rand.N(2)], c.door())
		lapse := c.lapse()
		c.want(lapse < lease/5, "it was suspended for %v, and the service would have ended its session", lapse)
	})
}

func TestACrowdKeepsItsLeasesIfACertificateIsRevokedWhileAllGatewaysAreCutOff(t *testing.T) {
	repeat(t, 40, 3, 3, func(c *cluster) {
		c.spread = 20 * time.Second
		p := c.startWithDatagrams()
		time.Sleep(2*lease + rand.N(lease))
		c.set(cutOff, c.gateways...)
		p.Learn(datagram.NewSecretOf(1), true)
		p.barred.Store(true)
		lapse := c.lapse()
		c.want(lapse == 0, "it was suspended for %v", lapse)
	})
}

func TestACrowdWithoutUDPLeavesADoorThatAnswersOnlyProbesInTime(t *testing.T) {
	repeat(t, 20, 3, 3, func(c *cluster) {
		c.spread = 20 * time.Second
		p := c.startWithDatagrams()
		time.Sleep(2*lease + rand.N(lease))
		c.set(stuck, c.door())
		p.blocked.Store(true)
		lapse := c.lapse()
		c.want(lapse == 0, "it was suspended for %v", lapse)
	})
}

// lapseAmongStuckGateways returns the longest of a worker whose gateways all answer only probes. Its UDP is blocked just then, or else
// it has never had any, and so keeps a standby.
func lapseAmongStuckGateways(t *testing.T, spread time.Duration, hadUDP bool) (longest time.Duration) {
	repeat(t, 20, 3, 3, func(c *cluster) {
		p := new(ports)
		if c.spread = spread; hadUDP {
			p = c.startWithDatagrams()
		} else {
			c.acquire()
		}
		time.Sleep(2*lease + rand.N(lease))
		c.set(stuck, c.gateways...)
		p.blocked.Store(true)
		longest = max(longest, c.lapse())
	})
	return longest
}

func TestAWorkerWithoutUDPGoesToAServerIfGatewaysAnswerOnlyProbes(t *testing.T) {
	for _, hadUDP := range []bool{true, false} {
		if lapse := lapseAmongStuckGateways(t, 0, hadUDP); lapse > lease/4 {
			t.Errorf("it was suspended for %v; it had UDP: %v", lapse, hadUDP)
		}
	}
}

// A crowd's handshakes could overload the servers.
func TestKnownBugACrowdWithoutUDPStaysAmongGatewaysThatAnswerOnlyProbes(t *testing.T) {
	knownbug.Expect(t, lapseAmongStuckGateways(t, 20*time.Second, false) > lease/4, "a worker goes from gateway to gateway until its session has ended")
}

// Chance can take every try, so this counts. Over half of the sessions ended before a worker hurried, and about one in 500 does.
func TestAWorkerKeepsItsLeaseBesideStuckGatewaysThoughDatagramsAreLost(t *testing.T) {
	for _, spread := range []time.Duration{0, 20 * time.Second} {
		ended := 0
		repeat(t, 24, 3, 3, func(c *cluster) {
			c.spread = spread
			p := c.startWithDatagrams()
			time.Sleep(2*lease + rand.N(lease))
			p.copies.Store(true)
			p.loss.Store(30)
			if c.set(stuck, c.gateways...); c.lapse() > lease/5 {
				ended++
			}
		})
		if ended > 3 {
			t.Errorf("with a spread of %v, %d sessions have ended", spread, ended)
		}
	}
}

// Slow answers look like an overload, but no door has said so. Two sessions in three once ended, and about one in 200 does.
func TestACrowdWithSlowAnswersKeepsItsLeasesThoughDatagramsAreLost(t *testing.T) {
	ended := 0
	for run := 0; run < 60; run++ {
		repeat(t, 1, 3, 3, func(c *cluster) {
			c.spread = 20 * time.Second
			p := c.startWithDatagrams()
			c.change(func(d *door) { d.lag = time.Second / 2 }, c.all()...)
			time.Sleep(2*lease + rand.N(lease))
			p.copies.Store(true)
			p.loss.Store(30)
			c.set(stuck, c.door())
			if c.lapse() > lease/4 {
				ended++
			}
		})
	}
	if ended > 6 {
		t.Errorf("%d sessions have ended", ended)
	}
}
