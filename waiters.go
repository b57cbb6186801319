package driftproof

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// Before version 4, the service gives a session one place in each shard's queue. So a call of Client.Acquire for a name that the default
// session already holds or waits for takes its place in a spare session, which is closed once it has been idle for a while.

// maxSpares bounds the spare sessions. Further waiters for one name use the default session.
const maxSpares = 63

// A line has the calls for one name that have yet to get their places. They do so one at a time, and so in order.
type line struct {
	turn  chan struct{}
	calls int
}

// spare is what a spare session has more than another. The client's lock guards it.
type spare struct {
	*Session
	users, uses int // the calls and leases that need it now, and how many ever have
}

// Acquire is Session.Acquire in the default session. It keeps queueing if that has to be replaced. If that session
// already holds the shard or waits for it, a spare one is used, so that the call has its own place in the queue.
// Closing the default session closes those too.
func (c *Client) Acquire(ctx context.Context, shard string) (*Lease, error) {
	return c.acquire(ctx, shard, func(s *Session) (*Lease, error) {
		placed, err := c.awaitTurn(ctx, shard)
		if err != nil {
			return nil, err
		}
		defer placed()
		c.lock()
		extra := s.spareFor(shard)
		c.unlock()
		if extra == nil {
			return only(s.acquireAll(ctx, []string{shard}, true, placed))
		}
		l, err := only(extra.acquireAll(ctx, []string{shard}, true, placed))
		go func() {
			if err == nil {
				<-l.Done()
			}
			extra.leave()
		}()
		return l, err
	})
}

// TryAcquire is Session.TryAcquire in the default session.
func (c *Client) TryAcquire(ctx context.Context, shard string) (*Lease, error) {
	return c.acquire(ctx, shard, func(s *Session) (*Lease, error) {
		if c.lines.has(shard) {
			return nil, fmt.Errorf("cannot acquire %q: %w", shard, ErrBusy)
		}
		return s.TryAcquire(ctx, shard)
	})
}

func (c *Client) acquire(ctx context.Context, shard string, in func(*Session) (*Lease, error)) (*Lease, error) {
	if err := checkNames(shard); err != nil {
		return nil, err
	}
	for {
		var l *Lease
		s, err := c.Session(ctx)
		if err == nil {
			l, err = in(s)
		}
		if !errors.Is(err, ErrSessionEnded) {
			return l, err
		}
	}
}

// awaitTurn returns once every earlier call for the name has its place. The function that it returns passes the turn
// on. It may be called more than once, and with the lock held or not.
func (c *Client) awaitTurn(ctx context.Context, shard string) (pass func(), _ error) {
	l, leave := c.lines.join(shard)
	select {
	case l.turn <- struct{}{}:
		return sync.OnceFunc(func() {
			<-l.turn
			leave()
		}), nil
	case <-ctx.Done():
		leave()
		return nil, context.Cause(ctx)
	}
}

// lines has a lock of its own, since a turn is passed on under the client's.
type lines struct {
	mu     sync.Mutex
	byName map[string]*line
}

func (ls *lines) join(shard string) (_ *line, leave func()) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.byName[shard]
	if l == nil {
		l = &line{turn: make(chan struct{}, 1)}
		ls.byName[shard] = l
	}
	l.calls++
	return l, func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		if l.calls--; l.calls == 0 {
			delete(ls.byName, shard)
		}
	}
}

func (ls *lines) has(shard string) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.byName[shard] != nil
}

// spareFor returns a spare session in which to ask for the shard, or nil if s is to be used. The lock is held.
func (s *Session) spareFor(shard string) *spare {
	if !s.core.Claims(shard) || s.client.refusal() != nil {
		return nil
	}
	s.spares = slices.DeleteFunc(s.spares, func(x *spare) bool { return x.core.Refusal() != nil })
	i := slices.IndexFunc(s.spares, func(x *spare) bool { return !x.core.Claims(shard) })
	if i < 0 {
		if i = len(s.spares); i == maxSpares {
			return nil
		}
		s.spares = append(s.spares, &spare{Session: s.client.open(SessionConfig{Lease: s.lease, Worker: s.client.config.Worker})})
	}
	x := s.spares[i]
	x.users, x.uses = x.users+1, x.uses+1
	return x
}

// leave closes the session if it stays idle for two lease times, by when a lease that was revoked has expired.
func (x *spare) leave() {
	c := x.client
	c.lock()
	defer c.unlock()
	if x.users--; x.users > 0 || x.core.Refusal() != nil {
		return
	}
	uses := x.uses
	c.clock.AfterFunc(2*x.lease, func() {
		c.lock()
		defer c.unlock()
		if x.uses == uses {
			x.core.Close()
		}
	})
}
