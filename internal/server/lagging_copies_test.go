package server_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// lagBehindAnObject has a node store 10 events of each stream, and be away while the others archive them. It returns that object's file.
func lagBehindAnObject(t *testing.T, onStorageNodes bool) (c *historyCluster, away *local.Node, object string) {
	folder := t.TempDir()
	if c = startHistoryCluster(t, archive.Folder{FS: disk.Dir(folder)}); onStorageNodes {
		c.useStorageNodes()
	}
	away, others := c.holders[2], c.holders[:2]
	c.stop(others[1]) // so that an append needs the last node
	c.check(c.write(10))
	c.start(others[1])
	c.awaitHealth()
	c.stop(away)
	for _, n := range others {
		c.until("the events are archived", func() bool {
			if i := slices.IndexFunc(c.files(n, "*.index"), func(name string) bool { return !strings.Contains(name, "-0e-") }); i >= 0 {
				object = strings.TrimSuffix(filepath.Base(c.files(n, "*.index")[i]), "index") + "run"
				return true
			}
			c.seal(1)
			return false
		})
	}
	if onStorageNodes {
		c.dropBundles(others)
		object = "set1-" + object
	}
	return c, away, filepath.Join(folder, object)
}

// returnTwice lets a node take the index of a lost object, and then forget that it has never read the object.
func (c *historyCluster) returnTwice(away *local.Node, object string) {
	c.start(away)
	name := strings.TrimPrefix(strings.TrimSuffix(filepath.Base(object), "run"), "set1-") + "index"
	c.until("it has the index", func() bool { return len(c.files(away, name)) > 0 })
	c.check(c.write(400))   // which seals some windows
	time.Sleep(time.Second) // in which it would drop its bundles
	c.stop(away)
	c.start(away)
	c.check(c.write(400)) // which seals some windows
}

func TestALostObjectIsSavedFromTheBundlesOfANodeThatWasAway(t *testing.T) {
	for name, onStorageNodes := range map[string]bool{"server": false, "storage node": true} {
		t.Run(name, func(t *testing.T) {
			c, away, object := lagBehindAnObject(t, onStorageNodes)
			c.check(os.Remove(object))
			c.returnTwice(away, object)
			c.wantNothingLost()
			c.check(c.client.Admin().Erase(c.ctx))
		})
	}
}

func TestALostObjectIsSavedFromALogThatASnapshotHasReplaced(t *testing.T) {
	c, away, object := lagBehindAnObject(t, false)
	c.dropBundles(c.holders[:2])
	c.check(os.Remove(object))
	c.returnTwice(away, object)
	c.wantNothingLost()
	c.check(c.client.Admin().Erase(c.ctx))
}

// The archive lists the copy of an old run's index, so the node takes its name from the ledger.
func TestANodeThatTakesALostObjectsNameKeepsItsBundles(t *testing.T) {
	c, away, object := lagBehindAnObject(t, true)
	c.archiveRuns(moreThanTheNewest, c.holders[:2])
	c.options.IndexCache = 1
	for _, n := range c.holders[:2] {
		c.stop(n)
		c.start(n)
		c.until("the indexes are evicted", func() bool { return !c.hasIndex(n) })
	}
	c.check(os.Remove(object))
	c.returnTwice(away, object)
	c.wantNothingLost()
}

func (c *historyCluster) flipFirstBlock(object string) {
	data, err := os.ReadFile(object)
	c.check(err)
	data[100] ^= 1
	c.check(os.WriteFile(object, data, 0o600))
}

func TestADamagedObjectIsSavedFromTheBundlesOfANodeThatWasAway(t *testing.T) {
	c, away, object := lagBehindAnObject(t, true)
	c.flipFirstBlock(object)
	c.returnTwice(away, object)
	c.wantNothingLost()
}

// awaitObjectInStatus waits until some node has tried to read an object back.
func (c *historyCluster) awaitObjectInStatus(object string) {
	c.awaitReason(sets.ReadArchive, "set accept-loss", strings.TrimSuffix(strings.TrimPrefix(filepath.Base(object), "set1-"), ".run"))
}

func (c *historyCluster) awaitReason(words ...string) {
	c.until(fmt.Sprintf("the status has %q", words), func() bool {
		status, err := c.client.Admin().Status(c.ctx)
		reasons := strings.Join(status.Reasons, "\n")
		return err == nil && !slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(reasons, w) })
	})
}

