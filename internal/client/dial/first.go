package dial

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// First connects to the best door that the cluster has. It waits for doors that are crowded, and its error says what went wrong with each address.
func (f *Finder) First(ctx context.Context) (*Conn, error) {
	q := f.NewInquiry()
	if err := f.config.inquire(ctx, f.config.Clock, q); err != nil {
		return nil, err
	}
	f.Inquired(q)
	c, err := f.race(ctx, q)
	if err == nil && f.config.Cluster == "" {
		c, err = f.identify(ctx, c)
	}
	if err != nil {
		return nil, err
	}
	f.Adopt(c)
	if c, err = f.moveToBest(ctx, q, c); err != nil || !f.timeOthers(ctx, c) {
		return c, err
	}
	return f.moveToBest(ctx, q, c)
}

// NewInquiry begins one at the given addresses.
func (f *Finder) NewInquiry() *Inquiry {
	return NewInquiry(f.config.Addrs, !f.config.NoDiscovery, f.newRand(), f.config.Clock.Now())
}

func (f *Finder) moveToBest(ctx context.Context, q *Inquiry, c *Conn) (*Conn, error) {
	if f.IsBest(c) {
		return c, nil
	}
	// Closing first keeps a fleet that starts together from piling up at the one address it knows.
	c.Close()
	return f.race(ctx, q)
}

type attempt struct {
	addr  string
	conn  *Conn
	err   error
	began clock.Instant
}

// follow makes the moves of a pure stage until it is over. dial must not block. Its goroutine gives tell what the stage must
// hear, which then runs on the caller's. tell returns false if it is too late for that.
func follow(ctx context.Context, clk clock.Clock, next func(clock.Instant) Move, dial func(_ context.Context, addr string, tell func(func()) bool)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	news, due := make(chan func()), wake.NewBell()
	tell := func(take func()) bool {
		select {
		case news <- take:
			return true
		case <-ctx.Done():
			return false
		}
	}
	timer := clk.AfterFunc(dialTimeout, due.Ring)
	defer timer.Stop()
	for {
		switch move := next(clk.Now()); {
		case move.Over:
			return move.Err
		case ctx.Err() != nil:
			return ctx.Err()
		case move.Dial != "":
			dial(ctx, move.Dial, tell)
			continue
		default:
			timer.Reset(move.Wait)
		}
		for waits, excused := true, time.Duration(0); waits; {
			select {
			case <-ctx.Done():
				waits = false
			case take := <-news:
				take()
				waits = false
			case <-due:
				lag := schedulingLag(clk)
				excused += 2 * lag
				if waits = lag >= starvedLag && excused < dialTimeout; waits {
					timer.Reset(lag)
				}
			}
		}
	}
}

// A process whose goroutines wait for starvedLag may have an answer that it has yet to read, and so takes no door for silent.
const starvedLag = 10 * time.Millisecond

// schedulingLag lets the goroutines run that are ready, and returns how long that took. Timers come before those.
func schedulingLag(clk clock.Clock) time.Duration {
	began := clk.Now()
	runtime.Gosched()
	return clk.Now().Sub(began)
}

func (f *Finder) race(ctx context.Context, q *Inquiry) (won *Conn, err error) {
	clk, r := f.config.Clock, f.NewRace(q)
	next := func(now clock.Instant) Move {
		if won != nil {
			f.Won(r, won)
			return Move{Over: true}
		}
		return r.Next(now)
	}
	err = follow(ctx, clk, next, func(ctx context.Context, addr string, tell func(func()) bool) {
		note := func(p Progress) { tell(func() { r.Note(p, clk.Now()) }) }
		go func() {
			conn, err := f.open(ctx, addr, false, note, func(trip time.Duration) bool {
				f.noteTrip(addr, trip)
				note(Connected)
				return true
			})
			if err != nil {
				tell(func() { r.Failed(addr, err, clk.Now()) })
			} else if !tell(func() { won = conn }) {
				conn.Close()
			}
		}()
	})
	if err != nil && ctx.Err() != nil {
		err = r.interrupted(ctx.Err())
	}
	return won, err
}

// deliver closes a connection that nobody waits for any more.
func deliver(ctx context.Context, results chan<- attempt, a attempt) {
	select {
	case results <- a:
	case <-ctx.Done():
		if a.conn != nil {
			a.conn.Close()
		}
	}
}

// timeOthers times a bare TCP connection to each listed door, unless the client's own is near. It reports whether it did.
func (f *Finder) timeOthers(ctx context.Context, own *Conn) bool {
	var untimed []string
	var trip time.Duration
	f.locked(func(now clock.Instant) {
		trip = f.plan.history[own.Addr].trip
		for _, c := range f.plan.rank(own, nil, now) {
			if c.tier&outOfZone == 0 && c.addr == f.plan.addrOf(own) || trip <= sameSite {
				untimed = nil
				return
			}
			if c.tier < unlisted && !c.ejected && f.plan.history[c.addr].trip == 0 {
				untimed = append(untimed, c.addr)
			}
		}
	})
	ctx, cancel := clock.WithTimeout(ctx, f.config.Clock, trip+firstGap/2) // a door that takes longer is no nearer
	defer cancel()
	var dials sync.WaitGroup
	for _, addr := range untimed {
		dials.Go(func() {
			_, err := f.open(ctx, addr, false, nil, func(trip time.Duration) bool {
				f.noteTrip(addr, trip)
				return false
			})
			if !errors.Is(err, errAbandoned) {
				f.locked(func(now clock.Instant) { f.plan.eject(addr, now) })
			}
		})
	}
	dials.Wait()
	return len(untimed) > 0
}
