package main

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

// forward passes connections from one address on to another.
func forward(t *testing.T, from, to string) {
	l := must(net.Listen("tcp", from))
	t.Cleanup(func() { _ = l.Close() })
	pass := func(dst, src net.Conn) {
		_, _ = io.Copy(dst, src)
		_, _ = dst.Close(), src.Close()
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			if far, err := net.Dial("tcp", to); err != nil {
				_ = near.Close()
			} else {
				go pass(near, far)
				go pass(far, near)
			}
		}
	}()
}

func logs(n *local.Node, text string) func() bool {
	return func() bool { return strings.Contains(string(must(os.ReadFile(n.LogFile))), text) }
}

func TestAForwardedPortCountsNoServerTwice(t *testing.T) {
	for name, secure := range map[string]bool{"plain": false, "tls": true} {
		t.Run(name, func(t *testing.T) {
			s, c := openCluster(t, local.Config{Servers: 3, Secure: secure})
			s.ok("member", "transfer", "1")
			w := s.startWriter("s", "30s")
			c.Servers[1].Kill()
			forward(t, c.Servers[1].Peer, c.Servers[2].Peer)
			eventually(t, "a warning", logs(c.Servers[0], "the address of server 2 leads to server 3"))
			advance(t, w)
			w.finish(s)

			status := s.pipe("", "status")
			status.shows("server 2: does not answer")
			s.pipe("", "verify").exits(1, "server 2 could not be compared")
		})
	}
}

func TestACloneIsReportedAndDisturbsNothing(t *testing.T) {
	s, c := openCluster(t, local.Config{Servers: 3, Secure: true})
	original, addrs := c.Servers[0], freeAddrs(t, 2)
	s.equal(original.Stop(), nil)
	s.equal(os.CopyFS(filepath.Join(s.dir, "data"), os.DirFS(original.Dir)), nil)
	s.equal(os.CopyFS(filepath.Join(s.dir, "witness"), os.DirFS(original.WitnessDir)), nil)
	s.equal(original.Start(t.Context()), nil)
	s.healthy()
	s.ok("member", "transfer", "1")
	w := s.startWriter("s", "30s")
	advance(t, w)

	args := append(original.Command()[1:], "--dir", "data", "--listen", addrs[0], "--peer-listen", addrs[1])
	s.pipe("", args...).exits(1, "witness folder", "is in use by another process")

	// The clone does not find the original when it starts, so the others must tell the two apart.
	s.equal(original.Signal(syscall.SIGSTOP), nil)
	clone := s.start(append(args, "--witness-dir", "witness")...)
	eventually(t, "the clone", func() bool { return strings.Contains(clone.stderr.String(), "server started") })
	s.equal(original.Signal(syscall.SIGCONT), nil)
	const report = "two processes run as server 1"
	eventually(t, "the report", func() bool {
		status := s.pipe("", "status")
		<-status.Done()
		return strings.Contains(status.stdout.String(), report)
	})
	eventually(t, "the clone's own report", func() bool { return strings.Contains(clone.stderr.String(), report) })
	s.equal(strings.Contains(clone.stderr.String(), "starting unsure of the disk"), true)
	advance(t, w)
	s.equal(logs(original, "another process has run as this server")(), false)

	clone.Kill()
	s.healthy()
	w.finish(s)
	s.ok("verify")
}

func TestACloneOfAnOnlyServerDoesNotStart(t *testing.T) {
	s, c := newCluster(t, 1)
	n, addrs := c.Servers[0], freeAddrs(t, 2)
	s.equal(n.Stop(), nil)
	s.equal(os.CopyFS(filepath.Join(s.dir, "data"), os.DirFS(n.Dir)), nil)
	s.equal(n.Start(t.Context()), nil)
	s.pipe("", "server", "--cluster", c.ID, "--id", "1", "--dir", "data", "--witness-dir", "witness", "--member", "1="+addrs[0]+","+addrs[1]).
		exits(1, "server 1 already runs at "+n.Peer)
	s.healthy()
}

// Server 2 is replaced under its own id, on another machine. The first machine then comes back with its witness.
func TestAServerThatWasReplacedUnderItsIDIsUnsure(t *testing.T) {
	s, c := newCluster(t, 3)
	n := c.Servers[1]
	w := s.startWriter("s", "30s")
	for _, args := range [][]string{{"--dir", t.TempDir(), "--witness-dir", t.TempDir(), "--record-dir", t.TempDir()}, nil} {
		n.Kill()
		n.Args = args
		s.equal(n.Start(t.Context()), nil)
		s.healthy()
		advance(t, w)
	}
	eventually(t, "a warning", logs(n, "another process has run as this server"))
	w.finish(s)
	s.ok("verify")
}

// After a power cut, the cluster would wait for the server that was never added.
func TestEnrollListsNoServerThatWasOnlyEnrolled(t *testing.T) {
	s := newShell(t)
	s.ok("init", "h", "--server", "db1,db2,db3")
	s.ok("enroll", "h", "--server", "mistyped")
	s.ok("enroll", "h", "--server", "db5")
	names, err := filepath.Glob(filepath.Join(s.dir, "h", "server-5", "*.toml"))
	s.equal(err, nil)
	config, err := os.ReadFile(names[0])
	s.equal(err, nil)
	for host, listed := range map[string]bool{"1=db1": true, "3=db3": true, "mistyped": false, "5=db5": true} {
		s.equal(strings.Contains(string(config), host), listed)
	}
}

func TestEnrollGivesOutNoIDTwice(t *testing.T) {
	s := newShell(t)
	remove := func(name string) { s.equal(os.RemoveAll(filepath.Join(s.dir, "h", name)), nil) }
	s.ok("init", "h", "--server", "db1,db2,db3")
	remove("issued") // which older set-up folders lack
	remove("server-3")
	s.pipe("", "enroll", "h", "--server", "db4").exits(0, "member add 4=db4")
	remove("server-4")
	s.pipe("", "enroll", "h", "--server", "db5").exits(0, "member add 5=db5")
	s.pipe("", "enroll", "h", "--gateway", "gw1").exits(0, "gateway-1")
	remove("gateway-1")
	s.pipe("", "enroll", "h", "--gateway", "gw2").exits(0, "gateway-2")
}
