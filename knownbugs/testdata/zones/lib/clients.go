package main

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"sync/atomic"
	"time"

	dp "github.com/driftproof/driftproof"
)

func dial(c dp.Config) *dp.Client {
	c.Logger = slog.New(slog.NewTextHandler(appendTo(work+"/clients.log"), &slog.HandlerOptions{Level: slog.LevelDebug}))
	return must(dp.Dial(soon(30), c))
}

func soon(limit float64) context.Context {
	c, cancel := context.WithTimeout(ctx, seconds(limit))
	time.AfterFunc(seconds(limit+1), cancel)
	return c
}

// user does one thing again and again with a client of its own.
type user struct {
	name     string
	client   *dp.Client
	lease    *dp.Lease
	done     atomic.Int64
	failures atomic.Int64
	lastAt   atomic.Int64
	worst    atomic.Int64
	failed   atomic.Pointer[error]
}

func (u *user) repeat(pause float64, step func() error) *user {
	u.lastAt.Store(int64(time.Since(began)))
	go func() {
		for ; ; sleep(pause) {
			if err := step(); err != nil {
				u.failed.Store(&err)
				u.failures.Add(1)
				continue
			}
			u.worst.Store(int64(u.longest()))
			u.lastAt.Store(int64(time.Since(began)))
			u.done.Add(1)
		}
	}()
	return u
}

// waiting returns how long ago the user last succeeded, and longest the longest such time.
func (u *user) waiting() time.Duration {
	return (time.Since(began) - time.Duration(u.lastAt.Load())).Round(100 * time.Millisecond)
}
func (u *user) longest() time.Duration { return max(u.waiting(), time.Duration(u.worst.Load())) }

func (u *user) String() string {
	text := fmt.Sprintf("%s at %s: %d done, waiting for %v, longest %v", u.name, u.client.Door(), u.done.Load(), u.waiting(), u.longest())
	if err := u.failed.Load(); err != nil {
		text += fmt.Sprintf(", last error: %.150v", *err)
	}
	return text
}

// writer appends events of so many bytes to one shard.
func writer(shard string, size int, c dp.Config) *user {
	u := &user{name: "writer of " + shard, client: dial(c)}
	u.lease = must(u.client.Acquire(soon(30), shard))
	must(u.lease.Append(nil, noise(size)))
	return u.repeat(0.05, func() error { _, err := u.lease.Append(nil, noise(size)); return err })
}

// reader reads the last event of a shard, and gives each read so many seconds.
func reader(shard string, limit float64, c dp.Config) *user {
	u := &user{name: "reader of " + shard, client: dial(c)}
	return u.repeat(0.05, func() error { return readLast(u.client, shard, limit) })
}

func readLast(c *dp.Client, shard string, limit float64) error {
	reading, cancel := context.WithTimeout(ctx, seconds(limit))
	defer cancel()
	for _, err := range c.Read(reading, shard, dp.ReadOptions{Last: 1}) {
		if err != nil {
			return err
		}
	}
	return nil
}

var counter atomic.Uint64

func noise(size int) []byte {
	b := make([]byte, size)
	for i, x := 0, counter.Add(1); i < size; i++ {
		x = x*6364136223846793005 + 1442695040888963407
		b[i] = byte(x >> 56)
	}
	return b
}

func report(users ...*user) {
	s := status()
	say("status: %s, leader %d, term %d, slow %v %.400q", s.Health, s.Leader, s.Term, s.Slow, s.Reasons)
	for _, u := range users {
		say("  %v", u)
	}
}

// threeZones puts sites 1, 4, 7 and so on in the east, and the following ones in the west and the north.
func threeZones(sites int) {
	makeSites(sites)
	for s := 1; s <= sites; s++ {
		zoneOf[s] = []string{"north", "east", "west"}[s%3]
	}
}

// between changes the links between two groups of nodes, both ways.
func between(some, others []*node, change func(*link)) {
	for _, a := range some {
		for _, b := range others {
			bothWays(a.site, b.site, change)
		}
	}
}

// feeder follows the feed, and counts each page that has events as a success.
func feeder(prefix string, c dp.Config) *user {
	u := &user{name: "feed of " + prefix, client: dial(c)}
	next, _ := iter.Pull2(u.client.Feed(ctx, dp.FeedOptions{Prefix: prefix, FromNow: true, Follow: true}))
	return u.repeat(0, func() error {
		for {
			if page, err, more := next(); !more {
				select {}
			} else if err != nil || len(page.Events) > 0 {
				return err
			}
		}
	})
}
