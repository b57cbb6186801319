//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// patience is how long anything may take once no fault is in its way.
const patience = 60 * time.Second

// cluster is a secured cluster on loopback, set up as docs/deploying.md says, with its clients.
type cluster struct {
	dir, witnesses, binary, self string
	rec                          *recorder
	net                          *network
	// doors are the addresses that clients use. direct has the servers' doors behind the proxies.
	doors, direct []string
	// Faults strike servers, gateways and workers, and spare the bystanders.
	servers, gateways, workers, bystanders []*process
}

func (c *cluster) path(parts ...string) string {
	return filepath.Join(append([]string{c.dir}, parts...)...)
}

func (c *cluster) nodes() []*process { return slices.Concat(c.servers, c.gateways) }
func (c *cluster) all() []*process   { return slices.Concat(c.nodes(), c.workers, c.bystanders) }

func (c *cluster) newProcess(name string, argv ...string) *process {
	return &process{name: name, argv: argv, clock: c.path("clocks", name), log: c.path("logs", name+".log"), rec: c.rec}
}

// driftproof runs a command as the operator, whom no cut affects.
func (c *cluster) driftproof(args ...string) (string, error) {
	cmd := command(append(os.Environ(), "DRIFTPROOF_ADDR="+strings.Join(c.direct, ","),
		"DRIFTPROOF_CA="+c.path("setup", "ca.pem"), "DRIFTPROOF_KEY_FILE="+c.path("setup", "admin.key")), c.binary, args...)
	var complaint strings.Builder
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("driftproof %s: %w: %s%s", strings.Join(args, " "), err, output, &complaint)
	}
	return string(output), err
}

// client returns the command line of one of this program's own subcommands.
func (c *cluster) client(name, key string, args ...string) []string {
	return slices.Concat([]string{c.self}, args, []string{"--name", name, "--addr", strings.Join(c.doors, ","),
		"--ca", c.path("setup", "ca.pem"), "--key-file", c.path("setup", key+".key"), "--out", c.path("records"), "--binary", c.binary})
}

// plan gives each node a loopback address of its own, which this process's id keeps apart from other runs'.
func (c *cluster) plan(servers, gateways int) (err error) {
	for i := range servers + gateways {
		host := fmt.Sprintf("127.%d.%d.%d", 64+os.Getpid()>>8&127, os.Getpid()&255, i+1)
		role, id := "server", i+1
		if i >= servers {
			role, id = "gateway", i+1-servers
		}
		name := fmt.Sprintf("%s-%d", role, id)
		p := c.newProcess(name, c.binary, role, "--config", c.path("setup", name, "driftproof.toml"), "--listen", host+":27401")
		c.doors = append(c.doors, host+":27400")
		err = errors.Join(err, c.net.proxy(name, host+":27400", host+":27401"))
		if i >= servers {
			c.gateways = append(c.gateways, p)
			continue
		}
		p.argv = append(p.argv, "--peer-listen", host+":27451", "--witness-dir", filepath.Join(c.witnesses, name))
		err = errors.Join(err, c.net.proxy(name, host+":27450", host+":27451"))
		c.servers, c.direct = append(c.servers, p), append(c.direct, host+":27401")
	}
	return err
}

// found makes the cluster, starts its nodes, and creates the pool and the clients' keys.
func (c *cluster) found() error {
	n := len(c.servers)
	steps := [][]string{{"init", c.path("setup"), "--server", strings.Join(c.doors[:n], ","),
		"--gateway", strings.Join(c.doors[n:], ","), "--data-dir", c.path("data")}}
	for _, p := range c.servers {
		steps = append(steps, []string{"found", "--config", c.path("setup", p.name, "driftproof.toml")})
	}
	for _, p := range c.all() {
		steps = append(steps, []string{"clock", p.clock, "--reset"})
	}
	for _, step := range steps {
		if _, err := c.driftproof(step...); err != nil {
			return err
		}
	}
	for _, p := range c.nodes() {
		p.start()
	}
	if err := c.awaitHealth(); err != nil {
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

// await repeats a command until it succeeds.
func (c *cluster) await(args ...string) error {
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if _, err := c.driftproof(args...); err == nil || time.Since(start) > patience {
			return err
		}
	}
}

func (c *cluster) awaitHealth() error {
	return c.await("status", "--wait", "--timeout=20s", "--no-discovery")
}

// leader returns the leader's place among the servers, or 0 if none is known.
func (c *cluster) leader() int {
	output, _ := c.driftproof("status", "--json", "--timeout=2s", "--no-discovery")
	var status struct{ Leader int }
	_ = json.Unmarshal([]byte(output), &status)
	return max(status.Leader-1, 0)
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
