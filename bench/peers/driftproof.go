package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// An append's tag holds its due time in microseconds, above the low bits of the number it must get.
const (
	tagSeqBits = 24
	tagSeqMask = 1<<tagSeqBits - 1
)

// driftproofCluster makes one append for each event. Every connection has a session, which is the
// only worker of a pool of its shards. A cluster cannot have thousands of pools, so a large fleet acquires its shards by name.
type driftproofCluster struct {
	*site
	addrs   []string
	admin   driftproof.Admin
	workers []driftproofWorker
}

type driftproofWorker struct {
	leases  []*driftproof.Lease // by index
	payload []byte
	_       cpu.CacheLinePad
}

func startDriftproof(ctx context.Context, s *site) (cluster, error) {
	nodes, err := local.Open(local.Config{Dir: s.dir, Servers: servers, Program: filepath.Join(s.bin, "driftproof")})
	if err != nil {
		return nil, err
	}
	s.onClose(func() {
		for _, node := range nodes.Servers {
			node.Kill()
		}
		nodes.Close()
	})
	if err := nodes.Start(ctx); err != nil {
		return nil, err
	}
	for _, node := range nodes.Servers {
		s.pids, s.logs = append(s.pids, node.PID()), append(s.logs, node.LogFile)
	}
	d := &driftproofCluster{site: s, addrs: nodes.Addrs(), workers: make([]driftproofWorker, s.conns)}
	ctx, cancel := context.WithTimeout(ctx, patience*time.Duration(1+s.conns/5000))
	defer cancel()
	clients := make([]*driftproof.Client, s.conns)
	for conn := range clients {
		if clients[conn], err = d.dial(ctx, nil); err != nil {
			return nil, err
		}
	}
	d.admin = clients[0].Admin()
	take := d.takePool
	if s.conns > fewConns {
		take = d.takeNames
	}
	return d, s.eachConn(func(conn int) error { return take(ctx, clients[conn], conn) })
}

func (d *driftproofCluster) dial(ctx context.Context, dialer func(context.Context, string) (net.Conn, error)) (*driftproof.Client, error) {
	client, err := driftproof.Dial(ctx, driftproof.Config{Addrs: d.addrs, Dialer: dialer, IgnoreEnv: true})
	if err == nil {
		d.onClose(func() {
			atOnce, cancel := context.WithCancel(context.Background())
			cancel()
			_ = client.Shutdown(atOnce) // the cluster is thrown away, so no shard need be handed on
		})
	}
	return client, err
}

func (d *driftproofCluster) hooks(conn int) driftproof.Hooks {
	return driftproof.Hooks{
		Lost:     func(l *driftproof.Lease) { d.fail(l.Err()) },
		Appended: func(r driftproof.Result) { d.appended(conn, r) },
	}
}

func (d *driftproofCluster) takeNames(ctx context.Context, client *driftproof.Client, conn int) error {
	session, err := client.NewSession(ctx, driftproof.SessionConfig{Hooks: d.hooks(conn)})
	if err != nil {
		return err
	}
	names := make([]string, d.owned(conn))
	for index := range names {
		names[index] = fmt.Sprint("scan-", d.shardAt(conn, index))
	}
	d.workers[conn].leases, err = session.AcquireAll(ctx, names...)
	return err
}

func (d *driftproofCluster) takePool(ctx context.Context, client *driftproof.Client, conn int) error {
	pool := driftproof.Pool{Name: fmt.Sprint("scans-", conn), Shards: d.owned(conn)}
	if err := client.Admin().PutPool(ctx, pool); err != nil {
		return err
	}
	leases := make([]*driftproof.Lease, pool.Shards)
	d.workers[conn].leases = leases
	missing, complete := pool.Shards, make(chan struct{})
	hooks := d.hooks(conn)
	hooks.Granted = func(l *driftproof.Lease) {
		leases[l.Index()] = l
		if missing--; missing == 0 {
			close(complete)
		}
	}
	session, err := client.NewSession(ctx, driftproof.SessionConfig{Hooks: hooks})
	if err != nil {
		return err
	}
	if err := session.Join(ctx, pool.Name); err != nil {
		return err
	}
	select {
	case <-complete:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("waiting for the shards of %s: %w", pool.Name, context.Cause(ctx))
	}
}

func (d *driftproofCluster) offer(conn int, events []event) int {
	w := &d.workers[conn]
	for i, e := range events {
		_, index := d.place(e.shard)
		w.payload = d.appendPayload(w.payload[:0], e)
		tag := uint64(e.due.Microseconds())<<tagSeqBits | uint64(e.seq&tagSeqMask)
		if err := w.leases[index].TrySend(tag, nil, w.payload); err != nil {
			if !errors.Is(err, driftproof.ErrWindowFull) && !errors.Is(err, driftproof.ErrSuspended) {
				d.fail(err)
			}
			return i
		}
	}
	return len(events)
}

func (d *driftproofCluster) appended(conn int, r driftproof.Result) {
	switch {
	case r.Err != nil:
		d.fail(r.Err)
	case uint64(r.Seq)&tagSeqMask != r.Tag&tagSeqMask:
		d.fail(fmt.Errorf("event %d of %s was given the number %d", r.Tag&tagSeqMask, r.Lease.Shard(), r.Seq))
	default:
		d.tallies.acknowledge(conn, time.Duration(r.Tag>>tagSeqBits)*time.Microsecond, now())
	}
}

// appendStale keeps a client from hearing that its lease is revoked until it has sent an append,
// since it would otherwise refuse by itself and leave the servers untested.
func (d *driftproofCluster) appendStale(ctx context.Context) error {
	var deaf sync.RWMutex
	client, err := d.dial(ctx, func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return gatedConn{conn, &deaf}, nil
	})
	if err != nil {
		return err
	}
	lease, err := client.Acquire(ctx, "stale")
	if err != nil {
		return err
	}
	deaf.Lock()
	if err = d.admin.Revoke(ctx, lease.Shard(), lease.Token()); err == nil {
		err = lease.TrySend(0, nil, d.appendPayload(nil, event{}))
	}
	deaf.Unlock()
	if err != nil {
		return err
	}
	if _, err = lease.Flush(ctx); errors.Is(err, driftproof.ErrNotStored) && errors.Is(err, driftproof.ErrLost) {
		return errFenced
	}
	return err
}

// gatedConn delivers nothing while its gate is locked.
type gatedConn struct {
	net.Conn
	gate *sync.RWMutex
}

func (c gatedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.gate.RLock()
	defer c.gate.RUnlock()
	return n, err
}

func (d *driftproofCluster) stored(ctx context.Context) (int64, error) {
	status, err := d.admin.Status(ctx)
	return int64(status.Events), err
}
