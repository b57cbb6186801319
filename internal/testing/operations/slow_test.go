package operations

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

// namesSlow waits until the status names a node as slow, or no longer does.
func (c cluster) namesSlow(name string, want bool) {
	c.t.Helper()
	admin := c.client().Admin()
	eventually(c.t, func() error {
		status, err := admin.Status(deadline(c.t))
		if err == nil && slices.Contains(status.Slow, name) != want {
			err = fmt.Errorf("the slow nodes are %q", status.Slow)
		}
		return err
	})
}

func TestASlowLeaderIsNamedAndHandsOver(t *testing.T) {
	c := open(t, local.Config{})
	faults := map[uint64]*fault.Control{}
	for _, n := range c.Servers {
		faults[n.ID] = faultsOf(t, n)
	}
	check(t, c.Start(deadline(t)))
	old := c.healthy().Leader
	busy, name := c.load(1, "dock"), fmt.Sprint("server ", old)
	faults[old].SetNetwork(fault.Network{Delay: 40 * time.Millisecond})
	c.namesSlow(name, true)
	c.shows(c.Servers[old-1], map[string]float64{"slow": 1, "leader": 0})
	check(t, contains(succeeds(t, c.command("status")), "Much slower than their peers: ", name))
	busy.advance(10)

	faults[old].SetNetwork(fault.Network{})
	c.namesSlow(name, false)
}

func TestASlowStorageNodeIsNamed(t *testing.T) {
	c := open(t, local.Config{Servers: 1, StorageSets: 1})
	slow := c.Storage[0]
	faults := faultsOf(t, slow)
	check(t, c.Start(deadline(t)))
	c.healthy()
	shard := spreadShards(t, c.client(), 2)[1]
	c.addSet(c.Storage)
	c.healthy()
	busy, name := c.load(1, shard), fmt.Sprint("storage node ", slow.ID)
	faults.SetSyncDelay(150 * time.Millisecond)
	c.namesSlow(name, true)
	c.says(driftproof.Degraded, name+": is much slower")
	busy.advance(10)
	faults.SetSyncDelay(0)
	c.namesSlow(name, false)
}
