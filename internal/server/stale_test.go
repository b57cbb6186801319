package server_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// staleRead counts a stream's events at one server, as far as it gives them within some time.
func (c *historyCluster) staleRead(at *local.Node, shard string, within time.Duration) (events int, _ error) {
	client := c.dial(driftproof.Config{Addrs: []string{at.Door}, NoDiscovery: true})
	ctx, cancel := context.WithTimeout(c.ctx, within)
	defer cancel()
	for _, err := range client.Read(ctx, shard, driftproof.ReadOptions{Stale: true}) {
		if err != nil {
			return events, err
		}
		events++
	}
	return events, nil
}

func (c *historyCluster) awaitStale(at *local.Node, shard string, want int) {
	c.until("the server has the events", func() bool {
		events, _ := c.staleRead(at, shard, time.Minute)
		return events == want
	})
}

func (c *historyCluster) restartStorage() {
	for _, n := range c.layout.Storage {
		c.stop(n)
		c.start(n)
	}
}

func (c *historyCluster) wantStale(at *local.Node, shard string, want int) {
	c.t.Helper()
	if events, err := c.staleRead(at, shard, 30*time.Second); err != nil || events != want {
		c.t.Fatalf("a stale read of %s gave %d events, not %d: %v", shard, events, want, err)
	}
}

func TestStaleReadsOutlastARestartOfTheStorageNodesWithNoLeader(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.useStorageNodes()
	c.check(c.write(110)) // some are sealed, and some not
	last := c.layout.Servers[0]
	for i := range historyStreams {
		c.awaitStale(last, streamName(i), 110)
	}
	for _, n := range c.layout.Storage {
		c.until("the node has noted its log", func() bool { return len(c.files(n, "../followed")) > 0 })
	}
	c.stop(c.layout.Servers[1])
	c.stop(c.layout.Servers[2])
	c.until("nobody leads", func() bool {
		status, err := c.client.Admin().Status(c.ctx)
		return err == nil && status.Leader == 0
	})
	c.restartStorage()
	for i := range historyStreams {
		c.wantStale(last, streamName(i), 110)
	}
	c.start(c.layout.Servers[1])
	c.start(c.layout.Servers[2])
	c.check(c.write(100))
	c.readBack()
}

func TestAServerThatMissedAnElectionLendsItsLedger(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.useStorageNodes()
	c.check(c.write(110))
	behind := c.layout.Servers[0]
	for i := range historyStreams {
		c.awaitStale(behind, streamName(i), 110)
	}
	time.Sleep(time.Second) // for it to save how far the log is committed
	c.stop(behind)
	noted := func(n *local.Node) string {
		text, _ := os.ReadFile(filepath.Join(n.Dir, c.setDir, "followed")) // it is missing while it is replaced
		return string(text)
	}
	before := map[*local.Node]string{}
	for _, n := range c.layout.Storage {
		c.until("the node has noted its log", func() bool { before[n] = noted(n); return before[n] != "" })
	}
	for _, n := range c.layout.Servers[1:] { // with one away, the others then elect a leader
		c.stop(n)
		c.start(n)
	}
	c.check(c.write(1))
	for _, n := range c.layout.Storage {
		c.until("the node has noted the election", func() bool { now := noted(n); return now != "" && now != before[n] })
	}
	c.stop(c.layout.Servers[1])
	c.stop(c.layout.Servers[2])
	c.restartStorage()
	c.start(behind)
	for i := range historyStreams {
		if events, err := c.staleRead(behind, streamName(i), 30*time.Second); err != nil || events > 110 {
			t.Fatalf("a stale read of %s gave %d events: %v", streamName(i), events, err)
		}
	}
}

