//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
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
	Bucket    string        `help:"Move it to this s3:// address instead."`
	Cuts      time.Duration `help:"Cut the windows this often, so that runs are archived. Nodes then keep no archived run's index."`
	Zone      string        `help:"Put one gateway in a zone of this name, so that it compresses its bundles in another way."`
	Relays    bool          `help:"Have a client in each language publish to inboxes with short age limits, copy those, and read."`
	Overload  time.Duration `help:"How long the faults on processes go on afterward, while the cluster is offered more than it can take."`
	Seed      uint64        `default:"1" help:"Draws the faults and the load."`
	For       time.Duration `default:"1m" help:"How long faults go on."`
	Rate      int           `default:"500" help:"Events a second for each of about 60 shards."`
	Batch     uint64        `default:"20" help:"The most events in a Go worker's batch. Raise it with the rate, to keep the record small."`
	Flood     time.Duration `default:"8s" help:"How long the cluster is offered more than it can take, after the faults."`
	Large     float64       `help:"The share of the Go workers' batches whose events have about 20 KB."`
	Backups   int           `default:"2" help:"How many backups to take during the faults, and to restore afterward. Of several, the last is incremental."`
	Without   []string      `help:"Leave out the clients of these names, as on a small machine."`
	Crowd     int           `help:"How many more TypeScript workers to run, which no fault strikes."`
	Only      []string      `help:"Strike servers and sets only with the faults of these names."`
	Each      bool          `help:"End the faults once each has struck the servers and a set, however long that takes."`
	Dir       string        `type:"path" help:"A new folder for data, logs and records. Without it, a temporary one is used, and kept only on failure."`
	Binary    string        `type:"path" help:"The driftproof program. The default is to build it from this checkout."`
	OldBinary string        `type:"path" and:"old" help:"An earlier release's driftproof program. The cluster is founded with it, and upgraded under load."`
	OldAudit  string        `type:"path" and:"old" help:"That release's audit program, whose clients keep running through the upgrade and the faults."`
	Gentle    bool          `help:"Restart each node only once in a rolling upgrade, as the changelog says."`
	Midway    int           `help:"How many rounds of faults strike in the middle of a rolling upgrade. A server first goes back to the earlier release for a moment."`
	Languages
	Old Languages `embed:"" prefix:"old-"`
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
	c = &cluster{dir: r.Dir, records: filepath.Join(r.Dir, "records"), binary: r.Binary, seed: r.Seed, hasRelays: r.Relays}
	if c.binary == "" {
		c.binary = filepath.Join(r.Dir, "driftproof")
		if output, err := command(nil, "go", "build", "-o", c.binary, "github.com/driftproof/driftproof/cmd/driftproof").CombinedOutput(); err != nil {
			return nil, fmt.Errorf("building driftproof: %w: %s", err, output)
		}
	}
	if c.self, err = os.Executable(); err != nil {
		return nil, err
	}
	if c.rec, err = newRecorder(c.records, "run", ""); err != nil {
		return nil, err
	}
	var compiling errgroup.Group
	for earlier, languages := range map[bool]Languages{false: r.Languages, true: r.Old} {
		compiling.Go(func() error {
			_, err := languages.compileJava(c.records, earlier)
			return err
		})
	}
	return c, compiling.Wait()
}

func (r *runCmd) planClients(c *cluster) {
	seed := fmt.Sprint("--seed=", r.Seed)
	worker := func(name, key, kind, lease string, more ...string) *process {
		args := []string{"worker", seed, "--kind", kind, "--lease", lease, fmt.Sprint("--rate=", r.Rate), fmt.Sprint("--large=", r.Large),
			fmt.Sprint("--batch=", r.Batch)}
		return c.newProcess(name, c.client(name, key, slices.Concat(args, r.flags(), more)...)...)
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
		if r.Overload > 0 {
			c.bystanders = append(c.bystanders, worker("calm-"+language, "write", language, "10s", "--steady"))
		}
	}
	if r.Relays {
		c.workers = append(c.workers, r.planRelays(c, "", r.Languages)...)
	}
	for i := range r.Crowd {
		name, lease, steady := fmt.Sprint("crowd-", i), []string{"2s", "10s"}[i%2], fmt.Sprint("--steady=", i%2 == 1)
		c.bystanders = append(c.bystanders, worker(name, "write", "typescript", lease, steady, "--rate=50"))
	}
	c.flooder, c.overloader = worker("flood", "admin", "flood", floodLease), worker("overload", "admin", "flood", "10s")
	for _, p := range []*process{c.flooder, c.overloader} {
		p.argv[slices.Index(p.argv, "--addr")+1] = strings.Join(c.direct, ",") // the proxies must not be what limits it
	}
}

