package server_test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func (c *historyCluster) seal(windows int) {
	for range windows {
		c.addBackup(newBucket(c.t, c.t.TempDir()))
	}
}

// awaitSeal waits until the log has sealed every bundle of set 1. A backup waits only for the runs of the node that it copies.
func (c *historyCluster) awaitSeal() {
	c.until("every bundle is sealed", func() bool {
		resp, err := http.Post("http://"+c.layout.Servers[0].Door+backup.Path, "", nil)
		c.check(err)
		defer resp.Body.Close()
		data, err := io.ReadAll(resp.Body)
		c.check(err)
		b, err := backup.Open(c.ctx, bytes.NewReader(data))
		c.check(err)
		return !slices.ContainsFunc(b.State.Verdicts(1, 0), func(v *pb.Verdict) bool { return len(v.GetName()) > 0 })
	})
}

// leaveAWindowOnOneNode has a node store 20 events of each stream. It is away while the others take so many more, seal them and go on.
// Then their disks are lost.
func (c *historyCluster) leaveAWindowOnOneNode(missed int) {
	away, others := c.holders[0], c.holders[1:]
	c.stop(others[0]) // so that an append needs the first node
	c.check(c.write(20))
	c.start(others[0])
	c.awaitHealth()
	c.stop(away)
	c.check(c.write(missed))
	c.seal(4)
	c.loseTheOtherDisks()
}

// loseTheOtherDisks starts the first node, which is stopped, beside two empty ones.
func (c *historyCluster) loseTheOtherDisks() {
	for _, n := range c.holders[1:] {
		c.stop(n)
		c.check(os.RemoveAll(n.Dir))
	}
	for _, n := range c.layout.Servers { // the verdicts outlast a restart
		c.stop(n)
		c.start(n)
	}
	for _, n := range c.holders {
		c.start(n)
	}
}

// wantAllSaved requires that a dry run leaves nothing to give up, and that the cluster goes on.
func (c *historyCluster) wantAllSaved() {
	c.t.Helper()
	if loss := c.findLoss(); loss.Streams+loss.Missing > 0 {
		c.t.Fatalf("the loss is %+v", loss)
	}
	c.awaitHealth()
	c.check(c.write(10))
	c.check(c.client.Admin().Erase(c.ctx))
	c.readBack()
	c.wantAgreement()
	c.seal(1)
}

func TestALostRunIsMadeAgainFromTheBundlesOfANodeThatWasAway(t *testing.T) {
	c := unmergedSet(t)
	c.writeRun(10, "*-80e-*")
	c.leaveAWindowOnOneNode(0)
	c.wantAllSaved()
}

func TestAnOutageThatIsOverCostsNoLaterWindow(t *testing.T) {
	c := unmergedSet(t)
	c.writeRun(10, "*-80e-*")
	c.stop(c.holders[2])
	c.seal(20)
	c.start(c.holders[2])
	c.awaitHealth()
	c.leaveAWindowOnOneNode(0)
	c.wantAllSaved()
}

// noNewRuns is a disk that takes bundles, and no run.
type noNewRuns struct{ disk.FS }

func (d noNewRuns) Create(name string) (disk.File, error) {
	if path.Base(path.Dir(name)) == catalog.Dir {
		return nil, syscall.EIO
	}
	return d.FS.Create(name)
}

// The windows are also too heavy for one stand-in.
func TestManyLostRunsAreMadeAgainFromTheBundlesOfANodeThatHadFallenBehind(t *testing.T) {
	c := unmergedSet(t)
	c.writeRun(10, "*-80e-*")
	behind := c.holders[0]
	c.stop(behind)
	c.diskOf = func(n *local.Node) disk.FS { return noNewRuns{disk.Dir(n.Dir)} }
	c.start(behind)
	c.diskOf = nil
	for range 24 {
		c.stop(c.holders[1]) // so that an append needs the first node
		c.check(c.write(10))
		c.start(c.holders[1])
		c.seal(1)
	}
	c.awaitSeal()
	c.stop(behind)
	c.loseTheOtherDisks()
	c.wantAllSaved()
	if standIns := c.files(behind, "*-L[1-9]*"); len(standIns) < 2 {
		t.Errorf("the stand-ins are %v", standIns)
	}
}

// shortOfSpace is a disk on which a node keeps nothing that can go.
type shortOfSpace struct{ disk.FS }

func (shortOfSpace) Free() (uint64, error) { return 2 << 30, nil }

// The other nodes have sealed new windows on their empty disks, so they offer the end of what the node lacks.
func TestANodeThatIsShortOfSpaceKeepsTheBundlesOfRunsThatNoPeerOffers(t *testing.T) {
	c := unmergedSet(t)
	c.writeRun(10, "*-80e-*")
	away, others := c.holders[0], c.holders[1:]
	c.stop(others[0]) // so that an append needs the first node
	c.check(c.write(20))
	c.start(others[0])
	c.awaitHealth()
	c.stop(away)
	c.seal(4)
	for _, n := range others {
		c.stop(n)
		c.check(os.RemoveAll(n.Dir))
	}
	for _, n := range others {
		c.start(n)
	}
	c.check(c.write(400))
	c.until("the others have new runs", func() bool { return len(c.files(others[0], "*.run")) > 2 })
	c.diskOf = func(n *local.Node) disk.FS { return shortOfSpace{disk.Dir(n.Dir)} }
	c.start(away)
	c.until("the node has copied those", func() bool { return len(c.files(away, "*.run")) > 4 })
	c.wantAllSaved()
}

func TestADryRunSaysThatARunIsMissingThoughItHeldNoEvent(t *testing.T) {
	c := unmergedSet(t)
	c.writeRun(10, "*-80e-*")
	c.stop(c.holders[0])
	c.seal(24)
	c.loseTheOtherDisks()
	if loss := c.findLoss(); loss.Streams > 0 || loss.Missing == 0 {
		t.Fatalf("the loss is %+v", loss)
	}
	c.check(c.acceptListed())
	c.wantAllSaved()
}

func TestALostRunCostsOnlyTheEventsThatANodeThatWasAwayHasMissed(t *testing.T) {
	c := unmergedSet(t)
	c.writeRun(10, "*-80e-*")
	c.leaveAWindowOnOneNode(10)
	ends := c.acceptGaps()
	c.wantFeedInOrder()
	c.wantGaps(30, ends)
}

// One node has missed some appends, and the others' disks are lost, with some of their machines.
func TestALossCanBeAcceptedWhileNodesThatAreGoneAreReplaced(t *testing.T) {
	for name, gone := range map[string]int{"one": 1, "two": 2} {
		t.Run(name, func(t *testing.T) {
			c := unmergedSet(t)
			nodes := []*local.Node{c.holders[0], c.holders[1], c.holders[2]}
			c.writeRun(10, "*-80e-*")
			c.stop(nodes[2])
			c.check(c.write(10))
			for _, n := range nodes[:2] {
				c.stop(n)
				c.check(os.RemoveAll(n.Dir))
			}
			for _, n := range nodes[gone:] {
				c.start(n)
			}
			for _, n := range nodes[:gone] {
				fresh, err := c.layout.AddStorage()
				c.check(err)
				c.start(fresh)
				_, err = c.client.Admin().ReplaceStorageNode(c.ctx, n.ID, driftproof.StorageNode{ID: fresh.ID, PeerAddr: fresh.Peer})
				c.check(err)
			}
			c.wantLossRefused("may have the last copy")
			c.wantGaps(10, c.acceptGaps())
		})
	}
}
