package dial

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const vigilLease = 10 * time.Second

func TestAVigilFindsTheFirstServerThatReturnsWithinHalfALease(t *testing.T) {
	for range 100 {
		synctest.Test(t, func(t *testing.T) {
			c := newLargeCluster()
			c.silent = slices.Concat(c.gateways, c.servers[1:])
			outage := rand.N(5 * time.Minute)
			back := time.Now().Add(outage)
			c.finder.config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
				if addr == c.servers[0] && time.Now().Before(back) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return c.dial(ctx, addr)
			}
			c.finder.gate.hold(c.finder.config.Clock.Now(), time.Hour)
			conn := c.finder.Vigil(t.Context(), c.at, Silent, vigilLease)
			defer conn.Close()
			if late := time.Since(back); late > vigilLease/2+grace {
				t.Fatalf("after an outage of %v the client took %v to find %s", outage, late, conn.Addr)
			}
		})
	}
}

func TestAVigilAddsFewHandshakes(t *testing.T) {
	const lasts = 5 * time.Minute
	for b, why := range map[behaviour]Reason{paused: Silent, leaderless: CutOff} {
		synctest.Test(t, func(t *testing.T) {
			c, f, from := connect(t, false)
			for addr := range c.doors {
				c.set(addr, b)
			}
			c.takeDials()
			ctx, cancel := context.WithTimeout(t.Context(), lasts)
			defer cancel()
			var found atomic.Bool
			go func() { found.Store(f.Vigil(ctx, from, why, vigilLease) != nil) }()
			_, _ = f.Another(ctx, from, why)
			if dials := c.takeDials(); found.Load() || dials > int(lasts/outageGap)*5/4 {
				t.Errorf("%s: %d handshakes in %v", why, dials, lasts)
			} else {
				t.Log(why, dials)
			}
		})
	}
}
