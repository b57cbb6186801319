//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

type runCmd struct {
	Servers   int           `default:"3" enum:"3,5" help:"How many servers: 3 or 5."`
	Sets      int           `help:"How many storage sets to add, of three nodes each."`
	Archive   bool          `help:"Move old history to a shared folder."`
	Seed      uint64        `default:"1" help:"Draws the faults and the load."`
	For       time.Duration `default:"1m" help:"How long faults go on."`
	Rate      int           `default:"500" help:"Events a second for each of about 60 shards."`
	Batch     uint64        `default:"20" help:"The most events in a Go worker's batch. Raise it with the rate, to keep the record small."`
	Flood     time.Duration `default:"8s" help:"How long the cluster is offered more than it can take, after the faults."`
	Large     float64       `help:"The share of the Go workers' batches whose events have about 20 KB."`
	Backups   int           `default:"2" help:"How many backups to take during the faults, and to restore afterward. Of several, the last is incremental."`
	Crowd     int           `help:"How many more TypeScript workers to run, which no fault strikes."`
	Only      []string      `help:"Strike servers and sets only with the faults of these names."`
	Dir       string        `type:"path" help:"A new folder for data, logs and records. Without it, a temporary one is used, and kept only on failure."`
	Binary    string        `type:"path" help:"The driftproof program. The default is to build it from this checkout."`
	OldBinary string        `type:"path" and:"old" help:"An earlier release's driftproof program. The cluster is founded with it, and upgraded under load."`
	OldAudit  string        `type:"path" and:"old" help:"That release's audit program, whose clients keep running through the upgrade and the faults."`
	Languages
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
	fmt.Printf("seed %d, %d servers, %d sets, %v of faults, in %s\n", r.Seed, r.Servers, r.Sets, r.For, r.Dir)
	c, err := r.newCluster()
	if err != nil {
		return err
	}
	err = r.drive(ctx, c)
	c.close()
	backups, _ := filepath.Glob(c.path("*.backup"))
	for _, file := range backups {
		err = errors.Join(err, c.restore(file))
		c.damageBackup(file, random(r.Seed, filepath.Base(file)))
	}
	return errors.Join(err, (&checkCmd{Paths: []string{c.records}}).Run())
}

func (r *runCmd) newCluster() (c *cluster, err error) {
	c = &cluster{dir: r.Dir, records: filepath.Join(r.Dir, "records"), binary: r.Binary, seed: r.Seed}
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
	seed := fmt.Sprint("--seed=", r.Seed)
	worker := func(name, key, kind, lease string, more ...string) *process {
		args := []string{"worker", seed, "--kind", kind, "--lease", lease, fmt.Sprint("--rate=", r.Rate), fmt.Sprint("--large=", r.Large),
			fmt.Sprint("--batch=", r.Batch), "--python=" + r.Python, "--node-modules=" + r.NodeModules, "--java-jars=" + r.JavaJars}
		return c.newProcess(name, c.client(name, key, append(args, more...)...)...)
	}
	c.workers = []*process{
		worker("go-1", "write", "go", "1s"), worker("go-2", "write", "go", "1s"),
		worker("go-3", "write", "go", "2s"), worker("go-4", "write", "go", "2s"),
		worker("http", "write", "http", "1s"), worker("grpc", "write", "grpc", "1s"), worker(stranger, "write", "cli", "1s"),
		worker("blocks-1", "write", "blocks", "1s"), worker("blocks-2", "write", "blocks", "2s"),
		worker("consumer-1", "write", "consumer", "1s"), worker("consumer-2", "write", "consumer", "2s"),
	}
	c.bystanders = []*process{
		worker("steady", "write", "steady", "10s"), worker("revoker", "admin", "revoker", "10s"), worker("keys", "admin", "keys", "10s"),
		worker("retention", "admin", "retention", "10s"), worker("seeker", "admin", "seeker", "10s"), worker("feeds", "admin", "feeds", "10s"),
		c.newProcess("reader", c.client("reader", "read", "reader", seed, "--spare", c.spare().door())...),
	}
	c.floodWatchers = []*process{worker("datagrams", "write", "steady", floodLease), worker("steady-go", "write", "steady", floodLease)}
	for _, language := range r.given() {
		c.workers = append(c.workers, worker(language, "write", language, "2s"))
		c.floodWatchers = append(c.floodWatchers, worker("steady-"+language, "write", language, floodLease, "--steady"))
	}
	for i := range r.Crowd {
		name, lease, steady := fmt.Sprint("crowd-", i), []string{"2s", "10s"}[i%2], fmt.Sprint("--steady=", i%2 == 1)
		c.bystanders = append(c.bystanders, worker(name, "write", "typescript", lease, steady, "--rate=50"))
	}
	c.flooder = worker("flood", "admin", "flood", floodLease)
	c.flooder.argv[slices.Index(c.flooder.argv, "--addr")+1] = strings.Join(c.direct, ",") // the proxies must not be what limits it
}

