package replica

import (
	"testing"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

// listener is a storage node that only notes how much of the ledger it has been sent.
type listener struct {
	storage.Host
	through uint64
	updates int
}

func (l *listener) UpdateLedger(u *pb.LedgerUpdate) bool {
	l.through, l.updates = u.GetThrough(), l.updates+1
	return true
}

func TestAServersOwnNodeHearsOnlyOfEntriesThatAreSyncedThere(t *testing.T) {
	live := startAlone(t)
	dock := live.acquire("dock")
	live.until("an event is stored", func() bool { return live.append(dock, 1, "scan") == wire.Stored })
	live.mu.RLock() // keeps its state still, for a replica whose disk the test plays
	defer live.mu.RUnlock()
	r, node := &Replica{cfg: live.cfg, machine: live.machine, index: live.index}, new(listener)
	r.raft.Store(live.raft.Load())
	r.controller = controller.New(t.Context(), controller.Config{ID: r.cfg.ID, Own: node}, controlled{r})

	app{r}.Settled(r.index - 1)
	for range 3 {
		r.controller.OnBeat()
	}
	if node.through != 0 {
		t.Fatalf("before the sync it was sent entry %d", node.through)
	}
	if (app{r}).Settled(r.index); node.through != r.index || node.updates != 1 {
		t.Errorf("after the sync it was sent %d updates through entry %d, not one through %d", node.updates, node.through, r.index)
	}
}
