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

func TestALossIsNotAcceptedWhileACancelledRemovalHasLeftCopies(t *testing.T) {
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
	c.wantLossRefused("set remove 1 --into 2")
	c.check(admin.RemoveSetInto(c.ctx, 1, 2))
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

// A server that replays its log opens the set again.
func TestALossIsAcceptedOnceTheCopiesOfACancelledRemovalAreMovedAway(t *testing.T) {
	c := unmergedSet(t)
	admin, servers := c.client.Admin(), c.layout.Servers
	c.check(c.write(10))
	c.addBackup(newBucket(t, t.TempDir())) // which seals
	c.check(errors.Join(admin.ResumeSet(c.ctx, 0), admin.DrainSet(c.ctx, 1)))
	c.stop(servers[2]) // so the removal cannot end
	c.until("the removal begins", func() bool { return admin.RemoveSet(c.ctx, 1) == nil })
	c.until("a server has the run", func() bool { return len(c.files(servers[0], "*-80e-*.run")) > 0 })
	c.check(admin.CancelSetChange(c.ctx, 1))
	c.start(servers[2])
	c.loseFolders("runs", "bundles")
	c.wantLossRefused("set remove 1 --into 0")

	for _, n := range servers {
		c.stop(n)
	}
	for _, n := range slices.Concat(servers, c.holders) {
		if !slices.Contains(servers, n) {
			c.stop(n)
		}
		c.check(os.RemoveAll(filepath.Join(n.Dir, c.setDir)))
	}
	for _, n := range slices.Concat(servers, c.holders) {
		c.start(n)
	}
	if loss := c.findLoss(); loss.Streams != len(c.leases) {
		t.Errorf("the loss is %+v", loss)
	}
}