func (r *runCmd) planInbox(c *cluster) {
	worker := func(name, kind string) *process {
		p := c.newProcess(name, c.client(name, "admin", "worker", "--kind", kind, fmt.Sprint("--seed=", r.Seed), fmt.Sprint("--rate=", 4*r.Rate))...)
		c.setClock(p, "--reset")
		return p
	}
	c.workers = append(c.workers, worker("producer-1", "producer"), worker("producer-2", "producer"))
	c.bystanders = append(c.bystanders, worker("finder", "finder"))
}

// drive runs the load under faults, lets the cluster recover, floods it, and reads everything back.
func (r *runCmd) drive(ctx context.Context, c *cluster) error {
	if r.Archive {
		must(os.Mkdir(c.path("archive"), 0o700))
		c.nodeFlags = []string{"--archive", c.path("archive"), "--archive-after=1s"}
	}
	if err := errors.Join(c.plan(r.Servers, 2), c.planStores(r.Sets)); err != nil {
		return err
	}
	r.planClients(c)
	found := c.found
	if r.OldBinary != "" {
		found = func() error { return r.upgrade(c) }
	}
	if err := found(); err != nil {
		return err
	}
	if err := finish(c.client("prepare", "admin", "prepare")); err != nil {
		return err
	}
	r.planInbox(c) // an earlier release's audit, which starts the other clients, has none
	setUp := c.track(r.Seed, "clocks")
	setUp.addSets(r.Sets)
	for _, p := range slices.Concat(c.nodes(), c.workers) {
		setUp.drift(p)
	}
	c.plantSecret()
	clients := slices.Concat(c.workers, c.bystanders)
	start(slices.DeleteFunc(slices.Clone(clients), (*process).isRunning)...)
	err := r.strike(ctx, c)
	c.rec.probe("recovery", err == nil, "%v", err)
	if err != nil {
		return err
	}
	stop(syscall.SIGTERM, c.bystanders[1]) // a revoke is a fault too
	if r.Sets > 0 && r.chose("cancel-replace") {
		setUp.cancelCalmly()
	}
	c.calmDown(r.Batch)
	stop(syscall.SIGTERM, clients...)
	c.floodFor(r.Flood)
	erase := func() { c.eraseSecret(func(erase func()) { erase() }) }
	if r.Backups > 1 {
		c.eraseFromBackups(erase)
	} else {
		erase()
	}

	if err := c.readBack(); err != nil {
		return err
	}
	if err := finish(c.client("last-finder", "admin", "worker", "--kind=finder", "--final", "--for=5m")); err != nil {
		return err
	}
	if err := finish(c.client("probe", "admin", "probe", fmt.Sprint("--seed=", r.Seed))); err != nil {
		return err
	}
	err = c.awaitHealth()
	c.awaitRepair()
	c.findLoss()
	return err
}

func (r *runCmd) chose(fault string) bool { return r.Only == nil || slices.Contains(r.Only, fault) }

func (r *runCmd) strike(ctx context.Context, c *cluster) error {
	chosen := func(faults []fault) []fault {
		return slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !r.chose(f.name) })
	}
	onServers, onSets := chosen(serverFaults), chosen(setFaults)
	if r.Sets == 0 {
		onSets = nil
	}
	if len(onServers)+len(onSets) == 0 {
		return fmt.Errorf("no fault is named %q", r.Only)
	}
	ctx, cancel := context.WithTimeout(ctx, r.For)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.playRounds(ctx, r.Seed, onServers, onSets) })
	for _, from := range [][]*process{c.gateways, c.workers} {
		group.Go(func() error {
			c.track(r.Seed, from[0].name).play(ctx, from)
			return nil
		})
	}
	group.Go(func() error { return c.backUp(ctx, r.Backups, r.For) })
	return group.Wait()
}

func (c *cluster) readBack() error {
	return finish(c.client("final", "write", "reader", "--final", "--for=5m"))
}

// dealtShards are those of both pools.
func dealtShards() (shards []string) {
	for i := range poolShards {
		shards = append(shards, poolShard(i))
	}
	for i := range blockCount * blockSize {
		shards = append(shards, blockShard(i))
	}
	return shards
}

// calmDown notes that no fault is left, and waits until every shard of the pools has grown by more than can have been
// on its way already. If one does not, the check of progress says so.
func (c *cluster) calmDown(batch uint64) {
	c.rec.add(entry{Kind: kindCalm})
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	client, err := dial(ctx, c.operator())
	if err != nil {
		return
	}
	defer client.Close()
	first, waiting := map[string]uint64{}, dealtShards()
	for len(waiting) > 0 && sleep(ctx, 100*time.Millisecond) {
		waiting = slices.DeleteFunc(waiting, func(shard string) bool {
			info, err := client.Describe(ctx, shard)
			if first[shard] == 0 {
				first[shard] = uint64(info.Next)
			}
			return err == nil && uint64(info.Next) > first[shard]+2*maxDepth*batch
		})
	}
}