func TestAServerThatIsFarBehindAnswersStaleReads(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.useStorageNodes()
	c.check(c.write(100))
	c.until("a window is sealed", func() bool { return len(c.files(c.layout.Storage[0], "*.run")) > 0 })
	recent := c.leases[0]
	_, err := recent.Append(nil, scan(recent.Shard(), recent.Next()))
	c.check(err)
	behind := c.layout.Servers[0]
	c.awaitStale(behind, recent.Shard(), 101)
	time.Sleep(time.Second) // for it to save how far the log is committed
	c.stop(behind)
	c.check(c.write(500))
	for _, n := range c.layout.Storage {
		c.until("the runs are merged", func() bool { return len(c.files(n, "*-L2-*")) > 0 })
	}
	c.restartStorage()
	c.check(c.write(10))
	c.awaitStale(c.layout.Servers[1], recent.Shard(), 611)
	c.stop(c.layout.Servers[1])
	c.stop(c.layout.Servers[2])
	c.start(behind)
	for i := range historyStreams {
		if events, err := c.staleRead(behind, streamName(i), 30*time.Second); err != nil || events > 101 {
			t.Fatalf("a stale read of %s gave %d events: %v", streamName(i), events, err)
		}
	}
}

// awaitNotedMerges seals all events, and waits until each storage node has merged runs, and has noted where the last ends.
func (c *historyCluster) awaitNotedMerges() {
	c.addBackup(newBucket(c.t, c.t.TempDir()))
	for _, n := range c.layout.Storage {
		c.until("the runs are merged", func() bool { return len(c.files(n, "*-L2-*")) > 0 })
		c.until("the node has noted its last run", func() bool {
			noted, _ := os.ReadFile(filepath.Join(n.Dir, c.setDir, "sealed"))
			followed, _ := os.ReadFile(filepath.Join(n.Dir, c.setDir, "followed"))
			runs := c.files(n, "*.run")
			last, _ := run.ParseName(filepath.Base(runs[len(runs)-1]))
			return len(followed) > 0 && len(noted) > 12 && binary.LittleEndian.Uint64(noted[4:]) == last.Through
		})
	}
}

func TestAServerThatIsFarBehindAnswersStaleReadsAfterTheStorageNodesRestart(t *testing.T) {
	readStaleAfterARestart(t, func(*historyCluster, map[string][]byte) {})
}

// The nodes stop before they have noted a merge and an election.
func TestStaleReadsOutlastARestartJustAfterAMerge(t *testing.T) {
	readStaleAfterARestart(t, func(c *historyCluster, noted map[string][]byte) {
		for _, n := range c.layout.Storage {
			name := filepath.Join(n.Dir, c.setDir, "sealed")
			noted[name], _ = os.ReadFile(name)
		}
		for _, n := range c.layout.Servers[:2] {
			c.until("it leads", func() bool { return c.client.Admin().TransferLeadership(c.ctx, n.ID) == nil })
		}
		c.check(c.write(500))
		c.awaitNotedMerges()
	})
}

// readStaleAfterARestart lets meanwhile choose files that the nodes restart with.
func readStaleAfterARestart(t *testing.T, meanwhile func(*historyCluster, map[string][]byte)) {
	c := startHistoryCluster(t, nil)
	c.useStorageNodes()
	c.check(c.write(110))
	behind := c.layout.Servers[2]
	for i := range historyStreams {
		c.awaitStale(behind, streamName(i), 110)
	}
	c.check(c.write(10))
	time.Sleep(time.Second) // for it to save how far the log is committed
	c.stop(behind)
	c.check(c.write(500))
	c.awaitNotedMerges()
	files := map[string][]byte{}
	meanwhile(c, files)
	c.stop(c.layout.Servers[0])
	c.stop(c.layout.Servers[1])
	for name, data := range files {
		c.check(os.WriteFile(name, data, 0o600))
	}
	c.restartStorage()
	c.start(behind)
	for i := range historyStreams {
		if events, err := c.staleRead(behind, streamName(i), 30*time.Second); err != nil || events > 120 {
			t.Fatalf("a stale read of %s gave %d events: %v", streamName(i), events, err)
		}
	}
	c.start(c.layout.Servers[0])
	c.start(c.layout.Servers[1])
	c.check(c.write(100))
	c.readBack()
}

