package server_test

import (
	"os"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// leaveAWindowOnOneNode has a node store 20 events of each stream, after 10 sealed ones. It is away while the others take so many
// more, seal them and go on. Then their disks are lost.
func leaveAWindowOnOneNode(t *testing.T, missed int) *historyCluster {
	c := unmergedSet(t)
	away, others := c.holders[0], c.holders[1:]
	c.writeRun(10, "*-80e-*")
	c.stop(others[0]) // so that an append needs the first node
	c.check(c.write(20))
	c.start(others[0])
	c.awaitHealth()
	c.stop(away)
	c.check(c.write(missed))
	for range 4 {
		c.addBackup(newBucket(t, t.TempDir())) // which seals
	}
	for _, n := range others {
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
	return c
}

func TestALostRunIsMadeAgainFromTheBundlesOfANodeThatWasAway(t *testing.T) {
	c := leaveAWindowOnOneNode(t, 0)
	if loss := c.findLoss(); loss.Streams > 0 {
		t.Fatalf("the loss is %+v", loss)
	}
	c.awaitHealth()
	c.check(c.write(10))
	c.check(c.client.Admin().Erase(c.ctx))
	c.readBack()
	c.wantAgreement()
	c.addBackup(newBucket(t, t.TempDir()))
}

func TestALostRunCostsOnlyTheEventsThatANodeThatWasAwayHasMissed(t *testing.T) {
	c := leaveAWindowOnOneNode(t, 10)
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
