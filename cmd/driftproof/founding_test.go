package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

func TestOnlyTheServersThatInitWasGivenCanFoundItsCluster(t *testing.T) {
	s := newShell(t)
	data := filepath.Join(s.dir, "data")
	s.ok("init", "h", "--server", "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402", "--data-dir", data)
	found := func(members int) *command {
		args := []string{"found", "--config", "h/server-1/driftproof.toml"}
		for id := members; id > 0; id-- { // neither the order nor the addresses matter
			args = append(args, "--member", fmt.Sprintf("%d=127.0.0.1:%d,127.0.0.1:%d", id, 7550+id, 7500+id))
		}
		return s.pipe("", args...)
	}
	found(1).exits(1, "cannot be founded by these members")
	found(5).exits(1, "cannot be founded by these members")
	if _, err := os.Stat(data); err == nil {
		t.Error("a refused founding made a data folder")
	}
	found(3).exits(0, "Founded server 1")
}

// Nothing here listens or dials.
func TestALoneFounderMustSayThatItIsAlone(t *testing.T) {
	t.Run("on loopback", func(t *testing.T) { foundAlone(t, "%[1]d=127.0.0.1:745%[1]d,127.0.0.1:740%[1]d") })
	t.Run("beyond it", func(t *testing.T) { foundAlone(t, "%[1]d=db%[1]d.invalid:7450,db%[1]d.invalid:7400") })
}

func foundAlone(t *testing.T, memberFormat string) {
	s := newShell(t)
	found := func(cluster string, id, members int) *command {
		args := []string{"found", "--cluster", cluster, "--id", fmt.Sprint(id), "--dir", fmt.Sprint("data", id)}
		for m := 1; m <= members; m++ {
			args = append(args, "--member", fmt.Sprintf(memberFormat, m))
		}
		return s.pipe("", args...)
	}
	alone := found("prod", 1, 1)
	alone.exits(1, "could pass for a larger cluster")
	offered := regexp.MustCompile(`--cluster (\w+)`).FindStringSubmatch(alone.stderr.String())[1]
	found(offered, 1, 1).exits(0, "Founded server 1")
	found(offered, 2, 3).exits(1, "cannot be founded by these members")
	found("prod", 2, 3).exits(0, "Founded server 2")
}

func TestAClusterWithNoKeysRefusesAnyKey(t *testing.T) {
	s, own := newCluster(t, 1)
	stranger := must(local.Open(local.Config{Dir: t.TempDir(), Servers: 1}))
	defer stranger.Close()
	s.equal(stranger.Start(t.Context()), nil)
	secret := strings.TrimSpace(s.ok("key", "create", "root", "--role", "admin"))
	s.equal(strings.HasSuffix(secret, "_"+own.ID), true)

	astray := s.with("DRIFTPROOF_ADDR=" + stranger.Addrs()[0])
	astray.healthy()
	keyed := astray.with("DRIFTPROOF_KEY=" + secret)
	keyed.pipe("x\n", "append", "s").exits(1, "the one that its key was made for")
	keyed.pipe("", "backup", "file", "--new-folder").exits(1, "the one that its key was made for")
	keyed.pipe("x\n", "append", "s", "--expect-cluster", stranger.ID).exits(1, "has no keys")
	astray.with("DRIFTPROOF_KEY=dp_"+strings.Repeat("A", 26)).pipe("x\n", "append", "s").exits(1, "has no keys")

	// The key settles which of two clusters is meant.
	keyed.with("DRIFTPROOF_ADDR="+stranger.Addrs()[0]+","+own.Addrs()[0]).pipe("x\n", "append", "s").exits(0, "1")
	s.equal(astray.ok("read", "s"), "")
}

func TestFoundingAgainLeavesTheFolderEmpty(t *testing.T) {
	s := newShell(t)
	addrs := freeAddrs(t, 2)
	s = s.with("DRIFTPROOF_CLUSTER=test", "DRIFTPROOF_ID=1", "DRIFTPROOF_ALONE=true", "DRIFTPROOF_MEMBER=1="+addrs[1]+","+addrs[0], "DRIFTPROOF_ADDR="+addrs[0])
	s.ok("found", "--dir", "data")
	server := s.start("server", "--dir", "data", "--witness-dir", "witness")
	s.healthy()
	s.equal(server.Stop(), nil)
	s.equal(os.RemoveAll(filepath.Join(s.dir, "data")), nil)

	s.pipe("", "found", "--dir", "data").exits(0, "is not founded again")
	if _, err := os.Stat(filepath.Join(s.dir, "data")); err == nil {
		t.Error("it made a data folder")
	}
	s.pipe("", "found", "--dir", "unrelated").exits(0, "Founded server 1")

	// The server does not rely on `found` having seen its record.
	s.pipe("", "found", "--dir", "data", "--record-dir", "elsewhere").exits(0, "Founded server 1")
	s.start("server", "--dir", "data", "--witness-dir", "witness-after-a-reboot")
	eventually(t, "the status to say so", func() bool {
		status := s.pipe("", "status")
		<-status.Done()
		return strings.Contains(status.stdout.String(), "though this server has run before")
	})
}

func TestAServerStartsWithoutARecordOnlyIfToldTo(t *testing.T) {
	s := newShell(t)
	addrs := freeAddrs(t, 2)
	s = s.with("DRIFTPROOF_CLUSTER=test", "DRIFTPROOF_ID=1", "DRIFTPROOF_ALONE=true", "DRIFTPROOF_MEMBER=1="+addrs[1]+","+addrs[0], "DRIFTPROOF_ADDR="+addrs[0], "XDG_STATE_HOME="+os.DevNull)
	s.ok("found", "--dir", "data")
	s.pipe("", "server", "--dir", "data", "--witness-dir", "witness").exits(1, "cannot keep the server's record")
	for range 2 {
		server := s.start("server", "--dir", "data", "--witness-dir", "witness", "--no-record")
		s.healthy()
		s.equal(server.Stop(), nil)
	}

	// Nothing tells this from an old copy of the folder.
	s.start("server", "--dir", "data", "--witness-dir", "witness-after-a-reboot", "--no-record")
	eventually(t, "the status to ask for a vouch", func() bool {
		status := s.pipe("", "status")
		<-status.Done()
		return strings.Contains(status.stdout.String(), "its witness and its record are both gone")
	})
}
