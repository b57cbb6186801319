package server_test

import (
	"errors"
	"path/filepath"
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
	by time.Duration
}

func (c wrongWall) Wall() time.Time { return c.System.Wall().Add(c.by) }

func TestNodesGoByMostServersAsToWhatHasExpired(t *testing.T) {
	t.Parallel()
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	c, err := local.Open(local.Config{Dir: t.TempDir(), Servers: 3, Secure: true})
	check(err)
	t.Cleanup(func() { check(c.Close()) })
	for i, by := range []time.Duration{-10 * time.Hour, 0, 10 * time.Hour} {
		n := c.Servers[i]
		config := server.Config{Node: server.Node{Cluster: c.ID}, ID: n.ID, Dir: n.Dir, WitnessDir: n.WitnessDir}
		for _, s := range c.Servers {
			config.Members = append(config.Members, s.Member())
		}
		config.TLS, err = security.Load(security.FilesIn(filepath.Join(filepath.Dir(c.CAFile), n.Name)), security.Identity{Cluster: c.ID, Server: n.ID}, wrongWall{by: by})
		check(err)
		running, err := server.Start(config)
		check(err)
		t.Cleanup(func() { check(running.Stop()) })
	}
	ca, err := security.LoadAuthority(filepath.Dir(c.CAFile))
	check(err)
	dialTheOneBehind := func(endsIn time.Duration) error {
		dir, id := t.TempDir(), security.Identity{Cluster: c.ID}
		check(ca.Issue(dir, id, nil, time.Now(), endsIn))
		gateway, err := security.Load(security.FilesIn(dir), id, clock.System{})
		check(err)
		network := transport.New(transport.Config{Cluster: c.ID, TLS: gateway})
		defer network.Close()
		_, err = network.Dial(t.Context(), c.Servers[0].Member(), transport.Bundles)
		return err
	}
	for began := time.Now(); dialTheOneBehind(-time.Hour) == nil; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("the server whose clock is behind accepts an expired certificate")
		}
	}
	check(dialTheOneBehind(time.Hour)) // the one clock that is ahead does not count
}
