package replica

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestClientsAreSentAwayOnlyIfAnotherDoorWorks(t *testing.T) {
	works := func(set wire.SetID) bool { return set != 3 }
	doors := []doorReach{{addr: "a", blocked: wire.Blocked{1: 50, 3: 50}}, {addr: "b", blocked: wire.Blocked{2: 50}}}
	if got := findBlocked(doors, works); !slices.Equal(got, []blockedDoor{{"a", 1, false}, {"b", 2, false}}) {
		t.Errorf("with no sound door: %v", got)
	}
	doors[1].blocked = wire.Blocked{3: 50}
	if got := findBlocked(doors, works); !slices.Equal(got, []blockedDoor{{"a", 1, true}}) {
		t.Errorf("with a sound door: %v", got)
	}
}
