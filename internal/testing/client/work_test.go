package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// counter is a worker whose source counts on from the cursor, so each stream must read 1, 2, 3, ...
type counter struct {
	running, appended atomic.Int64
	stop              func() error
}

func startCounter(ctx context.Context, t *testing.T, c *driftproof.Client) *counter {
	w := &counter{}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	var err error
	go func() {
		defer close(done)
		err = c.Work(ctx, "p", w.handle)
	}()
	w.stop = func() error {
		cancel()
		<-done
		return err
	}
	t.Cleanup(func() { _ = w.stop() })
	return w
}

func (w *counter) handle(l *driftproof.Lease) error {
	w.running.Add(1)
	defer w.running.Add(-1)
	n, _ := strconv.Atoi(string(l.Cursor()))
	for n++; l.Draining().Err() == nil; n++ {
		if _, err := l.Append([]byte(strconv.Itoa(n)), event(n)); err != nil {
			return err
		}
		w.appended.Add(1)
	}
	return nil
}

func (w *counter) awaitShards(t *testing.T, n int64) {
	t.Helper()
	eventually(t, fmt.Sprint("the worker has ", n, " shards"), func() bool { return w.running.Load() == n })
	if from := w.appended.Load(); n > 0 {
		eventually(t, "the worker appends", func() bool { return w.appended.Load() > from+10*n })
	}
}

func putPool(ctx context.Context, t *testing.T, c *driftproof.Client, shards int) {
	t.Helper()
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "p", Shards: shards, RebalanceDelay: 100 * time.Millisecond}))
}

func wantCounted(ctx context.Context, t *testing.T, c *driftproof.Client) {
	t.Helper()
	for info, err := range c.Shards(ctx, "p/") {
		check(t, err)
		wantStream(ctx, t, c, info.Shard, driftproof.ReadOptions{}, events(1, int(info.Next)-1))
	}
}

func TestWorkersShareAPoolAndHandOver(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{})
	a, b := cluster.Client(longLease), cluster.Client(longLease)
	wantError(t, a.Work(ctx, "p", new(counter).handle), driftproof.ErrNotFound)
	putPool(ctx, t, a, 8)

	first := startCounter(ctx, t, a)
	first.awaitShards(t, 8)
	second := startCounter(ctx, t, b)
	first.awaitShards(t, 4)
	second.awaitShards(t, 4)
	// The leases outlast the test, so only a handover can move these shards.
	check(t, first.stop())
	second.awaitShards(t, 8)
	check(t, b.Shutdown(ctx))
	check(t, second.stop())

	if pool := must(a.Admin().Pool(ctx, "p"))(t); pool.Workers != 0 || pool.Grants != 16 {
		t.Fatalf("at the end: %+v", pool)
	}
	for i := range 8 {
		if info := must(a.Describe(ctx, fmt.Sprint("p/", i)))(t); info.Held {
			t.Fatalf("at the end: %+v", info)
		}
	}
	eventually(t, "the pool's count has followed", func() bool { return must(a.Admin().Pool(ctx, "p"))(t).Held == 0 })
	wantCounted(ctx, t, a)
}

func TestAWorkerRecoversByItself(t *testing.T) {
	type faults struct {
		clock   *clock.Control
		network *driftprooftest.Network
	}
	for name, fault := range map[string]struct{ do, undo func(faults) }{
		"cut off":      {func(f faults) { f.network.Cut() }, func(f faults) { f.network.Heal() }},
		"deaf":         {func(f faults) { f.network.CutReplies() }, func(f faults) { f.network.Heal() }},
		"frozen clock": {func(f faults) { f.clock.Freeze() }, func(f faults) { f.clock.Thaw() }},
		"frozen, then stepped back": {func(f faults) { f.clock.Freeze() }, func(f faults) {
			f.clock.Step(-time.Hour, true)
			f.clock.Thaw()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := start(t, oneServer)
			path := filepath.Join(t.TempDir(), "clock")
			f := faults{must(clock.CreateControl(path))(t), new(driftprooftest.Network)}
			config := cluster.Config()
			shortLease(&config)
			quiet(&config)
			f.network.Attach(&config)
			c := must(driftproof.Dial(clock.NewContext(ctx, must(clock.OpenShim(path))(t)), config))(t)
			defer c.Close()
			admin := cluster.Client()
			putPool(ctx, t, admin, 4)
			w := startCounter(ctx, t, c)
			w.awaitShards(t, 4)

			token := must(admin.Describe(ctx, "p/0"))(t).Token
			fault.do(f)
			eventually(t, "the service has taken a shard away", func() bool {
				info := must(admin.Describe(ctx, "p/0"))(t)
				return !info.Held || info.Token > token
			})
			fault.undo(f)
			eventually(t, "it is held again", func() bool { return must(admin.Describe(ctx, "p/0"))(t).Token > token })
			w.awaitShards(t, 4)
			_ = w.stop() // on a busy machine, a lease this short may run out meanwhile
			wantCounted(ctx, t, admin)
		})
	}
}

func TestAWorkerThatIsCutOffCanStop(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	var network driftprooftest.Network
	c := cluster.Client(network.Attach, shortLease, quiet)
	putPool(ctx, t, c, 2)
	w := startCounter(ctx, t, c)
	w.awaitShards(t, 2)
	network.Cut()
	wantError(t, w.stop(), driftproof.ErrUnavailable)
	network.Heal()
}

