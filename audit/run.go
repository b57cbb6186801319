//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

type runCmd struct {
	Servers int           `default:"3" enum:"3,5" help:"How many servers: 3 or 5."`
	Seed    uint64        `default:"1" help:"Draws the faults and the load."`
	For     time.Duration `default:"1m" help:"How long faults go on."`
	Rate    int           `default:"500" help:"Events a second for each of about 40 shards."`
	Large   float64       `help:"The share of the Go workers' batches whose events have about 20 KB."`
	Backups int           `default:"2" help:"How many backups to take during the faults, and to restore afterward."`
	Only    []string      `help:"Strike servers only with the faults of these names."`
	Dir     string        `type:"path" help:"A new folder for data, logs and records. Without it, a temporary one is used, and kept only on failure."`
	Binary  string        `type:"path" help:"The driftproof program. The default is to build it from this checkout."`
}

func (r *runCmd) Run(ctx context.Context) (err error) {
	if r.Dir == "" {
		if r.Dir, err = os.MkdirTemp("", "audit-"); err != nil {
			return err
		}
		defer func() {
			if err == nil {
				err = os.RemoveAll(r.Dir)
			}
		}()
	}
	fmt.Printf("seed %d, %d servers, %v of faults, in %s\n", r.Seed, r.Servers, r.For, r.Dir)
	c, err := r.newCluster()
	if err != nil {
		return err
	}
	err = r.drive(ctx, c)
	c.close()
	backups, _ := filepath.Glob(c.path("*.backup"))
	for _, file := range backups {
		err = errors.Join(err, c.restore(file))
	}
	return errors.Join(err, (&checkCmd{Paths: []string{c.records}}).Run())
}

func (r *runCmd) newCluster() (c *cluster, err error) {
	c = &cluster{dir: r.Dir, records: filepath.Join(r.Dir, "records"), binary: r.Binary}
	if c.binary == "" {
		c.binary = filepath.Join(r.Dir, "driftproof")
		if output, err := command(nil, "go", "build", "-o", c.binary, "github.com/driftproof/driftproof/cmd/driftproof").CombinedOutput(); err != nil {
			return nil, fmt.Errorf("building driftproof: %w: %s", err, output)
		}
	}
	if c.self, err = os.Executable(); err != nil {
		return nil, err
	}
	c.rec, err = newRecorder(c.records, "run", "")
	return c, err
}

func (r *runCmd) planClients(c *cluster) {
	seed, rate, large := fmt.Sprint("--seed=", r.Seed), fmt.Sprint("--rate=", r.Rate), fmt.Sprint("--large=", r.Large)
	worker := func(name, key, kind, lease string) *process {
		return c.newProcess(name, c.client(name, key, "worker", seed, "--kind", kind, "--lease", lease, rate, large)...)
	}
	c.workers = []*process{
		worker("go-1", "write", "go", "1s"), worker("go-2", "write", "go", "1s"),
		worker("go-3", "write", "go", "2s"), worker("go-4", "write", "go", "2s"),
		worker("http", "write", "http", "1s"), worker("grpc", "write", "grpc", "1s"), worker(stranger, "write", "cli", "1s"),
	}
	c.bystanders = []*process{
		worker("steady", "write", "steady", "10s"), worker("revoker", "admin", "revoker", "10s"), worker("keys", "admin", "keys", "10s"),
		worker("retention", "admin", "retention", "10s"),
		c.newProcess("reader", c.client("reader", "read", "reader", seed, "--spare", c.spare().door())...),
	}
}

// drive runs the load under faults, lets the cluster recover, and reads everything back.
func (r *runCmd) drive(ctx context.Context, c *cluster) error {
	if err := c.plan(r.Servers, 2); err != nil {
		return err
	}
	r.planClients(c)
	if err := c.found(); err != nil {
		return err
	}
	clocks := &track{c, random(r.Seed, "clocks")}
	for _, p := range slices.Concat(c.nodes(), c.workers) {
		clocks.drift(p)
	}
	clients := slices.Concat(c.workers, c.bystanders)
	start(clients...)
	err := r.strike(ctx, c)
	c.rec.probe("recovery", err == nil, "%v", err)
	if err != nil {
		return err
	}
	stop(syscall.SIGTERM, c.bystanders[1]) // a revoke is a fault too
	c.calmDown()
	stop(syscall.SIGTERM, clients...)

	if err := c.readBack(); err != nil {
		return err
	}
	if err := finish(c.client("probe", "admin", "probe")); err != nil {
		return err
	}
	(&track{cluster: c}).awaitRepair()
	return nil
}

func (r *runCmd) strike(ctx context.Context, c *cluster) error {
	faults := slices.DeleteFunc(slices.Clone(serverFaults), func(f fault) bool { return r.Only != nil && !slices.Contains(r.Only, f.name) })
	if len(faults) == 0 {
		return fmt.Errorf("no fault is named %q", r.Only)
	}
	ctx, cancel := context.WithTimeout(ctx, r.For)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	servers := &track{c, random(r.Seed, "servers")}
	group.Go(func() error { return servers.play(ctx, faults, servers.minority, c.awaitHealth) })
	for _, from := range [][]*process{c.gateways, c.workers} {
		t := &track{c, random(r.Seed, from[0].name)}
		victims := func() []*process { return t.pick(from, 1+t.rng.IntN(len(from)/2)) }
		group.Go(func() error { return t.play(ctx, processFaults, victims, func() error { return nil }) })
	}
	group.Go(func() error { return c.backUp(ctx, r.Backups, r.For) })
	return group.Wait()
}

func (c *cluster) readBack() error {
	return finish(c.client("final", "read", "reader", "--final", "--for=5m"))
}

// calmDown notes that no fault is left, and waits until every shard of the pool has grown by more than can have been
// on its way already. If one does not, the check of progress says so.
func (c *cluster) calmDown() {
	c.rec.add(entry{Kind: kindCalm})
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	client, err := dial(ctx, c.operator())
	if err != nil {
		return
	}
	defer client.Close()
	first := map[string]uint64{}
	for grown := 0; grown < poolShards && sleep(ctx, 100*time.Millisecond); {
		grown = 0
		for info, err := range client.Shards(ctx, poolName) {
			if first[info.Shard] == 0 {
				first[info.Shard] = uint64(info.Next)
			}
			if err == nil && uint64(info.Next) > first[info.Shard]+2*maxDepth*maxBatch {
				grown++
			}
		}
	}
}
