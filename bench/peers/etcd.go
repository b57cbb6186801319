package main

import (
	"context"
	"errors"
	"fmt"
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
	writers []etcdWriter
}

type etcdWriter struct {
	client *clientv3.Client
	tokens []int64 // by index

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
	var members []string
	for i, peer := range peers {
		members = append(members, fmt.Sprintf("%d=http://%s", i, peer))
	}
	for i := range servers {
		name, clientURL, peerURL := strconv.Itoa(i), "http://"+addrs[i], "http://"+peers[i]
		err := s.spawn("etcd", "--name", name, "--data-dir", filepath.Join(s.dir, name),
			"--initial-cluster", strings.Join(members, ","), "--log-level", "error",
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--quota-backend-bytes", strconv.Itoa(8<<30), "--max-txn-ops", strconv.Itoa(maxBatch),
			"--max-request-bytes", strconv.Itoa(etcdRequestBytes),
			"--backend-batch-limit", "100000", "--snapshot-count", "100000")
		if err != nil {
			return nil, err
		}
	}
	e := &etcdCluster{site: s, writers: make([]etcdWriter, s.conns)}
	leader, err := e.findLeader(ctx, addrs)
	if err != nil {
		return nil, err
	}
	for conn := range e.writers {
		client, err := e.dial(leader)
		if err != nil {
			return nil, err
		}
		e.writers[conn] = etcdWriter{client: client, tokens: make([]int64, s.owned(conn)), fenced: map[uint32]bool{}}
	}
	e.batchers = startBatchers(ctx, s, e.write)
	return e, s.eachConn(func(conn int) error { return e.takeShards(ctx, conn) })
}

func (e *etcdCluster) dial(addrs ...string) (*clientv3.Client, error) {
	client, err := clientv3.New(clientv3.Config{Endpoints: addrs, Logger: zap.NewNop(), MaxCallSendMsgSize: etcdRequestBytes})
	if err == nil {
		e.onClose(func() { client.Close() })
	}
	return client, err
}

func (e *etcdCluster) findLeader(ctx context.Context, addrs []string) (leader string, err error) {
	client, err := e.dial(addrs...)
	if err != nil {
		return "", err
	}
	err = retry(ctx, time.Second, func(ctx context.Context) error {
		for _, leader = range addrs {
			if status, err := client.Status(ctx, leader); err == nil && status.Leader == status.Header.MemberId {
				return nil
			}
		}
		return errors.New("no leader was elected")
	})
	return leader, err
}

func etcdOwnerKey(shard uint32) string { return "o/" + strconv.Itoa(int(shard)) }

func (e *etcdCluster) takeShards(ctx context.Context, conn int) error {
	w := &e.writers[conn]
	for first := 0; first < len(w.tokens); first += setupBatch {
		tokens := w.tokens[first:min(first+setupBatch, len(w.tokens))]
		w.puts = w.puts[:0]
		for i := range tokens {
			w.puts = append(w.puts, clientv3.OpPut(etcdOwnerKey(e.shardAt(conn, first+i)), "worker"))
		}
		revision, err := w.commit(ctx, nil)
		if err != nil {
			return err
		}
		for i := range tokens {
			tokens[i] = revision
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
		w.puts = append(w.puts, clientv3.OpPut(fmt.Sprintf("%s%07d/%09d", etcdEventPrefix, ev.shard, ev.seq), string(w.payload)))
	}
	_, err := w.commit(ctx, w.compares)
	return err
}

// commit may retry freely, since a put that is made twice leaves one key.
func (w *etcdWriter) commit(ctx context.Context, conditions []clientv3.Cmp) (revision int64, err error) {
	err = retry(ctx, requestTimeout, func(ctx context.Context) error {
		reply, err := w.client.Txn(ctx).If(conditions...).Then(w.puts...).Commit()
		if err != nil {
			return err
		}
		if !reply.Succeeded {
			return errFenced
		}
		revision = reply.Header.Revision
		return nil
	})
	return revision, err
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
