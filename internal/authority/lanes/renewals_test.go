package lanes

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func renewal(key, secret, number uint64) *pb.Request {
	return &pb.Request{KeyId: key, Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: &pb.Session{Secret: secret}, Number: number}}}
}

// heldUpLanes returns lanes whose window for renewals is full, and the entry that fills it.
func heldUpLanes() (*Lanes, []byte) {
	l := new(Lanes)
	l.Lead(1)
	l.ShortestLease = time.Second
	add(l, wire.KindRenewals, maxRenewalsInFlight)
	return l, l.Next(0, false)[0]
}

// apply answers each request of an entry with a version of 100 times its session plus its number.
// It returns those for the log, and those for the door.
func apply(t *testing.T, l *Lanes, entry []byte) (logged, answered []uint64) {
	t.Helper()
	var commands pb.Commands
	if err := wire.ParseMessage(entry[wire.EntryHeader:], &commands); err != nil {
		t.Fatal(err)
	}
	var responses []*pb.Response
	for _, r := range commands.Requests {
		version := 100*r.GetRenew().GetSession().GetSecret() + r.GetRenew().GetNumber()
		logged, responses = append(logged, version), append(responses, &pb.Response{Body: &pb.Response_Update{Update: &pb.SessionUpdate{Version: version}}})
	}
	responses, ok := l.Answer(wire.KindRenewals, entry, responses)
	if !ok {
		t.Fatal("the entry cannot be answered")
	}
	for _, r := range responses {
		answered = append(answered, r.GetUpdate().GetVersion())
	}
	return logged, answered
}

func TestOnlyASessionsLatestWaitingRenewalIsLoggedAndAllAreAnswered(t *testing.T) {
	l, first := heldUpLanes()
	open := &pb.Request{Body: &pb.Request_OpenSession{OpenSession: &pb.OpenSessionRequest{}}}
	entries := []struct {
		asked            []*pb.Request
		logged, answered []uint64
	}{
		{[]*pb.Request{renewal(1, 1, 5), renewal(1, 2, 7), open}, []uint64{106, 207, 0}, []uint64{106, 207, 0}},
		{[]*pb.Request{renewal(1, 2, 3), renewal(1, 1, 6)}, nil, []uint64{207, 106}},
		// Another key may not speak for the session, or hear its answer.
		{[]*pb.Request{renewal(2, 1, 9), open, renewal(1, 1, 6), renewal(1, 1, 0)}, []uint64{109, 0, 100}, []uint64{109, 0, 106, 100}},
	}
	for i, e := range entries {
		l.Add(wire.KindRenewals, wire.CommandsEntry(wire.KindRenewals, uint64(i), e.asked...))
	}
	if got := l.Next(clock.Instant(TickEvery), false); len(got) > 0 {
		t.Fatalf("%v went past the renewals that wait", kinds(got))
	}
	l.Answer(wire.KindRenewals, first, nil)
	next := l.Next(clock.Instant(TickEvery), false)[1:]
	// One that comes after its session's has entered the log must not get that one's answer.
	add(l, wire.KindRenewals, maxRenewalsInFlight)
	l.Add(wire.KindRenewals, wire.CommandsEntry(wire.KindRenewals, 9, renewal(1, 1, 2)))
	for i, e := range entries {
		header, _ := wire.ParseEntry(next[i])
		if logged, answered := apply(t, l, next[i]); header.Number != uint64(i) || !slices.Equal(logged, e.logged) || !slices.Equal(answered, e.answered) {
			t.Errorf("entry %d logs %v and answers %v", header.Number, logged, answered)
		}
	}
	next = l.Next(clock.Instant(TickEvery), false)
	l.Answer(wire.KindRenewals, next[0], nil)
	if logged, _ := apply(t, l, next[1]); !slices.Equal(logged, []uint64{102}) || l.Unapplied() != 0 {
		t.Errorf("the late one logs %v, and %d bytes are left", logged, l.Unapplied())
	}
}

func TestRenewalsFromBeforeALossOfLeadershipAreNotAnswered(t *testing.T) {
	l, first := heldUpLanes()
	l.Lead(2)
	add(l, wire.KindRenewals, 100)
	l.Next(0, false)
	if _, ok := l.Answer(wire.KindRenewals, first, nil); ok {
		t.Fatal("it was answered as if it were the new term's")
	}
}

// Or else a backlog would make the state take connected workers for ones that only datagrams reach, and deal them nothing.
func TestMergedRenewalsCountAsDatagramsOnlyIfAllWere(t *testing.T) {
	datagram := func(number uint64) *pb.Request {
		r := renewal(1, 1, number)
		r.ByDatagram = true
		return r
	}
	for name, c := range map[string]struct{ first, second, logged *pb.Request }{
		"the copy comes first":  {datagram(5), renewal(1, 1, 5), renewal(1, 1, 5)},
		"a later copy":          {renewal(1, 1, 5), datagram(6), renewal(1, 1, 6)},
		"the connection lags":   {datagram(6), renewal(1, 1, 5), renewal(1, 1, 6)},
		"a later renewal":       {datagram(5), renewal(1, 1, 6), renewal(1, 1, 6)},
		"nothing but datagrams": {datagram(5), datagram(6), datagram(6)},
	} {
		l, first := heldUpLanes()
		l.Add(wire.KindRenewals, wire.CommandsEntry(wire.KindRenewals, 1, c.first, c.second))
		l.Answer(wire.KindRenewals, first, nil)
		var logged pb.Commands
		err := wire.ParseMessage(l.Next(0, false)[0][wire.EntryHeader:], &logged)
		if err != nil || !proto.Equal(&logged, &pb.Commands{Requests: []*pb.Request{c.logged}}) {
			t.Errorf("%s: the log gets %v: %v", name, &logged, err)
		}
	}
}
