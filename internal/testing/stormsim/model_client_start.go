package stormsim

import (
	"context"
	"net"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/net/bulletin"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A model of the goroutines of dial.Finder.First, around the real Inquiry and Race. It leaves out the timing of far doors.

const (
	cluster = "storm"
	// A worker whose client has given up makes another after this long.
	startAgainAfter = 150 * time.Millisecond
)

// beginDialing gives a warm client the gateways, and any other the servers.
func (c *goClient) beginDialing() {
	given := c.serverAddrs
	if (c.warm || c.config.Uplink > 0) && len(c.gatewayAddrs) > 0 {
		given = c.gatewayAddrs
	}
	// With a Dialer of its own, a Finder looks up no names.
	c.finder = dial.NewFinder(dial.Config{Addrs: given, NoDiscovery: c.config.Uplink > 0, Cluster: cluster, Clock: &c.loop, Rand: c.random,
		Access: dial.Access{Dialer: func(context.Context, string) (net.Conn, error) { return nil, errAbsent }}})
	q := c.finder.NewInquiry()
	connect := func() {
		c.race(q, func(conn *dial.Conn) {
			if c.finder.Adopt(conn); c.finder.IsBest(conn) {
				c.start(conn)
				return
			}
			c.HangUp(conn)
			c.race(q, c.start)
		})
	}
	if c.warm {
		connect()
		return
	}
	c.follow(q.Next, func() { c.finder.Inquired(q); connect() }, func(addr string, tell func(func())) {
		c.open(addr, forBulletin, func() bool { return true }, nil, func(conn *dial.Conn, err error) {
			var b *bulletin.Bulletin
			if conn != nil {
				b = &bulletin.Bulletin{Welcome: conn.Welcome(), Current: conn.Welcome().GetSpared() != "", Crowd: c.socketOf(conn).crowd,
					Signer: addr + security.HolderName(cluster, 0)}
				c.HangUp(conn)
			}
			tell(func() { q.Ended(addr, b, err) })
		})
	})
}

func (c *goClient) race(q *dial.Inquiry, then func(*dial.Conn)) {
	var won *dial.Conn
	r := c.finder.NewRace(q)
	next := func(now clock.Instant) dial.Move {
		if won != nil {
			return dial.Move{Over: true}
		}
		return r.Next(now)
	}
	c.follow(next, func() { c.finder.Won(r, won); then(won) }, func(addr string, tell func(func())) {
		note := func(p dial.Progress) { tell(func() { r.Note(p, c.Now()) }) }
		c.open(addr, forUse, func() bool { note(dial.Connected); return true }, note, func(conn *dial.Conn, err error) {
			tell(func() {
				if won = conn; err != nil {
					r.Failed(addr, err, c.Now())
				}
			})
		})
	})
}

// follow makes a stage's moves, and calls then if it succeeds.
func (c *goClient) follow(next func(clock.Instant) dial.Move, then func(), open func(addr string, tell func(func()))) {
	due, over := &timer{plan: c.after}, false
	tell := func(take func()) {
		if !over {
			take()
			due.fire()
		}
	}
	due.fire = func() {
		move := next(c.Now())
		for ; move.Dial != ""; move = next(c.Now()) {
			open(move.Dial, tell)
		}
		if over = move.Over; !over {
			due.Reset(move.Wait)
			return
		}
		due.Stop()
		if c.CancelDials(); move.Err != nil {
			c.after(startAgainAfter, c.beginDialing)
		} else {
			then()
		}
	}
	due.fire()
}
