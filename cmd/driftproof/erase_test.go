package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/testing/remains"
)

// A vault is a cluster with an archive and two sets. Its secrets are in every kind of file, among events that must stay.
type vault struct {
	shell
	*local.Cluster
	client  *driftproof.Client
	archive string
	// A text secret compresses, so only unpacking finds it. A random one stays as it is in any file.
	text, random []byte
	secret, kept []*driftproof.Lease
	rounds       atomic.Int64
}

func (v *vault) check(err error) {
	v.Helper()
	if err != nil {
		v.Fatal(err)
	}
}

func newVault(t *testing.T) *vault {
	v := &vault{shell: newShell(t), archive: t.TempDir(), text: []byte(rand.Text()), random: make([]byte, 64)}
	must(rand.Read(v.random))
	v.Cluster = must(local.Open(local.Config{Dir: t.TempDir(), Servers: 3, StorageSets: 1}))
	t.Cleanup(func() {
		for _, n := range v.Nodes() {
			if log, _ := os.ReadFile(n.LogFile); t.Failed() {
				t.Logf("%s:\n%s", n.Name, log)
			}
		}
		v.check(v.Close())
	})
	for _, n := range v.Nodes() {
		v.launch(n)
	}
	v.shell = v.with("DRIFTPROOF_ADDR=" + strings.Join(v.Addrs(), ","))
	v.client = must(driftproof.Dial(t.Context(), driftproof.Config{Addrs: v.Addrs(), Lease: 5 * patience}))
	t.Cleanup(func() { _ = v.client.Close() })
	v.healthy()
	must(v.client.Admin().AddSet(t.Context(), storageNode(v.Storage[0]), storageNode(v.Storage[1]), storageNode(v.Storage[2])))
	for i := range 4 { // enough for both sets to get some
		v.secret = append(v.secret, must(v.client.Acquire(t.Context(), fmt.Sprint("secret/", i))))
	}
	for i := range 4 {
		v.kept = append(v.kept, must(v.client.Acquire(t.Context(), fmt.Sprint("kept/", i))))
	}
	return v
}

func storageNode(n *local.Node) driftproof.StorageNode {
	return driftproof.StorageNode{ID: n.ID, PeerAddr: n.Peer}
}

func (v *vault) launch(n *local.Node) {
	n.Args = []string{"--archive", v.archive, "--archive-after", "1s"}
	v.check(n.Start(v.Context()))
}

// keptEvent is large every other time.
func keptEvent(shard string, seq driftproof.Seq) []byte {
	event := fmt.Append(nil, shard, " #", seq)
	for i := uint64(0); i < uint64(seq%2)*1500; i++ {
		event = fmt.Appendf(event, "%x", (uint64(seq)<<20+i)*0x9E3779B97F4A7C15)
	}
	return event
}

func (v *vault) writeKept() error {
	for _, l := range v.kept {
		if _, err := l.Append(nil, keptEvent(l.Shard(), l.Next())); err != nil {
			return err
		}
	}
	return nil
}

func (v *vault) writeSecrets() {
	noise := make([]byte, 32<<10)
	must(rand.Read(noise))
	for _, l := range v.secret {
		must(l.Append(nil, v.random))
		must(l.Append(nil, slices.Concat(noise, v.random)))
		must(l.Append(nil, slices.Concat(bytes.Repeat(v.text, 1000), fmt.Appendf(nil, "%x", noise))))
	}
	v.check(v.writeKept())
}

// fill leaves secrets in the archive, in runs, in bundle logs and in Raft logs.
func (v *vault) fill() {
	for range 17 {
		v.writeSecrets()
		must(v.client.Admin().BeginErasure(v.Context())) // for its cut, since nothing is trimmed yet
	}
	eventually(v.T, "both sets' runs in the archive", func() bool {
		found := strings.Join(v.search(v.archive), " ")
		return strings.Contains(found, "/set1-") && strings.Contains(found, "/000")
	})
	// How often the erasures have cut depends on their pace. So a merge may have taken a set's last secrets to the archive,
	// and then another round leaves some in a run. It also gives a node that lags time to store its bundles.
	eventually(v.T, "a secret in every kind of file", func() bool {
		v.check(v.client.Admin().Erase(v.Context()))
		v.writeSecrets()
		found := strings.Join(v.search(v.Servers[0].Dir, v.Storage[0].Dir), " ")
		for _, place := range []string{"/log/", "/bundles/", "/sets/1/bundles/", "/runs/", "/sets/1/runs/"} {
			if !strings.Contains(found, place) {
				v.Logf("no secret is in %s, but only in %s", place, found)
				return false
			}
		}
		return true
	})
}

func (v *vault) trim() {
	for _, l := range v.secret {
		v.ok("trim", l.Shard(), "--all")
	}
}

// load appends until the returned function is called, which then checks every event that must stay.
func (v *vault) load() (finish func()) {
	ctx, stop := context.WithCancel(v.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for ; ctx.Err() == nil; v.rounds.Add(1) {
			if err := v.writeKept(); err != nil && ctx.Err() == nil {
				v.Error(err)
				return
			}
			time.Sleep(20 * time.Millisecond) // to keep the files small
		}
	})
	v.Cleanup(writer.Wait)
	v.Cleanup(func() { _ = v.client.Close() })
	return func() {
		stop()
		writer.Wait()
		for _, l := range v.kept {
			next := driftproof.Seq(1)
			for e, err := range v.client.Read(v.Context(), l.Shard(), driftproof.ReadOptions{}) {
				if v.check(err); e.Seq != next || !bytes.Equal(e.Data, keptEvent(l.Shard(), next)) {
					v.Fatalf("%s has event %d, or other bytes, where %d is due", l.Shard(), e.Seq, next)
				}
				next++
			}
			v.equal(next, l.Next())
		}
		v.healthy()
		v.ok("verify")
	}
}

