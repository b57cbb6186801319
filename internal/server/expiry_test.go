package server_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

type wrongWall struct {
	clock.System
	by atomic.Int64
}

func wrongBy(d time.Duration) *wrongWall {
	c := new(wrongWall)
	c.by.Store(int64(d))
	return c
}

func (c *wrongWall) Wall() time.Time { return c.System.Wall().Add(time.Duration(c.by.Load())) }

// A clockCluster has a server for each of its wall clocks.
type clockCluster struct {
	*testing.T
	*local.Cluster
	ca      *security.Authority
	clocks  []*wrongWall
	tls     []*security.Node
	running []*server.Server
}

func (c *clockCluster) check(errs ...error) {
	c.Helper()
	if err := errors.Join(errs...); err != nil {
		c.Fatal(err)
	}
}

func startWithClocks(t *testing.T, clocks ...*wrongWall) *clockCluster {
	c := &clockCluster{T: t, clocks: clocks, tls: make([]*security.Node, len(clocks)), running: make([]*server.Server, len(clocks))}
	var err error
	c.Cluster, err = local.Open(local.Config{Dir: t.TempDir(), Servers: len(clocks), Secure: true})
	c.check(err)
	t.Cleanup(func() { c.stop(); c.check(c.Close()) })
	c.ca, err = security.LoadAuthority(filepath.Dir(c.CAFile))
	c.check(err)
	for i := range clocks {
		c.start(i)
	}
	return c
}

func (c *clockCluster) folder(i int) string {
	return filepath.Join(filepath.Dir(c.CAFile), c.Servers[i].Name)
}

func (c *clockCluster) start(i int) {
	n := c.Servers[i]
	config := server.Config{Node: server.Node{Cluster: c.ID}, ID: n.ID, Dir: n.Dir, WitnessDir: n.WitnessDir}
	for _, s := range c.Servers {
		config.Members = append(config.Members, s.Member())
	}
	var err error
	config.TLS, err = security.Load(security.FilesIn(c.folder(i)), security.Identity{Cluster: c.ID, Server: n.ID}, c.clocks[i])
	c.check(err)
	c.tls[i] = config.TLS
	c.running[i], err = server.Start(config)
	c.check(err)
}

func (c *clockCluster) stop() {
	for _, s := range c.running {
		if s != nil {
			c.check(s.Stop())
		}
	}
}

func (c *clockCluster) renew(i int, lifetime time.Duration) { c.renewAt(i, time.Now(), lifetime) }

func (c *clockCluster) renewAt(i int, issued time.Time, lifetime time.Duration) {
	c.check(c.ca.Renew(c.folder(i), issued, lifetime))
	_, err := c.tls[i].Reload()
	c.check(err)
}

// gateway has a certificate that ends so long from now.
func (c *clockCluster) gateway(endsIn time.Duration) *transport.Network {
	dir, id := c.TempDir(), security.Identity{Cluster: c.ID}
	c.check(c.ca.Issue(dir, id, nil, time.Now(), endsIn))
	own, err := security.Load(security.FilesIn(dir), id, clock.System{})
	c.check(err)
	return transport.New(transport.Config{Cluster: c.ID, TLS: own})
}

func (c *clockCluster) dialFirst(endsIn time.Duration) error {
	network := c.gateway(endsIn)
	defer network.Close()
	_, err := network.Dial(c.Context(), c.Servers[0].Member(), transport.Bundles)
	return err
}

func (c *clockCluster) await(what string, holds func() bool) {
	c.Helper()
	for began := time.Now(); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			c.Fatalf("it never came true that %s", what)
		}
	}
}

// awaitStatus asks the first server, as a client with a right clock.
func (c *clockCluster) awaitStatus(want string) {
	c.Helper()
	c.await("the status says "+want, func() bool {
		ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
		defer cancel()
		client, err := driftproof.Dial(ctx, driftproof.Config{Addrs: []string{c.Servers[0].Door}, NoDiscovery: true, CAFile: c.CAFile, Key: c.Key, IgnoreEnv: true})
		if err != nil {
			return false
		}
		defer client.Close()
		status, err := client.Admin().Status(ctx)
		return err == nil && regexp.MustCompile(want).MatchString(fmt.Sprint(status.Health, status.Reasons))
	})
}

