package server_test

import (
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// feedToEnd returns the position at which a feed has caught up.
func (c *historyCluster) feedToEnd() (position []byte) {
	for page, err := range c.client.Feed(c.ctx, driftproof.FeedOptions{}) {
		c.check(err)
		position = page.Position
	}
	return position
}

// wantFeedInOrder requires that a share gives every event that a read does, and none from beyond a gap that it has not reported.
// Its pages have one event each, so that a page cannot hide the order.
func (c *historyCluster) wantFeedInOrder() {
	c.t.Helper()
	admin := c.client.Admin()
	c.check(admin.PutGroup(c.ctx, driftproof.Group{Name: "order", Shares: 1}))
	c.check(admin.SkipTrimmed(c.ctx, "order", true))
	last, told := map[string]driftproof.Seq{}, map[string]driftproof.Seq{}
	c.consume("order", driftproof.PageOptions{MaxEvents: 1}, func(page driftproof.FeedPage, err error) {
		if err != nil {
			c.t.Error(err)
		}
		for _, e := range page.Events {
			if e.Seq <= last[e.Shard] || e.Seq < told[e.Shard] {
				c.t.Errorf("event %d of %s came after event %d, and after a gap up to %d", e.Seq, e.Shard, last[e.Shard], told[e.Shard])
			}
		}
		for _, m := range page.Missed {
			told[m.Shard] = max(told[m.Shard], m.Before)
		}
		for _, e := range page.Events {
			if e.Seq != last[e.Shard]+1 && e.Seq > told[e.Shard] {
				c.t.Errorf("event %d of %s came after event %d, with no word of the gap", e.Seq, e.Shard, last[e.Shard])
			}
			last[e.Shard] = e.Seq
		}
	})
	for _, l := range c.leases {
		if max(last[l.Shard()]+1, told[l.Shard()]) != l.Next() {
			c.t.Errorf("the feed ends %s at event %d, not before %d", l.Shard(), last[l.Shard()], l.Next())
		}
	}
}

// The streams have 10 events in set 1, and lose the next 20 with a run. Meanwhile they move to set 0, and maybe back.
func TestALostRunCostsAStreamThatMovedNoEarlierEvent(t *testing.T) {
	for name, back := range map[string]bool{"away": false, "and back": true} {
		t.Run(name, func(t *testing.T) {
			c := unmergedSet(t)
			c.writeRun(10, "*-80e-*")
			c.check(c.write(20))
			c.moveTo(0)
			c.check(c.write(10))
			if back {
				c.moveTo(1)
			}
			lost := c.writeRun(0, "*-160e-*")
			c.whileStopped(func(n *local.Node) { c.check(os.Remove(c.files(n, lost)[0])) })
			ends := c.acceptGaps()
			c.wantFeedInOrder()
			c.wantGaps(10, ends)
		})
	}
}

// One run of set 0 has the events on both sides of those that set 1 loses.
func TestALostRunCostsAStreamThatCameAndLeftNoEarlierEvent(t *testing.T) {
	c := unmergedSet(t)
	c.moveTo(0)
	c.check(c.write(20))
	c.moveTo(1)
	c.check(c.write(20))
	c.moveTo(0)
	c.check(c.write(10))
	lost := c.writeRun(0, "*-160e-*")
	c.whileStopped(func(n *local.Node) { c.check(os.Remove(c.files(n, lost)[0])) })
	ends := c.acceptGaps()
	c.wantFeedInOrder()
	c.wantGaps(20, ends)
}

// moveTo has one of the sets 0 and 1 take all streams.
func (c *historyCluster) moveTo(set int) {
	c.check(c.client.Admin().ResumeSet(c.ctx, set))
	c.check(c.client.Admin().DrainSet(c.ctx, 1-set))
}

func TestALossInTwoSetsCostsAStreamNoEarlierEvent(t *testing.T) {
	c := unmergedSet(t)
	for _, n := range c.layout.Servers { // so that they merge nothing either
		c.stop(n)
		c.start(n)
	}
	c.writeRun(10, "*-80e-*")
	c.check(c.write(20))
	c.moveTo(0)
	c.check(c.write(20))
	c.writeRun(0, "*-160e-*")
	c.holders, c.setDir = c.layout.Servers, ""
	c.writeRun(0, "*-160e-*")
	c.writeRun(10, "*-80e-*")
	lose := func(n *local.Node) { c.check(os.Remove(c.files(n, "*-160e-*")[0])) }
	c.whileStopped(lose)
	c.holders, c.setDir = c.layout.Storage, "sets/1"
	c.whileStopped(lose)
	ends := c.acceptGaps()
	c.wantFeedInOrder()
	c.wantGaps(10, ends)
}

// Set 1 also loses bundles from after some of the streams had left it.
func TestAFeedReportsTheGapOfAStreamThatMovedBeforeItGoesOn(t *testing.T) {
	c := unmergedSet(t)
	c.writeRun(10, "*-80e-*")
	c.check(c.write(10))
	c.check(c.client.Admin().ResumeSet(c.ctx, 0))
	for _, l := range c.leases { // whichever stream has stayed, some of its bundles lie between the move and the others' next events
		_, err := l.Append(nil, scan(l.Shard(), l.Next()))
		c.check(err)
	}
	c.loseFolders("bundles")
	ends := c.acceptGaps()
	if lasts := slices.Sorted(maps.Values(ends)); lasts[0] != 21 || lasts[len(lasts)-1] != 22 {
		t.Fatalf("the streams go on at %v, so all or none have moved", ends)
	}
	c.wantFeedInOrder()
	c.wantGaps(10, ends)
}

func TestAResumedFeedReportsAGapThatHasSinceBeenTrimmed(t *testing.T) {
	for _, lost := range []string{"run", "bundles"} {
		t.Run(lost, func(t *testing.T) {
			c := unmergedSet(t)
			c.writeRun(10, "*-80e-*")
			position := c.feedToEnd()
			if lost == "run" {
				name := c.writeRun(20, "*-160e-*")
				c.whileStopped(func(n *local.Node) { c.check(os.Remove(c.files(n, name)[0])) })
			} else {
				c.check(c.write(20))
				c.loseFolders(lost)
			}
			ends := c.acceptGaps()
			c.awaitHealth()
			c.check(c.write(100))
			for shard, end := range ends {
				_, err := c.client.Admin().Trim(c.ctx, shard, end)
				c.check(err)
			}
			c.wantMissed(position, ends)
			c.check(c.client.Admin().Erase(c.ctx)) // which frees them
			c.wantMissed(position, ends)
		})
	}
}
