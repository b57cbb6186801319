//go:build linux

package main

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
)

// probeCmd tries rules that need no history. It takes an admin key, and writes outside the audited prefix.
type probeCmd struct {
	Target
	Seed uint64 `default:"1" help:"Says whether a trim has a mark."`
}

func (p *probeCmd) Run(ctx context.Context) error {
	if err := p.open(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	client, err := dial(ctx, p.config)
	if err != nil {
		return err
	}
	defer client.Close()
	for _, try := range []func(context.Context, *driftproof.Client, string) error{p.limits, p.trim, p.queue, p.keys, p.prefixes} {
		if err := try(ctx, client, "probe-"+p.rec.newID()); err != nil {
			p.rec.probe("worker-errors", false, "%v", err)
		}
	}
	return nil
}

func (p *probeCmd) expect(check, what string, err, want error) {
	p.rec.probe(check, errors.Is(err, want), "%s: got %v, want %v", what, err, want)
}

func (p *probeCmd) limits(ctx context.Context, c *driftproof.Client, shard string) error {
	l, err := c.Acquire(ctx, shard)
	if err != nil {
		return err
	}
	mib := make([]byte, 1<<20)
	try := func(what string, want error, cursor []byte, events ...[]byte) {
		_, err := l.Append(cursor, events...)
		p.expect("limits", what, err, want)
	}
	try("an event over 1 MiB", driftproof.ErrInvalid, nil, make([]byte, 1<<20+1))
	try("an append over 4 MiB", driftproof.ErrInvalid, nil, mib, mib, mib, mib, []byte("x"))
	try("65,537 events", driftproof.ErrInvalid, nil, make([][]byte, 65537)...)
	try("a cursor of 129 bytes", driftproof.ErrInvalid, mib[:129], nil)
	p.rec.probe("limits", l.Next() == 1, "refused appends bound the numbers below %d", l.Next())
	try("four events of 1 MiB", nil, nil, mib, mib, mib, mib)
	try("65,536 events", nil, nil, make([][]byte, 65536)...)
	try("a cursor of 128 bytes", nil, mib[:128], nil)
	try("no cursor after one", driftproof.ErrInvalid, nil, nil)
	_, err = c.TryAcquire(ctx, strings.Repeat("x", 256))
	p.expect("limits", "a name of 256 bytes", err, driftproof.ErrInvalid)
	for _, lease := range []time.Duration{999 * time.Millisecond, time.Hour + time.Second} {
		_, err = c.NewSession(ctx, driftproof.SessionConfig{Lease: lease})
		p.expect("limits", "a lease of "+lease.String(), err, driftproof.ErrInvalid)
	}
	return l.Release(ctx)
}

func (p *probeCmd) trim(ctx context.Context, c *driftproof.Client, shard string) error {
	old, err := c.Acquire(ctx, shard)
	if err != nil {
		return err
	}
	_, appendErr := old.Append([]byte("cursor"), payloads("trim", 3)...)
	trimErr := p.rec.trim(ctx, c, p.Seed, shard, 4)
	if err := errors.Join(appendErr, trimErr, old.Release(ctx)); err != nil {
		return err
	}
	for _, err = range c.Read(ctx, shard, driftproof.ReadOptions{From: 1}) {
		break
	}
	var trimmed *driftproof.TrimmedError
	p.rec.probe("trim", errors.As(err, &trimmed) && trimmed.First == 4, "reading a trimmed event gave %v", err)
	l, err := c.Acquire(ctx, shard)
	if err != nil {
		return err
	}
	p.rec.probe("trim", l.Token() > old.Token() && l.Next() == 4 && string(l.Cursor()) == "cursor",
		"after a trim: token %d, next %d, cursor %q", l.Token(), l.Next(), l.Cursor())
	return l.Release(ctx)
}

func (p *probeCmd) queue(ctx context.Context, c *driftproof.Client, shard string) error {
	holder, err := c.Acquire(ctx, shard)
	if err != nil {
		return err
	}
	const waiters = 4
	order := make(chan int, waiters)
	for i := range waiters {
		session, err := c.NewSession(ctx, driftproof.SessionConfig{Hooks: driftproof.Hooks{Granted: func(l *driftproof.Lease) {
			order <- i
			l.StartRelease()
		}}})
		if err != nil {
			return err
		}
		_, err = session.TryAcquire(ctx, shard)
		p.expect("queue", "TryAcquire of a held shard", err, driftproof.ErrBusy)
		for info, err := (driftproof.ShardInfo{}), session.Queue(shard); info.Waiters <= i; info, err = c.Describe(ctx, shard) {
			if err != nil {
				return err
			}
		}
	}
	holder.StartRelease()
	for want := range waiters {
		select {
		case got := <-order:
			p.rec.probe("queue", got == want, "waiter %d was served in place %d", got, want)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (p *probeCmd) keys(ctx context.Context, c *driftproof.Client, shard string) error {
	config := p.config
	config.Key = "wrong"
	_, err := driftproof.Dial(ctx, config)
	p.expect("keys", "a wrong key", err, driftproof.ErrUnauthenticated)
	for role, want := range map[driftproof.Role]error{driftproof.RoleRead: driftproof.ErrDenied, driftproof.RoleWrite: nil} {
		key, secret, err := c.Admin().CreateKey(ctx, driftproof.Key{Name: shard + string(role), Role: role, Prefix: shard})
		if err != nil {
			return err
		}
		config.Key = secret
		user, err := dial(ctx, config)
		if err != nil {
			return err
		}
		defer user.Close()
		_, err = user.Describe(ctx, namedShard(0))
		p.expect("keys", "describing beyond the prefix", err, driftproof.ErrDenied)
		_, err = user.Admin().Trim(ctx, shard, 1)
		p.expect("keys", "trimming without the admin role", err, driftproof.ErrDenied)
		l, err := user.TryAcquire(ctx, shard)
		p.expect("keys", "acquiring with the role "+string(role), err, want)
		if err := c.Admin().RevokeKey(ctx, key.ID); err != nil {
			return err
		}
		if l != nil {
			_, err = l.Append(nil, []byte("late"))
			p.rec.probe("keys", err != nil, "a revoked key appended")
		}
	}
	return nil
}
