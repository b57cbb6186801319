package server_test

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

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

// startWithClocks starts a server for each clock. dialFirst is a gateway whose certificate ends so long from now.
func startWithClocks(t *testing.T, clocks ...*wrongWall) (dialFirst func(endsIn time.Duration) error) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	c, err := local.Open(local.Config{Dir: t.TempDir(), Servers: len(clocks), Secure: true})
	check(err)
	t.Cleanup(func() { check(c.Close()) })
	for i, wall := range clocks {
		n := c.Servers[i]
		config := server.Config{Node: server.Node{Cluster: c.ID}, ID: n.ID, Dir: n.Dir, WitnessDir: n.WitnessDir}
		for _, s := range c.Servers {
			config.Members = append(config.Members, s.Member())
		}
		config.TLS, err = security.Load(security.FilesIn(filepath.Join(filepath.Dir(c.CAFile), n.Name)), security.Identity{Cluster: c.ID, Server: n.ID}, wall)
		check(err)
		running, err := server.Start(config)
		check(err)
		t.Cleanup(func() { check(running.Stop()) })
	}
	ca, err := security.LoadAuthority(filepath.Dir(c.CAFile))
	check(err)
	return func(endsIn time.Duration) error {
		dir, id := t.TempDir(), security.Identity{Cluster: c.ID}
		check(ca.Issue(dir, id, nil, time.Now(), endsIn))
		gateway, err := security.Load(security.FilesIn(dir), id, clock.System{})
		check(err)
		network := transport.New(transport.Config{Cluster: c.ID, TLS: gateway})
		defer network.Close()
		_, err = network.Dial(t.Context(), c.Servers[0].Member(), transport.Bundles)
		return err
	}
}

func TestNodesGoByMostServersAsToWhatHasExpired(t *testing.T) {
	t.Parallel()
	dialTheOneBehind := startWithClocks(t, wrongBy(-10*time.Hour), wrongBy(0), wrongBy(10*time.Hour))
	for began := time.Now(); dialTheOneBehind(-time.Hour) == nil; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("the server whose clock is behind accepts an expired certificate")
		}
	}
	if err := dialTheOneBehind(time.Hour); err != nil { // the one clock that is ahead does not count
		t.Fatal(err)
	}
}

func TestServersSoonSayThatTheirClocksHaveBeenPutBack(t *testing.T) {
	t.Parallel()
	ahead := wrongBy(10 * time.Hour)
	dial := startWithClocks(t, wrongBy(0), ahead, ahead)
	await := func(accepted bool) {
		t.Helper()
		for began := time.Now(); (dial(time.Hour) == nil) != accepted; time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				t.Fatalf("the server with the right clock gives %v", dial(time.Hour))
			}
		}
	}
	await(false)
	time.Sleep(3 * time.Second) // a cluster that has just started has other news to announce
	ahead.by.Store(0)
	await(true)
}