// partlyHeard loses a client's appends and its questions about them, and at times its renewals.
type partlyHeard struct {
	net.Conn
	losing, silent *atomic.Bool
}

func (c partlyHeard) Write(p []byte) (int, error) {
	var kept []byte
	for frames := wire.NewReader(bytes.NewReader(p)); ; {
		kind, body, err := frames.Next()
		if err != nil {
			break
		}
		var r pb.Request
		if kind == wire.TypeRequest {
			_, coded, _ := wire.SplitID(body)
			_ = wire.ParseMessage(coded, &r)
		}
		lost := c.losing.Load() && (kind == wire.TypeAppends || r.GetSettle() != nil) || c.silent.Load() && r.GetRenew() != nil
		if !lost {
			kept = wire.AppendFrame(kept, kind, body)
		}
	}
	_, err := c.Conn.Write(kept)
	return len(p), err
}

func TestAWorkerSaysThatItGaveUpOnTheAppendsOfAnEndedSession(t *testing.T) {
	for name, stopsFirst := range map[string]bool{"while it stops": true, "before it stops": false} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := start(t, oneServer)
			var losing, silent atomic.Bool
			c := cluster.Client(shortLease, quiet, func(config *driftproof.Config) {
				config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
					conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
					return partlyHeard{conn, &losing, &silent}, err
				}
			})
			defer losing.Store(false)
			defer silent.Store(false)
			putPool(ctx, t, c, 1)
			working, stop := context.WithCancel(ctx)
			defer stop()
			var appended error
			err := c.Work(working, "p", func(l *driftproof.Lease) error {
				if losing.Swap(true) {
					<-l.Draining().Done()
					return nil
				}
				check(t, l.TrySend(0, nil, event(1)))
				silent.Store(true)
				time.Sleep(2 * time.Second) // the session ends, and the next renewal tells the client
				if silent.Store(false); !stopsFirst {
					<-l.Draining().Done()
					silent.Store(true)
				}
				stop()
				_, appended = l.Flush(ctx)
				return nil
			})
			wantError(t, appended, driftproof.ErrOutcomeUnknown)
			wantError(t, err, driftproof.ErrUnavailable)
		})
	}
}

func TestAFailingHandlerBacksOff(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease, quiet)
	putPool(ctx, t, c, 1)
	var calls []time.Time
	working, stop := context.WithCancel(ctx)
	check(t, c.Work(working, "p", func(*driftproof.Lease) error {
		if calls = append(calls, time.Now()); len(calls) == 5 {
			stop()
		}
		return errors.New("no good")
	}))
	stop()
	if gap := calls[4].Sub(calls[3]); gap < 600*time.Millisecond {
		t.Fatalf("after its fourth failure the handler was called again in %v", gap)
	}
}

func TestManySessionsRunOnHooksAlone(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	const sessions, shards = 200, 20_000
	putPool(ctx, t, c, shards)
	var held, granted, stored atomic.Int64
	hooks := driftproof.Hooks{
		Granted: func(l *driftproof.Lease) {
			held.Add(1)
			granted.Add(1)
			if err := l.TrySend(uint64(l.Index()), nil, event(int(l.Next()))); err != nil {
				t.Error(err)
			}
		},
		Appended: func(r driftproof.Result) {
			if stored.Add(1); r.Err != nil || r.Tag != uint64(r.Lease.Index()) || r.Count != 1 {
				t.Errorf("got %+v", r)
			}
		},
		Recalled: (*driftproof.Lease).StartRelease,
		Released: func(*driftproof.Lease) { held.Add(-1) },
		Lost:     func(l *driftproof.Lease) { t.Errorf("%s: %v", l.Shard(), l.Err()) },
	}
	for range sessions {
		check(t, must(c.NewSession(ctx, driftproof.SessionConfig{Hooks: hooks}))(t).Join(ctx, "p"))
	}
	eventually(t, "the pool is even", func() bool {
		pool := must(c.Admin().Pool(ctx, "p"))(t)
		return pool.LeastPerWorker == shards/sessions && pool.Held == shards && held.Load() == shards
	})
	check(t, c.Shutdown(ctx))
	if held.Load() != 0 || stored.Load() != granted.Load() {
		t.Fatalf("after shutdown %d are held, and %d of %d appends are stored", held.Load(), stored.Load(), granted.Load())
	}
}

func TestWorkHandlesOnlyWhatItsPoolDeals(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	putPool(ctx, t, c, 1)
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "other", Shards: 1}))
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "paused", Shards: 2, Partitions: 1, StartPaused: true}))
	working, stop := context.WithCancel(ctx)
	handled, done := make(chan *driftproof.Lease, 8), make(chan error)
	go func() {
		done <- c.Work(working, "p", func(l *driftproof.Lease) error {
			handled <- l
			<-l.Draining().Done()
			return nil
		})
	}()
	s := receive(ctx, t, handled).Session()
	for _, name := range []string{"checkpoints/0", "paused/block/0"} {
		must(must(s.Acquire(ctx, name))(t).Append([]byte("1")))(t)
	}
	wantError(t, s.Join(ctx, "other"), driftproof.ErrInvalid)
	wantError(t, s.Queue("queued"), driftproof.ErrInvalid)
	stop()
	check(t, receive(ctx, t, done))
	if len(handled) > 0 {
		t.Errorf("the handler of the pool p was called for %s", (<-handled).Shard())
	}
}
