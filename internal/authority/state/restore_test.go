package state

import (
	"fmt"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestARestoreFindsRoomForAnAdminKeyAtTheLimit(t *testing.T) {
	m := New(nil)
	for i := range maxKeys {
		m.addKey(&pb.Key{Name: "old", Role: pb.Role_ROLE_ADMIN, Hash: fmt.Append(nil, i)})
	}
	fresh := &pb.Key{Name: "new", Role: pb.Role_ROLE_ADMIN, Hash: []byte("new")}
	if m.Restore().AddKey(fresh) == nil {
		t.Error("a valid key gave way")
	}
	m.RevokeKeysExcept(nil)
	if err := m.Restore().AddKey(fresh); err != nil {
		t.Fatal(err)
	}
	if keys := m.ValidKeys(); len(keys) != 1 || keys[0].GetName() != "new" || keys[0].GetId() != maxKeys+1 {
		t.Errorf("the valid keys are %v", keys)
	}
	if _, err := m.authenticate(fmt.Append(nil, maxKeys-1)); err == nil {
		t.Error("the secret of the key that gave way opens the new one")
	}
}

// The servers' outage_keys may name a key that was created after the backup.
func TestARestoredClusterGivesNoKeyTheIDOfOneThatItsBackupLacks(t *testing.T) {
	const floor = 1 << 40
	for _, keepsKeys := range []bool{true, false} {
		r := lockedRig(t)
		r.restore(floor)
		r.must(&pb.ClusterVersion{Version: version.V8})
		if keepsKeys {
			r.doAs(1, numberedKey(2, pb.Role_ROLE_READ, ""))
		} else if err := r.m.Restore().AddKey(numberedKey(2, pb.Role_ROLE_ADMIN, "")); err != nil {
			t.Fatal(err)
		}
		if keys := r.m.ValidKeys(); len(keys) != 2 || keys[1].GetId() <= floor {
			t.Errorf("the keys are %v", keys)
		}
	}
}
