package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const natsConfig = `server_name: "%d"
listen: %q
max_pending: 256MB
tls { %s }
jetstream {
  store_dir: %q
  sync_interval: always
  max_file_store: 40GB
  max_buffered_msgs: 1000000
  max_buffered_size: 1GB
  limits { batch { max_inflight_per_stream: 1000, max_inflight_total: 10000, max_msgs: %d } }
}
cluster { name: peers, listen: %q, routes: ["nats://%s"], tls { %s } }
`

// natsCluster writes a batch as one atomic publish. A shard is a subject, and its token is the
// stream's number for the subject's last message, which the shard's first message in a batch must name.
type natsCluster struct {
	*site
	batchers
	tls     *tls.Config
	streams []jetstream.Stream
	writers []natsWriter
	extra   int64 // messages that are not offered events
}

type natsWriter struct {
	conn    *nats.Conn
	stream  int
	tokens  []uint64 // by index
	batches int      // how many were sent

	// These are reused from one batch to the next.
	fenced  map[uint32]bool
	message nats.Msg
}

func startNATS(ctx context.Context, s *site) (cluster, error) {
	if s.conns < s.NATSStreams {
		return nil, fmt.Errorf("each of the %d streams needs a connection", s.NATSStreams)
	}
	addrs, peers, err := s.addresses()
	if err != nil {
		return nil, err
	}
	files, trust, err := s.certify()
	if err != nil {
		return nil, err
	}
	certs := fmt.Sprintf("cert_file: %q, key_file: %q, ca_file: %q, timeout: 10", files.Cert, files.Key, files.CA)
	for i := range servers {
		dir := filepath.Join(s.dir, strconv.Itoa(i))
		config := fmt.Appendf(nil, natsConfig, i, addrs[i], certs, dir, maxBatch, peers[i], strings.Join(peers, `", "nats://`), certs)
		if err := os.WriteFile(dir+".conf", config, 0o600); err != nil {
			return nil, err
		}
		if err := s.spawn(exec.Command(filepath.Join(s.Bin, "nats-server"), "-c", dir+".conf")); err != nil {
			return nil, err
		}
	}
	n := &natsCluster{site: s, tls: trust, writers: make([]natsWriter, s.conns), extra: int64(s.shards)}
	if err := n.createStreams(ctx, addrs[0]); err != nil {
		return nil, err
	}
	leaders := make([]int, s.NATSStreams)
	for stream := range leaders {
		if _, leaders[stream], err = n.describe(ctx, stream); err != nil {
			return nil, err
		}
	}
	n.batchers = startBatchers(ctx, s, n.write)
	return n, s.eachConn(func(conn int) (err error) {
		w := &n.writers[conn]
		*w = natsWriter{stream: n.streamOf(conn), tokens: make([]uint64, s.owned(conn)), fenced: map[uint32]bool{}, message: nats.Msg{Header: nats.Header{}}}
		if w.conn, err = n.dial(ctx, addrs[leaders[w.stream]]); err != nil {
			return err
		}
		return n.takeShards(ctx, conn)
	})
}

// streamOf gives the hot shard's connection the first stream to itself.
func (n *natsCluster) streamOf(conn int) int {
	if conn == 0 {
		return 0
	}
	return 1 + (conn-1)%(len(n.streams)-1)
}

func (n *natsCluster) dial(ctx context.Context, addr string) (conn *nats.Conn, err error) {
	err = retry(ctx, time.Second, func(context.Context) error {
		conn, err = nats.Connect(addr, nats.Secure(n.tls), nats.ReconnectWait(failoverTimeout), nats.ReconnectJitter(0, 0),
			nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {})) // a write hears of its own failure
		return err
	})
	if err == nil {
		n.onClose(conn.Close)
	}
	return conn, err
}

func (n *natsCluster) createStreams(ctx context.Context, addr string) error {
	conn, err := n.dial(ctx, addr)
	if err != nil {
		return err
	}
	js, err := jetstream.New(conn)
	if err != nil {
		return err
	}
	n.streams = make([]jetstream.Stream, n.NATSStreams)
	for i := range n.streams {
		name := fmt.Sprint("s", i)
		err := retry(ctx, time.Second, func(ctx context.Context) (err error) {
			n.streams[i], err = js.CreateStream(ctx, jetstream.StreamConfig{
				Name: name, Subjects: []string{name + ".*"}, Replicas: servers, Storage: jetstream.FileStorage, AllowAtomicPublish: true,
			})
			return err
		})
		if err != nil {
			return fmt.Errorf("creating stream %s: %w", name, err)
		}
	}
	return nil
}

// describe returns how many messages a stream holds, and which server leads it.
func (n *natsCluster) describe(ctx context.Context, stream int) (messages int64, leader int, err error) {
	err = retry(ctx, time.Second, func(ctx context.Context) error {
		info, err := n.streams[stream].Info(ctx)
		if err != nil {
			return err
		}
		if leader, err = strconv.Atoi(info.Cluster.Leader); err != nil {
			return fmt.Errorf("stream %s has no leader", info.Config.Name)
		}
		messages = int64(info.State.Msgs)
		return nil
	})
	return messages, leader, err
}

