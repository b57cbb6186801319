package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"log"
	"log/slog"
	"math"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
)

type worker struct {
	load
	system, pool string
	index, total int
	batch        int
	pipelined    bool
	grace        time.Duration
	dial         int64
	verbose      bool

	mu    sync.Mutex
	tally *tally
}

// appendFunc stores a batch, and returns its first number. Unless it is to wait, it may return 0 at once.
type appendFunc func(cursor []byte, events [][]byte, wait bool) (uint64, error)

func (w *worker) note(change func(*tally)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(w.tally)
}

func (w *worker) second(at time.Time) int { return int(math.Floor(at.Sub(w.begin()).Seconds())) }

func (w *worker) count(what string) {
	w.note(func(t *tally) { t.Counts.add(what, w.second(time.Now()), 1) })
}

// mark notes a step of the start.
func (w *worker) mark(step string) {
	w.note(func(t *tally) { t.Start.add(step, int(time.Since(time.Unix(w.dial, 0))/tick), 1) })
}

func (w *worker) run() {
	time.Sleep(time.Until(time.Unix(w.dial, 0)))
	switch w.system {
	case "driftproof":
		go w.workInPool()
	case "relay":
		relay := dialRelay(w.index)
		w.mark("connected")
		w.workOnOwnShards(relay.append)
	case "none":
		w.workOnOwnShards(func(cursor []byte, events [][]byte, _ bool) (uint64, error) { return firstNumber(cursor, events), nil })
	default:
		log.Fatalf("there is no system %q", w.system)
	}
	var before, after syscall.Rusage
	time.Sleep(time.Until(w.begin()))
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	time.Sleep(time.Until(w.end()))
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	time.Sleep(w.grace)
	w.note(func(t *tally) {
		t.Sums["workers"] = 1
		t.Sums["cpu"] = float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano()) / 1e9
		t.Sums["wakes"] = float64(after.Nvcsw - before.Nvcsw)
	})
}

// firstNumber is what the cursor, which is the last event's number, implies.
func firstNumber(cursor []byte, events [][]byte) uint64 {
	return binary.BigEndian.Uint64(cursor) + 1 - uint64(len(events))
}

func (w *worker) workOnOwnShards(store appendFunc) {
	for shard := w.index; shard < w.shards; shard += max(w.total, 1) {
		go func() { check(w.feed(make(chan struct{}), shard, 1, store)) }()
	}
}

// clientTLS is nil if DRIFTPROOF_CA is not set.
func clientTLS() *tls.Config {
	if os.Getenv("DRIFTPROOF_CA") == "" {
		return nil
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(must(os.ReadFile(os.Getenv("DRIFTPROOF_CA"))))
	return config
}

func (w *worker) workInPool() {
	ctx := context.Background()
	config := driftproof.Config{Logger: slog.New(slog.DiscardHandler), TLS: clientTLS()}
	if w.verbose {
		config.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("worker", w.index)
	}
	config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
		w.count("dials")
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	config.DatagramDialer = func(ctx context.Context, addr string) (net.Conn, error) { // or else Dialer turns datagrams off
		return new(net.Dialer).DialContext(ctx, "udp", addr)
	}
	client, err := driftproof.Dial(ctx, config)
	for ; err != nil; client, err = driftproof.Dial(ctx, config) {
		log.Print(err)
		time.Sleep(time.Second)
	}
	w.mark("connected")
	working := sync.OnceFunc(func() { w.mark("working") })
	log.Print(client.Work(ctx, w.pool, func(l *driftproof.Lease) error {
		w.count("granted")
		working()
		if time.Now().Before(w.begin()) {
			w.mark("granted")
		}
		next := uint64(1)
		if c := l.Cursor(); c != nil {
			next = binary.BigEndian.Uint64(c) + 1
		}
		err := w.feed(l.Draining().Done(), l.Index(), next, func(cursor []byte, events [][]byte, wait bool) (uint64, error) {
			if !wait {
				return 0, l.Send(ctx, cursor, events...)
			}
			seq, err := l.Append(cursor, events...)
			return uint64(seq), err
		})
		if errors.Is(l.Err(), driftproof.ErrLost) {
			w.count("lost")
		}
		return err
	}))
}

// feed appends one shard's events as they fall due. Event k must get the number k.
func (w *worker) feed(stop <-chan struct{}, shard int, next uint64, store appendFunc) error {
	due, end, unconfirmed := w.schedule(shard), w.end(), next
	isDue := func(k uint64, now time.Time) bool { at := due(k); return !at.After(now) && !at.After(end) }
	for {
		pause := max(time.Until(due(next)), time.Until(w.begin()))
		if due(next).After(end) {
			pause = time.Hour
		}
		select {
		case <-stop:
			return nil
		case <-time.After(pause):
		}
		var batch [][]byte
		first, now := next, time.Now()
		for ; len(batch) < w.batch && isDue(next, now); next++ {
			batch = append(batch, scan(shard, next))
		}
		if len(batch) == 0 {
			continue
		}
		wait := !w.pipelined || !isDue(next, now)
		seq, err := store(binary.BigEndian.AppendUint64(nil, next-1), batch, wait)
		if err != nil {
			w.count("failed")
			return err
		}
		if !wait {
			continue
		}
		now = time.Now()
		if waited := now.Sub(due(unconfirmed)); w.verbose && waited > time.Second {
			slog.Info("a long wait", "worker", w.index, "shard", shard, "second", w.second(due(unconfirmed)), "wait", waited)
		}
		w.note(func(t *tally) {
			if t.Sums["appends"]++; seq != first {
				t.Sums["wrong"]++
			}
			if t.Sums["drained"] == 0 && shard == 0 && w.backlog > 0 && now.Sub(due(next-1)) < caughtUp {
				t.Sums["drained"] = now.Sub(w.begin()).Seconds()
			}
			for ; unconfirmed < next; unconfirmed++ {
				at := due(unconfirmed)
				t.Waits.add(w.second(at), bucketOf(now.Sub(at)), 1)
			}
		})
	}
}

// caughtUp is the wait below which a backlog counts as drained.
const caughtUp = 100 * time.Millisecond
