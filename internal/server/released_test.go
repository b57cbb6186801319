package server_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

// wantGroupToResume requires that the kept group delivers exactly the events after its saved position.
func (c *oldCluster) wantGroupToResume() {
	next, left := map[string]driftproof.Seq{}, 0
	for shard, s := range c.Streams {
		next[shard], left = s.Fed, left+int(s.Next-s.Fed)
	}
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	err := c.client.Consume(ctx, "group", func(share *driftproof.Share) error {
		for page, err := range share.Pages(driftproof.PageOptions{}) {
			for _, e := range page.Events {
				if e.Seq != next[e.Shard] {
					err = fmt.Errorf("the group got event %d of %s, where %d was due", e.Seq, e.Shard, next[e.Shard])
				}
				next[e.Shard]++
			}
			if left -= len(page.Events); err != nil {
				c.t.Error(err)
			}
			if err != nil || left == 0 {
				stop()
			}
		}
		return nil
	})
	if left != 0 {
		c.t.Errorf("the group ended %d events short: %v", left, err)
	}
}

// The first start is cut short: each disk stops after so many changes, and then loses its power or just its process.
func TestAKilledClusterOfVersion2GoesOn(t *testing.T) {
	t.Parallel()
	for _, step := range []int{0, 1, 2, 3, 5, 8, 13} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			c := openKeptCluster(t, "testdata/v2/cluster.zip", uint64(step))
			for _, mem := range c.disks {
				mem.StopAfter(step)
			}
			_ = c.startAll() // a disk may stop during the start
			c.until("two servers' disks have stopped", func() bool {
				return step == 0 || len(slices.DeleteFunc(slices.Clone(c.disks[:len(c.Doors)]), (*disk.Mem).Stopped)) <= 1
			})
			c.halt()
			c.revive(step%3 != 0)
			c.check(c.startAll())
			c.wantWhole()
			c.wantGroupToResume()

			admin := c.client.Admin()
			c.check(admin.Erase(c.ctx)) // it seals the earlier release's bundles
			c.wantEvents(c.client)
			c.wantAgreement()
			// Only the rules of version 3 allow this role.
			_, _, err := admin.CreateKey(c.ctx, driftproof.Key{Name: "monitor", Role: driftproof.RoleMonitor})
			c.check(err)
			if status, err := admin.Status(c.ctx); err != nil || status.ClusterVersion != version.Oldest || len(status.Programs) != len(c.disks) {
				t.Errorf("the status is %+v (%v)", status, err)
			}
		})
	}
}
