package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/archive"
)

func (c *historyCluster) findLoss() (loss driftproof.Loss) {
	c.t.Helper()
	c.until("the loss is listed", func() bool {
		var err error
		c.listedIn = c.term()
		loss, err = c.client.Admin().FindLoss(c.ctx)
		return err == nil
	})
	c.listed = loss
	return loss
}

func (c *historyCluster) term() (term uint64) {
	c.t.Helper()
	c.until("a server leads", func() bool {
		status, err := c.client.Admin().Status(c.ctx)
		term = status.Term
		return err == nil && status.Leader != 0
	})
	return term
}

// acceptListed accepts the loss that findLoss has given, which must succeed unless the leader has changed since.
// A new leader rightly knows of no listing, so it is asked for one, which must have no more than the last.
func (c *historyCluster) acceptListed() error {
	c.t.Helper()
	for {
		_, err := c.client.Admin().AcceptLoss(c.ctx)
		if err == nil || c.term() == c.listedIn {
			return err
		}
		last := c.listed
		if now := c.findLoss(); now.TrimmedStreams > last.TrimmedStreams || slices.ContainsFunc(now.Lost, func(m driftproof.Missed) bool { return !slices.Contains(last.Lost, m) }) {
			c.t.Fatalf("a new leader lists %+v, and the last one %+v", now, last)
		}
	}
}

// wantLossRefused waits for the refusal that has some words, and fails if the loss is accepted.
func (c *historyCluster) wantLossRefused(words string) {
	c.t.Helper()
	c.until("the refusal says "+words, func() bool { return c.isLossRefused(words) })
}

func (c *historyCluster) isLossRefused(words string) bool {
	c.t.Helper()
	loss, err := c.client.Admin().AcceptLoss(c.ctx)
	if err == nil && loss.Streams > 0 {
		c.t.Fatalf("it gave up %+v", loss)
	}
	return errors.Is(err, driftproof.ErrRefused) && strings.Contains(err.Error(), words)
}

// loseFolders deletes folders of the set from all its nodes.
func (c *historyCluster) loseFolders(names ...string) {
	c.whileStopped(func(n *local.Node) {
		for _, name := range names {
			c.check(os.RemoveAll(filepath.Join(n.Dir, c.setDir, name)))
		}
	})
}

func TestNoMoreIsGivenUpThanWasListed(t *testing.T) {
	c := startRoomyCluster(t)
	c.useStorageNodes()
	c.check(c.write(100))
	c.check(c.client.Admin().Erase(c.ctx)) // which seals
	c.check(c.write(20))
	c.loseFolders("bundles")
	if loss := c.findLoss(); loss.Streams != historyStreams || loss.TrimmedStreams != 0 || len(loss.Trimmed) != 0 {
		t.Fatalf("with only bundles lost, the loss is %+v", loss)
	}
	c.loseFolders("runs")
	c.wantLossRefused("more than was last listed")
	loss := c.findLoss()
	if c.first(0) != 1 || loss.TrimmedStreams != historyStreams || loss.Trimmed[0].Before != 121 {
		t.Fatalf("with the runs lost too, the loss is %+v", loss)
	}
	if err := c.acceptListed(); err != nil || c.first(0) != 121 {
		t.Fatalf("the stream begins at %d (%v)", c.first(0), err)
	}
}

// listToTwo has one operator list a loss, and another list it once it has grown. They have the keys of the given numbers, 0 or 1.
func listToTwo(t *testing.T, keys [2]int) (*historyCluster, [2]*driftproof.Client) {
	c := startRoomyCluster(t)
	c.useStorageNodes()
	c.check(c.write(100))
	c.check(c.client.Admin().Erase(c.ctx)) // which seals
	c.check(c.write(20))
	var operators [2]*driftproof.Client
	var secrets [2]string
	for i, name := range []string{"first", "second"} {
		_, key, err := c.client.Admin().CreateKey(c.ctx, driftproof.Key{Name: name, Role: driftproof.RoleAdmin})
		c.check(err)
		secrets[i] = key
		c.client = c.dial(driftproof.Config{Addrs: c.layout.Addrs(), Key: secrets[keys[i]]})
		operators[i] = c.client
	}
	for i, folder := range []string{"bundles", "runs"} {
		c.client = operators[i]
		c.loseFolders(folder)
		c.findLoss()
	}
	c.client = operators[0]
	return c, operators
}

