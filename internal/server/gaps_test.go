package server_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// readUpToGap returns how many events a read gives, and where the stream goes on if the read ends at a gap.
func (c *historyCluster) readUpToGap(shard string, o driftproof.ReadOptions) (events int, after driftproof.Seq) {
	for e, err := range c.client.Read(c.ctx, shard, o) {
		if trimmed, ok := errors.AsType[*driftproof.TrimmedError](err); ok {
			return events, trimmed.First
		} else if c.check(err); string(e.Data) != string(scan(shard, e.Seq)) {
			c.t.Fatalf("event %d of %s is %q", e.Seq, shard, e.Data)
		}
		events++
	}
	return events, 0
}

// The log counts appends whose bundles are on no disk, as an old log does if it has an entry that was never committed.
func TestALostBundleCostsItsStreamsNoEarlierEvent(t *testing.T) {
	c := startRoomyCluster(t)
	c.useStorageNodes()
	began := time.Now().Add(-time.Hour)
	c.check(c.write(100))
	c.check(c.client.Admin().Erase(c.ctx)) // which seals
	c.check(c.write(20))
	c.check(c.client.Admin().PutGroup(c.ctx, driftproof.Group{Name: "early", Shares: 1}))
	c.check(c.client.Admin().SkipTrimmed(c.ctx, "early", false)) // which is too early to cover the loss
	for _, n := range c.holders {
		c.stop(n)
	}
	for _, n := range c.holders {
		c.check(os.RemoveAll(filepath.Join(n.Dir, c.setDir, "bundles")))
		c.start(n)
	}
	var loss driftproof.Loss
	c.until("the loss is accepted", func() bool {
		var err error
		loss, err = c.acceptLoss()
		return err == nil
	})
	if loss.Streams != historyStreams || loss.Lost[0].Before != 121 {
		t.Fatalf("the loss is %+v", loss)
	}
	c.wantGroupToPassGaps("early")
	c.wantGroupToPassGaps("busy")
	c.check(c.write(200))
	for _, sealed := range []bool{false, true} {
		if sealed {
			c.check(c.client.Admin().Erase(c.ctx))
		}
		ends := map[string]driftproof.Seq{}
		for i := range historyStreams {
			shard := streamName(i)
			for _, o := range []driftproof.ReadOptions{{}, {Since: began}} {
				if events, after := c.readUpToGap(shard, o); events != 100 || after != 121 {
					t.Fatalf("reading %s with %+v gave %d events, and then a gap up to %d", shard, o, events, after)
				}
			}
			if events, after := c.readUpToGap(shard, driftproof.ReadOptions{From: 121}); events != int(c.leases[i].Next()-121) || after != 0 {
				t.Fatalf("after its gap %s has %d events, and a gap up to %d", shard, events, after)
			}
			ends[shard] = 121
		}
		c.wantMissed(nil, ends)
		c.wantGroupToPassGaps(fmt.Sprint("group-", sealed))
	}
	c.wantAgreement()
	if loss, err := c.client.Admin().FindLoss(c.ctx); err != nil || loss.Streams > 0 {
		t.Errorf("afterward the loss is %+v: %v", loss, err)
	}
}

// A vouch may leave new gaps, and the state cannot tell those from the ones that a group was to skip.
func TestASkipOfAGapOutlastsAChangeOfLeaderButNoVouch(t *testing.T) {
	c := unmergedSet(t)
	c.writeRun(10, "*-80e-*")
	c.check(c.write(10))
	c.loseFolders("bundles")
	c.acceptGaps()
	for _, group := range []string{"group", "idle"} {
		c.wantGroupToStopAtGaps(group)
		c.check(c.client.Admin().SkipTrimmed(c.ctx, group, false))
	}
	for _, n := range c.layout.Servers {
		c.stop(n)
		c.start(n)
		c.awaitHealth()
	}
	c.wantGroupToGoOn("group")

	for _, n := range c.layout.Servers {
		c.stop(n)
	}
	for _, n := range c.layout.Servers[1:] {
		c.check(errors.Join(os.RemoveAll(n.Dir), os.RemoveAll(n.WitnessDir)))
	}
	for _, n := range c.layout.Servers[:2] {
		c.start(n)
	}
	c.client = c.dial(driftproof.Config{Addrs: c.layout.Addrs()})
	c.until("an empty disk is vouched for", func() bool { return c.client.Admin().VouchWith(c.ctx, 2, noWait) == nil })
	c.wantGroupToStopAtGaps("idle")
}

