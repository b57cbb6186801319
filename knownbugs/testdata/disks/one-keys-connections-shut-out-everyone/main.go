package main

// A reader that never closes its clients fills every door. CONTROL=1 has it close them.

import (
	"io"
	"log/slog"
	"time"

	dp "github.com/driftproof/driftproof"
)

func as(key string) (*dp.Client, error) {
	return dp.Dial(within(3*time.Second), dp.Config{Addrs: doors(), Key: key, IgnoreEnv: true, Logger: slog.New(slog.NewTextHandler(io.Discard, nil))})
}

func main() {
	fileLimit = 1024
	found()
	first := dial()
	_, adminKey, err := first.Admin().CreateKey(bg, dp.Key{Name: "admin", Role: "admin"})
	check(err)
	_ = first.Close()
	admin := must(as(adminKey))
	leaky, leakyKey, err := admin.Admin().CreateKey(bg, dp.Key{Name: "reports", Role: "read", Prefix: "reports/"})
	check(err)
	_, workerKey, err := admin.Admin().CreateKey(bg, dp.Key{Name: "worker", Role: "write"})
	check(err)
	check(admin.Close())

	go func() {
		for leaked := 0; ; time.Sleep(5 * time.Millisecond) {
			if c, err := as(leakyKey); err == nil {
				_, _ = c.Describe(within(time.Second), "reports/1")
				if control {
					_ = c.Close()
				} else if leaked++; leaked%256 == 0 {
					say("the reader has leaked %d clients", leaked)
				}
			}
		}
	}()
	time.Sleep(20 * time.Second)
	try := func(key string, f func(*dp.Client) error) (err error) {
		until(15*time.Second, func() bool {
			var c *dp.Client
			if c, err = as(key); err == nil {
				err = f(c)
				_ = c.Close()
			}
			return err == nil
		})
		return err
	}
	worker := try(workerKey, func(c *dp.Client) error { _, err := c.Acquire(within(3*time.Second), "dock"); return err })
	say("a new worker: %v", worker)
	revoke := try(adminKey, func(c *dp.Client) error { return c.Admin().RevokeKey(within(3*time.Second), leaky.ID) })
	say("the admin's revoke: %v", revoke)
	if worker != nil || revoke != nil {
		end(1, "BUG: one read key with a prefix shuts the others out")
	}
	end(0, "ok: the worker and the admin got in")
}