func TestAStaleReadGivesNothingOfAHistoryThatTheNodesHaveLeft(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.useStorageNodes()
	c.check(c.write(10))
	saved, away := t.TempDir(), c.layout.Servers[0]
	c.saveLogs(saved)
	appendTo := func(shard string) {
		l, err := c.client.Acquire(c.ctx, shard)
		c.check(err)
		_, err = l.Append(nil, []byte(shard))
		c.check(err)
	}
	replace := func(dir, with string) {
		c.check(os.RemoveAll(dir))
		c.check(os.CopyFS(dir, os.DirFS(with)))
	}
	appendTo("lost")
	c.awaitStale(away, "lost", 1)
	time.Sleep(time.Second) // for it to save how far the log is committed
	c.check(c.client.Close())
	for _, n := range c.layout.Servers {
		c.stop(n)
	}
	for _, dir := range []string{away.Dir, away.WitnessDir} { // a copy's witness would not count
		c.check(os.Rename(dir, dir+"-aside"))
		replace(dir, dir+"-aside")
	}
	for _, n := range c.layout.Servers {
		replace(filepath.Join(n.Dir, "log"), filepath.Join(saved, n.Name))
		c.check(os.RemoveAll(n.WitnessDir))
		c.start(n)
	}
	c.vouchOnceHalted()
	appendTo("other") // it gets the lost stream's id
	c.until("every node follows the new history", func() bool {
		status, err := c.client.Admin().Status(c.ctx)
		return err == nil && len(status.Reasons) == 0
	})
	time.Sleep(time.Second) // for them to note that on their disks
	c.check(c.client.Close())
	for _, n := range slices.Backward(c.layout.Servers) {
		c.stop(n)
	}
	c.restartStorage()
	for _, dir := range []string{away.Dir, away.WitnessDir} {
		c.check(os.RemoveAll(dir))
		c.check(os.Rename(dir+"-aside", dir))
	}
	c.start(away)
	if events, err := c.staleRead(away, "lost", 8*time.Second); events > 0 {
		t.Error("a stale read gave an event that was given up")
	} else if strings.Contains(fmt.Sprint(err), "not sure") {
		t.Errorf("the server did not try: %v", err)
	}
}

// The logs go back to within the term that one node last followed, and that node is then offered a ledger of the new history.
func TestRunsAheadOfALenderServeNothingOnceItsLogHasParted(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.useStorageNodes()
	c.check(c.write(10))
	c.addBackup(newBucket(t, t.TempDir())) // which seals
	saved, away, lender := t.TempDir(), c.layout.Storage[2], c.layout.Servers[0]
	for _, n := range c.layout.Servers {
		c.until("a running server's log is copied", func() bool { // a stop could begin another term
			c.check(os.RemoveAll(filepath.Join(saved, n.Name)))
			return os.CopyFS(filepath.Join(saved, n.Name), os.DirFS(filepath.Join(n.Dir, "log"))) == nil
		})
	}
	appendTo := func(shard string) {
		l, err := c.client.Acquire(c.ctx, shard)
		c.check(err)
		_, err = l.Append(nil, []byte(shard))
		c.check(err)
	}
	appendTo("lost")
	c.check(c.write(2000))
	c.awaitNotedMerges()
	c.check(c.client.Close())
	c.stop(away)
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
	appendTo("other") // it gets the lost stream's id
	c.awaitStale(lender, "other", 1)
	for _, n := range slices.Concat(c.layout.Servers[1:], c.layout.Storage[:2]) {
		c.stop(n)
	}
	c.until("nobody leads", func() bool {
		status, err := c.client.Admin().Status(c.ctx)
		return err == nil && status.Leader == 0
	})
	c.start(away)
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	for e, err := range c.dial(driftproof.Config{Addrs: []string{lender.Door}, NoDiscovery: true}).Read(ctx, "other", driftproof.ReadOptions{Stale: true}) {
		if err == nil && string(e.Data) != "other" {
			t.Errorf("a stale read gave %q", e.Data)
		}
	}
}
