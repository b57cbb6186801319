package conformance

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/clock"
)

const goDriverArg = "drive-the-go-client"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == goDriverArg {
		new(goDriver).run()
		return
	}
	m.Run()
}

func TestGo(t *testing.T) { conform(t, os.Args[0], goDriverArg) }

type steppedClock struct {
	clock.System
	offset atomic.Int64
}

func (c *steppedClock) Now() clock.Instant  { return c.System.Now() + clock.Instant(c.offset.Load()) }
func (c *steppedClock) Boot() clock.Instant { return c.System.Boot() + clock.Instant(c.offset.Load()) }

type goDriver struct {
	clock   steppedClock
	client  func() (*driftproof.Client, error)
	leases  sync.Map
	calls   atomic.Int64
	working context.Context
	stop    context.CancelFunc
	saying  sync.Mutex
}

var errorKinds = []struct {
	cause error
	name  string
}{
	{driftproof.ErrLost, "lost"}, {driftproof.ErrReleased, "released"}, {driftproof.ErrBusy, "busy"}, {driftproof.ErrInvalid, "invalid"},
	{driftproof.ErrNotFound, "not_found"}, {driftproof.ErrUnauthenticated, "unauthenticated"}, {driftproof.ErrDenied, "denied"},
	{driftproof.ErrWrongCluster, "wrong_cluster"}, {driftproof.ErrUnavailable, "unavailable"}, {driftproof.ErrClosed, "closed"},
}

func failureOf(err error) reply {
	r := reply{Error: "other", Message: err.Error()}
	if _, ok := errors.AsType[*driftproof.TrimmedError](err); ok {
		r.Error = "trimmed"
	}
	for _, kind := range errorKinds {
		if r.Error == "other" && errors.Is(err, kind.cause) {
			r.Error = kind.name
		}
	}
	if errors.Is(err, driftproof.ErrNotStored) {
		r.Outcome = "not_stored"
	} else if errors.Is(err, driftproof.ErrOutcomeUnknown) {
		r.Outcome = "unknown"
	}
	return r
}

func (d *goDriver) run() {
	d.working, d.stop = context.WithCancel(context.Background())
	d.client = sync.OnceValues(func() (*driftproof.Client, error) {
		lease, err := time.ParseDuration(os.Getenv("DRIVER_LEASE_MS") + "ms")
		if err != nil {
			return nil, err
		}
		return driftproof.Dial(clock.NewContext(context.Background(), &d.clock), driftproof.Config{Lease: lease, NoDiscovery: true})
	})
	for in := json.NewDecoder(os.Stdin); ; {
		var c command
		if in.Decode(&c) != nil {
			return
		}
		go func() {
			r, err := d.do(context.Background(), c)
			if err != nil {
				r = failureOf(err)
			}
			r.ID = c.ID
			d.say(r)
		}()
	}
}

func (d *goDriver) say(r reply) {
	d.saying.Lock()
	defer d.saying.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(r)
}

func (d *goDriver) do(ctx context.Context, c command) (r reply, _ error) {
	client, err := d.client()
	if err != nil {
		return r, err
	}
	known, _ := d.leases.Load(c.Shard)
	lease, _ := known.(*driftproof.Lease)
	var events [][]byte
	for _, e := range c.Events {
		events = append(events, []byte(e))
	}
	switch c.Op {
	case "acquire":
		acquire := client.TryAcquire
		if c.Wait {
			acquire = client.Acquire
		}
		if lease, err = acquire(ctx, c.Shard); err == nil {
			d.leases.Store(c.Shard, lease)
			r.Token, r.Next, r.Cursor = lease.Token(), lease.Next(), string(lease.Cursor())
		}
	case "held":
		r.Held = lease.Held()
	case "append":
		r.Seq, err = lease.Append([]byte(c.Cursor), events...)
	case "send":
		err = lease.Send(ctx, []byte(c.Cursor), events...)
	case "flood", "flush":
		for event := make([]byte, c.Size); c.Items > 0 && err == nil; c.Items-- {
			err = lease.Send(ctx, nil, event)
		}
		if err == nil {
			r.Next, err = lease.Flush(ctx)
		}
	case "release":
		err = lease.Release(ctx)
	case "read":
		for e, err := range client.Read(ctx, c.Shard, driftproof.ReadOptions{From: c.From}) {
			if err != nil {
				return r, err
			}
			r.Events = append(r.Events, string(e.Data))
		}
	case "feed":
		for page, err := range client.Feed(ctx, driftproof.FeedOptions{Prefix: c.Prefix, Position: c.Position}) {
			if err != nil {
				return r, err
			}
			for _, e := range page.Events {
				r.Events = append(r.Events, fmt.Sprintf("%s %d %s", e.Shard, e.Seq, e.Data))
			}
			r.Position = page.Position
		}
	case "clock":
		d.clock.offset.Add(c.StepMs * int64(time.Millisecond))
	case "work":
		err = client.Work(d.working, c.Pool, func(l *driftproof.Lease) error { return d.handle(ctx, l, c) })
	case "stop":
		d.stop()
	}
	return r, err
}

func (d *goDriver) handle(ctx context.Context, l *driftproof.Lease, c command) error {
	if d.calls.Add(1) <= c.Fail {
		return errors.New("this handler is meant to fail")
	}
	n, _ := strconv.Atoi(string(l.Cursor()))
	for n < c.Items && l.Draining().Err() == nil {
		n++
		if err := l.Send(ctx, fmt.Append(nil, n), fmt.Append(nil, "scan ", n)); err != nil {
			return err
		}
		if n%10 == 0 || n == c.Items {
			next, err := l.Flush(ctx)
			if err != nil {
				return err
			}
			d.say(reply{Stored: l.Shard(), Token: l.Token(), Next: next})
		}
	}
	<-l.Draining().Done()
	return nil
}
