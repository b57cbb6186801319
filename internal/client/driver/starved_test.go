package driver

import (
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/client/holder"
)

// eagerConn counts the writes that waited for no other goroutine.
type eagerConn struct {
	net.Conn
	atOnce *atomic.Int32
}

func (c eagerConn) WriteNow(p []byte) int {
	c.atOnce.Add(1)
	n, _ := c.Write(p)
	return n
}

func TestAClientThatWakesLateWritesItsRenewalAtOnceThoughItAlsoProbes(t *testing.T) {
	repeat(t, 1, 0, 1, func(c *cluster) {
		var atOnce atomic.Int32
		c.config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := c.dial(ctx, addr)
			return eagerConn{conn, &atOnce}, err
		}
		c.set(paused, c.start())
		d := c.client
		session := c.session()
		c.until(func() bool { return session.LastRenewal() == 1 })
		d.Mu.Lock()
		d.alarm.Stop()
		d.watchAlarm.Stop()
		d.Mu.Unlock()
		time.Sleep(lease / 2)

		before := atOnce.Load()
		d.wake(&d.alarm)
		c.until(func() bool { return session.LastRenewal() == 2 })
		c.want(atOnce.Load() > before, "the renewal was left to another goroutine")
	})
}

func TestAStallThatHasPassedDoesNotDelayTheNextFailover(t *testing.T) {
	repeat(t, 3, 3, 1, func(c *cluster) {
		c.spread = 20 * time.Second
		c.startWithDatagrams()
		c.set(paused, c.all()...)
		time.AfterFunc(time.Second, func() { c.set(well, c.all()...) })
		c.append()
		c.stream(200*time.Millisecond, 2*time.Second)
		c.set(paused, c.client.paths.link.Addr)
		took := c.append()
		c.want(took <= 500*time.Millisecond, "an append took %v", took)
	})
}

func TestABusyClientOfAnOverloadedCrowdLeavesASilentDoor(t *testing.T) {
	repeat(t, 5, 3, 1, func(c *cluster) {
		c.spread = time.Hour // so that it has no standby
		c.startWithDatagrams()
		session := c.session()
		large := func() time.Duration {
			c.client.Lock()
			for range 4 {
				c.want(c.held.Append(0, nil, [][]byte{make([]byte, 4<<10)}) == nil, "it cannot append")
			}
			c.client.Unlock()
			return c.until(func() bool { return !c.held.Pending() })
		}
		time.Sleep(time.Minute)
		// A renewal in the slow spell would have a probe answered after the door has paused.
		var last uint64
		c.until(func() bool { last = cmp.Or(last, session.LastRenewal()); return session.LastRenewal() > last })
		c.change(func(d *door) { d.lag = 260 * time.Millisecond }, c.all()...)
		large()
		c.change(heal, c.all()...)
		c.set(paused, c.door())
		took := large()
		c.want(took <= 2*time.Second, "its appends took %v", took)
	})
}

func (c *cluster) session() *holder.Session {
	c.client.Mu.Lock()
	defer c.client.Mu.Unlock()
	return c.client.Core.Sessions()[0]
}
