package server_test

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

func TestTheCopiesThatACancelledRemovalHasLeftAreUsedBeforeAnythingIsGivenUp(t *testing.T) {
	t.Run("missing", func(t *testing.T) {
		loseAfterACancelledRemoval(t, func(c *historyCluster) { c.loseFolders("runs", "bundles") })
	})
	t.Run("damaged", func(t *testing.T) {
		loseAfterACancelledRemoval(t, func(c *historyCluster) {
			c.whileStopped(func(n *local.Node) {
				name := c.files(n, "*-81e-*.run")[0]
				file, err := os.ReadFile(name)
				c.check(err)
				file[len(file)/2] ^= 1
				c.check(os.WriteFile(name, file, 0o600))
			})
		})
	})
}

func loseAfterACancelledRemoval(t *testing.T, lose func(*historyCluster)) {
	c := unmergedSet(t)
	admin, noise := c.client.Admin(), make([]byte, 40<<10) // which makes up most of the run
	_, _ = rand.Read(noise)
	harmed, err := c.client.Acquire(c.ctx, "harmed")
	c.check(err)
	_, err = harmed.Append(nil, noise)
	c.check(errors.Join(err, c.write(10)))
	c.addBackup(newBucket(t, t.TempDir())) // which seals

	// A seal waits only for a majority.
	for _, n := range c.holders {
		c.until("every member has the run", func() bool { return len(c.files(n, "*-81e-*.run")) > 0 })
	}
	var hosts []*local.Node
	var members []driftproof.StorageNode
	for range 3 {
		n, err := c.layout.AddStorage()
		c.check(err)
		c.start(n)
		hosts, members = append(hosts, n), append(members, driftproof.StorageNode{ID: n.ID, PeerAddr: n.Peer})
	}
	_, err = admin.AddSet(c.ctx, members...)
	c.check(err)
	c.check(admin.DrainSet(c.ctx, 1))
	c.stop(hosts[2]) // so the removal cannot end
	c.check(admin.RemoveSetInto(c.ctx, 1, 2))
	c.until("a host has the run", func() bool { return len(c.files(hosts[0], "*-81e-*.run")) > 0 })
	c.check(admin.CancelSetChange(c.ctx, 1))
	c.start(hosts[2])

	lose(c)
	c.until("the copies are in use", func() bool {
		loss, err := admin.AcceptLoss(c.ctx) // the hosts may lack the empty runs that followed
		if loss.Streams > 0 {
			t.Fatalf("it gave up %+v", loss)
		}
		return err == nil
	})
	c.awaitHealth()
	c.wantOnly("harmed", noise)
}

// Only the lost entries had listed the nodes that hold the set now. The members that the log names have had their disks emptied.
func TestTheNodesOfALostReplacementGiveTheirEventsBack(t *testing.T) {
	c := unmergedSet(t)
	c.writeRun(10, "*-80e-*")
	c.check(c.write(10)) // which the log that is kept has not sealed
	saved, old := t.TempDir(), slices.Clone(c.holders)
	c.saveLogs(saved)
	for _, n := range old {
		fresh, err := c.layout.AddStorage()
		c.check(err)
		c.start(fresh)
		c.until("the replacement begins", func() bool {
			_, err = c.client.Admin().ReplaceStorageNode(c.ctx, n.ID, driftproof.StorageNode{ID: fresh.ID, PeerAddr: fresh.Peer})
			return err == nil
		})
		c.awaitHealth()
	}
	c.seal(3)
	c.check(c.client.Close())
	for _, n := range slices.Concat(c.layout.Servers, old) {
		c.stop(n)
	}
	for _, n := range c.layout.Servers {
		c.check(errors.Join(os.RemoveAll(n.WitnessDir), os.RemoveAll(filepath.Join(n.Dir, "log"))))
		c.check(os.CopyFS(filepath.Join(n.Dir, "log"), os.DirFS(filepath.Join(saved, n.Name))))
	}
	for _, n := range old {
		c.check(os.RemoveAll(n.Dir))
	}
	for _, n := range slices.Concat(c.layout.Servers, old) {
		c.start(n)
	}
	c.vouchOnceHalted()
	c.until("the dry run finds no event lost", func() bool { return c.findLoss().Streams == 0 })
	c.check(c.acceptListed()) // the runs that no node has held no events
	c.awaitHealth()
	c.readBack()
}