// consume gives a group's pages to take, until it has caught up or failed.
func (c *historyCluster) consume(group string, o driftproof.PageOptions, take func(driftproof.FeedPage, error)) {
	c.t.Helper()
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	ended := false
	err := c.client.Consume(ctx, group, func(share *driftproof.Share) error {
		for page, err := range share.Pages(o) {
			if ctx.Err() == nil {
				if take(page, err); err != nil || page.CaughtUp {
					ended = true
					stop()
				}
			}
		}
		return nil
	})
	if !ended {
		c.t.Fatalf("the group %s has neither caught up nor failed: %v", group, err)
	}
}

// wantGroupToStopAtGaps requires that a group which has read nothing stops at the gaps.
func (c *historyCluster) wantGroupToStopAtGaps(group string) {
	c.t.Helper()
	c.check(c.client.Admin().PutGroup(c.ctx, driftproof.Group{Name: group, Shares: 1}))
	var failure error
	c.consume(group, driftproof.PageOptions{}, func(_ driftproof.FeedPage, err error) { failure = err })
	if _, stopped := errors.AsType[*driftproof.TrimmedError](failure); !stopped {
		c.t.Fatalf("the group did not stop at the gaps: %v", failure)
	}
}

// wantGroupToGoOn requires that a group is told of what it skips, and gets to each stream's end.
func (c *historyCluster) wantGroupToGoOn(group string) {
	c.t.Helper()
	c.check(c.write(1))
	var failure error
	missed, next := 0, map[string]driftproof.Seq{}
	c.consume(group, driftproof.PageOptions{}, func(page driftproof.FeedPage, err error) {
		failure, missed = err, missed+len(page.Missed)
		for _, e := range page.Events {
			next[e.Shard] = e.Seq + 1
		}
	})
	if c.check(failure); missed == 0 || slices.ContainsFunc(c.leases, func(l *driftproof.Lease) bool { return next[l.Shard()] != l.Next() }) {
		c.t.Fatalf("the group was told of %d gaps, and got as far as %v", missed, next)
	}
}

// wantGroupToPassGaps requires that a group stops at the gaps, until it is told to skip what is gone so far.
func (c *historyCluster) wantGroupToPassGaps(group string) {
	c.t.Helper()
	c.wantGroupToStopAtGaps(group)
	c.check(c.client.Admin().SkipTrimmed(c.ctx, group, false))
	c.wantGroupToGoOn(group)
}

// The lost piece also has later events of other streams, which the feed has not had.
func TestAFeedIsNotToldOfLostEventsThatItHasHad(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		for _, earlier := range []int{0, 10} {
			t.Run(fmt.Sprintf("sealed=%v,earlier=%d", sealed, earlier), func(t *testing.T) {
				c := unmergedSet(t)
				if earlier > 0 { // so that the streams get gaps, and are not trimmed
					c.writeRun(earlier, "*-80e-*")
				}
				position := func() (last []byte) {
					for page, err := range c.client.Feed(c.ctx, driftproof.FeedOptions{}) {
						c.check(err)
						last = page.Position
					}
					return last
				}
				before := position()
				c.check(c.write(10))
				after, quiet := position(), c.leases[0]
				c.leases = c.leases[1:]
				if !sealed {
					c.check(c.write(10))
					c.loseFolders("bundles")
				} else {
					run := c.writeRun(10, "*-150e-*")
					c.whileStopped(func(n *local.Node) {
						c.check(errors.Join(os.Remove(c.files(n, run)[0]), os.RemoveAll(filepath.Join(n.Dir, c.setDir, "bundles"))))
					})
				}
				c.until("the loss is accepted", func() bool { loss, err := c.acceptLoss(); return err == nil && loss.Streams > 0 })
				c.awaitHealth()
				ends := map[string]driftproof.Seq{}
				for _, l := range c.leases {
					ends[l.Shard()] = l.Next()
				}
				c.wantMissed(after, ends)
				ends[quiet.Shard()] = quiet.Next()
				c.wantMissed(before, ends)
			})
		}
	}
}
