package operations

import (
	"archive/zip"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
)

const (
	keptFolder = "testdata/v1-folder.zip"
	keptBackup = "testdata/v1.backup"
	// The folder's only member never dials itself, so it can listen anywhere.
	keptMember = "1=127.0.0.1:2,127.0.0.1:1"
)

// serveFolder returns the command that serves a folder like the kept one, and how to reach it.
func serveFolder(t *testing.T, dir string) (*exec.Cmd, driftproof.Config) {
	label := only(t, dir, "driftproof.*")
	port := freePort(t)
	door := fmt.Sprintf("127.0.0.1:%d", port)
	return command(nil, "server", "--dir", dir, "--cluster", strings.Split(filepath.Base(label), ".")[2], "--id", "1", "--member", keptMember,
			"--witness-dir", t.TempDir(), "--record-dir", dir+"-record", "--listen", door, "--peer-listen", fmt.Sprintf("127.0.0.1:%d", port+50)),
		driftproof.Config{Addrs: []string{door}, NoDiscovery: true}
}

// serveKept serves a folder that was kept without its witness. The program would miss its record too, and wait for a vouch.
func serveKept(t *testing.T, dir string) driftproof.Config {
	port := freePort(t)
	node := server.Node{Cluster: strings.Split(filepath.Base(only(t, dir, "driftproof.*")), ".")[2],
		Members: []*pb.Member{{Id: 1, PeerAddr: "127.0.0.1:2", DoorAddr: "127.0.0.1:1"}},
		Listen:  fmt.Sprintf("127.0.0.1:%d", port), PeerListen: fmt.Sprintf("127.0.0.1:%d", port+50)}
	s, err := server.Start(server.Config{Node: node, ID: 1, Dir: dir, WitnessDir: t.TempDir()})
	check(t, err)
	t.Cleanup(func() { _ = s.Stop() })
	return driftproof.Config{Addrs: []string{node.Listen}, NoDiscovery: true}
}

// only returns the first file that matches.
func only(t *testing.T, dir, pattern string) string {
	t.Helper()
	found, _ := filepath.Glob(filepath.Join(dir, pattern))
	if len(found) == 0 {
		t.Fatalf("%s has no %s", dir, pattern)
	}
	return found[0]
}

func unpackKept(t *testing.T) (dir string) {
	packed, err := zip.OpenReader(keptFolder)
	check(t, err)
	defer packed.Close()
	dir = t.TempDir()
	check(t, os.CopyFS(dir, packed))
	return dir
}

// If this fails, a change has broken the data of existing clusters. The files are released, and never change.
// The folder has 40 events in a snapshot and its run, 20 more in a later run, and 10 only in the log, and was
// left as after a crash, with a lease held.
func TestKeptFormats(t *testing.T) {
	t.Parallel()
	holds := func(client *driftproof.Client, next driftproof.Seq) {
		t.Helper()
		if info := readAll(t, client, "kept"); info.First != 5 || info.Next != next {
			t.Errorf("the stream is %+v", info)
		}
		rules, err := client.Admin().Retention(deadline(t))
		if pool, missing := client.Admin().Pool(deadline(t), "scans"); errors.Join(err, missing) != nil || pool.Shards != 4 || len(rules) != 1 || rules[0].MaxAge != time.Hour {
			t.Errorf("the pool is %+v (%v), and the rules are %+v (%v)", pool, missing, rules, err)
		}
		before, err := client.Describe(deadline(t), "kept")
		if token := put(t, client, "kept", 1); err != nil || token <= before.Token {
			t.Errorf("token %d follows %+v (%v)", token, before, err)
		}
		readAll(t, client, "kept")
	}
	client := dial(t, serveKept(t, unpackKept(t)))
	holds(client, 71)
	if info, err := client.Describe(deadline(t), "held"); err != nil || info.Worker != "keeper" {
		t.Errorf("the held shard is %+v, %v", info, err)
	}

	data, err := os.ReadFile(keptBackup)
	file := filepath.Join(t.TempDir(), "kept.backup")
	check(t, errors.Join(err, os.WriteFile(file, data, 0o600)))
	holds(restore(t, file, freePort(t), nil, "--retention", "keep").client(), 41)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func edit(t *testing.T, file string, change func([]byte)) {
	data, err := os.ReadFile(file)
	check(t, err)
	change(data)
	check(t, os.WriteFile(file, data, 0o600))
}

// Each edit raises a version and fixes the checksum over it, as a later release would have written it.
func TestFilesOfALaterVersionAreRefused(t *testing.T) {
	t.Parallel()
	le := binary.LittleEndian
	for name, raise := range map[string]func(t *testing.T, dir string){
		"folder": func(t *testing.T, dir string) {
			label := only(t, dir, "driftproof.v1.*")
			check(t, os.Rename(label, filepath.Join(dir, strings.Replace(filepath.Base(label), ".v1.", ".v99+v7_1_0.", 1))))
		},
		"log": func(t *testing.T, dir string) {
			edit(t, only(t, dir, "log/*.seg"), func(b []byte) {
				for at := 0; at < len(b); at += 512 {
					if sector := b[at : at+512]; sector[503] == 1 {
						sector[503]++
						le.PutUint32(sector[508:], crc32.Update(uint32(at/512), castagnoli, sector[:508]))
					}
				}
			})
		},
		"snapshot": func(t *testing.T, dir string) {
			edit(t, only(t, dir, "snapshot/*.snap"), func(b []byte) {
				b[16]++
				le.PutUint32(b[4:], crc32.Update(crc32.Checksum(b[:4], castagnoli), castagnoli, b[8:8+le.Uint32(b)]))
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := unpackKept(t)
			raise(t, dir)
			cmd, _ := serveFolder(t, dir)
			defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
			want := "2, and this program reads"
			if name == "folder" {
				want = "run release v7.1.0, or another that supports version 99"
			}
			fails(t, cmd, want)
		})
	}

	// Runs are opened as they are read, so it is the read that is refused.
	t.Run("run", func(t *testing.T) {
		t.Parallel()
		dir := unpackKept(t)
		edit(t, only(t, dir, "runs/*.run"), func(b []byte) { b[len(b)-5] += 3 })
		config := serveKept(t, dir)
		client := dial(t, config)
		fails(t, command(nil, "read", "kept", "--addr", config.Addrs[0], "--no-discovery", "--timeout", "3s"))
		eventually(t, func() error {
			status, err := client.Admin().Status(deadline(t))
			return errors.Join(err, contains(fmt.Sprint(status.Reasons), "reads versions 1 to 3 of the run format"))
		})
	})
}

func TestALaterProtocolIsRefusedOnBothPorts(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	for _, addr := range []string{c.Servers[0].Door, c.Servers[0].Peer} {
		conn, err := net.Dial("tcp", addr)
		check(t, err)
		defer conn.Close()
		hello := wire.AppendFrame(nil, wire.TypeHello, nil)
		hello[0]++
		_, err = conn.Write(hello)
		check(t, errors.Join(err, conn.SetReadDeadline(time.Now().Add(patience))))
		kind, body, err := wire.NewReader(conn).Next()
		var refusal pb.Error
		if err != nil || kind != wire.TypeError || wire.ParseMessage(body, &refusal) != nil || refusal.GetCode() != pb.Code_CODE_UNSUPPORTED_VERSION {
			t.Errorf("%s answered with a frame of type %d: %v, %v", addr, kind, &refusal, err)
		}
	}
	put(t, c.client(), "s", 1)
}
