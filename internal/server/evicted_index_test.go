package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/locator"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// withEvictedIndexes returns a cluster with some archived runs, whose indexes so many of its three storage nodes have evicted.
func withEvictedIndexes(t *testing.T, bucket archive.Bucket, nodes int) (_ *historyCluster, objects []string) {
	c := startHistoryCluster(t, bucket)
	c.options.Locators = locator.Options{LeafRuns: 2, ListEvery: 300 * time.Millisecond}
	c.useStorageNodes()
	objects = c.archiveRuns(3, c.holders)
	c.options.IndexCache = 1
	for _, n := range c.holders[:nodes] {
		c.stop(n)
		c.start(n)
	}
	c.until("the indexes are evicted, and there is a locator", func() bool {
		names, err := bucket.List(c.ctx)
		return err == nil && strings.Contains(strings.Join(names, " "), ".head-") && !slices.ContainsFunc(c.holders[:nodes], c.hasIndex)
	})
	return c, objects
}

func TestALostObjectOfWhichNoNodeHasTheIndexCostsNoEarlierEvent(t *testing.T) {
	bucket := newBucket(t, t.TempDir())
	c, objects := withEvictedIndexes(t, bucket, 3)
	c.readBack()
	c.check(bucket.Delete(c.ctx, objects[1]))
	c.check(bucket.Delete(c.ctx, indexCopyOf(objects[1])))
	c.wantGaps(10, c.acceptGaps())
}

func TestALostObjectWhoseIndexIsOnlyInTheArchiveCostsNoEarlierEvent(t *testing.T) {
	bucket := newBucket(t, t.TempDir())
	c, objects := withEvictedIndexes(t, bucket, 3)
	c.check(bucket.Delete(c.ctx, objects[1]))
	c.wantGaps(10, c.acceptGaps())
}

func TestALostObjectOfWhichOneNodeHasTheIndexCostsNoEarlierEvent(t *testing.T) {
	bucket := newBucket(t, t.TempDir())
	c, objects := withEvictedIndexes(t, bucket, 2)
	c.check(bucket.Delete(c.ctx, objects[1]))
	c.check(bucket.Delete(c.ctx, indexCopyOf(objects[1])))
	c.wantGaps(10, c.acceptGaps())
}

// evictEverywhere restarts the holders with no room for an index.
func (c *historyCluster) evictEverywhere() {
	c.options.IndexCache = 1
	c.whileStopped(func(*local.Node) {})
	c.until("the indexes are evicted", func() bool { return !slices.ContainsFunc(c.holders, c.hasIndex) })
}

func (c *historyCluster) hasIndex(n *local.Node) bool {
	return slices.ContainsFunc(c.files(n, "*.index"), func(name string) bool {
		info, err := os.Stat(name)
		return !strings.Contains(name, "-0e-") && (err != nil || info.Size() > 0)
	})
}

// The archive has moved since the fork, so the address that the log knows has no object.
func TestARecoveryReadsNoEvictedIndexThatTheLogNames(t *testing.T) {
	c, _, _, _ := startWithSettledArchive(t)
	c.evictEverywhere()
	goBack := c.saveDisks()
	_, err := c.client.Admin().MoveArchive(c.ctx, t.TempDir())
	c.check(err)
	c.until("the move has ended", func() bool { return len(c.archive().Left) == 0 })
	goBack()
}

func TestABackupLeavesANodeThatWaitsForAnEvictedIndex(t *testing.T) {
	folder := archive.Folder{FS: disk.Dir(t.TempDir())}
	c := startHistoryCluster(t, folder)
	c.archiveRuns(1, c.holders)
	c.evictEverywhere()
	bucket := &silencing{Bucket: folder}
	bucket.silent.Store(true)
	c.stop(c.layout.Servers[0]) // which takes the backup
	c.options.Bucket = bucket
	c.start(c.layout.Servers[0])
	c.check(c.write(1))
	began := time.Now()
	c.addBackup(newBucket(t, t.TempDir()))
	if took := time.Since(began); took > 45*time.Second { // a read of the archive is tried for a minute
		t.Errorf("the backup took %v", took)
	}
}

func TestALostObjectWithAnEvictedIndexHoldsUpNoReplacement(t *testing.T) {
	c, isWaiting := replacingWithALostObject(t, "*-80e-*")
	c.until("the replacement ends", func() bool { return !isWaiting() })
}

// Neither the peers nor the archive have an index to give the new node.
func TestALostObjectWithNoIndexHoldsUpNoReplacement(t *testing.T) {
	c, isWaiting := replacingWithALostObject(t, "*-80e-*", "*-80e-*.index-copy")
	c.until("the replacement ends", func() bool { return !isWaiting() })
}

// replacingWithALostObject begins to replace a node, once the archive has lost an object and some other files.
func replacingWithALostObject(t *testing.T, object string, others ...string) (_ *historyCluster, isWaiting func() bool) {
	c, objects := archivingSet(t, 3)
	c.check(c.write(10))
	c.seal(c.options.FanIn + 1)
	c.until("the run is archived", func() bool {
		return !slices.ContainsFunc(c.holders, func(n *local.Node) bool { return len(c.files(n, "*-80e-*.index")) == 0 })
	})
	c.evictEverywhere()
	c.archiveAndLose(objects, object)
	for _, pattern := range others {
		lost, err := filepath.Glob(filepath.Join(objects, pattern))
		c.check(errors.Join(err, os.Remove(lost[0])))
	}
	c.whileStopped(func(*local.Node) {})
	fresh, err := c.layout.AddStorage()
	c.check(err)
	c.start(fresh)
	old := c.holders[0].ID
	_, err = c.client.Admin().ReplaceStorageNode(c.ctx, old, driftproof.StorageNode{ID: fresh.ID, PeerAddr: fresh.Peer})
	c.check(err)
	return c, func() bool {
		all, err := c.client.Admin().Sets(c.ctx)
		c.check(err)
		return slices.ContainsFunc(all[1].Nodes, func(n driftproof.StorageNodeStatus) bool { return n.ID == old })
	}
}
