//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"
)

// upgrade founds the cluster with the earlier release, loads it, and takes a backup. It then moves the nodes to the
// new program, which is killed a few times as it opens the old folders: one at a time if the upgrade is rolling, or else all at once. The earlier release's
// clients keep running, so their leases, keys and feed position must all survive.
func (r *runCmd) upgrade(c *cluster) error {
	t, binary := c.track(r.Seed, "upgrade"), c.binary
	old := func(name, key string, args ...string) *process {
		p := c.newProcess(name, c.client(name, key, args...)...)
		p.argv[0] = r.OldAudit
		return p
	}
	rate := fmt.Sprint("--rate=", min(r.Rate, 5000)) // its batches are small, and each is recorded
	workers := []*process{old("old-go-1", "write", "worker", rate), old("old-go-2", "write", "worker", rate), old("old-http", "write", "worker", "--kind=http")}
	bystanders := []*process{old("old-steady", "write", "worker", "--kind=steady", "--lease=10s"), old("old-reader", "read", "reader")}
	// The first release has no sets, blocks or groups.
	hasSets := command(nil, r.OldBinary, "set", "list", "--help").Run() == nil
	if hasSets {
		workers = append(workers, old("old-blocks", "write", "worker", "--kind=blocks", rate), old("old-consumer", "write", "worker", "--kind=consumer"))
	}
	c.workers, c.bystanders = append(c.workers, workers...), append(c.bystanders, bystanders...)
	use := func(program string) {
		c.binary = program
		for _, p := range slices.Concat(c.machines, c.setNodes(), c.gateways) {
			p.argv[0] = program
		}
	}

	use(r.OldBinary)
	if err := c.found(); err != nil {
		return err
	}
	if hasSets {
		t.addSets(r.Sets)
		if err := finish(old("old-prepare", "admin", "prepare").argv); err != nil {
			return err
		}
	}
	start(slices.Concat(workers, bystanders)...)
	time.Sleep(r.For / 3)
	if err := c.takeBackup(0); err != nil {
		return err
	}
	nodes := slices.Concat(c.servers, c.setNodes(), c.gateways)
	t.note("upgrade")
	together := [][]*process{nodes}
	if said, _ := c.driftproof("status", "--no-discovery"); strings.Contains(said, "Cluster version 6") {
		t.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		together = slices.Collect(slices.Chunk(nodes, 1))
	}
	use(binary)
	var err error
	for i := 0; i < len(together) && err == nil; i++ {
		stop([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[t.rng.IntN(2)], together[i]...)
		for range 3 {
			start(together[i]...)
			time.Sleep(between(t.rng, 20, 500))
			t.note("kill %v", names(together[i]...))
			stop(syscall.SIGKILL, together[i]...)
		}
		start(together[i]...)
		err = c.awaitHealth()
	}
	c.rec.probe("upgrade", err == nil, "%v", err)
	said, _ := c.driftproof("status", "--no-discovery")
	c.rec.probe("upgrade", strings.Contains(said, "Cluster version 6"), "the status says: %s", said)
	said, _ = c.driftproof("upgrade", "finish", "--no-discovery")
	c.rec.probe("upgrade", strings.Contains(said, "now at version 7"), "`upgrade finish` says: %s", said)
	c.awaitRepair()
	c.findLoss()
	return err
}
