package server_test

import (
	"errors"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

func TestARecoveryRaisesOlderDataToTheOldestVersion(t *testing.T) {
	t.Parallel()
	c := openOldCluster(t, 0)
	c.disks[1], c.disks[2], c.witnesses = c.newDisk(), c.newDisk(), []*disk.Mem{c.newDisk(), c.newDisk(), c.newDisk()}
	c.check(c.startAll())
	c.client = c.door(0, c.Admin)
	c.until("an empty disk is vouched for", func() bool { return c.client.Admin().VouchWith(c.ctx, 2, noWait) == nil })
	c.awaitHealth()
	info, err := c.client.Describe(c.ctx, "a")
	c.check(err)
	for _, err = range c.client.Read(c.ctx, "a", driftproof.ReadOptions{From: info.Next + 1}) {
		break
	}
	if !errors.Is(err, driftproof.ErrWrongCluster) {
		t.Errorf("a read with no mark from past the fork gave %v", err)
	}
	status, err := c.client.Admin().Status(c.ctx)
	if c.check(err); status.ClusterVersion != version.Oldest {
		t.Errorf("the cluster is at version %d, at which a recovery stops no producer", status.ClusterVersion)
	}
}

func TestATrimTakesItsMarkBeforeTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	c := openOldCluster(t, 0)
	c.check(c.startAll())
	c.client = c.door(0, c.Admin)
	c.awaitHealth()
	var first driftproof.Event
	var err error
	for first, err = range c.client.Read(c.ctx, "a", driftproof.ReadOptions{}) {
		break
	}
	c.check(err)
	for _, try := range []struct {
		mark string
		want error
	}{{"some", driftproof.ErrInvalid}, {first.Mark, nil}, {first.Mark, nil}} {
		if _, err := c.client.Admin().TrimWithMark(c.ctx, "a", first.Seq+1, try.mark); !errors.Is(err, try.want) {
			t.Errorf("a trim with the mark %q gave %v", try.mark, err)
		}
	}
}
