package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestStorageNodesFromConfigFiles follows the storage sets of docs/operate/deploying.md, with the commands that init and enroll print.
func TestStorageNodesFromConfigFiles(t *testing.T) {
	s := newShell(t)
	addrs := freeAddrs(t, 6)
	s.pipe("", "init", "h", "--server", addrs[0], "--storage-set", addrs[1]+","+addrs[2]).exits(2, "3 or 5")
	s.pipe("", "init", "h", "--server", addrs[0], "--storage-set", strings.Join(addrs[:3], ",")).exits(2, "stands twice")
	data := "--data-dir=" + filepath.Join(s.dir, "data")
	printed := s.ok("init", "h", "--server", addrs[0], "--storage-set", strings.Join(addrs[1:4], ","), data)
	start := func(kind string, id int) *command {
		node := s.with("DRIFTPROOF_WITNESS_DIR=witness").start(kind, "--config", fmt.Sprintf("h/%s-%d/driftproof.toml", kind, id))
		node.shows(" started")
		return node
	}
	admin := func(line string) *command {
		return s.startProgram("sh", "-c", `. h/admin.env && exec "$0" `+line, must(os.Executable()))
	}
	suggested := regexp.MustCompile(`set (add|replace) .*`).FindString
	s.ok("found", "--config", "h/server-1/driftproof.toml")
	start("server", 1)
	old := start("storage", 2)
	start("storage", 3)
	lost := start("storage", 4)
	admin(suggested(printed)).exits(0, "Added set 1")
	admin("set drain 0").exits(0)
	writer := admin("append greetings")
	writer.send("hello\n")
	writer.shows("1")

	printed = s.ok("enroll", "h", "--storage", addrs[4], data)
	start("storage", 5)
	admin(strings.Replace(suggested(printed), "OLD_ID", "2", 1)).exits(0, "node 2 can be stopped")
	old.Kill()
	lost.Kill()
	writer.send("again\n")
	writer.shows("2")
	s.equal(admin("read greetings").exits(0), "hello\nagain\n")
	s.pipe("", "enroll", "h", "--server", addrs[5]).exits(0, "member add 6=")
}

func TestDevAddsItsSetsOnce(t *testing.T) {
	s := newShell(t)
	addr := freeAddrs(t, 4)[0]
	client := s.with("DRIFTPROOF_ADDR=" + addr)
	for _, line := range []string{"one\n", "two\n"} {
		dev := s.start("dev", "--servers=1", "--storage-sets=1", "--port", addr[strings.LastIndex(addr, ":")+1:])
		dev.shows("is ready")
		s.equal(len(decode[struct{ ID int }](client.ok("set", "list", "--json"))), 2)
		client.ok("set", "drain", "0")
		client.pipe(line, "append", "s").exits(0)
		if line == "two\n" {
			s.equal(client.ok("read", "s"), "one\ntwo\n")
		}
		s.equal(dev.Stop(), nil)
	}
}