// search returns the files that hold a secret. A sector's end may split one, so a half is enough.
func (v *vault) search(dirs ...string) (found []string) {
	for _, dir := range dirs {
		_ = filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || entry.Name() == "ballast" {
				return nil //nolint:nilerr // the node has just removed it
			}
			file, _ := os.ReadFile(name)
			all := remains.Unpack(name, file)
			if bytes.Contains(all, v.text) || bytes.Contains(all, v.random[:32]) || bytes.Contains(all, v.random[32:]) {
				found = append(found, name)
			}
			return nil
		})
	}
	return found
}

func (v *vault) wantClean(nodes ...*local.Node) {
	v.Helper()
	dirs := []string{v.archive}
	for _, n := range nodes {
		dirs = append(dirs, n.Dir)
	}
	if found := v.search(dirs...); len(found) > 0 {
		v.Fatalf("secrets are left in %q", found)
	}
}

func TestErasureWaitsForEveryNodeAndSurvivesCrashes(t *testing.T) {
	v := newVault(t)
	v.fill()
	finish := v.load()
	v.trim()
	away := v.Storage[0]
	v.check(away.Signal(syscall.SIGSTOP))
	abandoned := filepath.Join(v.Servers[1].Dir, "abandoned", "000000000001-000000000009-L0-1e-64b-00000000.run")
	v.check(os.MkdirAll(filepath.Dir(abandoned), 0o700))
	v.check(os.WriteFile(abandoned, v.random, 0o600))
	v.check(os.WriteFile(abandoned+".wrong", v.random, 0o600)) // which is the last copy of nothing, and goes by itself

	erase := v.start("erase")
	erase.shows(fmt.Sprintf("node %d: it does not answer", away.ID))
	for range 2 {
		leader := v.Servers[must(v.client.Admin().Status(v.Context())).Leader-1]
		leader.Kill()
		v.launch(leader)
		goal := v.rounds.Load() + 10
		eventually(t, "appends to go on, under a leader", func() bool {
			return v.rounds.Load() > goal && must(v.client.Admin().Status(v.Context())).Leader != 0
		})
	}
	eventually(t, "the erasure to wait for the abandoned run", func() bool {
		return strings.Contains(fmt.Sprint(must(v.client.Admin().Erasure(v.Context())).Waiting), `"abandoned"`)
	})
	v.check(os.Remove(abandoned))
	eventually(t, "all but one node to be done", func() bool { return len(must(v.client.Admin().Erasure(v.Context())).Waiting) == 1 })
	if len(v.search(away.Dir)) == 0 || erase.PID() == 0 {
		t.Fatalf("the paused node has no secret, or the command has ended: %s", &erase.stdout)
	}
	away.Kill()
	v.launch(away)
	erase.exits(0, "is gone from all disks")
	v.wantClean(v.Nodes()...)
	v.pipe("", "erase", "--resume", "--json").exits(0, `"done":true`)
	finish()
}

func TestOldDisksDoNotBringErasedEventsBack(t *testing.T) {
	v := newVault(t)
	v.fill()
	old, copies := []*local.Node{v.Servers[0], v.Storage[0]}, t.TempDir()
	for _, n := range old {
		v.check(n.Stop())
		v.check(os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.Dir)))
		v.launch(n)
	}
	finish := v.load()
	v.trim()
	v.ok("erase")
	v.wantClean(v.Nodes()...)
	for _, n := range old {
		n.Kill()
		v.check(os.RemoveAll(n.Dir))
		v.check(os.Rename(filepath.Join(copies, n.Name), n.Dir))
		v.launch(n)
	}
	eventually(t, "the old disks to be erased", func() bool { return len(v.search(old[0].Dir, old[1].Dir)) == 0 })
	v.healthy()
	v.wantClean(v.Nodes()...)
	finish()
}

func TestErasureReachesTheFilesOfASetThatANodeHasLeft(t *testing.T) {
	v := newVault(t)
	v.fill()
	finish := v.load()
	admin := v.client.Admin()
	v.check(admin.DrainSet(v.Context(), 1))
	v.check(admin.RemoveSet(v.Context(), 1))
	v.healthy()
	// A node joins another set only with an empty folder, but may get its old files back afterward.
	aside := t.TempDir()
	for _, n := range v.Storage {
		n.Kill()
		v.check(os.Rename(filepath.Join(n.Dir, "sets", "1"), filepath.Join(aside, n.Name)))
		v.launch(n)
	}
	must(admin.AddSet(v.Context(), storageNode(v.Storage[0]), storageNode(v.Storage[1]), storageNode(v.Storage[2])))
	v.healthy()
	for _, n := range v.Storage {
		n.Kill()
		v.check(os.Rename(filepath.Join(aside, n.Name), filepath.Join(n.Dir, "sets", "1")))
		v.launch(n)
	}
	v.trim()
	if len(v.search(filepath.Join(v.Storage[0].Dir, "sets", "1"))) == 0 {
		t.Fatal("the node has kept no secret of its former set")
	}
	v.ok("erase")
	v.wantClean(v.Nodes()...)
	finish()
}
