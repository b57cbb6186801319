package server_test

import (
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

func TestALossIsNotAcceptedWhileACancelledRemovalHasLeftCopies(t *testing.T) {
	c := unmergedSet(t)
	admin := c.client.Admin()
	c.check(c.write(10))
	c.addBackup(newBucket(t, t.TempDir())) // which seals
	var hosts []*local.Node
	var members []driftproof.StorageNode
	for range 3 {
		n, err := c.layout.AddStorage()
		c.check(err)
		c.start(n)
		hosts, members = append(hosts, n), append(members, driftproof.StorageNode{ID: n.ID, PeerAddr: n.Peer})
	}
	_, err := admin.AddSet(c.ctx, members...)
	c.check(err)
	c.check(admin.DrainSet(c.ctx, 1))
	c.stop(hosts[2]) // so the removal cannot end
	c.check(admin.RemoveSetInto(c.ctx, 1, 2))
	c.until("a host has the run", func() bool { return len(c.files(hosts[0], "*-80e-*.run")) > 0 })
	c.check(admin.CancelSetChange(c.ctx, 1))
	c.start(hosts[2])

	c.loseFolders("runs", "bundles")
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
	c.readBack()
}
