package server_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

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
	c.vouchOnceHalted()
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

// noWait has a recovery open sessions at once.
var noWait = driftproof.VouchOptions{Above: 1, LongestLease: new(time.Duration)}

// vouchOnceHalted requires that the nodes notice that the logs have gone back, and gives the operator's word for those logs.
func (c *historyCluster) vouchOnceHalted() {
	c.t.Helper()
	c.client = c.dial(driftproof.Config{Addrs: c.layout.Addrs()})
	halted := func() bool {
		status, err := c.client.Admin().Status(c.ctx)
		return err != nil || strings.Contains(strings.Join(status.Reasons, "\n"), "vouch for a majority")
	}
	c.until("the status asks for a vouch", func() bool { _, err := c.client.Admin().Status(c.ctx); return err == nil && halted() })
	c.until("the vouch is given", func() bool {
		for _, n := range c.layout.Servers {
			_ = c.client.Admin().VouchWith(c.ctx, n.ID, noWait) // or else the next try does
		}
		return !halted()
	})
}

func (c *historyCluster) saveLogs(dir string) {
	for _, n := range c.layout.Servers {
		c.stop(n)
		c.check(os.CopyFS(filepath.Join(dir, n.Name), os.DirFS(filepath.Join(n.Dir, "log"))))
		c.start(n)
	}
}

type lostTrims struct {
	events driftproof.Seq // of each stream, in the log that is kept
	sealed bool
	// leaveDown has the storage nodes stay stopped.
	leaveDown bool
	// onServers says that set 0 has earlier events, which it does not free. noNodes says that there is no other set.
	onServers, noNodes bool
	// unnoticed runs on the old logs, before any node has noticed. The servers' other files then go back too.
	unnoticed func(ends map[string]driftproof.Seq)
}

// loseTrimsOf takes every log back to before two streams were written to again, trimmed, and had their space freed.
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
		if o.unnoticed != nil {
			c.check(os.Remove(filepath.Join(n.Dir, "followed")))
		}
		c.start(n)
	}
	if o.unnoticed != nil {
		o.unnoticed(ends)
	}
	c.vouchOnceHalted()
	return position, ends
}

// The log counts events that the nodes have freed, for trims that it has lost. With no help from the operator, those trims hold.
func TestTrimsThatWereCarriedOutRollForward(t *testing.T) {
	for name, o := range map[string]lostTrims{
		"in bundles":                 {events: 100},
		"sealed":                     {events: 100, sealed: true},
		"with earlier ones":          {events: 100, sealed: true, onServers: true},
		"in the servers' log":        {events: 100, noNodes: true},
		"sealed in the servers' own": {events: 100, sealed: true, noNodes: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startHistoryCluster(t, nil)
			if o.onServers {
				c.writeRun(10, "*-80e-*")
			}
			if !o.noNodes {
				c.useStorageNodes()
			}
			position, ends := c.loseTrimsOf(o)
			c.wantTrimmed(position, ends)
		})
	}
}

