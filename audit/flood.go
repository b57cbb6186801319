//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
)

// floodLease is short enough that a flood lasts for several leases.
const floodLease = "2s"

// floodFor offers the cluster more than it can take, with no other fault. No steady worker may lose its lease, not
// even one whose connections are cut meanwhile, so that it has only datagrams.
func (c *cluster) floodFor(d time.Duration) {
	if d == 0 {
		return
	}
	start(c.floodWatchers...)
	err := retry(c.watchersHold)
	c.rec.probe("steady", err == nil, "%v", err)
	heal := c.net.cutConnections(c.floodWatchers[0].name, names(c.nodes()...))
	c.flooder.start()
	time.Sleep(d)
	c.flooder.stop(syscall.SIGTERM)
	heal()
	err = c.watchersHold()
	c.rec.probe("steady", err == nil, "after the flood: %v", err)
	stop(syscall.SIGTERM, c.floodWatchers...)
}

// strikeOverloaded strikes the processes of servers, storage nodes and gateways during a flood. All clients go on, and
// leases of 10 s must survive.
func (c *cluster) strikeOverloaded(ctx context.Context, d time.Duration) error {
	c.setClock(c.overloader, "--reset")
	c.overloader.start()
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	targets := [][]*process{c.servers, c.gateways}
	for _, set := range c.sets {
		targets = append(targets, set.nodes)
	}
	var group sync.WaitGroup
	for _, from := range targets {
		group.Go(func() { c.track(c.seed, "overloaded "+from[0].name).play(ctx, from) })
	}
	c.track(c.seed, "overload").note("overload")
	group.Wait()
	c.overloader.stop(syscall.SIGTERM)
	return c.awaitHealth()
}

// watchersHold asks the service whether each of the flood's steady workers holds its shard, under the first grant.
func (c *cluster) watchersHold() error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	client, err := dial(ctx, c.operator())
	if err != nil {
		return err
	}
	defer client.Close()
	// A vouch raises the token of a shard's first grant, so a shard that nobody has had shows what that is now.
	unused, err := client.Acquire(ctx, "flood-unused/"+rand.Text())
	if err != nil {
		return err
	}
	holds := map[string]bool{}
	for info, err := range client.Shards(ctx, steadyPrefix) {
		if err != nil {
			return err
		}
		holds[info.Worker] = info.Held && info.Token == unused.Token() && info.Next > 1
	}
	for _, p := range c.floodWatchers {
		if !holds[p.name] {
			return fmt.Errorf("%s does not hold its shard", p.name)
		}
	}
	return nil
}

// flood appends, reads and reconnects as fast as it can, outside the audited prefix. It must keep its own leases too.
func (w *workerCmd) flood(ctx context.Context) error {
	w.config.NoDiscovery = true
	var group sync.WaitGroup
	for i := range 32 {
		group.Go(func() { w.floodShard(ctx, fmt.Sprintf("flood-%s/%d", w.rec.who, i), []int{1, 200, 200, 8000}[i%4]) })
		group.Go(func() {
			for ctx.Err() == nil {
				if client, err := dial(ctx, w.config); err == nil {
					client.Close()
				}
			}
		})
	}
	group.Wait()
	return nil
}

func (w *workerCmd) floodShard(ctx context.Context, shard string, size int) {
	client, err := dial(ctx, w.config)
	if err != nil {
		return
	}
	defer client.Close()
	l, err := client.Acquire(ctx, shard)
	if err != nil {
		return
	}
	for range 4 {
		go func() {
			for ctx.Err() == nil {
				for _, err := range client.Feed(ctx, driftproof.FeedOptions{Prefix: "flood-"}) {
					if err != nil {
						break
					}
				}
			}
		}()
	}
	events := make([][]byte, min(500, 400_000/size))
	for i := range events {
		events[i] = make([]byte, size)
	}
	for err == nil && ctx.Err() == nil {
		err = l.Send(ctx, nil, events...)
	}
	w.rec.probe("steady", l.Err() == nil, "%s, after %d events: %v", shard, l.Next()-1, l.Err())
}
