package main

import (
	"context"
	"fmt"
	"time"

	"github.com/driftproof/driftproof"
)

// catchUp has a new process read one long stream, and another a feed of many. Each checks every event, and prints their
// number and the µs from its first request until the last.
func (t *trial) catchUp(ctx context.Context) error {
	const shards = 100
	want := *catchUp / shards * shards
	if err := t.fill(ctx, "one", want); err != nil {
		return err
	}
	for i := range shards {
		if err := t.fill(ctx, fmt.Sprint("many/", i), want/shards); err != nil {
			return err
		}
	}
	sleep(ctx, *warmUp)
	for _, job := range [][]string{{"read", "one"}, {"feed", "many/"}} {
		cmd := t.command(ctx, job...)
		out, err := cmd.Output()
		if err != nil {
			return err
		}
		var events, us int
		if _, err := fmt.Sscan(string(out), &events, &us); err != nil || events != want {
			return fmt.Errorf("the %s of %d events printed %q", job[0], want, out)
		}
		cpu := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		fmt.Printf("%-10s %s: %8.0f events/s, in %4d ms; the process took %v of CPU\n", t.language, job[0], float64(events)*1e6/float64(us), us/1000, cpu.Round(time.Millisecond))
	}
	return nil
}

func (t *trial) fill(ctx context.Context, shard string, events int) error {
	lease, err := t.client.Acquire(ctx, shard)
	for i := 1; i <= events && err == nil; i++ {
		err = lease.Send(ctx, nil, newEvent(driftproof.Seq(i)))
	}
	if err != nil {
		return err
	}
	return lease.Release(ctx)
}
