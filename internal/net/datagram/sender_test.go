package datagram

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// After a change of leader, the reply to each request that is on its way brings a new pass of its own.
func TestRepliesUnderTheOldPassAreAllTakenThoughEachBringsANewOne(t *testing.T) {
	const sessions = 10
	old, next := NewSecret(), NewSecret()
	answered := 0
	s := NewSender(Config{Answered: func(Renewal, *pb.Response) { answered++ }})
	coded, _ := newDoor(old).Refresh(nil, keyID, 0)
	var first pb.Response
	s.SetPass(must(&first, wire.ParseMessage(coded, &first)).GetPass())
	door := newDoor(old, next)
	var replies [][]byte
	for range sessions {
		replies = append(replies, must(door.Open(s.pass.sealRequest(renewal))).Reply(confirmation(0)))
	}
	for _, reply := range replies {
		s.receive(new(route), reply)
	}
	if answered != sessions {
		t.Errorf("%d of %d confirmations were taken", answered, sessions)
	}
	if _, err := newDoor(next).Open(s.pass.sealRequest(renewal)); err != nil {
		t.Errorf("the client has no pass from the new leader: %v", err)
	}
}
