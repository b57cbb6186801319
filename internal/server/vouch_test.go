package server_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/driftproof/driftproof"
)

// Every server's log goes back, and their runs do not. What is appended afterward must be read back as it was sent.
func TestAppendsAfterALossOfTheLogAreNotTakenForOldRuns(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.check(c.write(100))
	for _, l := range c.leases {
		c.check(l.Release(c.ctx))
	}
	saved := t.TempDir()
	c.saveLogs(saved)
	lost, err := c.client.Acquire(c.ctx, "lost")
	c.check(err)
	for range 60 {
		_, err := lost.Append(nil, make([]byte, 16<<10))
		c.check(err)
	}
	for _, n := range c.layout.Servers {
		c.until("the events are in merged runs", func() bool { return len(c.files(n, "*-L2-*")) >= 2 })
	}
	c.check(c.client.Close())
	for _, n := range c.layout.Servers {
		c.stop(n)
	}
	for _, n := range c.layout.Servers {
		c.check(os.RemoveAll(filepath.Join(n.Dir, "log")))
		c.check(os.CopyFS(filepath.Join(n.Dir, "log"), os.DirFS(filepath.Join(saved, n.Name))))
		c.check(os.RemoveAll(n.WitnessDir))
		c.start(n)
	}
	c.client = c.dial(driftproof.Config{Addrs: c.layout.Addrs()})
	for i := range c.leases {
		c.leases[i], err = c.client.Acquire(c.ctx, streamName(i))
		c.check(err)
	}
	c.check(c.write(500))
	if info, err := c.client.Describe(c.ctx, "lost"); err == nil && info.Next > 1 {
		t.Fatalf("the log did not go back: %+v", info)
	}
	c.readBack()
	c.wantAgreement()
}

func (c *historyCluster) saveLogs(dir string) {
	for _, n := range c.layout.Servers {
		c.stop(n)
		c.check(os.CopyFS(filepath.Join(dir, n.Name), os.DirFS(filepath.Join(n.Dir, "log"))))
		c.start(n)
	}
}

// loseTrims takes every log back to before two streams were written to again, trimmed, and had their space freed.
func (c *historyCluster) loseTrims(sealed bool) (position []byte, ends map[string]driftproof.Seq) {
	return c.loseTrimsOf(lostTrims{events: 100, sealed: sealed})
}

type lostTrims struct {
	events driftproof.Seq // of each stream, in the log that is kept
	sealed bool
	// leaveDown has the storage nodes stay stopped.
	leaveDown bool
	// onServers says that set 0 has earlier events, which stay.
	onServers bool
}

func (c *historyCluster) loseTrimsOf(o lostTrims) (position []byte, ends map[string]driftproof.Seq) {
	for page, err := range c.client.Feed(c.ctx, driftproof.FeedOptions{}) {
		c.check(err)
		position = page.Position
	}
	// These bundles do not fill a window.
	ends, saved := map[string]driftproof.Seq{}, c.t.TempDir()
	for _, l := range c.leases[:2] {
		var batch [][]byte
		for k := range o.events {
			batch = append(batch, scan(l.Shard(), l.Next()+k))
		}
		_, err := l.Append(nil, batch...)
		c.check(err)
		ends[l.Shard()] = l.Next()
	}
	for _, l := range c.leases {
		c.check(l.Release(c.ctx))
	}
	if o.sealed {
		c.check(c.client.Admin().Erase(c.ctx))
	}
	c.saveLogs(saved)
	for shard := range ends {
		l, err := c.client.Acquire(c.ctx, shard)
		c.check(err)
		_, err = l.Append(nil, []byte("lost"))
		c.check(err)
	}
	lost, err := c.client.Acquire(c.ctx, "lost")
	c.check(err)
	for range 20 {
		_, err := lost.Append(nil, make([]byte, 16<<10))
		c.check(err)
	}
	for _, n := range c.holders {
		c.until("the events are in merged runs", func() bool { return len(c.files(n, "*-L2-*")) > 0 })
	}
	for shard, end := range ends {
		_, err = c.client.Admin().Trim(c.ctx, shard, end+1)
		c.check(err)
	}
	_, err = c.client.Admin().Trim(c.ctx, "lost", lost.Next())
	c.check(err)
	c.until("the space is freed", func() bool {
		if !o.onServers {
			return c.sealedEvents() == 0
		}
		status, err := c.client.Admin().Status(c.ctx)
		c.check(err)
		return !slices.ContainsFunc(status.Sets[1].Nodes, func(n driftproof.StorageNodeStatus) bool { return n.SealedEvents > 0 })
	})
	c.check(c.client.Close())
	for n := range c.running {
		c.stop(n)
	}
	for _, n := range c.layout.Storage {
		c.check(os.RemoveAll(filepath.Join(n.Dir, c.setDir, "bundles")))
		if !o.leaveDown {
			c.start(n)
		}
	}
	for _, n := range c.layout.Servers {
		for _, dir := range []string{n.WitnessDir, filepath.Join(n.Dir, "log"), filepath.Join(n.Dir, "bundles")} {
			c.check(os.RemoveAll(dir))
		}
		c.check(os.CopyFS(filepath.Join(n.Dir, "log"), os.DirFS(filepath.Join(saved, n.Name))))
		c.start(n)
	}
	c.client = c.dial(driftproof.Config{Addrs: c.layout.Addrs()})
	return position, ends
}

