package conformance

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/cli"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const goDriverArg = "drive-the-go-client"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == goDriverArg {
		new(goDriver).run()
		return
	}
	cli.RunIfChild()
	m.Run()
}

func TestGo(t *testing.T) { conform(t, os.Args[0], goDriverArg) }

type steppedClock struct {
	clock.System
	rate   float64
	offset atomic.Int64
	// untilBreak counts down to the reading that fails.
	untilBreak atomic.Int64
}

func (c *steppedClock) skew(t clock.Instant) clock.Instant {
	return clock.Instant(c.rate*float64(t)) + clock.Instant(c.offset.Load())
}

func (c *steppedClock) Now() clock.Instant { return c.skew(c.System.Now()) }

func (c *steppedClock) Boot() clock.Instant {
	if c.untilBreak.Add(-1) == 0 {
		panic("this clock is meant to fail")
	}
	return c.skew(c.System.Boot())
}

type goDriver struct {
	clock    steppedClock
	client   func() (*driftproof.Client, error)
	leases   sync.Map
	calls    atomic.Int64
	producer atomic.Pointer[driftproof.Producer]
	working  context.Context
	stop     context.CancelFunc
	saying   sync.Mutex
}

var errorKinds = []struct {
	cause error
	name  string
}{
	{driftproof.ErrLost, "lost"}, {driftproof.ErrReleased, "released"}, {driftproof.ErrBusy, "busy"}, {driftproof.ErrInvalid, "invalid"},
	{driftproof.ErrNotFound, "not_found"}, {driftproof.ErrUnauthenticated, "unauthenticated"}, {driftproof.ErrDenied, "denied"},
	{driftproof.ErrWrongCluster, "wrong_cluster"}, {driftproof.ErrUnavailable, "unavailable"}, {driftproof.ErrClosed, "closed"},
	{driftproof.ErrConflict, "conflict"},
}

