package replica

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

// listener is a storage node that only notes how far it has been fed.
type listener struct {
	storage.Host
	through uint64
}

func (l *listener) Feed(u *pb.LedgerUpdate) bool {
	l.through = u.GetThrough()
	return true
}

func TestAServersOwnNodeHearsOnlyOfEntriesThatAreSyncedThere(t *testing.T) {
	live := startAlone(t)
	dock := live.acquire("dock")
	live.until("an event is stored", func() bool { return live.append(dock, 1, "scan") == wire.Stored })
	live.mu.RLock() // keeps its state still, for a replica whose disk the test plays
	defer live.mu.RUnlock()
	r, node := &Replica{cfg: live.cfg, machine: live.machine, index: live.index}, new(listener)
	r.standing.Store(live.standing.Load())
	r.nodes.own = &storageNode{Host: node, id: r.cfg.ID}

	app{r}.Settled(r.index - 1)
	for range 3 {
		r.feedNode(r.nodes.own, true)
	}
	if held := len(r.nodes.own.feeder.held); node.through != 0 || held != 1 {
		t.Fatalf("before the sync it was fed through entry %d, and %d updates are held", node.through, held)
	}
	if (app{r}).Settled(r.index); node.through != r.index {
		t.Errorf("after the sync it was fed through entry %d, not %d", node.through, r.index)
	}
}
