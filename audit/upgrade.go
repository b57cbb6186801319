//go:build linux

package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"
)

// upgrade founds the cluster with the earlier release, loads it, and takes a backup. It then moves the nodes to the
// new program: one at a time if the upgrade is rolling, or else all at once. The earlier release's
// clients keep running, so their leases, keys and feed position must all survive.
func (r *runCmd) upgrade(ctx context.Context, c *cluster, found func() error) error {
	t, binary := c.track(r.Seed, "upgrade"), c.binary
	// The first release has no sets, blocks or groups.
	hasSets := command(nil, r.OldBinary, "set", "list", "--help").Run() == nil
	workers, bystanders, producers := r.planOldClients(c, hasSets)
	c.workers, c.bystanders = append(c.workers, workers...), append(c.bystanders, bystanders...)

	c.binary = r.OldBinary
	use(r.OldBinary, slices.Concat(c.machines, c.gateways)...)
	if err := found(); err != nil {
		return err
	}
	if hasSets {
		t.addSets(r.Sets)
		if err := finish(r.oldClient(c, "old-prepare", "admin", "prepare").argv); err != nil {
			return err
		}
	}
	for _, p := range producers {
		c.setClock(p, "--reset")
	}
	start(slices.Concat(workers, bystanders, producers)...)
	defer stop(syscall.SIGKILL, producers...)
	time.Sleep(r.For / 3)
	if r.Cuts > 0 {
		c.awaitArchive()
	}
	if err := c.takeBackup(0); err != nil {
		return err
	}
	t.note("upgrade")
	c.binary = binary
	use(binary, c.spare())
	err := r.roll(ctx, t)
	c.rec.probe("upgrade", err == nil, "%v", err)
	said, _ := c.driftproof("status", "--no-discovery")
	c.rec.probe("upgrade", strings.Contains(said, "Cluster version 7"), "the status says: %s", said)
	if len(producers) > 0 { // the changelog has those with an id of their own rebuilt at this point, which go on under that id
		stop(syscall.SIGTERM, producers...)
		start(slices.DeleteFunc(slices.Clone(c.workers), (*process).isRunning)...)
		time.Sleep(r.For / 6)
	}
	t.note("upgrade finish")
	said, _ = c.driftproof("upgrade", "finish", "--no-discovery")
	c.rec.probe("upgrade", strings.Contains(said, "now at version 8"), "`upgrade finish` says: %s", said)
	c.awaitRepair()
	c.findLoss()
	return err
}

// use sets the program of the processes' next start.
func use(program string, processes ...*process) {
	for _, p := range processes {
		p.argv[0] = program
	}
}

func (r *runCmd) oldClient(c *cluster, name, key string, args ...string) *process {
	p := c.newProcess(name, c.client(name, key, args...)...)
	use(r.OldAudit, p)
	return p
}

func (r *runCmd) planOldClients(c *cluster, hasSets bool) (workers, bystanders, producers []*process) {
	old := func(name, key string, args ...string) *process { return r.oldClient(c, name, key, args...) }
	rate := fmt.Sprint("--rate=", min(r.Rate, 5000)) // its batches are small, and each is recorded
	workers = []*process{old("old-go-1", "write", "worker", rate), old("old-go-2", "write", "worker", rate), old("old-http", "write", "worker", "--kind=http")}
	bystanders = []*process{old("old-steady", "write", "worker", "--kind=steady", "--lease=10s"), old("old-reader", "read", "reader")}
	if hasSets {
		workers = append(workers, old("old-blocks", "write", "worker", "--kind=blocks", rate), old("old-consumer", "write", "worker", "--kind=consumer"))
	}
	for _, kind := range r.Old.given() { // this audit's scripts, on the earlier packages
		args := append([]string{"worker", "--kind", kind, "--earlier", rate}, r.Old.flags()...)
		workers = append(workers, c.newProcess("old-"+kind, c.client("old-"+kind, "write", args...)...))
		bystanders = append(bystanders, c.newProcess("old-steady-"+kind, c.client("old-steady-"+kind, "write", append(args, "--steady", "--lease=10s")...)...))
	}
	if r.Relays {
		relays := r.planRelays(c, "old-", r.Old, "--earlier")
		use(r.OldAudit, relays[len(relays)-1])
		workers, bystanders = append(workers, relays...), append(bystanders, old("old-finder", "admin", "worker", "--kind=finder"))
		producers = []*process{old("producer-1", "admin", "worker", "--kind=producer", rate)}
	}
	return workers, bystanders, producers
}

// roll restarts every node with the cluster's program. Unless it is gentle, each is killed a few times as it opens the old folders.
func (r *runCmd) roll(ctx context.Context, t *track) (err error) {
	nodes := func() []*process { return slices.Concat(t.servers, t.setNodes(), t.gateways) }
	if said, _ := t.driftproof("status", "--no-discovery"); !strings.Contains(said, "Cluster version 7") {
		return r.restartWith(t, t.binary, nodes()...)
	}
	isNew := func(p *process) bool { return p.argv[0] == t.binary }
	for struck := r.Midway == 0; err == nil; {
		left := slices.DeleteFunc(nodes(), isNew)
		if len(left) == 0 {
			break
		}
		p := t.pick(left, 1)[0]
		if err = r.restartWith(t, t.binary, p); err == nil && !struck && slices.Contains(t.servers, p) && (len(left) <= len(nodes())/2+1 ||
			len(slices.DeleteFunc(slices.Clone(t.servers), isNew)) == 1) {
			struck, err = true, r.strikeMidway(ctx, t, p)
		}
	}
	return err
}

// strikeMidway strikes a cluster of both releases, once a server has gone back to the earlier one and forward again.
func (r *runCmd) strikeMidway(ctx context.Context, t *track, server *process) error {
	for _, program := range []string{r.OldBinary, t.binary} {
		if err := r.restartWith(t, program, server); err != nil {
			return err
		}
	}
	onServers, onSets := r.faults("erase")
	return t.playRounds(ctx, r.Seed+1, r.Midway, onServers, onSets)
}

func (r *runCmd) restartWith(t *track, program string, nodes ...*process) error {
	t.note("restart %v with %s", names(nodes...), program)
	use(program, nodes...)
	if r.Gentle {
		stop(syscall.SIGTERM, nodes...)
	} else {
		stop([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[t.rng.IntN(2)], nodes...)
		for range 3 {
			start(nodes...)
			time.Sleep(between(t.rng, 20, 500))
			t.note("kill %v", names(nodes...))
			stop(syscall.SIGKILL, nodes...)
		}
	}
	start(nodes...)
	return t.awaitHealth()
}
