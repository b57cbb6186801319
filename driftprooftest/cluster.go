// Package driftprooftest runs a real Driftproof cluster inside a test's process, with real sockets
// and files. Everything is stopped and removed when the test ends.
package driftprooftest

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// timeout bounds each wait for the cluster. It is long, so that a busy machine fails no test.
const timeout = time.Minute

// Options describe a cluster. The zero value is three servers.
type Options struct {
	Servers, Gateways int
	// Secure turns on TLS and keys. Config then has the CA and an admin key, which is an outage key.
	Secure bool
	// Logger hears from the nodes. By default nobody does.
	Logger *slog.Logger
}

// Cluster is a running cluster. Its methods fail the test on an error, so call them from the
// test's own goroutine. They name a node by the address of its door.
type Cluster struct {
	tb      testing.TB
	layout  *local.Cluster
	logger  *slog.Logger
	running map[string]interface{ Stop() error }
}

// New starts a cluster, and returns once it has a leader and all of its gateways.
func New(tb testing.TB, o Options) *Cluster {
	tb.Helper()
	c := &Cluster{tb: tb, logger: o.Logger, running: map[string]interface{ Stop() error }{}}
	var err error
	c.layout, err = local.Open(local.Config{Dir: tb.TempDir(), Servers: o.Servers, Gateways: o.Gateways, Secure: o.Secure})
	c.check(err)
	tb.Cleanup(func() {
		for _, n := range slices.Backward(c.layout.Nodes()) {
			c.Stop(n.Door)
		}
		c.check(c.layout.Close())
	})
	for _, n := range c.layout.Nodes() {
		c.Start(n.Door)
	}
	c.await(func(s driftproof.Status) bool { return s.Health == driftproof.Healthy && len(s.Gateways) == o.Gateways })
	return c
}

// Servers returns the servers' doors.
func (c *Cluster) Servers() []string { return c.layout.Addrs() }

// Gateways returns the gateways' doors.
func (c *Cluster) Gateways() (addrs []string) {
	for _, n := range c.layout.Gateways {
		addrs = append(addrs, n.Door)
	}
	return addrs
}

// CAFile returns the path of the cluster's CA, as for $DRIFTPROOF_CA, or "" unless it is Secure.
func (c *Cluster) CAFile() string { return c.layout.CAFile }

// Config returns what a client needs to reach the cluster.
func (c *Cluster) Config() driftproof.Config {
	c.tb.Helper()
	config := driftproof.Config{Addrs: c.Servers(), Key: c.layout.Key, Cluster: c.layout.ID, IgnoreEnv: true}
	if c.layout.CAFile != "" {
		ca, err := os.ReadFile(c.layout.CAFile)
		c.check(err)
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		config.TLS.RootCAs.AppendCertsFromPEM(ca)
	}
	return config
}

// Client returns a client that is closed when the test ends. Each change edits its Config first.
func (c *Cluster) Client(changes ...func(*driftproof.Config)) *driftproof.Client {
	c.tb.Helper()
	config := c.Config()
	for _, change := range changes {
		change(&config)
	}
	client, err := driftproof.Dial(context.Background(), config)
	c.check(err)
	c.tb.Cleanup(func() { _ = client.Close() }) // the test may have left the cluster down
	return client
}

// Leader waits for a leader, and returns its door.
func (c *Cluster) Leader() (addr string) {
	c.tb.Helper()
	c.await(func(s driftproof.Status) bool {
		for _, m := range s.Members {
			if m.ID == s.Leader {
				addr = m.DoorAddr
			}
		}
		return s.Health != driftproof.Down && c.running[addr] != nil
	})
	return addr
}

// Stop shuts a node down, if it is running. A server keeps its data.
func (c *Cluster) Stop(addr string) {
	c.tb.Helper()
	if node := c.running[c.node(addr).Door]; node != nil {
		delete(c.running, addr)
		if err := node.Stop(); err != nil {
			c.tb.Errorf("driftprooftest: stopping %s: %v", addr, err)
		}
	}
}

// Start starts a node, if it is not running.
func (c *Cluster) Start(addr string) {
	c.tb.Helper()
	n := c.node(addr)
	if c.running[addr] != nil {
		return
	}
	node := server.Node{Cluster: c.layout.ID, Listen: n.Door}
	if c.logger != nil {
		node.Logger = c.logger.With("node", n.Name)
	}
	for _, s := range c.layout.Servers {
		node.Members = append(node.Members, s.Member())
	}
	var err error
	if c.layout.CAFile != "" {
		files := security.FilesIn(filepath.Join(filepath.Dir(c.layout.CAFile), n.Name))
		node.TLS, err = security.Load(files, security.Identity{Cluster: c.layout.ID, Server: n.ID}, clock.System{})
		c.check(err)
	}
	var started interface{ Stop() error }
	if n.ID == 0 {
		started, err = server.StartGateway(server.GatewayConfig{Node: node})
	} else {
		config := server.Config{Node: node, ID: n.ID, Dir: n.Dir, WitnessDir: n.WitnessDir}
		config.OutageKeys.IDs = []uint64{1}
		started, err = server.Start(config)
	}
	c.check(err)
	c.running[addr] = started
}

func (c *Cluster) node(addr string) *local.Node {
	c.tb.Helper()
	nodes := c.layout.Nodes()
	i := slices.IndexFunc(nodes, func(n *local.Node) bool { return n.Door == addr })
	if i < 0 {
		c.tb.Fatalf("driftprooftest: no node has its door at %q", addr)
	}
	return nodes[i]
}

func (c *Cluster) await(reached func(driftproof.Status) bool) {
	c.tb.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for {
		status, err := c.status(ctx)
		if err == nil && reached(status) {
			return
		}
		if deadline, _ := ctx.Deadline(); time.Until(deadline) < time.Second {
			c.tb.Fatalf("driftprooftest: after %v the cluster is not ready: %+v, %v", timeout, status, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (c *Cluster) status(ctx context.Context) (driftproof.Status, error) {
	config := c.Config()
	config.NoDiscovery = true
	client, err := driftproof.Dial(ctx, config)
	if err != nil {
		return driftproof.Status{}, err
	}
	defer client.Close()
	return client.Admin().Status(ctx)
}

func (c *Cluster) check(err error) {
	c.tb.Helper()
	if err != nil {
		c.tb.Fatalf("driftprooftest: %v", err)
	}
}
