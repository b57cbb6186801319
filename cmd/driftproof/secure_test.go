package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

// TestSecuredCluster follows docs/operate/deploying.md and docs/operate/security.md, on one machine.
func TestSecuredCluster(t *testing.T) {
	s := newShell(t)
	addrs := freeAddrs(t, 7)
	s.ok("init", "h", "--server", strings.Join(addrs[:5], ","), "--gateway", addrs[5], "--data-dir", filepath.Join(s.dir, "data"))
	file := func(name string) string { return filepath.Join(s.dir, "h", name) }
	s.ok("clock", "clock")
	nodes := map[string]*command{}
	start := func(name string) {
		kind, _, _ := strings.Cut(name, "-")
		env := []string{"DRIFTPROOF_WITNESS_DIR=witness-" + name, "DRIFTPROOF_LOG_LEVEL=debug"}
		if name == "server-1" {
			env = append(env, "DRIFTPROOF_CLOCK=clock")
		}
		nodes[name] = s.with(env...).start(kind, "--config", file(name+"/driftproof.toml"))
	}
	for id := 1; id <= 5; id++ {
		s.ok("found", "--config", file(fmt.Sprintf("server-%d/driftproof.toml", id)))
		start(fmt.Sprint("server-", id))
	}
	start("gateway-1")
	s.startProgram("sh", "-c", `. h/admin.env && "$0" status --wait`, must(os.Executable())).exits(0, "is healthy")

	plain := s.with("DRIFTPROOF_ADDR=" + strings.Join(addrs[:5], ","))
	keyless := plain.with("DRIFTPROOF_CA=" + file("ca.pem"))
	admin := keyless.with("DRIFTPROOF_KEY_FILE=" + file("admin.key"))
	eventually(t, "the gateway", func() bool { return len(admin.healthy().Gateways) == 1 })
	plain.pipe("", "read", "scans-1").exits(1, "TLS", "--ca")
	keyless.pipe("", "read", "scans-1").exits(1, "--key-file")
	keyless.with("DRIFTPROOF_KEY=dp_wrong").pipe("", "read", "scans-1").exits(1, "--key-file")
	s.ok("init", "other", "--server", "localhost")
	admin.pipe("", "read", "scans-1", "--ca", "other/ca.pem").exits(1, "unknown authority")

	secret := strings.TrimSpace(admin.ok("key", "create", "scanners", "--role", "write", "--prefix", "scans-"))
	scanner := keyless.with("DRIFTPROOF_KEY=" + secret)
	scanner.pipe("x\n", "append", "payroll").exits(1, "key")
	scanner.pipe("", "key", "list").exits(1, "key")
	w := scanner.startWriter("scans-1", "30s")
	advance(t, w)

	// A wall clock far outside every certificate's span does not keep a server from reconnecting.
	for _, offset := range []string{"--offset=400000h", "--offset=-400000h"} {
		s.ok("clock", "clock", offset)
		nodes["server-1"].Kill()
		start("server-1")
		admin.healthy()
		admin.ok("member", "transfer", "1")
		advance(t, w)
	}

	for _, step := range []string{"new-ca", "renew", "drop-old-ca"} {
		before := map[string]int{}
		for name, n := range nodes {
			before[name] = strings.Count(n.stderr.String(), "reloaded the certificates")
		}
		s.ok("cert", step, "h")
		for name, n := range nodes {
			eventually(t, name+" to reload", func() bool { return strings.Count(n.stderr.String(), "reloaded the certificates") > before[name] })
		}
	}
	newest := x509.NewCertPool()
	newest.AppendCertsFromPEM(must(os.ReadFile(file("ca.pem"))))
	for _, addr := range addrs[:6] {
		_ = must(tls.Dial("tcp", addr, &tls.Config{RootCAs: newest})).Close()
	}
	advance(t, w)
	w.finish(scanner)

	// A server that joins now has only the new CA.
	_, add, _ := strings.Cut(s.ok("enroll", "h", "--server", addrs[6], "--data-dir", filepath.Join(s.dir, "data")), "driftproof member add ")
	s.pipe("", "found", "--config", file("server-6/driftproof.toml")).exits(1, "joins later")
	start("server-6")
	admin.ok("member", "replace", "2", strings.TrimSpace(add))
	s.equal(len(admin.healthy().Members), 5)

	doomed := scanner.startWriter("scans-2", "30s")
	advance(t, doomed)
	keys := decode[struct{ ID int }](admin.ok("key", "list", "--json"))
	admin.ok("key", "revoke", fmt.Sprint(keys[1].ID))
	doomed.exits(1, "key")
	scanner.pipe("", "read", "scans-1").exits(1, "--key-file")

	adminSecret := strings.TrimSpace(string(must(os.ReadFile(file("admin.key")))))
	for name, n := range nodes {
		if log := n.stderr.String(); strings.Contains(log, secret) || strings.Contains(log, adminSecret) {
			t.Errorf("%s logged a secret", name)
		}
	}
	for _, name := range []string{"admin.key", "ca.key", "server-1/node.key"} {
		s.equal(must(os.Stat(file(name))).Mode().Perm(), os.FileMode(0o600))
	}
}

func TestTLSWithoutKeysStaysOnLoopback(t *testing.T) {
	s := newShell(t)
	addr := freeAddrs(t, 1)[0]
	s.ok("init", "h", "--server", addr, "--data-dir", filepath.Join(s.dir, "data"))
	s = s.with("DRIFTPROOF_CONFIG=h/server-1/driftproof.toml", "DRIFTPROOF_WITNESS_DIR=witness", "DRIFTPROOF_CA=h/ca.pem", "DRIFTPROOF_ADDR="+addr)
	s.ok("found", "--admin-key-hash=", "--tls-cert=")
	open := s.start("server", "--listen", strings.Replace(addr, "127.0.0.1", "0.0.0.0", 1))
	s.pipe("", "status", "--wait").exits(1, "has no keys")
	s.equal(open.Stop(), nil)
	s.start("server")
	s.healthy()
}

func TestAKeyInTheEnvironmentMayEndItsLine(t *testing.T) {
	s, _ := openCluster(t, local.Config{Servers: 1, Secure: true})
	key := strings.TrimSpace(s.ok("key", "create", "reader", "--role", "read"))
	for _, end := range []string{"\n", "\r", " "} {
		s.with("DRIFTPROOF_KEY_FILE=", "DRIFTPROOF_KEY="+key+end).ok("read", "s")
	}
}

// An empty disk holds no keys, which must not pass for a cluster that has none.
func TestWipedServerLetsNobodyIn(t *testing.T) {
	s, c := openCluster(t, local.Config{Servers: 3, Secure: true})
	s.pipe("private\n", "append", "s").exits(0)
	for _, n := range c.Servers {
		n.Kill()
	}
	wiped := c.Servers[0]
	s.equal(os.RemoveAll(wiped.Dir), nil)
	s.equal(wiped.Start(t.Context()), nil)
	keyless := s.with("DRIFTPROOF_KEY=", "DRIFTPROOF_ADDR="+wiped.Door)
	for _, args := range []string{"status", "read s --stale", "member vouch 1 --accept-risk"} {
		s.equal(keyless.pipe("", append(strings.Fields(args), "--timeout=2s")...).exits(1), "")
	}
	s.equal(c.Start(t.Context()), nil)
	s.healthy()
	keyless.pipe("", "read", "s", "--stale").exits(1, "--key-file")
	s.equal(s.ok("read", "s", "--addr", wiped.Door, "--no-discovery"), "private\n")
}
