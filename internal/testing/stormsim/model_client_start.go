package stormsim

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
)

// A model of dial.Finder.First, in dial/first.go and ask.go, with their constants. Those files block, so this is the one
// place where the simulation repeats a whole algorithm. It leaves out the poll for the cluster's id and the timing of far doors.
const (
	firstGap, askGap         = 200 * time.Millisecond, 500 * time.Millisecond
	mostAnswers              = 3
	silentAfter, longestAsk  = 5 * time.Second, 20 * time.Second
	leastPause, longestPause = 100 * time.Millisecond, time.Minute
	// A worker whose client has given up makes another after this long.
	startAgainAfter = 150 * time.Millisecond
)

// beginDialing gives a warm client the gateways, and any other the servers.
func (c *goClient) beginDialing() {
	given := c.serverAddrs
	c.startedAt, c.crowded = c.now, false
	if c.warm && len(c.gatewayAddrs) > 0 {
		given = c.gatewayAddrs
	}
	// With a Dialer of its own, a Finder looks up no names.
	c.finder = dial.NewFinder(dial.Config{Addrs: given, Clock: &c.loop, Rand: c.random,
		Access: dial.Access{Dialer: func(context.Context, string) (net.Conn, error) { return nil, errAbsent }}})
	connect := func() { c.race(c.moveToBest) }
	if c.warm {
		connect()
		return
	}
	q := &asking{goClient: c, addrs: slices.Clone(given), enough: min(len(given)/2+1, mostAnswers), limit: silentAfter, done: connect}
	c.random.Shuffle(len(given), func(i, j int) { q.addrs[i], q.addrs[j] = q.addrs[j], q.addrs[i] })
	q.round()
}

func (c *goClient) afterPause(next func()) {
	c.after(leastPause+time.Duration(c.random.Int64N(int64(min(max(c.now-c.startedAt, leastPause), longestPause)))), next)
}

func (c *goClient) ranked() []string {
	servers, others := c.finder.Known()
	return append(others, servers...)
}

func (c *goClient) moveToBest(conn *dial.Conn) {
	if c.finder.Adopt(conn); c.ranked()[0] == conn.Addr {
		c.start(conn)
		return
	}
	c.HangUp(conn)
	c.race(c.start)
}

func (c *goClient) race(won func(*dial.Conn)) {
	addrs, started, failed, crowded, backoff := c.ranked(), 0, 0, false, firstGap
	due := &timer{plan: c.after}
	connected := func() bool {
		backoff = min(3*backoff, dialTimeout)
		due.Reset(backoff)
		return true
	}
	due.fire = func() {
		if started == len(addrs) {
			return
		}
		passedOver := addrs[:started]
		started++
		due.Reset(firstGap)
		c.open(addrs[started-1], forUse, dialTimeout, connected, func(conn *dial.Conn, err error) {
			switch crowded = crowded || errors.Is(err, errCrowded) || c.crowded && errors.Is(err, errSilent); {
			case conn != nil:
				started = len(addrs)
				c.CancelDials()
				for _, addr := range passedOver {
					c.finder.Eject(&dial.Conn{Addr: addr}, dial.Ended)
				}
				won(conn)
			case errors.Is(err, errCancelled):
			case failed+1 < len(addrs):
				failed++
				due.fire()
			case crowded:
				c.crowded = true
				c.afterPause(func() { c.race(won) })
			default:
				c.after(startAgainAfter, c.beginDialing)
			}
		})
	}
	due.fire()
}

// asking is the question of which certificates are revoked.
type asking struct {
	*goClient
	addrs            []string // that have not answered
	enough, answered int
	limit            time.Duration
	done             func()
}

func (q *asking) round() {
	var failures []error
	unasked, running, spares := slices.Clone(q.addrs), 0, 0
	gap := &timer{plan: q.after}
	var next func()
	ask := func(addr string) {
		q.open(addr, forRevocations, q.limit, func() bool { return true }, func(conn *dial.Conn, err error) {
			if running--; errors.Is(err, errCancelled) {
				return
			} else if err != nil {
				failures = append(failures, err)
			} else {
				q.HangUp(conn)
				q.answered, q.addrs = q.answered+1, slices.DeleteFunc(q.addrs, func(other string) bool { return other == addr })
			}
			next()
		})
	}
	over := false
	next = func() {
		if over {
			return
		} else if over = q.answered >= q.enough || running+len(unasked) == 0; over {
			q.CancelDials()
			q.judge(failures)
			return
		}
		for ; len(unasked) > 0 && q.answered+running < q.enough+spares; unasked, running = unasked[1:], running+1 {
			ask(unasked[0])
		}
		gap.Reset(askGap)
	}
	gap.fire = func() {
		spares++
		next()
	}
	next()
}

// judge follows a round.
func (q *asking) judge(failures []error) {
	crowded, lasted := slices.Contains(failures, errCrowded), q.now-q.startedAt
	silent := len(slices.DeleteFunc(failures, func(err error) bool { return !errors.Is(err, errSilent) }))
	switch q.crowded = q.crowded || crowded; {
	case q.answered >= q.enough, !crowded && q.answered > 0 && silent == 0:
		q.done()
	case !crowded && q.answered+silent == 0, !q.crowded && lasted >= longestAsk:
		q.after(startAgainAfter, q.beginDialing)
	default:
		q.limit = min(2*q.limit, longestAsk)
		q.afterPause(q.round)
	}
}
