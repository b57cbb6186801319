package datagram

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// After a change of leader, the reply to each request that is on its way brings a new pass of its own.
func TestRepliesUnderTheOldPassAreAllTakenThoughEachBringsANewOne(t *testing.T) {
	const sessions = 10
	old, next := NewSecret(), NewSecret()
	answered := 0
	s := NewSender(Config{Answered: func(Renewal, *pb.Response) { answered++ }})
	coded, _ := newDoor(old).Refresh(nil, keyID, nil, 0)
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

func TestDoorsThatRefusedAreTriedAgainOnceTheOthersHaveFailed(t *testing.T) {
	s := NewSender(Config{Clock: new(clock.Manual), Doors: func() (servers, others []string) { return []string{"a", "cut off", "b"}, nil }})
	s.pass, s.routes = issue(newDoor(NewSecret())), map[string]*route{}
	for _, addr := range []string{"a", "cut off", "b"} {
		s.routes[addr] = &route{refused: addr != "cut off", bell: wake.NewBell()}
	}
	if s.Send(renewal, 0); len(s.routes["cut off"].waiting) != 1 {
		t.Error("the first try went to a door that had refused")
	}
	for try := 1; try <= 3; try++ {
		s.Send(renewal, try)
	}
	for addr, r := range s.routes {
		if len(r.waiting) == 0 {
			t.Errorf("%s was never tried", addr)
		}
	}
}

func TestOnlyASocketThatStaysUnansweredIsReplaced(t *testing.T) {
	clk, door := new(clock.Manual), newDoor(NewSecret())
	s := NewSender(Config{Clock: clk, Doors: func() (servers, others []string) { return nil, []string{"balancer"} }, Answered: func(Renewal, *pb.Response) {},
		Dial: func(context.Context, string) (net.Conn, error) { return nil, errors.ErrUnsupported }})
	defer s.Close()
	s.pass = issue(door)
	sendAfter := func(pause time.Duration) *route {
		clk.Advance(pause)
		s.Send(renewal, 0)
		return s.routes["balancer"]
	}
	first := sendAfter(0)
	if sendAfter(mostSilence/2) != first {
		t.Error("a socket was replaced too soon")
	}
	second := sendAfter(mostSilence / 2)
	if second == first {
		t.Error("a silent socket was kept")
	}
	s.receive(second, must(door.Open(s.pass.sealRequest(renewal))).Reply(confirmation(0)))
	if sendAfter(linger-mostSilence) != second {
		t.Error("a socket that has answered was replaced, or went with the old one")
	}
}

// Otherwise whoever knows an earlier secret could choose the pass that the client's events are sealed with.
func TestNoPermitIsTakenFromADatagram(t *testing.T) {
	door := newDoor(NewSecret())
	s := NewSender(Config{Answered: func(Renewal, *pb.Response) {}})
	s.pass = issue(door)
	forged, _ := newDoor(NewSecret()).Refresh(confirmation(0), keyID, &permit, 0)
	request := must(door.Open(s.pass.sealRequest(renewal)))
	request.room = MaxSize
	if s.receive(&route{}, request.Reply(forged)); s.previous == nil || s.permitted != nil {
		t.Error("the client took the permit, or not the pass")
	}
}
