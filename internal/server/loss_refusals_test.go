package server_test

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

// The servers have not freed the streams' first events, since those are a small part of their run.
func TestEventsThatALostTrimFreedAreNotGivenUpWithEarlierOnes(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.writeRun(10, "*-80e-*")
	c.useStorageNodes()
	_, ends := c.loseTrimsOf(lostTrims{events: 100, sealed: true, onServers: true})
	c.wantLossRefused("a lost trim has freed")
	for shard, end := range ends {
		next := driftproof.Seq(1)
		for e, err := range c.client.Read(c.ctx, shard, driftproof.ReadOptions{}) {
			if c.check(err); e.Seq != next || e.Seq == 10 {
				break
			}
			next++
		}
		if next != 10 {
			t.Errorf("after the refusal %s lacks event %d", shard, next)
		}
		_, err := c.client.Admin().Trim(c.ctx, shard, end) // as the refusal says
		c.check(err)
	}
	c.acceptLoss(ends)
}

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
