package datagram

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

func TestAPassFromBeforeABarGetsNoSuccessorAndRunsOut(t *testing.T) {
	before, after := NewSecret(), NewSecretOf(1)
	old, door := issue(newDoor(before)), newDoor(before, after)
	door.Age(OutdatedFor)
	_, response, err := old.openReply(must(door.Open(old.sealRequest(renewal))).Reply(confirmation(0)))
	if err != nil || response.GetPass() != nil {
		t.Fatalf("the reply is %v: %v", response, err)
	}
	door.Age(time.Second)
	door.Learn(before, false) // from a server that has been away
	if _, err := door.Open(old.sealRequest(renewal)); err == nil || door.TakesAppends(old.ticket, true) {
		t.Error("the door still takes the pass")
	}
	must(door.Open(issue(newDoor(after)).sealRequest(renewal)))
}

func TestADoorThatRestartsAfterABarTakesAnOldSecretFromAnyServer(t *testing.T) {
	before, door := NewSecret(), newDoor(NewSecretOf(1))
	door.Learn(before, false)
	if _, err := door.Open(issue(newDoor(before)).sealRequest(renewal)); err != nil {
		t.Error(err)
	}
}

func TestNeitherARestartNorAnotherBarProlongsThePassesOfABarredNode(t *testing.T) {
	before, restarted := NewSecret(), newDoor(NewSecretOf(1))
	restarted.LearnAges(Ages{1: 60})
	restarted.Learn(before, false)
	restarted.Age(time.Minute)
	must(restarted.Open(issue(newDoor(before)).sealRequest(renewal)))
	restarted.Learn(NewSecretOf(2), true)
	restarted.Age(time.Second)
	restarted.Learn(before, false) // from a server that has been away
	if _, err := restarted.Open(issue(newDoor(before)).sealRequest(renewal)); err == nil {
		t.Error("the door still takes the pass")
	}
}

func TestAGenerationThatARecoveryHasUndoneEndsNoPass(t *testing.T) {
	door := newDoor(NewSecretOf(1))
	door.LearnAges(Ages{2: 500})
	if _, err := door.Open(issue(door).sealRequest(renewal)); err != nil {
		t.Error(err)
	}
}

func TestKnownBugThePassesOfABarredNodeRenewForTwoMinutes(t *testing.T) {
	before := NewSecret()
	door := newDoor(before, NewSecretOf(1))
	door.Age(OutdatedFor)
	_, err := door.Open(issue(newDoor(before)).sealRequest(renewal))
	knownbug.Expect(t, err == nil, "a door takes a renewal with a barred node's secret two minutes after the bar")
}
