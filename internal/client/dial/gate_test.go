package dial

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func (c *fakeCluster) takeDials() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	dials := c.dials
	c.dials = 0
	return dials
}

func TestAFalseAlarmCountsAsAFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, f, at := connect(t, false)
		for addr := range c.doors {
			c.set(addr, paused)
		}
		c.takeDials()
		// Each search ends as the old door answers after all, and the next begins at once.
		for range 300 {
			ctx, recovered := context.WithTimeout(t.Context(), 200*time.Millisecond)
			_, _ = f.Another(ctx, at, Silent)
			recovered()
		}
		if dials := c.takeDials(); dials > 11 {
			t.Errorf("%d handshakes in a minute", dials)
		}
	})
}

func TestAClientThatKeepsFleeingStaysLongerEachTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, f, at := connect(t, false)
		const jitter = 100 * time.Millisecond
		want := func(why Reason, stay time.Duration) {
			t.Helper()
			if took := move(t, f, &at, why); took < stay*3/4 || took > stay+jitter {
				t.Fatalf("%s: the move took %v, and should have waited %v", why, took, stay)
			}
		}
		for _, ms := range []time.Duration{0, 500, 500, 1000, 1000} {
			want(Silent, ms*time.Millisecond)
		}
		want(Dead, 0)
		time.Sleep(4 * time.Second)
		want(CutOff, 0)
		want(Silent, shortestShut)
	})
}

func TestFailoverIsAsQuickWhenFaultsRepeat(t *testing.T) {
	for range 50 {
		synctest.Test(t, func(t *testing.T) {
			c := newLargeCluster()
			for range 10 {
				c.silent = slices.Concat(c.gateways, c.servers[:1])
				if took := move(t, c.finder, &c.at, Silent); took > 1050*time.Millisecond {
					t.Fatalf("the move took %v", took)
				}
				time.Sleep(5 * time.Second)
			}
		})
	}
}

func TestOnlyAPromptAnswerOpensTheGateEarly(t *testing.T) {
	for took, opens := range map[time.Duration]bool{time.Millisecond: true, 2 * time.Second: false} {
		g, now := gate{gap: longestShut, until: clock.Instant(time.Hour)}, clock.Instant(time.Hour)
		g.pass(now, 0)
		if g.answered(now.Add(took), took, true); g.pass(now.Add(10*time.Second), 0) != opens {
			t.Errorf("after a handshake of %v the gate is wrong", took)
		}
	}
}

func TestClientsLeaveASlowDoorAtThePaceThatItNames(t *testing.T) {
	const clients, spread = 400, 20 * time.Second
	var quarters [4]int
	for range clients {
		synctest.Test(t, func(t *testing.T) {
			c := newLargeCluster()
			w := c.welcome(c.at)
			w.Slow, w.SpreadMs = c.gateways[:8], uint32(spread.Milliseconds())
			why := c.finder.Learn(w)
			quarters[move(t, c.finder, &c.at, why)*4/spread]++
			if why != Slow || c.dials != 1 || !slices.Contains(c.gateways[8:], c.at) {
				t.Fatalf("the client is at %s after %d dials, because %q", c.at, c.dials, why)
			}
		})
	}
	if slices.Min(quarters[:]) < clients/8 {
		t.Fatalf("the moves fell in the quarters of the spread as %v", quarters)
	}
}

func TestAClientStaysAtADoorThatIsNoLongerSlowOrIsItsOnlyAddress(t *testing.T) {
	c := newLargeCluster()
	w := c.welcome(c.at)
	w.Slow = []string{c.at}
	if why := NewFinder(Config{Addrs: []string{"balancer:1"}, NoDiscovery: true, Clock: clock.System{}}).Learn(w); why != "" {
		t.Errorf("behind a balancer: %q", why)
	}
	c.finder.Learn(w)
	if why := c.finder.Learn(c.welcome(c.at)); why != "" {
		t.Errorf("once the door has recovered: %q", why)
	}
}

func TestACrowdThatLosesItsDoorDialsInTurns(t *testing.T) {
	const clients, spread = 200, 2 * time.Second
	late := 0
	for range clients {
		synctest.Test(t, func(t *testing.T) {
			c := newLargeCluster()
			w := c.welcome(c.at)
			w.SpreadMs = 21_000 // 10,500 clients
			c.finder.Learn(w)
			if took := move(t, c.finder, &c.at, Dead); took > spread+100*time.Millisecond {
				t.Fatalf("the move took %v", took)
			} else if took > spread/2 {
				late++
			}
		})
	}
	if late < clients/4 || late > clients*3/4 {
		t.Fatalf("%d of %d clients moved in the second half", late, clients)
	}
}
