package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// restore also begins the new cluster's first epoch.
func (r *rig) restore(floor wire.Token) {
	if err := r.m.Restore().Begin(floor); err != nil {
		r.tb.Fatal(err)
	}
	r.m.BeginAt(version.V6)
	r.m = reload(r.tb, snapshotOf(r.m))
	r.must(&pb.History{Epochs: []*pb.Epoch{{Id: uint64(floor) + 1}}})
}

func TestARestoreLosesNoGrantThatItsBackupHas(t *testing.T) {
	r := newRigWithEpoch(t)
	opened := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 1000}).GetUpdate()
	r.must(&pb.AcquireRequest{Session: opened.GetSession(), Counter: 1, Shards: []string{"a"}})
	token := r.m.Token(0)
	for _, floor := range []wire.Token{1000, 2000} {
		if r.restore(floor); r.m.LostGrant(opened.GetEpoch(), 0, token) || !r.m.LostGrant(77, 0, token) {
			t.Errorf("after the restore at %d, the grant counts as lost, or one of an unknown epoch does not", floor)
		}
	}
}

func TestARestoreKeepsTheEarlierForks(t *testing.T) {
	for name, lose := range map[string]func(*rig){"recovery": func(r *rig) { r.recover(nil) }, "restore": func(r *rig) { r.restore(1000) }} {
		r := newRigWithEpoch(t)
		r.m.BeginAt(version.V6)
		lose(r)
		want, _ := r.m.Log().UnmarkedEnd()
		r.restore(1 << 40)
		if fork, _ := r.m.Log().UnmarkedEnd(); fork != want {
			t.Errorf("a %s forked at %d, and a later restore has moved that to %d", name, want, fork)
		}
	}
}

func TestARestoreFencesNamedProducers(t *testing.T) {
	r := newRigWithEpoch(t)
	r.m.BeginAt(version.V6)
	r.must(&pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}})
	for _, floor := range []wire.Token{1000, 2000} {
		opened, id := r.findInbox(0, "in"), inbox.Producer{Sum: uint64(floor)}
		r.restore(floor)
		r.apply(bundleEntry(publishOf(opened, id, 1, 1), publishOf(r.findInbox(0, "in"), id, 1, 1)))
		if r.out.Statuses[0] != wire.Fenced || r.out.Statuses[1] != wire.Stored {
			t.Errorf("the publishes from before and after the restore at %d are %v", floor, r.out.Statuses)
		}
	}
}
