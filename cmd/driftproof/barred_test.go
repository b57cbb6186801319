package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// certifiedCluster is a secured cluster whose nodes' certificates a test uses by itself.
type certifiedCluster struct {
	shell
	*local.Cluster
}

func (c certifiedCluster) folderOf(n *local.Node) string {
	return filepath.Join(filepath.Dir(c.CAFile), n.Name)
}

// dial connects to a node with another's certificate.
func (c certifiedCluster) dial(as, to *local.Node) (io.ReadCloser, error) {
	tls := must(security.Load(security.FilesIn(c.folderOf(as)), security.Identity{Cluster: c.ID, Server: as.ID}, clock.System{}))
	network := transport.New(transport.Config{Cluster: c.ID, Self: as.ID, TLS: tls})
	c.Cleanup(network.Close)
	return network.Dial(c.Context(), to.Member(), transport.Bundles)
}

func (c certifiedCluster) refuses(as, to *local.Node) bool {
	conn, err := c.dial(as, to)
	if err == nil {
		_ = conn.Close()
	}
	return pb.CodeOf(err) == pb.Code_CODE_UNAUTHENTICATED
}

func (c certifiedCluster) await(refused bool, as *local.Node, at ...*local.Node) {
	for _, to := range at {
		eventually(c.T, fmt.Sprintf("%s's refusal of %s to be %v", to.Name, as.Name, refused), func() bool { return c.refuses(as, to) == refused })
	}
}

func TestCertificatesOfRemovedNodesAreRefused(t *testing.T) {
	s, cluster := openCluster(t, local.Config{Servers: 3, StorageSets: 1, Gateways: 2, Secure: true})
	c := certifiedCluster{s, cluster}
	spec := func(n *local.Node) string { return fmt.Sprintf("%d=%s", n.ID, n.Peer) }
	s.ok("set", "add", spec(c.Storage[0]), spec(c.Storage[1]), spec(c.Storage[2]))
	spare := must(c.AddStorage())
	s.equal(spare.Start(t.Context()), nil)
	server, storage, gateway := c.Servers[2], c.Storage[2], c.Gateways[1]
	rest := []*local.Node{c.Servers[0], c.Servers[1], c.Storage[0], c.Storage[1], spare}
	s.pipe("", "cert", "revoke", c.folderOf(storage)).exits(1, "remove or replace it")

	s.ok("set", "replace", fmt.Sprint(storage.ID), spec(spare))
	s.ok("member", "remove", fmt.Sprint(server.ID))
	for _, n := range []*local.Node{server, storage, gateway} {
		s.equal(n.Stop(), nil)
	}
	open := must(c.dial(gateway, c.Storage[0]))
	// The folder now has a later certificate than the one that is in use.
	ca := must(security.LoadAuthority(filepath.Dir(c.CAFile)))
	s.equal(ca.Renew(c.folderOf(gateway), time.Now(), time.Hour), nil)
	s.ok("key", "create", "scanners", "--role", "write")
	s.pipe("", "cert", "revoke", c.folderOf(gateway)).exits(0, "may have seen these API keys", "scanners")
	_, _ = io.Copy(io.Discard, open) // it is closed
	for _, n := range []*local.Node{server, storage, gateway} {
		c.await(true, n, rest...)
	}
	c.await(false, c.Gateways[0], rest...)

	// Each node remembers that by itself.
	eventually(t, "the storage node to write all three down", func() bool {
		list, _ := os.ReadFile(filepath.Join(c.Storage[0].Dir, "barred"))
		return len(list) > 3*8
	})
	for _, n := range rest {
		n.Kill()
	}
	for _, n := range []*local.Node{c.Storage[0], c.Servers[0]} {
		s.equal(n.Start(t.Context()), nil)
		c.await(true, gateway, n)
	}

	// A removed server that comes back is told why it is alone, and then judges no key.
	s.equal(server.Start(t.Context()), nil)
	eventually(t, "the removed server to refuse the key", func() bool {
		status := s.pipe("", "status", "--addr", server.Door, "--no-discovery", "--timeout", "3s")
		<-status.Done()
		return strings.Contains(status.stderr.String(), "cannot confirm with a majority")
	})
	s.equal(server.Stop(), nil)

	// A storage node can be put in a set again.
	for _, n := range []*local.Node{c.Servers[1], c.Storage[1], spare, storage} {
		s.equal(n.Start(t.Context()), nil)
	}
	s.ok("set", "replace", fmt.Sprint(spare.ID), spec(storage))
	s.equal(storage.Stop(), nil)
	c.await(false, storage, rest[:4]...)
}

// A node with a certificate of that CA may have heard them.
func TestDroppingACAOutdatesTheSecretsOfDatagrams(t *testing.T) {
	s, c := openCluster(t, local.Config{Servers: 1, Secure: true})
	for _, step := range []string{"new-ca", "renew", "drop-old-ca"} {
		s.ok("cert", step, filepath.Dir(c.CAFile))
	}
	eventually(t, "a secret of a later generation", func() bool {
		secrets := bytes.Split(must(os.ReadFile(filepath.Join(c.Servers[0].Dir, "passes"))), []byte("\n"))
		return datagram.GenerationOf(secrets[len(secrets)-1]) > 0
	})
}