func (r *runCmd) planInbox(c *cluster) {
	worker := func(name, kind string) *process {
		return c.newProcess(name, c.client(name, "admin", "worker", "--kind", kind, fmt.Sprint("--seed=", r.Seed), fmt.Sprint("--rate=", 4*r.Rate))...)
	}
	c.workers = append(c.workers, worker("producer-1", "producer"), worker("producer-2", "producer"))
	c.bystanders = append(c.bystanders, worker("finder", "finder"))
}

// drive runs the load under faults, lets the cluster recover, floods it, and reads everything back.
func (r *runCmd) drive(ctx context.Context, c *cluster) error {
	if r.Archive || r.Bucket != "" {
		must(os.Mkdir(c.path("archive"), 0o700))
		c.nodeFlags = []string{"--archive", cmp.Or(r.Bucket, c.path("archive")), "--archive-after=1s"}
	}
	if r.Cuts > 0 {
		must(os.Setenv("DRIFTPROOF_INDEX_CACHE", "1")) // an earlier release would refuse the flag
	}
	cutting, stopCutting := context.WithCancel(ctx)
	defer stopCutting()
	if err := errors.Join(c.plan(r.Servers, 2), c.planStores(r.Sets)); err != nil {
		return err
	}
	if r.Zone != "" {
		c.gateways[0].argv = append(c.gateways[0].argv, "--zone", r.Zone)
	}
	r.planClients(c)
	r.planInbox(c)
	revoker, leftOut := c.bystanders[1], func(p *process) bool { return slices.Contains(r.Without, p.name) }
	c.workers, c.bystanders = slices.DeleteFunc(c.workers, leftOut), slices.DeleteFunc(c.bystanders, leftOut)
	found := func() error {
		err := c.found()
		if err == nil && r.Cuts > 0 {
			go c.cutWindows(cutting, r.Cuts)
		}
		if err == nil && r.Relays {
			c.asOperator("relay", createRelays)
		}
		return err
	}
	var err error
	if r.OldBinary != "" {
		err = r.upgrade(ctx, c, found)
	} else {
		err = found()
	}
	if err != nil {
		return err
	}
	if r.Relays {
		c.asOperator("relay", limitRelays)
	}
	if err := finish(c.client("prepare", "admin", "prepare")); err != nil {
		return err
	}
	setUp := c.track(r.Seed, "clocks")
	setUp.addSets(r.Sets)
	setUp.drift(slices.Concat(c.nodes(), c.workers)...)
	c.plantSecret()
	clients := slices.Concat(c.workers, c.bystanders)
	start(slices.DeleteFunc(slices.Clone(clients), (*process).isRunning)...)
	if err = r.strike(ctx, c); err == nil && r.Overload > 0 {
		err = c.strikeOverloaded(ctx, r.Overload)
	}
	c.rec.probe("recovery", err == nil, "%v", err)
	if err != nil {
		return err
	}
	stop(syscall.SIGTERM, revoker) // a revoke is a fault too
	if r.Sets > 0 && r.chose("cancel-replace") {
		setUp.cancelCalmly()
	}
	c.calmDown(r.Batch)
	if r.Cuts > 0 {
		c.awaitArchive()
	}
	stopCutting()
	stop(syscall.SIGTERM, clients...)
	if r.Relays {
		if err := c.finishRelays(); err != nil {
			return err
		}
	}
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

func (r *runCmd) faults(but ...string) (onServers, onSets []fault) {
	chosen := func(faults []fault) []fault {
		return slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !r.chose(f.name) || slices.Contains(but, f.name) })
	}
	if r.Sets > 0 {
		onSets = chosen(setFaults)
	}
	return chosen(serverFaults), onSets
}

func (r *runCmd) strike(ctx context.Context, c *cluster) error {
	onServers, onSets := r.faults()
	if len(onServers)+len(onSets) == 0 {
		return fmt.Errorf("no fault is named %q", r.Only)
	}
	rounds, lasts := math.MaxInt, r.For
	if r.Each {
		rounds, lasts = max(len(onServers), len(onSets)), math.MaxInt64
	}
	ctx, cancel := context.WithTimeout(ctx, lasts)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer cancel()
		return c.playRounds(ctx, r.Seed, rounds, onServers, onSets)
	})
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
