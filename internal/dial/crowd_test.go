package dial

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// alone forgets what other tests' clients, with their own clocks, learned about the doors.
func alone(t *testing.T) {
	knownDoors.Clear()
	t.Cleanup(knownDoors.Clear)
}

func (c *fakeCluster) takeDials() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	dials := c.dials
	c.dials = 0
	return dials
}

func TestACrowdSendsOneClientToEachSwampedDoor(t *testing.T) {
	alone(t)
	synctest.Test(t, func(t *testing.T) {
		c, f, from := connect(t, false)
		for addr := range c.doors {
			c.set(addr, paused)
		}
		c.takeDials()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var crowd sync.WaitGroup
		for range 40 {
			crowd.Go(func() { _, _ = f.Another(ctx, from, Silent) })
		}
		time.Sleep(4900 * time.Millisecond)
		if dials := c.takeDials(); dials == 0 || dials > len(c.doors) {
			t.Errorf("40 clients made %d handshakes with %d doors", dials, len(c.doors))
		}
		crowd.Wait()
	})
}

func TestAGateOpensWiderWithEachWelcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 10 * time.Millisecond
		var g gate
		var crowd sync.WaitGroup
		var passed atomic.Int32
		for range 1000 {
			crowd.Go(func() {
				_, _ = g.pass(t.Context(), func() (*Conn, error) {
					passed.Add(1)
					time.Sleep(roundTrip)
					return new(Conn), nil
				})
			})
		}
		time.Sleep(roundTrip / 2)
		for _, want := range []int32{1, 3, 7, 15, 31, 63, 127, 255, 511, 1000} {
			if got := passed.Load(); got != want {
				t.Errorf("%d clients have passed, not %d", got, want)
			}
			time.Sleep(roundTrip)
		}
		crowd.Wait()
	})
}

func TestADoorThatAnswersOthersIsBorneWithForAWhile(t *testing.T) {
	for worksFor, want := range map[time.Duration]time.Duration{time.Second: time.Second + pulseLasts, time.Minute: busyPatience} {
		alone(t)
		synctest.Test(t, func(t *testing.T) {
			_, f, at := connect(t, false)
			d := f.doorAt(at)
			var others sync.WaitGroup
			others.Go(func() {
				for began := time.Now(); time.Since(began) <= worksFor; time.Sleep(50 * time.Millisecond) {
					d.beat(f.config.Clock.Now())
				}
			})
			synctest.Wait()
			if took := move(t, f, &at, Silent); took < want || took > want+100*time.Millisecond {
				t.Errorf("the move took %v, and should have waited %v", took, want)
			}
			others.Wait()
		})
	}
}

func TestAFalseAlarmCountsAsAFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, f, at := connect(t, false)
		for addr := range c.doors {
			c.set(addr, paused)
		}
		for range 2 {
			ctx, recovered := context.WithTimeout(t.Context(), 200*time.Millisecond)
			_, _ = f.Another(ctx, at, Silent)
			recovered()
		}
		c.takeDials()
		ctx, cancel := context.WithTimeout(t.Context(), firstStay-time.Millisecond)
		defer cancel()
		if _, _ = f.Another(ctx, at, Silent); c.takeDials() > 0 {
			t.Error("the third search began at once")
		}
	})
}

func TestClientsDoNotTradeSwampedDoors(t *testing.T) {
	alone(t)
	synctest.Test(t, func(t *testing.T) {
		c, f, _ := connect(t, false)
		c.takeDials()
		gateways := []string{"g1:1", "g2:1", "g3:1"}
		for _, addr := range gateways {
			c.set(addr, paused)
		}
		var crowd sync.WaitGroup
		for _, from := range gateways {
			crowd.Go(func() {
				if conn, err := f.Another(t.Context(), from, Silent); err != nil || conn.Addr != "s:1" {
					t.Errorf("the client at %s found %v, %v", from, conn, err)
				} else {
					conn.Close()
				}
			})
		}
		time.Sleep(2 * firstGap)
		if dials := c.takeDials(); dials > 0 {
			t.Errorf("there were %d handshakes with doors that others were leaving", dials)
		}
		crowd.Wait()
	})
}
