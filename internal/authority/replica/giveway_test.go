package replica

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestTheLeadGoesOnlyToAServerThatReachesMore(t *testing.T) {
	doors := []doorReach{
		{server: 1, blocked: wire.Blocked{1: 50, 3: 50}},
		{server: 2, blocked: wire.Blocked{3: 50}},
		{server: 3, blocked: wire.Blocked{2: 50, 3: 50}}, // it would stop another set
		{server: 4, blocked: wire.Blocked{1: 50, 3: 50}},
		{server: 5},               // of an earlier release
		{blocked: wire.Blocked{}}, // a gateway
	}
	if got := reachMore(1, doors, []uint32{1, 3}); !slices.Equal(got, []uint64{2}) {
		t.Errorf("server 1 would hand over to %v", got)
	}
	if got := reachMore(2, doors, []uint32{3}); got != nil {
		t.Errorf("server 2 would hand over to %v, which do not reach set 3 either", got)
	}
}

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
