package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestErrorsNameTheCause(t *testing.T) {
	s := newShell(t)
	s = s.with("DRIFTPROOF_ADDR=" + freeAddrs(t, 1)[0])
	if err := os.WriteFile(filepath.Join(s.dir, "notes"), []byte("my notes\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	const member = " --member 1=127.0.0.1:1,127.0.0.1:2"
	for _, c := range []struct {
		args string
		code int
		want string
	}{
		{"read s --timeout 1s", 1, "driftproof dev"},
		{"append s --timeout 1s", 1, "driftproof dev"},
		{"status --json", 1, `"health":"down"`},
		{"status --addr nonsense", 2, "not host:port"},
		{"status --ca notes", 1, "no PEM certificate"},
		{"status --key-file missing", 1, "no such file"},
		{"status --timeout 0s", 2, "must be positive"},
		{"init new --server a,b", 2, "1, 3 or 5"},
		{"staus", 2, `did you mean "status"`},
		{"read s --from 1 --last 1", 2, "can't be used together"},
		{"read s --since noon", 2, "--since takes"},
		{"append s --lease 1ms", 2, "from 1s to 1h"},
		{"append " + strings.Repeat("n", 256), 2, "at most 255 bytes"},
		{"append a\x1b[2Jb", 2, `\x1b`},
		{"append a\xffb", 2, "not valid UTF-8"},
		{"\x1b[2J", 2, `\u001b`},
		{"run s", 2, "<command>"},
		{"run s --grace 9s -- true", 2, "a fifth"},
		{"trim s", 2, "--before"},
		{"feed --position-file notes", 1, "does not hold a feed position"},
		{"backup list", 2, "`driftproof backups list`"},
		{"backup s3://bucket/daily", 2, "after --to"},
		{"backups list notes", 1, "is a file"},
		{"backups list .", 0, "holds no backup"},
		{"restore --check -", 2, "save it to a file"},
		{"retention set s", 2, "--max-age"},
		{"member vouch 1", 1, "confirmed events may be lost"},
		{"clock notes", 1, "not a clock control file"},
		{"guard", 1, "only `driftproof run`"},
		{"dev --servers 2", 2, "1, 3 or 5"},
		{"dev --port 65500", 2, "port must be"},
		{"dev --addr a:1", 2, "--addr is for"},
		{"init . --server a", 1, "not empty"},
		{"init new --server a,a,b", 2, "stands twice"},
		{"init new --server a,b,c --gateway a", 2, "a:7400 stands twice"},
		{"init made --server a --gateway g,g", 0, "Made cluster"},
		{"enroll made --storage x,x,y", 2, "stands twice"},
		{"cert renew .", 1, "driftproof init"},
		{"found --alone --cluster c --id 1 --dir ." + member, 1, "neither empty nor"},
		{"found --alone --cluster c --id 2 --dir d" + member, 1, "not among the members"},
		{"found --cluster c --id 1 --dir d --drift 1" + member, 2, "drift bound"},
		{"server --cluster c --id 1 --dir d --listen 0.0.0.0:0" + member, 1, "--insecure"},
		{"server --cluster c --id 1 --dir d --tls-cert notes" + member, 2, "TLS needs all"},
		{"gateway --cluster c --listen 0.0.0.0:0" + member, 1, "--insecure"},
	} {
		s.pipe("", strings.Fields(c.args)...).exits(c.code, c.want)
	}
	s.equal(string(must(os.ReadFile(filepath.Join(s.dir, "notes")))), "my notes\n")
}

func TestBadInputHarmsNoServer(t *testing.T) {
	s, c := newCluster(t, 1)
	s.pipe("before\n", "append", "s").exits(0)
	server := c.Servers[0]
	hello := wire.AppendFrame(nil, wire.TypeHello, nil)
	garbled := wire.AppendFrame(nil, wire.TypeRequest, []byte("0123456789"))
	garbled[len(garbled)-1]++
	for _, addr := range []string{server.Door, server.Peer} {
		for _, sent := range [][]byte{{2}, hello[:4], slices.Concat(hello, garbled), slices.Concat(hello, garbled[:15]), {1, 1, 255, 255, 255, 255, 0, 0, 0, 0}} {
			conn := must(net.Dial("tcp", addr))
			must(conn.Write(sent))
			_ = conn.(*net.TCPConn).CloseWrite()
			for frames := wire.NewReader(conn); ; {
				if typ, _, err := frames.Next(); err != nil {
					t.Errorf("%v to %s got no Error frame: %v", sent, addr, err)
				} else if typ != wire.TypeError {
					continue
				}
				break
			}
			_ = conn.Close()
		}
	}
	s.pipe("", "status", "--addr", server.Peer).exits(1, "door address")
	s.pipe("", "status", "--tls").exits(1, "TLS")

	again := server.Command()[1:]
	s.pipe("", again...).exits(1, "in use")
	s.equal(server.Stop(), nil)
	s.pipe("", append(again, "--cluster", "other")...).exits(1, "belongs to server 1 of cluster "+c.ID)
	s.pipe("", "found", "--alone", "--dir", server.Dir, "--cluster", c.ID, "--id", "1", "--member", fmt.Sprintf("1=%s,%s", server.Peer, server.Door)).exits(1, "already")
	s.equal(server.Start(t.Context()), nil)
	s.equal(s.ok("read", "s"), "before\n")
}

func TestCompletion(t *testing.T) {
	s := newShell(t)
	s.pipe("", "--version").exits(0, "driftproof ")
	for words, want := range map[string]string{
		"re":                  "read\nrevoke\nretention\nreopen\nrestore\n",
		"pool g":              "grow\n",
		"read s --f":          "--from\n--follow\n",
		"key create --role w": "write\n",
		"dev --a":             "",
		"run s -- ":           "",
	} {
		s.equal(s.ok(append([]string{"complete", "--"}, strings.Split(words, " ")...)...), want)
	}
	const press = `eval "$("$0" completion bash)"; COMP_WORDS=("$0" member re); COMP_CWORD=2; _driftproof "$0"; echo "${COMPREPLY[@]}"`
	s.startProgram("bash", "-c", press, must(os.Executable())).exits(0, "remove replace\n")
}

func TestSlipsOfTheHandLeaveNothingBehind(t *testing.T) {
	s, c := newCluster(t, 1)
	s.pipe("loaded\n", "append", "dock-17").exits(0)
	s.pipe("", "read", "dock17").exits(0, `no shard named "dock17"`)
	s.equal(s.ok("read", "dock-17", "--from", "2"), "")

	s.pipe("", "pool", "create", "scans/", "--shards", "4").exits(2, `did you mean "scans"`)
	s.pipe("", "group", "create", "billing ", "--shares", "4").exits(2, `did you mean "billing"`)
	s.pipe("", "pool", "create", "/", "--shards", "4").exits(2, "would give shards such as")
	s.pipe("", "group", "create", " ", "--shares", "4").exits(2, "would give shards such as")
	s.equal(s.ok("pool", "list", "--json")+s.ok("group", "list", "--json"), "")

	s.pipe("", "backup", "--to", "backups", "--new-folder").exits(0, "held no backup", "1 shard and 1 event ever")
	s.equal(strings.Contains(s.ok("backup", "--to", "backups"), "held no backup"), false)
	_, port, _ := net.SplitHostPort(c.Servers[0].Door)
	s.pipe("", "restore", "backups", "trial", "--port", port).exits(1, "with --port")
	s.pipe("", "restore", "backups", "trial", "--fetch-events").exits(1, "not a data folder")
	_, err := os.Stat(filepath.Join(s.dir, "trial"))
	s.equal(os.IsNotExist(err), true)
}

func TestCreatingAPoolAgainDoesNotClaimToPauseIt(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.ok("pool", "create", "scans", "--shards", "4", "--max-per-worker", "2")
	s.pipe("", "pool", "create", "scans", "--shards", "4", "--paused").exits(1, "driftproof pool pause")
	s.ok("pool", "pause", "scans")
	s.ok("pool", "create", "scans", "--shards", "4", "--paused")
}
