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

func TestOnlyADoorThatStoresWithoutWaitingShowsAnotherToBeLeftBehind(t *testing.T) {
	var other storeTimes
	leftBehind := func(beat int64) bool {
		doors := []doorReach{{addr: "a", blocked: wire.Blocked{1: wire.LeftBehindBeats}}, {addr: "b", storing: other.brisk(beat)}}
		return len(findBlocked(doors, func(wire.SetID) bool { return true })) > 0
	}
	if leftBehind(0) {
		t.Error("an idle door does")
	}
	if other.noteEntry((&wire.Heads{Set: 1}).AppendEntry(nil, 1), 20); !leftBehind(20) || leftBehind(22) {
		t.Error("a busy door does not, or does for too long")
	}
	if other.noteBlocked(wire.Blocked{1: 2}, 19); leftBehind(20) {
		t.Error("a door that has just waited too does")
	}
}