func TestADryRunWidensNoConsentOfOthersWhoShareItsKey(t *testing.T) {
	c, operators := listToTwo(t, [2]int{0, 0})
	c.until("the first operator is told of the later listing", func() bool {
		if c.term() != c.listedIn { // only the leader that has shown it can say so
			c.client = operators[1]
			c.findLoss()
			c.client = operators[0]
		}
		return c.isLossRefused("not the last that the present leader has shown")
	})
	if _, err := c.client.Admin().AcceptListedLoss(c.ctx, 0); !errors.Is(err, driftproof.ErrRefused) || c.first(0) != 1 {
		t.Fatalf("with no listing, the stream begins at %d (%v)", c.first(0), err)
	}
	c.client = operators[1]
	if err := c.acceptListed(); err != nil || c.first(0) != 121 {
		t.Fatalf("the stream begins at %d (%v)", c.first(0), err)
	}
}

func TestAnotherKeysDryRunWidensNoConsent(t *testing.T) {
	c, operators := listToTwo(t, [2]int{0, 1})
	c.wantLossRefused("more than was last listed")
	c.client = operators[1]
	if err := c.acceptListed(); err != nil || c.first(0) != 121 {
		t.Fatalf("the stream begins at %d (%v)", c.first(0), err)
	}
}

func TestANewLeaderGivesUpNothingThatItHasNotListed(t *testing.T) {
	c := startRoomyCluster(t)
	servers := c.holders
	c.useStorageNodes()
	c.check(c.write(100))
	c.check(c.client.Admin().Erase(c.ctx)) // which seals
	c.check(c.write(20))
	c.loseFolders("bundles")
	c.findLoss()
	for _, n := range servers {
		c.stop(n)
		c.start(n)
	}
	c.loseFolders("runs")
	c.wantLossRefused("last listed")
	c.until("a caller who names no listing is asked for one", func() bool {
		c.findLoss() // as another operator may
		_, err := c.client.Admin().AcceptListedLoss(c.ctx, 0)
		if err == nil {
			t.Fatal("it gave up what the first leader had not listed")
		}
		return errors.Is(err, driftproof.ErrRefused) && strings.Contains(err.Error(), "--listing")
	})
}

// replaceLastCopy has a stopped node replaced, which alone has the runs whose objects are lost.
func replaceLastCopy(t *testing.T) (_ *historyCluster, stopped *local.Node) {
	bucket, err := archive.OpenBucket(t.TempDir(), "test")
	if err != nil {
		t.Fatal(err)
	}
	c := startHistoryCluster(t, bucket)
	c.useStorageNodes()
	stopped = c.holders[2]
	c.stop(stopped)
	c.options.Bucket, err = archive.OpenBucket(filepath.Join(t.TempDir(), "unmounted"), "test")
	c.check(err)
	c.start(stopped)
	c.options.Bucket = bucket
	c.archiveRuns(1, c.holders[:1])
	index := filepath.Base(c.files(c.holders[0], "*.index")[0])
	whole := strings.TrimSuffix(index, "index") + "run"
	c.until("only one node has all of it", func() bool { return len(c.files(c.holders[1], index)) > 0 && len(c.files(stopped, whole)) > 0 })
	c.stop(stopped)
	c.check(bucket.Delete(c.ctx, "set1-"+whole))
	for _, n := range c.holders[:2] {
		c.stop(n)
		c.start(n)
	}
	fresh, err := c.layout.AddStorage()
	c.check(err)
	c.start(fresh)
	_, err = c.client.Admin().ReplaceStorageNode(c.ctx, stopped.ID, driftproof.StorageNode{ID: fresh.ID, PeerAddr: fresh.Peer})
	c.check(err)
	c.wantLossRefused("may have the last copy")
	return c, stopped
}

func TestANodeThatWasStoppedWhileItWasReplacedPutsTheLastCopyBack(t *testing.T) {
	c, stopped := replaceLastCopy(t)
	c.start(stopped)
	c.awaitHealth()
	if c.readBack(); c.first(0) != 1 {
		t.Errorf("the stream begins at %d", c.first(0))
	}
}

func TestALostObjectCanBeGivenUpWithoutADeadNodeThatIsBeingReplaced(t *testing.T) {
	c, dead := replaceLastCopy(t)
	if loss := c.findLoss(); loss.Streams == 0 || !slices.Equal(loss.Absent, []uint64{dead.ID}) {
		t.Fatalf("the loss is %+v", loss)
	}
	c.check(c.acceptListed())
	c.awaitHealth()
	c.readBack()
}
