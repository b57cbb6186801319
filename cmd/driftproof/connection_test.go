package main

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

func TestACommandWaitsForDevToStart(t *testing.T) {
	s := newShell(t)
	addr := freeAddrs(t, 3)[0]
	_, port, _ := net.SplitHostPort(addr)
	early := s.pipe("arrived\nloaded\n", "append", "parcel-17", "--addr", addr)
	early.shows("for a cluster to start")
	s.start("dev", "--port", port)
	s.equal(early.exits(0), "1\n2\n")
}

func TestAnotherClusterTakesOneAddress(t *testing.T) {
	s, own := newCluster(t, 3)
	w := s.startWriter("s", "1h")
	advance(t, w)
	for _, n := range own.Servers {
		n.Kill()
	}
	other := s.with("DRIFTPROOF_ADDR=" + own.Servers[2].Door)
	node := []string{"--cluster", "other", "--id", "1", "--dir", "other", "--member", "1=" + own.Servers[2].Peer + "," + own.Servers[2].Door}
	s.ok(append([]string{"found", "--alone"}, node...)...)
	s.start(append([]string{"server", "--witness-dir", "witness"}, node...)...)
	other.healthy()

	w.shows("this is cluster other")
	s.pipe("x\n", "append", "new").exits(1, "cannot tell which cluster")
	other.pipe("x\n", "append", "new", "--expect-cluster", own.ID).exits(1, "this is cluster other")
	for _, n := range own.Servers[:2] {
		s.equal(n.Start(t.Context()), nil)
	}
	advance(t, w)
	w.finish(s)
	for range 10 {
		s.pipe("x\n", "append", "new").exits(0)
	}
	s.equal(s.ok("read", "new"), strings.Repeat("x\n", 10))
	s.equal(other.ok("shards", "--json"), "")
}

func TestARunningCommandReportsAnUnknownCAAndReadsTheNewOne(t *testing.T) {
	s, c := openCluster(t, local.Config{Servers: 1, Secure: true})
	s.ok("init", "other", "--server", "localhost")
	install := func(ca string) {
		s.equal(os.WriteFile(filepath.Join(s.dir, "ca.pem"), must(os.ReadFile(ca)), 0o600), nil)
	}
	install(c.CAFile)
	w := s.with("DRIFTPROOF_CA=ca.pem").startWriter("s", "1h")
	advance(t, w)
	install(filepath.Join(s.dir, "other", "ca.pem"))
	c.Servers[0].Kill()
	s.equal(c.Servers[0].Start(t.Context()), nil)
	w.shows("unknown authority")
	install(c.CAFile)
	advance(t, w)
	w.finish(s)
	s.equal(strings.Count(w.stderr.String(), "unknown authority"), 1)
}
