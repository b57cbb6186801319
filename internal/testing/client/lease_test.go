package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestNumbersAndCursorOutliveTheHolder(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{})
	a, b := cluster.Client(longLease), cluster.Client(longLease)

	first := must(a.Acquire(ctx, "s"))(t)
	if seq := must(first.Append([]byte("at 2"), event(1), event(2)))(t); seq != 1 || first.Next() != 3 || !first.Held() {
		t.Fatalf("got number %d, next %d, held %v", seq, first.Next(), first.Held())
	}
	_, err := b.TryAcquire(ctx, "s")
	wantError(t, err, driftproof.ErrBusy)

	granted := make(chan *driftproof.Lease, 1)
	go func() {
		l, _ := b.Acquire(ctx, "s")
		granted <- l
	}()
	check(t, first.Send(ctx, []byte("at 3"), event(3)))
	check(t, first.Release(ctx))
	_, err = first.Append([]byte("late"), event(0))
	wantError(t, err, driftproof.ErrNotStored, driftproof.ErrReleased)
	wantError(t, context.Cause(first.Draining()), driftproof.ErrReleased)

	second := receive(ctx, t, granted)
	if first.Held() || second.Token() <= first.Token() || string(second.Cursor()) != "at 3" || second.Next() != 4 {
		t.Fatalf("after token %d came token %d, cursor %q, next %d", first.Token(), second.Token(), second.Cursor(), second.Next())
	}
	wantStream(ctx, t, a, "s", driftproof.ReadOptions{}, events(1, 3))
}

