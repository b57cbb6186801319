package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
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

// driftproofCluster makes one append for each event. Every connection has a session, which acquires its shards by name.
type driftproofCluster struct {
	*site
	nodes   *local.Cluster
	client  *driftproof.Client // for all but appends
	workers []driftproofWorker
}

type driftproofWorker struct {
	leases  []*driftproof.Lease // by index
	payload []byte
	_       cpu.CacheLinePad
}

func startDriftproof(ctx context.Context, s *site) (cluster, error) {
	nodes, err := local.Open(local.Config{Dir: s.dir, Servers: servers, Secure: true, Program: filepath.Join(s.Bin, "driftproof")})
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
	d := &driftproofCluster{site: s, nodes: nodes, workers: make([]driftproofWorker, s.conns)}
	ctx, cancel := context.WithTimeout(ctx, patience*time.Duration(1+s.conns/5000))
	defer cancel()
	client, err := d.dial(ctx, nil)
	if err != nil {
		return nil, err
	}
	d.client = client
	return d, s.eachConn(func(conn int) error { return d.takeShards(ctx, conn) })
}

func (d *driftproofCluster) dial(ctx context.Context, dialer func(context.Context, string) (net.Conn, error)) (*driftproof.Client, error) {
	client, err := driftproof.Dial(ctx, driftproof.Config{Addrs: d.nodes.Addrs(), CAFile: d.nodes.CAFile, Key: d.nodes.Key, Dialer: dialer, IgnoreEnv: true})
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

func (d *driftproofCluster) takeShards(ctx context.Context, conn int) error {
	client, err := d.dial(ctx, nil)
	if err != nil {
		return err
	}
	session, err := client.NewSession(ctx, driftproof.SessionConfig{Hooks: d.hooks(conn)})
	if err != nil {
		return err
	}
	names := make([]string, d.owned(conn))
	for index := range names {
		names[index] = shardName(d.shardAt(conn, index))
	}
	for chunk := range slices.Chunk(names, setupBatch) {
		leases, err := session.AcquireAll(ctx, chunk...)
		if err != nil {
			return err
		}
		d.workers[conn].leases = append(d.workers[conn].leases, leases...)
	}
	return nil
}

func shardName(shard uint32) string { return fmt.Sprint("scan-", shard) }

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

func (d *driftproofCluster) killLeader(ctx context.Context) error {
	status, err := d.status(ctx)
	for _, node := range d.nodes.Servers {
		if node.ID == status.Leader {
			node.Kill()
			return nil
		}
	}
	return errors.Join(errors.New("there is no leader to kill"), err)
}

func (d *driftproofCluster) read(ctx context.Context, shard uint32) (events [][]byte, err error) {
	for e, err := range d.client.Read(ctx, shardName(shard), driftproof.ReadOptions{}) {
		if err != nil {
			return nil, err
		}
		events = append(events, slices.Clone(e.Data))
	}
	return events, nil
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
	if err = d.client.Admin().Revoke(ctx, lease.Shard(), lease.Token()); err == nil {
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
	status, err := d.status(ctx)
	return int64(status.Events), err
}

// status waits for one that comes from a leader.
func (d *driftproofCluster) status(ctx context.Context) (status driftproof.Status, err error) {
	err = retry(ctx, requestTimeout, func(ctx context.Context) (err error) {
		if status, err = d.client.Admin().Status(ctx); err == nil && (status.Leader == 0 || status.Totals != driftproof.TotalsCurrent) {
			return errors.New("there is no leader")
		}
		return err
	})
	return status, err
}
