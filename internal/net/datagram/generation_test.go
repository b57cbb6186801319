package datagram

import "testing"

func TestThePassesOfARevokedNodeEndAtOnce(t *testing.T) {
	before, after := NewSecret(), NewSecretOf(1)
	old, leaderless := issue(newDoor(before)), new(Issuer)
	leaderless.Learn(after, false)
	for name, door := range map[string]*Issuer{"running": newDoor(before, after), "restarted": newDoor(after), "leaderless": leaderless} {
		door.Learn(before, false) // from a server that has been away
		if _, err := door.Open(old.sealRequest(renewal)); err == nil || door.Takes(old.ticket) {
			t.Errorf("a %s door still takes the pass", name)
		}
		must(door.Open(issue(newDoor(after)).sealRequest(renewal)))
	}
}

func TestAGenerationThatARecoveryHasUndoneEndsNoPass(t *testing.T) {
	door := newDoor(NewSecretOf(2), NewSecretOf(1))
	door.Learn(NewSecretOf(2), false)
	if _, err := door.Open(issue(door).sealRequest(renewal)); err != nil {
		t.Error(err)
	}
}
