package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

// takeBlocks works on the pool "p", and hands each block to the test, which has it until it drains.
func takeBlocks(ctx context.Context, t testing.TB, c *driftproof.Client) (_ <-chan *driftproof.Block, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	blocks, done := make(chan *driftproof.Block, 64), make(chan struct{})
	go func() {
		defer close(done)
		_ = c.WorkBlocks(ctx, "p", func(b *driftproof.Block) error {
			blocks <- b
			<-b.Draining().Done()
			return nil
		})
	}()
	stop = func() {
		cancel()
		<-done
	}
	t.Cleanup(stop)
	return blocks, stop
}

func TestABlockOfTwoMillionShardsOverSixtyFourPartitions(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "p", Shards: 2_000_000, Partitions: 64}))
	blocks, stop := takeBlocks(ctx, t, c)
	b := receive(ctx, t, blocks)
	for b.Index() != 63 {
		b = receive(ctx, t, blocks)
	}
	if info := must(c.Admin().Pool(ctx, "p"))(t); b.First() != 1_968_750 || b.Len() != 31_250 || info.Held != 2_000_000 || info.Grants != 64 {
		t.Fatalf("the block has %d shards from %d, in %+v", b.Len(), b.First(), info)
	}

	follower := make(chan string, 1)
	go func() {
		for e, err := range c.Read(ctx, "p/1999999", driftproof.ReadOptions{Follow: true}) {
			follower <- fmt.Sprint(string(e.Data), ", ", err)
			break
		}
	}()
	var items []driftproof.Item
	for n := range 2 * b.Len() {
		items = append(items, driftproof.Item{Shard: b.First() + n%b.Len(), Data: event(1 + n/b.Len())})
	}
	check(t, b.Append([]byte("all"), items...))
	check(t, b.Append([]byte("one more"), driftproof.Item{Shard: 1_999_999, Data: event(3)}))
	check(t, b.Append([]byte("idle")))
	if got := receive(ctx, t, follower); got != "event 1, <nil>" {
		t.Fatalf("a follower got %q", got)
	}
	for _, refused := range []error{b.Append(nil, items[0]), b.Append([]byte("x"), items[0], driftproof.Item{Shard: b.First() - 1})} {
		wantError(t, refused, driftproof.ErrInvalid, driftproof.ErrNotStored)
	}
	wantStream(ctx, t, c, "p/1968750", driftproof.ReadOptions{}, events(1, 2))
	wantStream(ctx, t, c, "p/1999999", driftproof.ReadOptions{}, events(1, 3))
	fed := 0
	for page, err := range c.Feed(ctx, driftproof.FeedOptions{Prefix: "p/"}) {
		check(t, err)
		if fed += len(page.Events); page.CaughtUp {
			break
		}
	}
	if stop(); fed != len(items)+1 {
		t.Fatalf("the feed gave %d events", fed)
	}
	if info := must(c.Describe(ctx, b.Name()))(t); string(info.Cursor) != "idle" || info.Held {
		t.Fatalf("the block is %+v", info)
	}
}

func TestAWorkerMustMatchItsPool(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	putPool(ctx, t, c, 1)
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "q", Shards: 4, Partitions: 2}))
	wantError(t, c.WorkBlocks(ctx, "p", func(*driftproof.Block) error { return nil }), driftproof.ErrInvalid)
	wantError(t, c.Work(ctx, "q", func(*driftproof.Lease) error { return nil }), driftproof.ErrInvalid)
}

// Item n of a partition goes to its shard n modulo the block's size, so each stream must read 1, 2, 3, ...
func TestBlocksAreHandedOnThroughAFailover(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{})
	c := cluster.Client(longLease)
	const partitions, size = 4, 5
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "p", Shards: partitions * size, Partitions: partitions, RebalanceDelay: 100 * time.Millisecond}))
	work := func() (stop func()) {
		ctx, cancel := context.WithCancel(ctx)
		done := make(chan error)
		var batches atomic.Int64
		worker := cluster.Client(longLease)
		go func() {
			done <- worker.WorkBlocks(ctx, "p", func(b *driftproof.Block) error {
				n, _ := strconv.Atoi(string(b.Cursor()))
				for i := 0; b.Draining().Err() == nil; i++ {
					var items []driftproof.Item
					for end := n + i%8; n < end; n++ {
						items = append(items, driftproof.Item{Shard: b.First() + n%size, Data: event(1 + n/size)})
					}
					if err := b.Send(context.Background(), []byte(strconv.Itoa(n)), items...); err != nil {
						return err
					}
					if batches.Add(1); i%10 == 0 {
						_, _ = b.Flush(ctx)
					}
				}
				return nil
			})
		}()
		eventually(t, "the worker appends", func() bool { return batches.Load() > 100 })
		return func() {
			from := batches.Load()
			eventually(t, "the worker goes on", func() bool { return batches.Load() > from+100 })
			cancel()
			check(t, <-done)
		}
	}
	stopFirst, stopSecond := work(), work()
	cluster.Stop(cluster.Leader())
	stopFirst()
	stopSecond()
	for shard := range partitions * size {
		n, _ := strconv.Atoi(string(must(c.Describe(ctx, fmt.Sprint("p/block/", shard/size)))(t).Cursor))
		wantStream(ctx, t, c, fmt.Sprint("p/", shard), driftproof.ReadOptions{}, events(1, (n+size-1-shard%size)/size))
	}
}

