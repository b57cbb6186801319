package server_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/locator"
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
	hasIndex := func(n *local.Node) bool {
		return slices.ContainsFunc(c.files(n, "*.index"), func(name string) bool { info, err := os.Stat(name); return err != nil || info.Size() > 0 })
	}
	c.until("the indexes are evicted, and there is a locator", func() bool {
		names, err := bucket.List(c.ctx)
		return err == nil && strings.Contains(strings.Join(names, " "), ".head-") && !slices.ContainsFunc(c.holders[:nodes], hasIndex)
	})
	return c, objects
}

func TestALostObjectOfWhichNoNodeHasTheIndexCostsNoEarlierEvent(t *testing.T) {
	bucket := newBucket(t, t.TempDir())
	c, objects := withEvictedIndexes(t, bucket, 3)
	c.readBack()
	c.check(bucket.Delete(c.ctx, objects[1]))
	c.wantGaps(10, c.acceptGaps())
}

func TestALostObjectOfWhichOneNodeHasTheIndexCostsNoEarlierEvent(t *testing.T) {
	bucket := newBucket(t, t.TempDir())
	c, objects := withEvictedIndexes(t, bucket, 2)
	c.check(bucket.Delete(c.ctx, objects[1]))
	c.wantGaps(10, c.acceptGaps())
}