// wantTrimmed requires that the streams start at the ends and no others are trimmed, that everyone says so, and that the cluster goes on.
func (c *historyCluster) wantTrimmed(position []byte, ends map[string]driftproof.Seq) {
	for i := range c.leases {
		var err error
		c.leases[i], err = c.client.Acquire(c.ctx, streamName(i))
		if c.check(err); c.first(i) != max(ends[streamName(i)], 1) {
			c.t.Fatalf("%s starts at %d, and the trims were %v", streamName(i), c.first(i), ends)
		}
	}
	c.wantMissed(position, ends)
	c.addBackup(newBucket(c.t, c.t.TempDir()))
	c.check(c.write(100))
	c.until("the set seals", func() bool { return c.sealedEvents() >= 400 })
	c.awaitHealth()
	if loss := c.findLoss(); loss.Streams+loss.Missing > 0 {
		c.t.Errorf("the loss is %+v", loss)
	}
	c.wantMissed(position, ends)
	c.readBack()
	c.wantAgreement()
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

// The set is gone during the recovery. The streams go on in another, under the numbers of the lost entries' events, before it is back.
func TestASetThatWasAwayTrimsOnlyUpToTheFork(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.useStorageNodes()
	position, ends := c.loseTrimsOf(lostTrims{events: 100, sealed: true, leaveDown: true})
	c.until("the status names the set that was away", func() bool { // it names set 0 until the servers have cut theirs
		status, err := c.client.Admin().Status(c.ctx)
		return err == nil && strings.Contains(strings.Join(status.Reasons, "\n"), "of set 1 have cut their files")
	})
	c.goOnWithoutTheSet(ends)
	c.awaitHealth()
	c.wantTrimmed(position, ends)
}

// The streams go on before the recovery too, so their ends at the recovery are not those at the fork.
func TestASetThatWasAwayBeforeALateHaltKeepsItsRuns(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.useStorageNodes()
	c.limits.Inquiry = time.Second
	startSpare := c.addSpareSet()
	c.wantTrimmed(c.loseTrimsOf(lostTrims{events: 100, sealed: true, leaveDown: true, unnoticed: func(ends map[string]driftproof.Seq) {
		startSpare()
		c.client = c.dial(driftproof.Config{Addrs: c.layout.Addrs()})
		c.goOnWithoutTheSet(ends)
	}}))
}

// addSpareSet adds a drained set, which the layout does not list. startSpare has it answer a leader's inquiry, with no memory of any commit.
func (c *historyCluster) addSpareSet() (startSpare func()) {
	listed := c.layout.Storage
	var members []driftproof.StorageNode
	for range 3 {
		n, err := c.layout.AddStorage()
		c.check(err)
		c.start(n)
		members = append(members, driftproof.StorageNode{ID: n.ID, PeerAddr: n.Peer})
	}
	spares := c.layout.Storage[len(listed):]
	c.layout.Storage = listed
	_, err := c.client.Admin().AddSet(c.ctx, members...)
	c.check(errors.Join(err, c.client.Admin().DrainSet(c.ctx, 2)))
	return func() {
		for _, n := range spares {
			c.check(os.RemoveAll(filepath.Join(n.Dir, "sets", "2", "followed")))
			c.start(n)
		}
	}
}

// goOnWithoutTheSet appends to some streams in set 0, and then starts the storage nodes.
func (c *historyCluster) goOnWithoutTheSet(ends map[string]driftproof.Seq) {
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
}

// Nothing on the servers shows that they have gone back, and their log has passed the lost commit before a node that knows better starts.
func TestANodeThatHasSeenALostCommitHaltsTheCluster(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.useStorageNodes()
	c.limits.Inquiry = time.Second
	startSpare := c.addSpareSet()
	c.check(errors.Join(c.write(10), c.client.Close()))
	saved := t.TempDir()
	for _, n := range c.layout.Servers {
		c.stop(n)
	}
	for _, n := range c.layout.Servers {
		c.check(os.CopyFS(filepath.Join(saved, n.Name), os.DirFS(n.Dir)))
		c.start(n)
	}
	c.client = c.dial(driftproof.Config{Addrs: c.layout.Addrs()})
	l, err := c.client.Acquire(c.ctx, streamName(0))
	c.check(err)
	_, err = l.Append(nil, []byte("lost"))
	c.check(errors.Join(err, c.client.Close()))
	c.awaitHealthOfNewClient()
	for n := range c.running {
		c.stop(n)
	}
	for _, n := range c.layout.Servers {
		c.check(errors.Join(os.RemoveAll(n.Dir), os.RemoveAll(n.WitnessDir)))
		c.check(os.CopyFS(n.Dir, os.DirFS(filepath.Join(saved, n.Name))))
		c.start(n)
	}
	startSpare()
	c.client = c.dial(driftproof.Config{Addrs: c.layout.Addrs()})
	for range 500 {
		_, err := c.client.Admin().Trim(c.ctx, streamName(0), 1)
		c.check(err)
	}
	for _, n := range c.layout.Storage {
		c.start(n)
	}
	c.vouchOnceHalted()
	c.wantTrimmed(nil, nil)
	if aside, _ := filepath.Glob(filepath.Join(c.holders[0].Dir, c.setDir, "abandoned", "*")); len(aside) == 0 {
		t.Error("the lost event's bundle was not set aside")
	}
}

func (c *historyCluster) awaitHealthOfNewClient() {
	c.client = c.dial(driftproof.Config{Addrs: c.layout.Addrs()})
	c.awaitHealth()
	c.check(c.client.Close())
}
