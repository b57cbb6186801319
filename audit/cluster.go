//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
)

// patience is how long anything may take once no fault is in its way.
const patience = 60 * time.Second

// cluster is a secured cluster on loopback, set up as docs/operate/deploying.md says, with its clients.
type cluster struct {
	dir, records, witnesses, binary, self string
	rec                                   *recorder
	net                                   *network
	seed                                  uint64
	// doors are the addresses that clients use. direct has the servers' doors behind the proxies.
	doors, direct []string
	// Faults strike machines, gateways and workers, and never the bystanders.
	machines, gateways, workers, bystanders []*process
	// The flooder and the steady workers that watch it run only after the faults.
	flooder       *process
	overloader    *process // floods during faults
	floodWatchers []*process
	// servers are the machines that are members: all but one. They belong to the track that strikes them.
	servers []*process
	// stores are the machines for storage nodes: those of the sets, and three more.
	stores  []*process
	sets    []*storageSet
	lastSet int
	// setupMu guards the set-up folder, and lastID is the highest id that it has given out.
	setupMu sync.Mutex
	lastID  int
	// restoredID is the id of a cluster that a restore made, which the clients of kept keys must name.
	restoredID string
	// nodeFlags go to every server and storage node.
	nodeFlags []string
	// spoiled says that a disk was tampered with, or members changed, since all copies were last compared.
	spoiled   atomic.Bool
	secret    *secret
	hasRelays bool
}

func (c *cluster) path(parts ...string) string {
	return filepath.Join(append([]string{c.dir}, parts...)...)
}

func (c *cluster) nodes() []*process { return slices.Concat(c.machines, c.stores, c.gateways) }
func (c *cluster) spare() *process   { return without(c.machines, c.servers)[0] }

func (c *cluster) all() []*process {
	return slices.Concat(c.nodes(), c.workers, c.bystanders, c.floodWatchers)
}

func (c *cluster) newProcess(name string, argv ...string) *process {
	return &process{name: name, argv: argv, clock: c.path("clocks", name), log: c.path("logs", name+".log"), rec: c.rec}
}

// driftproof runs a command as the operator, whom no cut affects.
func (c *cluster) driftproof(args ...string) (string, error) {
	cmd := command(append(os.Environ(), "DRIFTPROOF_ADDR="+strings.Join(c.direct, ","), "XDG_STATE_HOME="+filepath.Join(filepath.Dir(c.records), "state"),
		"DRIFTPROOF_CA="+c.path("setup", "ca.pem"), "DRIFTPROOF_KEY_FILE="+c.path("setup", "admin.key")), c.binary, args...)
	var output, complaint strings.Builder
	cmd.Stdout, cmd.Stderr = &output, &complaint
	err := cmd.Start()
	if err == nil {
		// Commands that wait for copying have no timeout of their own.
		defer time.AfterFunc(3*patience, func() { _ = cmd.Process.Kill() }).Stop()
		err = cmd.Wait()
	}
	if err != nil {
		err = fmt.Errorf("driftproof %s: %w: %s%s", strings.Join(args, " "), err, &output, &complaint)
	}
	return output.String(), err
}

// operator configures a Go client whom no cut affects either.
func (c *cluster) operator() driftproof.Config {
	target := Target{Addr: c.direct, CA: c.path("setup", "ca.pem"), KeyFile: c.path("setup", "admin.key")}
	must(target.configure())
	target.config.NoDiscovery = true
	return target.config
}

// asOperator records the failure of f under a check.
func (c *cluster) asOperator(check string, f func(context.Context, *driftproof.Client) error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*patience)
	defer cancel()
	client, err := dial(ctx, c.operator())
	if err == nil {
		defer client.Close()
		err = f(ctx, client)
	}
	c.rec.probe(check, err == nil, "%v", err)
}

// finish runs a client to its end.
func finish(argv []string) error {
	if output, err := command(nil, argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", argv[1], err, output)
	}
	return nil
}

// client returns the command line of one of this program's own subcommands.
func (c *cluster) client(name, key string, args ...string) []string {
	if c.restoredID != "" { // an earlier release's audit lacks the flag
		args = append(slices.Clip(args), "--cluster="+c.restoredID)
	}
	return slices.Concat([]string{c.self}, args, []string{"--name", name, "--addr", strings.Join(c.doors, ","),
		"--ca", c.path("setup", "ca.pem"), "--key-file", c.path("setup", key+".key"), "--out", c.records, "--binary", c.binary, "--backup=" + c.rec.backup})
}

