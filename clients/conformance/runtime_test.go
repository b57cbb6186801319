package conformance

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
)

// tool returns a program of util-linux, and skips the rule where there is none.
func (w *world) tool(name string) string {
	path, err := exec.LookPath(name)
	if err != nil {
		w.Skip(err)
	}
	return path
}

var confined atomic.Int32

// onOneCore confines the drivers that start from now on.
func (w *world) onOneCore() {
	taskset := w.tool("taskset")
	allowed, err := exec.Command(taskset, "-cp", fmt.Sprint(os.Getpid())).Output()
	w.must(err)
	cores := regexp.MustCompile(`\d+`).FindAllString(string(allowed), -1)[1:]
	w.program = slices.Concat([]string{taskset, "-c", cores[(os.Getpid()+int(confined.Add(1)))%len(cores)]}, w.program)
}

// Each handler has a page of events to go through before its first append, as when it loads a state.
func handlersThatReadCostNoLease(w *world) {
	const shards, events, eventMs = 512, 200, 15
	history := w.driver(longLease)
	history.acquire("history")
	history.append("history", "", slices.Repeat([]string{"scan"}, events)...).succeeds()
	w.onOneCore()
	w.pool(shards, 1)
	w.driver(shortLease).start(command{Op: "work", Pool: "scans", Shard: "history", EventMs: eventMs})
	w.await("the worker has its shards", func() bool { return w.describe(fmt.Sprint("scans/", shards-1)).Held })
	for range 5 {
		time.Sleep(shortLease)
		if info := w.describe("scans/0"); !info.Held || info.Token > 1 {
			w.Fatal("the worker has lost its shards")
		}
	}
}

// One event for each shard takes the worker's only core longer than a lease.
func busyHandlersCostNoLease(w *world) {
	const shards, eventMs = 256, 15
	w.onOneCore()
	d, pools := w.driver(shortLease), []string{"sending", "waiting"}
	for _, pool := range pools {
		w.must(w.client.Admin().PutPool(w.ctx, driftproof.Pool{Name: pool, Shards: shards / 2}))
		d.start(command{Op: "work", Pool: pool, Items: math.MaxInt32, EventMs: eventMs, Wait: pool == "waiting"})
	}
	for i := range shards {
		w.await("each shard has two events", func() bool {
			info := w.describe(fmt.Sprint(pools[i%2], "/", i/2))
			if info.Token > 1 {
				w.Fatalf("the worker has lost %s", info.Shard)
			}
			return info.Next > 2
		})
	}
}

// goesOn waits until a worker stores to its one shard again, or has failed, and says which.
func (d *driver) goesOn(working call, shard string) bool {
	w := d.world
	w.Helper()
	before, failed := w.describe(shard), false
	w.await("the worker of "+shard+" goes on or fails", func() bool {
		select {
		case r := <-working.replied:
			if failed = true; r.Error == "" {
				w.Fatalf("the work on %s has ended with no error", shard)
			}
		case <-d.Done():
			failed = true
		default:
		}
		// More than a flush's worth, since those may have been on their way.
		return failed || w.describe(shard).Next > before.Next+10
	})
	return !failed
}

func (w *world) awaitFree(shard string) {
	w.Helper()
	w.await(shard+" is free", func() bool { return !w.describe(shard).Held })
}

// The lease clock is the program's own code, and most parts of a client call it. So it can make each of them fail.
func aClientThatBreaksGoesOnOrGivesUp(w *world) {
	var failed []string
	for readings := range 6 {
		pool := fmt.Sprint("scans-", readings)
		w.must(w.client.Admin().PutPool(w.ctx, driftproof.Pool{Name: pool, Shards: 1}))
		d := w.driver(shortLease)
		working := d.start(command{Op: "work", Pool: pool, Items: math.MaxInt32, EventMs: 1})
		d.awaitProgress(1)
		d.start(command{Op: "break_clock", Shift: readings})
		w.await("the clock has failed", func() bool {
			return d.PID() == 0 || slices.ContainsFunc(d.confirmations(), func(r reply) bool { return r.Stored == "broken" })
		})
		if d.goesOn(working, pool+"/0") {
			d.Kill()
		} else {
			failed = append(failed, pool+"/0")
		}
	}
	for _, shard := range failed {
		w.awaitFree(shard)
	}
}

// The worker can open no file or socket just when it needs new connections.
func aClientOutOfFilesGoesOnOrGivesUp(w *world) {
	prlimit := w.tool("prlimit")
	w.pool(1, 1)
	d := w.driver(shortLease)
	working := d.start(command{Op: "work", Pool: "scans", Items: math.MaxInt32, EventMs: 1})
	d.awaitProgress(1)
	limit := func(files int) {
		if err := exec.Command(prlimit, "--pid", fmt.Sprint(d.PID()), fmt.Sprintf("--nofile=%d:", files)).Run(); d.PID() != 0 {
			w.must(err)
		}
	}
	limit(3)
	d.reset()
	time.Sleep(shortLease / 2)
	limit(256)
	if !d.goesOn(working, "scans/0") {
		w.awaitFree("scans/0")
	}
}