// takeShards writes a first message to each subject, as a new owner does to fence the last one.
func (n *natsCluster) takeShards(ctx context.Context, conn int) error {
	var batch []event
	for index := range n.owned(conn) {
		batch = append(batch, event{shard: n.shardAt(conn, index)})
		if len(batch) == setupBatch || index == n.owned(conn)-1 {
			if err := n.write(ctx, conn, batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	return nil
}

func (w *natsWriter) subject(shard uint32) string {
	return "s" + strconv.Itoa(w.stream) + "." + strconv.Itoa(int(shard))
}

func (n *natsCluster) write(ctx context.Context, conn int, events []event) error {
	w := &n.writers[conn]
	var last uint64
	tried := false
	err := retry(ctx, n.timeout(), func(ctx context.Context) (err error) {
		if last, err = n.publish(ctx, conn, events); tried && errors.Is(err, errFenced) {
			last, err = n.findEarlierTry(ctx, w, events[len(events)-1])
		}
		tried = true
		return err
	})
	if err != nil {
		return err
	}
	for i, e := range events { // an atomic batch is stored contiguously
		_, index := n.place(e.shard)
		seq := last - uint64(len(events)-1-i)
		if seq <= w.tokens[index] || seq > last {
			return fmt.Errorf("an event of shard %d was given the number %d after %d", e.shard, seq, w.tokens[index])
		}
		w.tokens[index] = seq
	}
	return nil
}

// publish returns the stream's number for the last event. One event alone is a plain publish, which is cheaper.
func (n *natsCluster) publish(ctx context.Context, conn int, events []event) (uint64, error) {
	w := &n.writers[conn]
	m := &w.message
	clear(w.fenced)
	clear(m.Header)
	if w.batches++; len(events) > 1 {
		m.Header.Set("Nats-Batch-Id", fmt.Sprint(conn, "-", w.batches))
	}
	for i, e := range events {
		if i > 0 {
			if err := w.conn.PublishMsg(m); err != nil {
				return 0, err
			}
		}
		m.Subject, m.Data = w.subject(e.shard), n.appendPayload(m.Data[:0], e)
		m.Header.Del(jetstream.ExpectedLastSubjSeqHeader)
		if !w.fenced[e.shard] {
			w.fenced[e.shard] = true
			_, index := n.place(e.shard)
			m.Header.Set(jetstream.ExpectedLastSubjSeqHeader, strconv.FormatUint(w.tokens[index], 10))
		}
		if len(events) > 1 {
			m.Header.Set("Nats-Batch-Sequence", strconv.Itoa(i+1))
		}
	}
	if len(events) > 1 {
		m.Header.Set("Nats-Batch-Commit", "1")
	}
	reply, err := w.conn.RequestMsgWithContext(ctx, m)
	if err != nil {
		return 0, err
	}
	var ack struct {
		Seq   uint64
		Error *jetstream.APIError
	}
	switch err := json.Unmarshal(reply.Data, &ack); {
	case err != nil || ack.Error == nil:
		return ack.Seq, err
	case ack.Error.ErrorCode == jetstream.JSErrCodeStreamWrongLastSequence:
		return 0, errFenced
	}
	return 0, ack.Error
}

// findEarlierTry returns the number of a batch that is refused because it was stored already.
func (n *natsCluster) findEarlierTry(ctx context.Context, w *natsWriter, last event) (uint64, error) {
	stored, err := n.streams[w.stream].GetLastMsgForSubject(ctx, w.subject(last.shard))
	if err != nil {
		return 0, err
	}
	if !bytes.Equal(stored.Data, n.appendPayload(nil, last)) {
		return 0, errors.New("a batch that was sent again is refused, and is not stored so far")
	}
	return stored.Sequence, nil
}

func (n *natsCluster) killLeader(ctx context.Context) error {
	_, leader, err := n.describe(ctx, 0)
	if err == nil {
		n.processes[leader].Kill()
	}
	return err
}

func (n *natsCluster) read(ctx context.Context, shard uint32) (events [][]byte, err error) {
	conn, _ := n.place(shard)
	w := &n.writers[conn]
	for next := uint64(1); ; {
		m, err := n.streams[w.stream].GetMsg(ctx, next, jetstream.WithGetMsgSubject(w.subject(shard)))
		if errors.Is(err, jetstream.ErrMsgNotFound) && len(events) > 0 {
			return events[1:], nil // the first took the shard
		} else if err != nil {
			return nil, err
		}
		events, next = append(events, m.Data), m.Sequence+1
	}
}

func (n *natsCluster) appendStale(ctx context.Context) error {
	w := &n.writers[0]
	if _, err := w.conn.RequestWithContext(ctx, w.subject(hotShard), []byte("successor")); err != nil {
		return err
	}
	n.extra++
	return n.write(ctx, 0, []event{{shard: hotShard}})
}

func (n *natsCluster) stored(ctx context.Context) (int64, error) {
	sum := -n.extra
	for stream := range n.streams {
		messages, _, err := n.describe(ctx, stream)
		if err != nil {
			return 0, err
		}
		sum += messages
	}
	return sum, nil
}