// plan gives each node a loopback address of its own, which this process's id keeps apart from other runs'.
func (c *cluster) plan(servers, gateways int) (err error) {
	c.net = newNetwork(c.callers)
	c.witnesses, err = os.MkdirTemp("/dev/shm", "audit-")
	err = errors.Join(err, os.MkdirAll(c.path("clocks"), 0o755), os.MkdirAll(c.path("logs"), 0o755))
	for i := range servers + 1 + gateways {
		role, id := "server", i+1
		if i > servers {
			role, id = "gateway", i-servers
		}
		p := c.newProcess(fmt.Sprintf("%s-%d", role, id))
		p.host = loopback(i + 1)
		c.doors = append(c.doors, p.door())
		err = errors.Join(err, c.net.proxy(p.name, p.door(), p.host+":27401"), c.net.proxyDatagrams(p.name, p.door(), p.host+":27401"))
		if i > servers {
			p.config = c.path("setup", p.name, "driftproof.toml")
			p.argv = []string{c.binary, role, "--config", p.config, "--listen", p.host + ":27401"}
			c.gateways = append(c.gateways, p)
			continue
		}
		c.install(p, id)
		err = errors.Join(err, c.net.proxy(p.name, p.host+":27450", p.host+":27451"))
		c.machines, c.direct = append(c.machines, p), append(c.direct, p.host+":27401")
	}
	c.servers, c.lastID = slices.Clone(c.machines[:servers]), servers
	return err
}

func loopback(machine int) string {
	return fmt.Sprintf("127.%d.%d.%d", 64+os.Getpid()>>8&127, os.Getpid()&255, machine)
}

// install makes a machine the server with this id. Its name and its folders stay.
func (c *cluster) install(p *process, id int) {
	p.id, p.config = id, c.path("setup", fmt.Sprint("server-", id), "driftproof.toml")
	p.argv = []string{c.binary, "server", "--config", p.config, "--listen", p.host + ":27401", "--peer-listen", p.host + ":27451",
		"--dir", c.path("data", p.name), "--witness-dir", filepath.Join(c.witnesses, p.name),
		"--outage-keys", "1"} // so that the admin's stale reads show a server as it is
	p.argv = append(p.argv, c.nodeFlags...)
}

// boot starts the nodes for the first time.
func (c *cluster) boot() error {
	for _, p := range c.all() {
		c.setClock(p, "--reset")
	}
	c.rec.add(entry{Kind: kindMembers, Members: ids(c.servers)})
	start(slices.Concat(c.servers, c.setNodes(), c.gateways)...)
	return c.awaitHealth()
}

// found makes the cluster, starts its nodes, and creates the pool and the clients' keys.
func (c *cluster) found() error {
	n := len(c.servers)
	steps := [][]string{{"init", c.path("setup"), "--server", strings.Join(c.doors[:n], ","),
		"--gateway", strings.Join(c.doors[n+1:], ","), "--data-dir", c.path("data")}}
	for _, p := range c.servers {
		steps = append(steps, []string{"found", "--config", p.config})
	}
	for _, step := range steps {
		if _, err := c.driftproof(step...); err != nil {
			return err
		}
	}
	if err := c.boot(); err != nil {
		return err
	}
	if !slices.ContainsFunc(names(c.servers...), c.net.knows) {
		return errors.New("cannot tell which process opened a connection, so cuts would not work: allow pidfd_getfd")
	}
	for _, role := range []string{"read", "write"} {
		secret, err := c.driftproof("key", "create", role, "--role", role, "--prefix", prefix, "--no-discovery")
		if err = errors.Join(err, os.WriteFile(c.path("setup", role+".key"), []byte(secret), 0o600)); err != nil {
			return err
		}
	}
	_, err := c.driftproof("pool", "create", poolName, fmt.Sprint("--shards=", poolShards), "--block=2", "--rebalance-delay=500ms", "--no-discovery")
	return err
}

// retry repeats a step until it succeeds, or patience runs out.
func retry(step func() error) error {
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if err := step(); err == nil || time.Since(start) > patience {
			return err
		}
	}
}

// status is what `driftproof status --json` prints.
type status struct {
	Leader  int
	Members []struct {
		ID      int
		Learner bool
	}
}

func (c *cluster) status(args ...string) (s status, err error) {
	output, err := c.driftproof(append([]string{"status", "--json", "--no-discovery"}, args...)...)
	return s, errors.Join(err, json.Unmarshal([]byte(output), &s))
}

// awaitHealth waits until the cluster is healthy and every member votes. It records who they are, and what each holds.
func (c *cluster) awaitHealth() error {
	return retry(func() error {
		s, err := c.status("--wait", "--timeout=20s")
		if err != nil {
			return err
		}
		c.sampleHealthy()
		e := entry{Kind: kindListed}
		for _, member := range s.Members {
			e.Members = append(e.Members, member.ID)
			if member.Learner {
				err = fmt.Errorf("server %d does not vote", member.ID)
			}
		}
		c.rec.add(e)
		return err
	})
}

// leader returns the server that leads, or the first if none is known to.
func (c *cluster) leader() *process {
	s, _ := c.status("--timeout=2s")
	return c.servers[max(slices.Index(ids(c.servers), s.Leader), 0)]
}

func (c *cluster) callers() map[int]string {
	callers := map[int]string{}
	for _, p := range c.all() {
		if running := p.running.Load(); running != nil {
			callers[running.Pid] = p.name
		}
	}
	return callers
}

func (c *cluster) close() {
	stop(syscall.SIGKILL, c.all()...)
	c.net.close()
	os.RemoveAll(c.witnesses)
}