// lossyConn drops what it reads once deaf is set, and what it writes once mute is. Both are for good.
type lossyConn struct {
	net.Conn
	deaf, mute atomic.Bool
}

func (c *lossyConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); !c.deaf.Load() {
			return n, err
		} else if err != nil {
			return 0, err
		}
	}
}

func (c *lossyConn) Write(p []byte) (int, error) {
	if c.mute.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// The first batch is stored and its answer lost. The second never arrives. Both are asked about only after later grants have stored more.
func TestALostBlockLearnsTheFateOfEachBatch(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	admin := cluster.Client(longLease)
	check(t, admin.Admin().PutPool(ctx, driftproof.Pool{Name: "p", Shards: 2, Partitions: 1}))
	var latest atomic.Pointer[lossyConn]
	var down atomic.Bool
	defer down.Store(false)
	cutOff, _ := takeBlocks(ctx, t, cluster.Client(quiet, func(c *driftproof.Config) {
		c.Lease = 5 * time.Second
		c.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
			if down.Load() {
				return nil, net.ErrClosed
			}
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			latest.Store(&lossyConn{Conn: conn})
			return latest.Load(), err
		}
	}))
	b := receive(ctx, t, cutOff)
	both := func(n int) []driftproof.Item {
		return []driftproof.Item{{Shard: 0, Data: event(n)}, {Shard: 1, Data: event(n)}}
	}
	down.Store(true)
	conn := latest.Load()
	conn.deaf.Store(true)
	check(t, b.Send(ctx, []byte("1"), both(1)...))
	eventually(t, "the batch is stored", func() bool { return must(admin.Describe(ctx, "p/0"))(t).Next == 2 })
	conn.mute.Store(true)
	check(t, b.Send(ctx, []byte("never"), both(99)...))
	for n := 2; n <= 3; n++ {
		blocks, stop := takeBlocks(ctx, t, admin)
		next := receive(ctx, t, blocks)
		if string(next.Cursor()) != strconv.Itoa(n-1) {
			t.Fatalf("the next holder starts from %q", next.Cursor())
		}
		check(t, errors.Join(next.Append([]byte("idle")), next.Append([]byte(strconv.Itoa(n)), both(n)...)))
		stop()
	}
	down.Store(false)
	_ = conn.Close()
	stored, err := b.Flush(ctx)
	if wantError(t, err, driftproof.ErrNotStored, driftproof.ErrLost); stored != 1 {
		t.Fatalf("%d batches are said to be stored, and one is", stored)
	}
	wantStream(ctx, t, admin, "p/1", driftproof.ReadOptions{}, events(1, 3))
}

func TestACursorIsSavedWithNoEvent(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	l := must(c.Acquire(ctx, "a"))(t)
	_, err := l.Append(nil)
	wantError(t, err, driftproof.ErrInvalid)
	check(t, errors.Join(l.Send(ctx, []byte("1")), l.Send(ctx, []byte("2"), event(1)), l.Send(ctx, []byte("3"))))
	if next := must(l.Append([]byte("4")))(t); next != 2 {
		t.Fatalf("the next number is %d", next)
	}
	check(t, l.Send(ctx, []byte("5")))
	check(t, l.Release(ctx))
	if l = must(c.Acquire(ctx, "a"))(t); string(l.Cursor()) != "5" || l.Next() != 2 {
		t.Fatalf("the next grant has the cursor %q and the number %d", l.Cursor(), l.Next())
	}
	wantStream(ctx, t, c, "a", driftproof.ReadOptions{}, events(1, 1))
}

// BenchmarkBlock sends 200-byte items all over a block of 31,250 shards. An op is one item.
func BenchmarkBlock(b *testing.B) {
	for _, size := range []int{1, 100} {
		b.Run(fmt.Sprint("items=", size), func(b *testing.B) {
			c := driftprooftest.New(b, oneServer).Client()
			check(b, c.Admin().PutPool(b.Context(), driftproof.Pool{Name: "p", Shards: 31_250, Partitions: 1}))
			blocks, _ := takeBlocks(b.Context(), b, c)
			block, items, payload := <-blocks, make([]driftproof.Item, size), make([]byte, 200)
			b.ReportAllocs()
			b.ResetTimer()
			for n := 0; n < b.N; n += size {
				for i := range items {
					items[i] = driftproof.Item{Shard: (n + i) * 7919 % block.Len(), Data: payload}
				}
				check(b, block.Send(context.Background(), payload[:8], items...))
			}
			must(block.Flush(b.Context()))(b)
		})
	}
}
