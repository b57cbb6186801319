package operations

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/local"
)

func TestABackupOfSeveralSetsUnderLoadIsRestored(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 2})
	shards := spreadShards(t, c.client(), 3)
	busy := c.load(48, shards...)
	for _, nodes := range c.Sets {
		busy.advance(200)
		c.addSet(nodes)
	}
	busy.advance(200)
	c.Sets[1][0].Kill()
	tails := busy.tails()
	file := c.backup()
	busy.stop()

	restored := restore(t, file, freePort(t), nil)
	restored.holds(tails)
	for _, shard := range shards {
		put(t, restored.client(), shard, 10)
	}
	nodes := []*local.Node{restored.spare(), restored.spare(), restored.spare()}
	check(t, contains(restored.addSet(nodes), "Added set 3"))
	for _, shard := range shards {
		put(t, restored.client(), shard, 10)
		tails[shard] += 20
	}
	restored.holds(tails)
	(&feedReader{cluster: restored, next: map[string]driftproof.Seq{}}).reaches(restored.Servers[0], tails)
}

func TestABackupOutlivesTheStorageNodeThatItComesFrom(t *testing.T) {
	backUpSetAcross(t, func(c cluster) {
		for _, n := range c.Sets[0] {
			n.Kill()
			check(t, n.Start(deadline(t)))
			c.healthy()
		}
	})
}

func TestABackupOutlivesTheRemovalOfTheSetThatItComesFrom(t *testing.T) {
	backUpSetAcross(t, func(c cluster) {
		c.set("resume", "0")
		c.set("drain", "1")
		c.set("remove", "1")
		for _, n := range c.Sets[0] {
			n.Kill()
		}
	})
}

// backUpSetAcross has something happen while a set's node is sending a backup, and restores that.
func backUpSetAcross(t *testing.T, meanwhile func(cluster)) {
	c := startSets(t, local.Config{StorageSets: 1})
	c.addSet(c.Sets[0])
	c.set("drain", "0")
	// This is more than the sockets on its way can hold, so the node is still sending when it is killed.
	const events = 48
	event := func(seq driftproof.Seq) []byte {
		data := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{byte(seq)}).Read(data)
		return data
	}
	lease, err := c.client().Acquire(deadline(t), "large")
	check(t, err)
	for range events {
		_, err := lease.Append(nil, event(lease.Next()))
		check(t, err)
	}

	resp, err := http.Post("http://"+c.Servers[0].Door+backup.Path, "", nil)
	check(t, err)
	defer resp.Body.Close()
	var taken bytes.Buffer
	_, err = io.CopyN(&taken, resp.Body, 3<<20)
	check(t, err)
	meanwhile(c)
	_, err = io.Copy(&taken, resp.Body)
	if check(t, err); resp.Trailer.Get(backup.ErrorTrailer) != "" {
		t.Fatal(resp.Trailer)
	}

	file := filepath.Join(t.TempDir(), "backup")
	check(t, os.WriteFile(file, taken.Bytes(), 0o600))
	var read driftproof.Seq
	for e, err := range restore(t, file, freePort(t), nil).client().Read(deadline(t), "large", driftproof.ReadOptions{}) {
		check(t, err)
		if read++; !bytes.Equal(e.Data, event(read)) {
			t.Fatalf("event %d differs", read)
		}
	}
	if read != events {
		t.Errorf("%d of %d events were restored", read, events)
	}
}

func TestARemoteSetArchivesAndExpires(t *testing.T) {
	bucket := t.TempDir()
	c := startSets(t, local.Config{StorageSets: 1}, "--archive", bucket, "--archive-after", "1ms")
	client := c.client()
	shards := spreadShards(t, client, 2)
	c.addSet(c.Sets[0])
	busy := c.load(48, shards...)
	archived := func(n *local.Node) {
		t.Helper()
		eventually(t, func() error {
			if names, _ := filepath.Glob(filepath.Join(n.Dir, "sets/1/runs/*.index")); len(names) == 0 {
				return fmt.Errorf("%s has archived nothing", n.Name)
			}
			return nil
		})
	}
	archived(c.Sets[0][0])
	c.Sets[0][0].Kill()
	n := c.spare()
	c.set("replace", "101", spec(n))
	archived(n)
	busy.stop()
	tails := busy.tails()
	for _, shard := range shards {
		readAll(t, client, shard)
	}
	succeeds(t, c.command("verify"))
	restored := restore(t, c.backup(), freePort(t), nil)
	restored.holds(tails)

	check(t, client.Admin().PutRetention(deadline(t), driftproof.Retention{IsPrefix: true, MaxAge: time.Second}))
	eventually(t, func() error {
		for shard, tail := range tails {
			if info, err := client.Describe(deadline(t), shard); err != nil || info.First != tail+1 {
				return fmt.Errorf("%s is %+v (%v)", shard, info, err) //nolint:errorlint // it may be nil
			}
		}
		return filepath.WalkDir(bucket, func(path string, entry os.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && !strings.Contains(entry.Name(), "-0e-") {
				err = fmt.Errorf("%s still has events", path)
			}
			return err
		})
	})
}

