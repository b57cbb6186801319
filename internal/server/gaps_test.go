package server_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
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
		loss, err = c.client.Admin().AcceptLoss(c.ctx)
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

// wantGroupToPassGaps requires that a group which has read nothing stops at the gaps, until it is told to skip what is gone so far.
func (c *historyCluster) wantGroupToPassGaps(group string) {
	admin := c.client.Admin()
	c.check(admin.PutGroup(c.ctx, driftproof.Group{Name: group, Shares: 1}))
	readAll := func() (failure error) {
		ctx, stop := context.WithCancel(c.ctx)
		defer stop()
		_ = c.client.Consume(ctx, group, func(share *driftproof.Share) error { // it ends with ctx
			for page, err := range share.Pages(driftproof.PageOptions{}) {
				if ctx.Err() == nil && (err != nil || page.CaughtUp) {
					failure = err
					stop()
				}
			}
			return nil
		})
		return failure
	}
	if _, stopped := errors.AsType[*driftproof.TrimmedError](readAll()); !stopped {
		c.t.Fatal("the group did not stop at the gaps")
	}
	c.check(admin.SkipTrimmed(c.ctx, group, false))
	c.check(c.write(1))
	c.check(readAll())
}
