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

func TestKnownBugARestartProlongsThePassesOfABarredNode(t *testing.T) {
	before, restarted := NewSecret(), newDoor(NewSecretOf(1)) // a minute after the bar, so the servers still tell the old secret
	restarted.Learn(before, false)
	restarted.Age(OutdatedFor)
	_, err := restarted.Open(issue(newDoor(before)).sealRequest(renewal))
	knownbug.Expect(t, err == nil, "a door takes a renewal with a barred node's secret three minutes after the bar")
}