func failureOf(err error) reply {
	r := reply{Error: "other", Message: err.Error()}
	if _, ok := errors.AsType[*driftproof.TrimmedError](err); ok {
		r.Error = "trimmed"
	} else if lost, ok := errors.AsType[*driftproof.LostEventsError](err); ok {
		r.Seq = lost.First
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
	if hosts := os.Getenv("DRIVER_HOSTS"); hosts != "" {
		resolveFrom(hosts)
	}
	d.working, d.stop = context.WithCancel(context.Background())
	d.client = sync.OnceValues(func() (*driftproof.Client, error) {
		lease, err := time.ParseDuration(os.Getenv("DRIVER_LEASE_MS") + "ms")
		if err != nil {
			return nil, err
		}
		if d.clock.rate, err = strconv.ParseFloat(cmp.Or(os.Getenv("DRIVER_CLOCK_RATE"), "1"), 64); err != nil {
			return nil, err
		}
		config := driftproof.Config{Lease: lease, NoDiscovery: os.Getenv("DRIVER_DISCOVER") == ""}
		if os.Getenv("DRIVER_NO_UDP") != "" {
			config.DatagramDialer = func(context.Context, string) (net.Conn, error) { return nil, errors.ErrUnsupported }
		}
		return driftproof.Dial(clock.NewContext(context.Background(), &d.clock), config)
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
	case "read", "follow", "slow_read":
		options := driftproof.ReadOptions{From: c.From, Mark: c.Mark, Subject: c.Subject, Follow: c.Op == "follow"}
		if c.SinceMs != 0 {
			options.Since = time.UnixMilli(c.SinceMs)
		}
		for e, err := range client.Read(ctx, c.Shard, options) {
			if err != nil {
				return r, err
			}
			if r.Events, r.Mark = append(r.Events, string(e.Data)), e.Mark; len(r.Events) == c.Items {
				break
			} else if c.Op != "read" {
				d.say(reply{Stored: c.Shard, Seq: e.Seq})
			}
			if c.Op == "slow_read" && len(r.Events) > c.Shift {
				<-d.working.Done()
			}
		}
	case "slow_feed":
		r.Next = 1
		for page, err := range client.Feed(ctx, driftproof.FeedOptions{Prefix: c.Shard}) {
			if err != nil {
				return r, err
			}
			r.Next += driftproof.Seq(len(page.Events))
			d.say(reply{Stored: c.Shard, Seq: r.Next})
			<-d.working.Done()
		}
	case "feed":
		for page, err := range client.Feed(ctx, driftproof.FeedOptions{Prefix: c.Prefix, Position: c.Position}) {
			if err != nil {
				return r, err
			}
			r.Events, r.Position = append(r.Events, linesOf(page)...), page.Position
		}
	case "clock":
		d.clock.offset.Add(c.StepMs * int64(time.Millisecond))
	case "break_clock":
		d.clock.untilBreak.Store(int64(c.Shift) + 1)
	case "work":
		err = client.Work(d.working, c.Pool, func(l *driftproof.Lease) error { return d.handle(ctx, client, l, c) })
	case "work_blocks":
		err = client.WorkBlocks(d.working, c.Pool, func(b *driftproof.Block) error { return d.handleBlock(ctx, b, c) })
	case "read_inbox":
		err = client.WorkBlocks(d.working, c.Pool, func(b *driftproof.Block) error { return d.readInbox(b, c) })
	case "copy_source":
		err = copySource(ctx, lease, events)
	case "consume":
		err = client.Consume(d.working, c.Pool, func(s *driftproof.Share) error { return d.handleShare(s, c) })
	case "stop":
		d.stop()
	default:
		return d.publishOrClose(ctx, client, c)
	}
	return r, err
}

func linesOf(page driftproof.FeedPage) (lines []string) {
	for _, e := range page.Events {
		lines = append(lines, fmt.Sprintf("%s %d %s", e.Shard, e.Seq, e.Data))
	}
	return lines
}

var errMeant = errors.New("this handler is meant to fail")

func (d *goDriver) handleShare(s *driftproof.Share, c command) error {
	options := driftproof.PageOptions{MaxEvents: c.Items}
	pages := s.Pages(options)
	if c.Own {
		pages = s.PagesFrom(c.Position, options)
	}
	for page, err := range pages {
		if err != nil {
			return err
		}
		if d.calls.Add(1) <= c.Fail {
			return errMeant
		}
		time.Sleep(time.Duration(c.EventMs*int64(len(page.Events))) * time.Millisecond)
		r := reply{Stored: s.Name(), Token: s.Token(), Events: linesOf(page), CaughtUp: page.CaughtUp}
		for _, m := range page.Missed {
			r.Missed = append(r.Missed, fmt.Sprint(m.Shard, " ", m.Before))
		}
		d.say(r)
	}
	return nil
}

func (d *goDriver) handleBlock(ctx context.Context, b *driftproof.Block, c command) error {
	start, _ := strconv.Atoi(string(b.Cursor()))
	for n := start + 1; n <= c.Items && b.Draining().Err() == nil; n++ {
		var items []driftproof.Item
		for i := range n % 3 {
			items = append(items, driftproof.Item{Shard: b.First() + (n+i)%b.Len() + c.Shift, Data: fmt.Append(nil, "scan ", n)})
		}
		if err := b.Send(ctx, fmt.Append(nil, n), items...); err != nil {
			if errors.Is(err, driftproof.ErrInvalid) {
				d.say(reply{Stored: b.Name(), Error: "invalid"})
			}
			return err
		}
		if n%10 == 0 || n == c.Items {
			stored, err := b.Flush(ctx)
			if err != nil {
				return err
			}
			d.say(reply{Stored: b.Name(), Token: b.Token(), Next: driftproof.Seq(start + stored + 1)})
		}
	}
	<-b.Draining().Done()
	return nil
}

// compute keeps a core busy for so long. A gap between two readings of the clock is time that others have had.
func compute(left time.Duration) {
	for last := time.Now(); left > 0; {
		gap := time.Since(last)
		last, left = last.Add(gap), left-min(gap, 100*time.Microsecond)
	}
}

func (d *goDriver) handle(ctx context.Context, client *driftproof.Client, l *driftproof.Lease, c command) error {
	if d.calls.Add(1) <= c.Fail {
		time.Sleep(time.Duration(c.LingerMs) * time.Millisecond)
		return errMeant
	}
	if c.Shard != "" {
		for _, err := range client.Read(ctx, c.Shard, driftproof.ReadOptions{}) {
			if err != nil {
				return err
			}
			compute(time.Duration(c.EventMs) * time.Millisecond)
		}
	}
	n, _ := strconv.Atoi(string(l.Cursor()))
	for n < c.Items && l.Draining().Err() == nil {
		n++
		compute(time.Duration(c.EventMs) * time.Millisecond)
		if err := l.Send(ctx, fmt.Append(nil, n), fmt.Append(nil, "scan ", n, strings.Repeat(" ", c.Size))); err != nil {
			return err
		}
		if n%10 == 0 || n == c.Items || c.Wait {
			next, err := l.Flush(ctx)
			if err != nil {
				return err
			}
			d.say(reply{Stored: l.Shard(), Token: l.Token(), Next: next})
		}
	}
	<-l.Draining().Done()
	time.Sleep(time.Duration(c.LingerMs) * time.Millisecond)
	return nil
}