func TestLimitsAreRefusedBeforeANumberIsBound(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	l := must(c.Acquire(ctx, "s"))(t)
	mib, cursor := bytes.Repeat([]byte("x"), driftproof.MaxEventBytes), []byte("c")
	must(l.Append(cursor, mib, mib, mib, mib))(t)

	for name, bad := range map[string]func() (driftproof.Seq, error){
		"nothing":      func() (driftproof.Seq, error) { return l.Append(nil) },
		"large event":  func() (driftproof.Seq, error) { return l.Append(cursor, append(mib, 'x')) },
		"large append": func() (driftproof.Seq, error) { return l.Append(cursor, mib, mib, mib, mib, cursor) },
		"large cursor": func() (driftproof.Seq, error) { return l.Append(mib[:129], cursor) },
		"no cursor":    func() (driftproof.Seq, error) { return l.Append(nil, cursor) },
	} {
		if _, err := bad(); !errors.Is(err, driftproof.ErrInvalid) || !errors.Is(err, driftproof.ErrNotStored) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if seq := must(l.Append(cursor, nil))(t); seq != 5 {
		t.Fatalf("the next append got number %d", seq)
	}
	for _, name := range []string{"", "\xff", string(mib[:256])} {
		_, err := c.Acquire(ctx, name)
		wantError(t, err, driftproof.ErrInvalid)
	}
}

func TestGoroutinesOfOneSessionTakeTurns(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	var all sync.WaitGroup
	for range 10 {
		all.Go(func() {
			l, err := c.Acquire(ctx, "s")
			if err == nil {
				_, err = l.Append(nil, event(int(l.Next())))
				err = errors.Join(err, l.Release(ctx))
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	wantStream(ctx, t, c, "s", driftproof.ReadOptions{}, events(1, 10))
}

func TestAcquireManyShards(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	a, b := must(cluster.Client(longLease).Session(ctx))(t), must(cluster.Client(longLease).Session(ctx))(t)
	var shards []string
	for i := range 10_000 {
		shards = append(shards, fmt.Sprint("s", i))
	}
	taken := must(b.Acquire(ctx, "s7"))(t)
	for i, l := range must(a.TryAcquireAll(ctx, shards...))(t) {
		if (l == nil) != (i == 7) || l != nil && l.Shard() != shards[i] {
			t.Fatalf("shard %d gave %v", i, l)
		}
	}
	check(t, a.Close(ctx))
	check(t, taken.Release(ctx))
	if leases := must(b.AcquireAll(ctx, shards...))(t); len(leases) != len(shards) || !leases[9999].Held() {
		t.Fatalf("got %d leases", len(leases))
	}
}

func TestGivingUpAnAcquireKeepsNothing(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	a, b := cluster.Client(longLease), must(cluster.Client(longLease).Session(ctx))(t)
	held := must(a.Acquire(ctx, "held"))(t)
	waiting, giveUp := context.WithCancel(ctx)
	failed := make(chan error)
	go func() {
		_, err := b.AcquireAll(waiting, "free", "held")
		failed <- err
	}()
	eventually(t, "the other session queues", func() bool { return must(a.Describe(ctx, "held"))(t).Waiters == 1 })
	giveUp()
	wantError(t, receive(ctx, t, failed), context.Canceled)
	must(a.Acquire(ctx, "free"))(t)
	check(t, held.Release(ctx))
	must(a.Acquire(ctx, "held"))(t)
}

func TestRevokeStopsWrites(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	l := must(c.Acquire(ctx, "s"))(t)
	check(t, c.Admin().Revoke(ctx, "s", l.Token()))
	_, err := l.Append(nil, event(1))
	wantError(t, err, driftproof.ErrNotStored, driftproof.ErrLost)
	receive(ctx, t, l.Done())
	wantError(t, l.Release(ctx), driftproof.ErrLost)
	wantStream(ctx, t, c, "s", driftproof.ReadOptions{}, nil)
}

func TestAnOutageSuspendsALeaseAndDoesNotLoseIt(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	l := must(cluster.Client(func(c *driftproof.Config) { c.Lease = 3 * time.Second }).Acquire(ctx, "s"))(t)
	cluster.Stop(cluster.Servers()[0])
	awaitState(ctx, t, l, driftproof.Suspended)
	wantError(t, l.TrySend(0, nil, event(1)), driftproof.ErrSuspended, driftproof.ErrNotStored)
	if l.Held() || l.Draining().Err() != nil {
		t.Fatal("a suspended lease is held, or draining")
	}
	cluster.Start(cluster.Servers()[0])
	if seq := must(l.Append(nil, event(1)))(t); seq != 1 {
		t.Fatalf("got number %d", seq)
	}
}

func TestEveryAppendLearnsItsFateAfterTheLeaseIsLost(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	var network driftprooftest.Network
	c, other := cluster.Client(network.Attach), cluster.Client(longLease)
	results := make(chan driftproof.Result, 5)
	s := must(c.NewSession(ctx, driftproof.SessionConfig{Lease: 3 * time.Second, Hooks: driftproof.Hooks{
		Appended: func(r driftproof.Result) { results <- r },
	}}))(t)
	l := must(s.Acquire(ctx, "s"))(t)

	// Three are stored and their replies lost; two never arrive.
	network.CutReplies()
	for n := 1; n <= 5; n++ {
		if n == 4 {
			eventually(t, "three are stored", func() bool { return must(other.Describe(ctx, "s"))(t).Next == 4 })
			network.Cut()
		}
		check(t, l.TrySend(uint64(n), nil, event(n)))
	}
	impatient, cancel := context.WithCancel(ctx)
	cancel()
	_, err := l.Flush(impatient)
	wantError(t, err, driftproof.ErrOutcomeUnknown, context.Canceled)

	// The new holder takes the numbers that the last two were bound to.
	must(must(other.Acquire(ctx, "s"))(t).Append(nil, []byte("new"), []byte("new")))(t)
	if l.Held() {
		t.Fatal("two workers hold the shard")
	}
	network.Heal()
	for n := 1; n <= 5; n++ {
		r := receive(ctx, t, results)
		if r.Tag != uint64(n) || (r.Err == nil) != (n <= 3) || n > 3 && !errors.Is(r.Err, driftproof.ErrNotStored) {
			t.Fatalf("result %d is %+v", n, r)
		}
	}
	stored, err := l.Flush(ctx)
	wantError(t, err, driftproof.ErrNotStored, driftproof.ErrLost)
	if stored != 4 {
		t.Fatalf("Flush says that the numbers below %d are stored", stored)
	}
	receive(ctx, t, s.Done())
	wantError(t, s.Err(), driftproof.ErrSessionEnded)
	wantStream(ctx, t, c, "s", driftproof.ReadOptions{}, append(events(1, 3), "new", "new"))
}

func TestAFullWindowPushesBack(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	var network driftprooftest.Network
	writable := make(chan struct{}, 1)
	s := must(cluster.Client(network.Attach, longLease).NewSession(ctx, driftproof.SessionConfig{Hooks: driftproof.Hooks{
		Writable: func() { writable <- struct{}{} },
	}}))(t)
	l := must(s.Acquire(ctx, "s"))(t)
	network.Cut()
	var err error
	for err == nil && l.Next() < 100 {
		err = l.TrySend(0, nil, make([]byte, 100<<10))
	}
	wantError(t, err, driftproof.ErrWindowFull)
	next := l.Next()
	network.Heal()
	receive(ctx, t, writable)
	if stored := must(l.Flush(ctx))(t); stored != next {
		t.Fatalf("stored up to %d, want %d", stored, next)
	}
}

func TestShutdownWithoutTheServiceSaysThatOutcomesAreUnknown(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	var network driftprooftest.Network
	c := cluster.Client(network.Attach, longLease)
	l := must(c.Acquire(ctx, "s"))(t)
	network.Cut()
	check(t, l.Send(ctx, nil, event(1)))
	impatient, cancel := context.WithCancel(ctx)
	cancel()
	wantError(t, c.Shutdown(impatient), context.Canceled)
	_, err := l.Flush(ctx)
	wantError(t, err, driftproof.ErrOutcomeUnknown, driftproof.ErrClosed)
	_, err = c.Acquire(ctx, "t")
	wantError(t, err, driftproof.ErrClosed)
	_, err = c.Describe(ctx, "s")
	wantError(t, err, driftproof.ErrClosed)
	network.Heal()
}

func TestCloseFlushesAndHandsOn(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	a, b := cluster.Client(longLease), cluster.Client(longLease)
	l := must(a.Acquire(ctx, "s"))(t)
	for n := 1; n <= 1000; n++ {
		check(t, l.Send(ctx, nil, event(n)))
	}
	check(t, a.Shutdown(ctx))
	wantError(t, l.Err(), driftproof.ErrReleased)
	if next := must(b.Acquire(ctx, "s"))(t).Next(); next != 1001 {
		t.Fatalf("the next holder starts at %d", next)
	}
}

func BenchmarkSend(b *testing.B) {
	cluster := driftprooftest.New(b, oneServer)
	l := must(cluster.Client().Acquire(b.Context(), "s"))(b)
	payload := make([]byte, 200)
	b.ReportAllocs()
	b.ResetTimer()
	for range b.N {
		if err := l.Send(context.Background(), nil, payload); err != nil {
			b.Fatal(err)
		}
	}
	must(l.Flush(b.Context()))(b)
}

func TestQueueGrantsThroughHooks(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	putPool(ctx, t, c, 1)
	held := must(c.Acquire(ctx, "held"))(t)
	granted, refused := make(chan *driftproof.Lease, 1), make(chan string, 1)
	s := must(c.NewSession(ctx, driftproof.SessionConfig{Hooks: driftproof.Hooks{
		Granted: func(l *driftproof.Lease) { granted <- l },
		Refused: func(shard string, _ error) { refused <- shard },
	}}))(t)
	check(t, s.Queue("held", "p/0"))
	if shard := receive(ctx, t, refused); shard != "p/0" {
		t.Fatalf("%q was refused", shard)
	}
	check(t, held.Release(ctx))
	if l := receive(ctx, t, granted); l.Shard() != "held" || l.Index() != -1 || l.Session() != s || s.Remaining() <= 0 {
		t.Fatalf("got %q at index %d", l.Shard(), l.Index())
	}

	check(t, s.Join(ctx, "p"))
	dealt := receive(ctx, t, granted)
	check(t, s.Leave(ctx, "p"))
	must(dealt.Append(nil, event(1)))(t)
	if pool := must(c.Admin().Pools(ctx))(t)[0]; pool.Workers != 0 || pool.Held != 1 {
		t.Fatalf("after leaving: %+v", pool)
	}
}

func TestHeldIgnoresTheWallClock(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	path := filepath.Join(t.TempDir(), "clock")
	control, config := must(clock.CreateControl(path))(t), cluster.Config()
	longLease(&config)
	var network driftprooftest.Network
	network.Attach(&config)
	c := must(driftproof.Dial(clock.NewContext(ctx, must(clock.OpenShim(path))(t)), config))(t)
	defer c.Close()
	lease := must(c.Acquire(ctx, "a"))(t)
	network.Cut() // so that no renewal can hide a suspension
	defer network.Heal()
	for _, by := range []time.Duration{26 * time.Hour, -52 * time.Hour} {
		if control.Step(by, false); !lease.Held() {
			t.Errorf("a step of %v suspended the lease", by)
		}
	}
}
