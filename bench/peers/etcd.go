package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const (
	etcdRequestBytes = 10 << 20
	etcdEventPrefix  = "e/"
)

// etcdCluster writes a batch as one transaction, which puts a key for each event if every shard's
// owner key is unchanged. A shard's token is the revision of its owner key.
type etcdCluster struct {
	*site
	batchers
	addrs   []string
	tls     *tls.Config
	writers []etcdWriter
}

type etcdWriter struct {
	client   *clientv3.Client
	tokens   []int64 // by index
	revision int64   // of its last write

	// These are reused from one batch to the next.
	fenced   map[uint32]bool
	compares []clientv3.Cmp
	puts     []clientv3.Op
	payload  []byte
}

func startEtcd(ctx context.Context, s *site) (cluster, error) {
	addrs, peers, err := s.addresses()
	if err != nil {
		return nil, err
	}
	files, trust, err := s.certify()
	if err != nil {
		return nil, err
	}
	var members []string
	for i, peer := range peers {
		members = append(members, fmt.Sprintf("%d=https://%s", i, peer))
	}
	for i := range servers {
		name, clientURL, peerURL := strconv.Itoa(i), "https://"+addrs[i], "https://"+peers[i]
		err := s.spawn(exec.Command(filepath.Join(s.Bin, "etcd"), "--name", name, "--data-dir", filepath.Join(s.dir, name),
			"--initial-cluster", strings.Join(members, ","), "--log-level", "error",
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--quota-backend-bytes", strconv.Itoa(8<<30), "--max-txn-ops", strconv.Itoa(maxBatch),
			"--max-request-bytes", strconv.Itoa(etcdRequestBytes),
			"--backend-batch-limit", "100000", "--snapshot-count", "100000",
			"--cert-file", files.Cert, "--key-file", files.Key,
			"--peer-cert-file", files.Cert, "--peer-key-file", files.Key, "--peer-trusted-ca-file", files.CA))
		if err != nil {
			return nil, err
		}
	}
	e := &etcdCluster{site: s, addrs: addrs, tls: trust, writers: make([]etcdWriter, s.conns)}
	leader, err := e.findLeader(ctx)
	if err != nil {
		return nil, err
	}
	for conn := range e.writers {
		client, err := e.dial(addrs[leader])
		if err != nil {
			return nil, err
		}
		e.writers[conn] = etcdWriter{client: client, tokens: make([]int64, s.owned(conn)), fenced: map[uint32]bool{}}
	}
	// The leader alone saves a hop, and all members together save the handshakes of a failover. etcd gets each where it gains.
	s.beforeKill = func() {
		for _, w := range e.writers {
			w.client.SetEndpoints(addrs...)
		}
	}
	e.batchers = startBatchers(ctx, s, e.write)
	return e, s.eachConn(func(conn int) error { return e.takeShards(ctx, conn) })
}

func (e *etcdCluster) dial(addrs ...string) (*clientv3.Client, error) {
	client, err := clientv3.New(clientv3.Config{Endpoints: addrs, TLS: e.tls, Logger: zap.NewNop(), MaxCallSendMsgSize: etcdRequestBytes})
	if err == nil {
		e.onClose(func() { client.Close() })
	}
	return client, err
}

func (e *etcdCluster) findLeader(ctx context.Context) (leader int, err error) {
	client, err := e.dial(e.addrs...)
	if err != nil {
		return 0, err
	}
	err = retry(ctx, time.Second, func(ctx context.Context) error {
		for leader = range e.addrs {
			if status, err := client.Status(ctx, e.addrs[leader]); err == nil && status.Leader == status.Header.MemberId {
				return nil
			}
		}
		return errors.New("no leader was elected")
	})
	return leader, err
}

func (e *etcdCluster) killLeader(ctx context.Context) error {
	leader, err := e.findLeader(ctx)
	if err == nil {
		e.processes[leader].Kill()
	}
	return err
}

func etcdShardPrefix(shard uint32) string { return fmt.Sprintf("%s%07d/", etcdEventPrefix, shard) }

func etcdOwnerKey(shard uint32) string { return "o/" + strconv.Itoa(int(shard)) }

func (e *etcdCluster) takeShards(ctx context.Context, conn int) error {
	w := &e.writers[conn]
	for first := 0; first < len(w.tokens); first += setupBatch {
		tokens := w.tokens[first:min(first+setupBatch, len(w.tokens))]
		w.puts = w.puts[:0]
		for i := range tokens {
			w.puts = append(w.puts, clientv3.OpPut(etcdOwnerKey(e.shardAt(conn, first+i)), "worker"))
		}
		if err := e.commit(ctx, w, nil); err != nil {
			return err
		}
		for i := range tokens {
			tokens[i] = w.revision
		}
	}
	return nil
}

func (e *etcdCluster) write(ctx context.Context, conn int, events []event) error {
	w := &e.writers[conn]
	clear(w.fenced)
	w.compares, w.puts = w.compares[:0], w.puts[:0]
	for _, ev := range events {
		if !w.fenced[ev.shard] {
			w.fenced[ev.shard] = true
			_, index := e.place(ev.shard)
			w.compares = append(w.compares, clientv3.Compare(clientv3.ModRevision(etcdOwnerKey(ev.shard)), "=", w.tokens[index]))
		}
		w.payload = e.appendPayload(w.payload[:0], ev)
		w.puts = append(w.puts, clientv3.OpPut(fmt.Sprintf("%s%09d", etcdShardPrefix(ev.shard), ev.seq), string(w.payload)))
	}
	return e.commit(ctx, w, w.compares)
}

// commit may retry freely, since a put that is made twice leaves one key.
func (e *etcdCluster) commit(ctx context.Context, w *etcdWriter, conditions []clientv3.Cmp) error {
	return retry(ctx, e.timeout(), func(ctx context.Context) error {
		reply, err := w.client.Txn(ctx).If(conditions...).Then(w.puts...).Commit()
		switch {
		case err != nil:
			return err
		case !reply.Succeeded:
			return errFenced
		case reply.Header.Revision <= w.revision || len(reply.Responses) != len(w.puts):
			e.fail(fmt.Errorf("%d puts after revision %d got %d answers at %d", len(w.puts), w.revision, len(reply.Responses), reply.Header.Revision))
		}
		w.revision = reply.Header.Revision
		return nil
	})
}

func (e *etcdCluster) read(ctx context.Context, shard uint32) (events [][]byte, err error) {
	reply, err := e.writers[0].client.Get(ctx, etcdShardPrefix(shard), clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	for _, kv := range reply.Kvs {
		events = append(events, kv.Value)
	}
	return events, nil
}

func (e *etcdCluster) appendStale(ctx context.Context) error {
	if _, err := e.writers[0].client.Put(ctx, etcdOwnerKey(hotShard), "successor"); err != nil {
		return err
	}
	return e.write(ctx, 0, []event{{shard: hotShard}})
}

func (e *etcdCluster) stored(ctx context.Context) (int64, error) {
	reply, err := e.writers[0].client.Get(ctx, etcdEventPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return 0, err
	}
	return reply.Count, nil
}
