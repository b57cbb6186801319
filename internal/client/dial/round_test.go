package dial

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// largeCluster has 16 gateways and five servers, and one client that shares nothing with any other.
type largeCluster struct {
	gateways, servers []string
	finder            *Finder
	at                string

	mu                  sync.Mutex
	dead                []string
	unreachable, silent []string
	dials               int
}

func newLargeCluster() *largeCluster {
	c := &largeCluster{}
	for i := range 16 {
		c.gateways = append(c.gateways, fmt.Sprintf("g%d:1", i))
	}
	for i := range 5 {
		c.servers = append(c.servers, fmt.Sprintf("s%d:1", i))
	}
	c.finder, c.at = NewFinder(Config{Addrs: c.servers, Access: Access{Dialer: c.dial}, Clock: clock.System{}}), c.gateways[0]
	c.finder.Learn(c.welcome(c.at))
	return c
}

func (c *largeCluster) welcome(self string) *pb.Welcome {
	doors := slices.DeleteFunc(slices.Clone(c.gateways), func(addr string) bool { return slices.Contains(c.dead, addr) })
	if len(doors) == 0 {
		doors = c.servers
	}
	return &pb.Welcome{Cluster: "c", Self: self, Doors: doors, Servers: c.servers}
}

func (c *largeCluster) dial(ctx context.Context, addr string) (net.Conn, error) {
	c.mu.Lock()
	c.dials++
	c.mu.Unlock()
	switch {
	case slices.Contains(c.dead, addr):
		return nil, errors.New("connection refused")
	case slices.Contains(c.unreachable, addr):
		<-ctx.Done()
		return nil, ctx.Err()
	}
	near, far := net.Pipe()
	if !slices.Contains(c.silent, addr) {
		out := wire.NewOutbox(far, 1<<20)
		out.SendMessage(wire.TypeWelcome, c.welcome(addr))
		out.Send(wire.TypeProbed, wire.Probed{HasLeader: true}.AppendTo)
	}
	go io.Copy(io.Discard, far) //nolint:errcheck // it ends when the client hangs up
	return near, nil
}

// settle moves the client as the Go client would, for some time.
func (c *largeCluster) settle(t *testing.T, lasts time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	for ctx.Err() == nil {
		why := Dead
		if !slices.Contains(c.dead, c.at) {
			why = c.finder.Learn(c.welcome(c.at))
		}
		if why == "" {
			<-ctx.Done()
		} else if conn, err := c.finder.Another(ctx, c.at, why); err == nil {
			c.at = conn.Addr
			c.finder.Adopt(conn)
			conn.Close()
		}
	}
}

func TestLosingMostGatewaysAndThenAllCostsAClientFiveDials(t *testing.T) {
	for range 200 {
		synctest.Test(t, func(t *testing.T) {
			c := newLargeCluster()
			for _, stage := range []struct {
				dead  int
				lasts time.Duration
			}{{12, 35 * time.Second}, {16, 5 * time.Second}, {0, 5 * time.Second}} {
				c.dead = c.gateways[:stage.dead]
				c.settle(t, stage.lasts)
				if slices.Contains(c.dead, c.at) {
					t.Fatalf("the client is still at %s, which is dead", c.at)
				}
			}
			if c.dials > 5 || !slices.Contains(c.gateways, c.at) {
				t.Fatalf("the client is at %s after %d dials", c.at, c.dials)
			}
		})
	}
}

func TestAThirdOfTheDoorsCutOffDelayNoClientLong(t *testing.T) {
	for range 200 {
		for _, connects := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				c := newLargeCluster()
				if lost := slices.Concat(c.gateways[:6], c.servers[:1]); connects {
					c.silent = lost
				} else {
					c.unreachable = lost
				}
				if took := move(t, c.finder, &c.at, Silent); took > 1050*time.Millisecond || c.dials > 3 {
					t.Fatalf("the move took %v and %d dials", took, c.dials)
				}
			})
		}
	}
}

func TestASwampedClusterGetsFewHandshakesFromAClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLargeCluster()
		c.silent = slices.Concat(c.gateways, c.servers)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := c.finder.Another(ctx, c.at, Dead); err == nil || c.dials > 4 {
			t.Fatalf("got %v after %d handshakes", err, c.dials)
		}
	})
}
