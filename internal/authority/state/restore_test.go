package state

import (
	"fmt"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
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
