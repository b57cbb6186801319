package server_test

import (
	"path"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/version"
)

// Before version 4 no gap can be left, and a trim would delete the streams' sealed events too.
func TestALossDuringAnUpgradeCostsNoEarlierEvent(t *testing.T) {
	t.Parallel()
	c := openKeptCluster(t, "testdata/v2/cluster.zip", 0)
	for _, mem := range c.disks[len(c.Doors):] {
		for _, name := range mem.Files() {
			if path.Base(path.Dir(name)) == bundlelog.Dir {
				c.check(mem.Remove(name))
			}
		}
	}
	c.check(c.startAll())
	c.client = c.door(0, c.Admin)
	c.wantLossRefused("upgrade finish")
	c.until("the upgrade is finished", func() bool { return c.client.Admin().RaiseVersion(c.ctx, version.Newest) == nil })
	for shard := range c.acceptGaps() {
		first := c.Streams[shard].First
		for e, err := range c.client.Read(c.ctx, shard, driftproof.ReadOptions{}) {
			if c.check(err); e.Seq != first {
				t.Errorf("%s begins at %d, not at %d", shard, e.Seq, first)
			}
			break
		}
	}
}