const day, year = 24 * time.Hour, 365 * 24 * time.Hour

func TestNodesGoByMostServersAsToWhatHasExpired(t *testing.T) {
	t.Parallel()
	c := startWithClocks(t, wrongBy(-10*time.Hour), wrongBy(0), wrongBy(10*time.Hour))
	c.await("the server whose clock is behind refuses an expired certificate", func() bool { return c.dialFirst(-time.Hour) != nil })
	c.check(c.dialFirst(time.Hour)) // the one clock that is ahead does not count

	// It has saved that time, and needs no other server to go by it.
	c.stop()
	if c.start(0); c.dialFirst(-time.Hour) == nil {
		t.Error("after a restart it accepts the expired certificate")
	}
	c.check(c.dialFirst(time.Hour))
}

func TestServersSoonSayThatTheirClocksHaveBeenPutBack(t *testing.T) {
	t.Parallel()
	ahead := wrongBy(10 * time.Hour)
	c := startWithClocks(t, wrongBy(0), ahead, ahead)
	c.await("the server with the right clock refuses", func() bool { return c.dialFirst(time.Hour) != nil })
	time.Sleep(3 * time.Second) // a cluster that has just started has other news to announce
	ahead.by.Store(0)
	c.await("it agrees on the right time", func() bool { return time.Since(c.tls[0].Agreed()).Abs() < time.Hour })
	c.check(c.dialFirst(time.Hour))
}

func TestTheStatusIsDegradedForTheLastThirtyDaysOfACertificateOrItsLastQuarter(t *testing.T) {
	t.Parallel()
	later := wrongBy(year)
	c := startWithClocks(t, later, later, wrongBy(45*year)) // one wrong clock changes nothing
	c.awaitStatus("^healthy")
	const degraded = "^degraded.*certificates of node 2 expire soon"
	for _, cert := range []struct {
		age, left time.Duration
		want      string
	}{{year / 2, 29 * day, degraded}, {year / 2, 31 * day, "^healthy"}, {11 * day, 3 * day, degraded}, {9 * day, 5 * day, "^healthy"}} {
		c.renewAt(1, later.Wall().Add(-cert.age), cert.age+cert.left)
		c.awaitStatus(cert.want)
	}
}

// Two clocks of three have the same word as if the time had come.
func TestAClusterStopsOnceItsCertificatesHaveExpiredUntilTheyAreRenewed(t *testing.T) {
	t.Parallel()
	ahead := wrongBy(3 * year)
	c := startWithClocks(t, wrongBy(0), ahead, ahead)
	c.awaitStatus("^down.*most servers' clocks have reached.*cert renew")
	c.stop()
	for i := range c.clocks {
		c.start(i)
	}
	network := c.gateway(2 * year)
	defer network.Close()
	if _, err := network.Dial(c.Context(), c.Servers[1].Member(), transport.Bundles); err == nil {
		t.Error("a restart has undone the expiry")
	}
	c.awaitStatus("^down.*most servers' clocks have reached.*cert renew")
	for i := range c.clocks {
		c.renew(i, 5*year)
	}
	c.awaitStatus("^healthy")
}

func TestAClusterThatWrongClocksHaveStoppedGoesOnOnceTheyAreRight(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ahead := wrongBy(3 * year)
			c := startWithClocks(t, wrongBy(0), ahead, ahead)
			c.awaitStatus("^down.*most servers' clocks have reached")
			if restart {
				c.stop()
			}
			ahead.by.Store(0)
			for i := 0; restart && i < len(c.clocks); i++ {
				c.start(i)
			}
			c.awaitStatus("^healthy")
			c.check(c.dialFirst(time.Hour))
		})
	}
}
