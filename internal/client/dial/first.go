package dial

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// First connects to the best door that the cluster has. It waits for doors that are crowded, and its error says what went wrong with each address.
func (f *Finder) First(ctx context.Context) (*Conn, error) {
	s := newStart(f.config.Clock)
	if err := f.config.learnRevoked(ctx, s, f.config.Addrs); err != nil {
		return nil, err
	}
	c, err := f.race(ctx, s, f.ranked())
	if err == nil && f.config.Cluster == "" {
		c, err = f.identify(ctx, c)
	}
	if err != nil {
		return nil, err
	}
	f.Adopt(c)
	if c, err = f.moveToBest(ctx, s, c); err != nil || !f.timeOthers(ctx, c) {
		return c, err
	}
	return f.moveToBest(ctx, s, c)
}

func (f *Finder) moveToBest(ctx context.Context, s *start, c *Conn) (*Conn, error) {
	var at string
	f.locked(func(clock.Instant) { at = f.plan.addrOf(c) })
	addrs := f.ranked()
	if addrs[0] == at {
		return c, nil
	}
	// Closing first keeps a fleet that starts together from piling up at the one address it knows.
	c.Close()
	return f.race(ctx, s, addrs)
}

type attempt struct {
	addr  string
	conn  *Conn
	err   error
	began clock.Instant
}

// race takes the first door that answers. It tries again while a door is crowded, since a caller who did would ask afresh what is revoked.
func (f *Finder) race(ctx context.Context, s *start, addrs []string) (*Conn, error) {
	for {
		failed := failures{}
		c, err := f.raceOnce(ctx, addrs, failed)
		s.crowded = failed.count(isCrowded) > 0 || s.crowded && failed.count(isSilent) > 0
		if pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE || !s.crowded {
			return c, err
		}
		if ended := s.pause(ctx); ended != nil {
			return nil, fmt.Errorf("%w: the doors are crowded (%s)", ended, failed)
		}
	}
}

// raceOnce dials one address after another. It waits for no dial to time out.
func (f *Finder) raceOnce(ctx context.Context, addrs []string, failed failures) (*Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clk, results, due := f.config.Clock, make(chan attempt), wake.NewBell()
	timer := clk.AfterFunc(dialTimeout, due.Ring)
	defer timer.Stop()
	dials, underWay, connected := map[string]int{}, 0, make(chan struct{}, len(addrs))
	next := func() {
		i := slices.IndexFunc(addrs, func(addr string) bool { return dials[addr] == 0 })
		if i < 0 { // each further dial of a name begins at its next address
			i = slices.IndexFunc(addrs, func(addr string) bool { return failed[addr] == nil && dials[addr] < socket.Addresses(addr) })
		}
		if i < 0 {
			return
		}
		addr := addrs[i]
		dials[addr]++
		underWay++
		timer.Reset(firstGap)
		go func() {
			conn, err := f.open(ctx, addr, false, func(trip time.Duration) bool {
				f.noteTrip(addr, trip)
				select {
				case connected <- struct{}{}:
				case <-ctx.Done():
				}
				return true
			})
			deliver(ctx, results, attempt{addr: addr, conn: conn, err: err})
		}()
	}
	next()
	for backoff := firstGap; ; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-connected: // the door may be busy with the handshakes of a whole fleet that is starting
			backoff = min(3*backoff, dialTimeout)
			timer.Reset(backoff)
		case <-due:
			if len(connected) == 0 {
				next()
			}
		case a := <-results:
			if a.err == nil {
				f.locked(func(now clock.Instant) {
					for _, passedOver := range addrs[:slices.Index(addrs, a.addr)] {
						f.plan.eject(passedOver, now)
					}
				})
				return a.conn, nil
			}
			failed[a.addr] = a.err
			if underWay--; len(failed) == len(addrs) && underWay == 0 || refusesKey(a.err) && (f.Cluster() != "" || failed.most(addrs, refusesKey)) {
				return nil, failed.summary()
			}
			next()
		}
	}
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
			_, err := f.open(ctx, addr, false, func(trip time.Duration) bool {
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