func TestASizeLimitCountsAStreamInEverySetThatItWasIn(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 1})
	client := c.client()
	// The stream has a hundred events in each of the sets 0, 1, 0 and 1.
	put(t, client, "moved", 100)
	c.addSet(c.Sets[0])
	for _, away := range []string{"0", "1", "0"} {
		c.set("resume", map[string]string{"0": "1", "1": "0"}[away])
		c.set("drain", away)
		put(t, client, "moved", 100)
	}
	for _, first := range []driftproof.Seq{31, 101, 151, 250, 301, 390} {
		var size uint64
		for seq := first; seq <= 400; seq++ {
			size += uint64(len(payload("moved", seq)))
		}
		check(t, client.Admin().PutRetention(deadline(t), driftproof.Retention{Name: "moved", MaxBytes: size}))
		eventually(t, func() error {
			info, err := client.Describe(deadline(t), "moved")
			if check(t, err); info.First > first {
				t.Fatalf("the events from %d on fit the limit, and only those from %d on are kept", first, info.First)
			} else if info.First < first {
				return fmt.Errorf("the events from %d on are kept, and only those from %d on fit the limit", info.First, first)
			}
			return nil
		})
		readAll(t, client, "moved")
		if first == 101 {
			c.backup() // the rest is worked out from runs
		}
	}
}

func TestABackupStartsAgainFromAnotherServer(t *testing.T) {
	c := startSets(t, local.Config{})
	put(t, c.client(), "a", 500)
	// This leads to the first server, and breaks off each backup after a KiB.
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	var broken atomic.Int32
	flaky := &http.Server{ReadHeaderTimeout: patience, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		resp, err := http.Post("http://"+c.Servers[0].Door+backup.Path, "", nil)
		if err == nil {
			defer resp.Body.Close()
			if _, err := io.CopyN(w, resp.Body, 1<<10); err == nil {
				broken.Add(1)
			}
		}
	})}
	go flaky.Serve(l) //nolint:errcheck // it only ever says that it was closed
	defer flaky.Close()
	file := c.backup("--no-discovery", "--addr", l.Addr().String()+","+c.Servers[1].Door)
	if broken.Load() != 1 {
		t.Errorf("%d backups were broken off", broken.Load())
	}
	restore(t, file, freePort(t), nil).holds(map[string]driftproof.Seq{"a": 500})
}

// This follows the runbook's entry for a stopped set.
func TestASetThatLostMostOfItsDisksGivesWhatIsLeftAndSkipsNothing(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 1})
	c.addSet(c.Sets[0])
	c.set("drain", "0")
	client := c.client()
	put(t, client, "a", 100)
	c.backup() // so that some events are in runs
	put(t, client, "a", 100)
	wipe := func(nodes ...*local.Node) {
		t.Helper()
		succeeds(t, c.command("verify")) // every node has every event
		for _, n := range nodes {
			n.Kill()
			check(t, os.RemoveAll(n.Dir))
		}
		check(t, c.Start(deadline(t)))
	}
	wipe(c.Sets[0][:2]...)
	put(t, client, "a", 100)
	c.healthy()
	if info := readAll(t, client, "a"); info.Next != 301 {
		t.Errorf("300 events were stored, and the shard is %+v", info)
	}

	wipe(c.Sets[0]...)
	c.says(driftproof.Degraded, "storage node 101 of set 1")
	c.set("resume", "0")
	c.set("drain", "1")
	put(t, client, "a", 1)
	if out, err := command(append(c.env(), "DRIFTPROOF_TIMEOUT=2s"), "read", "a").Output(); err == nil || len(out) > 0 {
		t.Errorf("with its first 300 events lost, the stream gave %v and %.100q", err, out)
	}
}