// The log says that the events exist, and no disk has them. The set must neither skip them nor stop for good.
func TestEventsThatOnlyLostEntriesTrimmedCanBeGivenUp(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.useStorageNodes()
	position, ends := c.loseTrims(false)
	c.acceptLoss(ends)
	c.wantMissed(position, ends)
}

// On the servers' own set, a log that has the verdicts has their events too, so nothing is lost.
func TestEventsThatOnlyLostEntriesTrimmedComeBackFromTheLog(t *testing.T) {
	c := startHistoryCluster(t, nil)
	position, _ := c.loseTrims(false)
	c.acceptLoss(nil)
	c.wantMissed(position, nil)
}

// No bundle or run is missing then, and yet the streams have holes.
func TestSealedEventsThatOnlyLostEntriesTrimmedCanBeGivenUp(t *testing.T) {
	c := startHistoryCluster(t, nil)
	_, ends := c.loseTrims(true)
	c.acceptLoss(ends)
}

// acceptLoss gives up the events below the ends and no others, and sees the cluster go on.
func (c *historyCluster) acceptLoss(ends map[string]driftproof.Seq) {
	c.until("the loss is accepted", func() bool {
		_, err := c.client.Admin().AcceptLoss(c.ctx)
		return err == nil
	})
	for i := range c.leases {
		var err error
		c.leases[i], err = c.client.Acquire(c.ctx, streamName(i))
		if c.check(err); c.first(i) != max(ends[streamName(i)], 1) {
			c.t.Fatalf("%s starts at %d, and %v were lost", streamName(i), c.first(i), ends)
		}
	}
	c.check(c.write(100))
	c.until("the set seals", func() bool { return c.sealedEvents() >= 400 })
	c.readBack()
	c.wantAgreement()
}

func TestAFeedReportsSealedEventsThatOnlyLostEntriesTrimmed(t *testing.T) {
	c := startHistoryCluster(t, nil)
	position, ends := c.loseTrims(true)
	c.wantMissed(position, ends)
}

func (c *historyCluster) wantMissed(position []byte, ends map[string]driftproof.Seq) {
	missed := map[string]driftproof.Seq{}
	for page, err := range c.client.Feed(c.ctx, driftproof.FeedOptions{Position: position, SkipTrimmed: true}) {
		c.check(err)
		for _, m := range page.Missed {
			missed[m.Shard] = m.Before
		}
	}
	if !maps.Equal(missed, ends) {
		c.t.Errorf("the feed was told of %v, not of %v", missed, ends)
	}
}

// The streams go on in another set, under the numbers of the lost entries' events, before their old set has heard of the loss.
func TestAFeedReportsALostTrimOfAStreamThatMoved(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.useStorageNodes()
	position, ends := c.loseTrimsOf(lostTrims{events: 100, sealed: true, leaveDown: true})
	c.check(c.client.Admin().ResumeSet(c.ctx, 0))
	c.check(c.client.Admin().DrainSet(c.ctx, 1))
	for shard, end := range ends {
		l, err := c.client.Acquire(c.ctx, shard)
		c.check(err)
		_, err = l.Append(nil, scan(shard, end))
		c.check(errors.Join(err, l.Release(c.ctx)))
	}
	for _, n := range c.layout.Storage {
		c.start(n)
	}
	c.wantMissed(position, ends)
	c.acceptLoss(ends)
}
