package server_test

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

// The format of such a run has no place for a gap.
func TestALostRunOfTheFirstReleaseIsNotGivenUpWithEarlierEvents(t *testing.T) {
	t.Parallel()
	c := openOldCluster(t, 0)
	c.check(c.startAll())
	c.client = c.door(0, c.Admin)
	c.until("the upgrade is finished", func() bool { return c.client.Admin().RaiseVersion(c.ctx, version.Newest) == nil })
	c.check(c.client.Admin().Erase(c.ctx)) // which takes the events out of the logs
	isLost := func(name string) bool { return strings.HasPrefix(path.Base(name), "000000000197-") }
	c.until("only the archive has the run", func() bool {
		return !slices.ContainsFunc(c.disks, func(mem *disk.Mem) bool {
			return slices.ContainsFunc(mem.Files(), func(name string) bool { return isLost(name) && path.Ext(name) == ".run" })
		})
	})
	for _, name := range c.bucket.Files() {
		if isLost(name) {
			c.check(c.bucket.Remove(name))
		}
	}
	c.wantLossRefused("a run of the first release")
	for shard, s := range c.Streams {
		info, err := c.client.Describe(c.ctx, shard)
		if c.check(err); info.First != s.First {
			t.Errorf("%s begins at %d, not at %d", shard, info.First, s.First)
		}
	}
}
