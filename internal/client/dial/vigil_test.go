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

// The doors' queues of connections were full, and all of them take the waiting dials in the same instant.
func TestAVigilShakesHandsOnceWhenAnOutageEnds(t *testing.T) {
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			c, back := newLargeCluster(), make(chan struct{})
			time.AfterFunc(time.Minute+rand.N(time.Minute), func() { close(back) })
			var shakes atomic.Int32
			c.finder.config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
				if !slices.Contains(c.servers, addr) {
					return nil, net.ErrClosed
				}
				select {
				case <-back:
					conn, err := c.dial(ctx, addr)
					return &greeted{Conn: conn, shakes: &shakes}, err
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			c.finder.Vigil(t.Context(), c.at, Silent, vigilLease).Close()
			if synctest.Wait(); shakes.Load() != 1 {
				t.Fatalf("%d handshakes", shakes.Load())
			}
		})
	}
}

func TestASearchDoesNotSpeedUpAsItsAttemptsTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLargeCluster()
		c.unreachable = slices.Concat(c.gateways, c.servers)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		if _, _ = c.finder.Another(ctx, c.at, Silent); c.dials > 500 {
			t.Fatalf("%d dials in 5 minutes", c.dials)
		}
	})
}

// greeted counts the connections on which something is sent.
type greeted struct {
	net.Conn
	shakes *atomic.Int32
	sent   atomic.Bool
}

func (g *greeted) Write(b []byte) (int, error) {
	if !g.sent.Swap(true) {
		g.shakes.Add(1)
	}
	return g.Conn.Write(b)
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