func TestANodeThatKeepsBundlesForADamagedObjectSaysSo(t *testing.T) {
	c, away, object := lagBehindAnObject(t, true)
	c.flipFirstBlock(object)
	c.start(away)
	c.awaitObjectInStatus(object)
	c.flipFirstBlock(object)
	c.awaitHealth()
	c.check(c.client.Admin().Erase(c.ctx))
}

func TestANodeThatWasAwayForLongFindsTheDamageInAnOldObject(t *testing.T) {
	c, away, object := lagBehindAnObject(t, true)
	c.archiveRuns(moreThanTheNewest, c.holders[:2])
	c.flipFirstBlock(object)
	c.start(away)
	c.awaitObjectInStatus(object)
	c.wantNothingLost()
}

// replaceBesideDamage puts a new node in the place of one that is away, whose object is damaged.
func replaceBesideDamage(t *testing.T, onStorageNodes bool) (c *historyCluster, former *local.Node) {
	c, former, object := lagBehindAnObject(t, onStorageNodes)
	if !onStorageNodes {
		c.dropBundles(c.holders[:2])
	}
	c.flipFirstBlock(object)
	if onStorageNodes {
		c.beginReplacing(former)
	} else {
		c.addServer()
		c.removeDead(former)
	}
	c.awaitObjectInStatus(object) // which a member reads once the node has left
	c.check(c.write(400))         // which seals some windows
	return c, former
}

func TestADamagedObjectIsSavedFromANodeThatHasBeenReplaced(t *testing.T) {
	for name, onStorageNodes := range map[string]bool{"server": false, "storage node": true} {
		t.Run(name, func(t *testing.T) {
			c, former := replaceBesideDamage(t, onStorageNodes)
			if c.start(former); !onStorageNodes {
				c.layout.Servers = c.holders // whose doors are read from
			}
			c.wantNothingLost()
		})
	}
}

// fullDisk reports no free space until it is given some.
type fullDisk struct {
	disk.FS
	grown *atomic.Bool
}

func (d fullDisk) Free() (uint64, error) {
	if d.grown.Load() {
		return d.FS.Free()
	}
	return 0, nil
}

// startOnFullDisk returns what gives the disk more room.
func (c *historyCluster) startOnFullDisk(n *local.Node) *atomic.Bool {
	grown := new(atomic.Bool)
	c.diskOf = func(n *local.Node) disk.FS { return fullDisk{disk.Dir(n.Dir), grown} }
	c.start(n)
	c.diskOf = nil
	return grown
}

func TestAServerWithNoRoomKeepsTheLogThatHasTheLastCopy(t *testing.T) {
	for name, needsSnapshot := range map[string]bool{"from an erasure": false, "from a snapshot": true} {
		t.Run(name, func(t *testing.T) {
			c, away, object := lagBehindAnObject(t, false)
			if needsSnapshot {
				c.dropBundles(c.holders[:2])
			}
			c.check(os.Remove(object))
			grown := c.startOnFullDisk(away)
			c.awaitReason("server 3: has less than its reserve")
			if !needsSnapshot {
				c.dropBundles(c.holders[:2])
			}
			time.Sleep(2 * time.Second) // in which it would drop its log
			grown.Store(true)
			c.wantNothingLost()
		})
	}
}

// It cannot read the object itself, as if it had missed the archive's address.
func TestAServerWithNoRoomTakesASnapshotOnceAPeerHasReadTheObject(t *testing.T) {
	c, away, _ := lagBehindAnObject(t, false)
	c.dropBundles(c.holders[:2])
	c.options.Bucket = archive.Folder{FS: disk.Dir(t.TempDir())}
	c.startOnFullDisk(away)
	c.stop(c.holders[0])
	_, err := c.client.Admin().Trim(c.ctx, streamName(0), 1) // which needs its vote
	c.check(err)
}

// dropBundles leaves some nodes no bundle of a sealed window, from which a lost object could be saved. Only an erasure is sure to do that.
func (c *historyCluster) dropBundles(nodes []*local.Node) {
	latest := func(n *local.Node) string {
		index, _ := os.ReadFile(filepath.Join(n.Dir, c.setDir, "erased")) // there is none before the first
		return string(index)
	}
	before := latest(nodes[0])
	_, err := c.client.Admin().BeginErasure(c.ctx)
	c.check(err)
	for _, n := range nodes {
		c.until("the erasure has ended on the disk", func() bool {
			_, inLog := os.Stat(filepath.Join(n.Dir, "log-erased"))
			return latest(n) != before && (c.setDir != "" || inLog == nil)
		})
	}
}
