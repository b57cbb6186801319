package door

import (
	"context"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func renewalOf(session, number uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: &pb.Session{Secret: session, Opened: 1}, Number: number}}}
}

// nextRenewals returns the next entry that has any, and skips all others.
func (s *fakeServer) nextRenewals() (wire.Entry, []*pb.Request) {
	for {
		e, commands := <-s.bundles, new(pb.Commands)
		if e.Kind == wire.KindRenewals && must(commands, wire.ParseMessage(e.Body, commands)).GetRequests()[0].GetRenew() != nil {
			return e, commands.GetRequests()
		}
	}
}

func (s *fakeServer) confirm(e wire.Entry, requests []*pb.Request) {
	responses := new(pb.Responses)
	for range requests {
		responses.Responses = append(responses.Responses, &pb.Response{})
	}
	s.out.SendCall(wire.TypeResults, e.Number, responses)
}

func TestRenewalsPassEventsThatAreStuck(t *testing.T) {
	r := newRig(t)
	leader, c := r.servers[0], r.greet()
	c.append(1, 100)
	first := <-leader.bundles
	leader.clogged.Lock()
	defer leader.clogged.Unlock()
	c.append(2, largeBundle)
	c.sync()
	leader.store(first) // more are under way
	c.expect(wire.TypeAcks)

	c.ask(renewalOf(5, 1))
	leader.confirm(leader.nextRenewals())
	if reply := c.reply(); reply.GetError() != nil || reply.GetPass() == nil {
		t.Fatalf("the renewal was answered with %v", reply)
	}
}

func TestOtherRequestsCannotFillTheLaneOfRenewals(t *testing.T) {
	r := newRig(t)
	c, bulk := r.greet(), strings.Repeat("x", 64<<10)
	for n := range uint64(2 * sharedWaitingBytes / len(bulk)) {
		c.ask(&pb.Request{Body: &pb.Request_OpenSession{OpenSession: &pb.OpenSessionRequest{Secret: n, Worker: bulk}}})
	}
	c.ask(renewalOf(5, 1))
	if _, requests := r.servers[0].nextRenewals(); len(requests) != 1 {
		t.Fatalf("the entry has %d requests", len(requests))
	}
}

func TestASessionHasOnePlaceInTheLane(t *testing.T) {
	r := newRig(t)
	leader, c := r.servers[0], r.greet()
	c.ask(renewalOf(5, 1))
	e, requests := leader.nextRenewals()
	for _, number := range []uint64{2, 4, 3} {
		c.ask(renewalOf(5, number))
	}
	for range 2 {
		if reply := c.reply(); reply.GetError().GetCode() != pb.Code_CODE_UNAVAILABLE {
			t.Fatalf("a superseded renewal was answered with %v", reply)
		}
	}
	leader.confirm(e, requests)
	if _, requests = leader.nextRenewals(); len(requests) != 1 || requests[0].GetRenew().GetNumber() != 4 {
		t.Fatalf("the next entry has %v, and should have only the latest", requests)
	}
}

func TestARenewalsKeyIsKnownWhileNoQueryIsAnswered(t *testing.T) {
	r := newRig(t)
	must(r.door.Authenticate(t.Context(), "secret"))
	for _, s := range r.servers {
		s.deaf.Store(true)
	}
	r.pass(2 * keyCacheBeats)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if key, err := r.door.AuthenticateRenewal(ended, "secret"); key.GetId() != keyID {
		t.Errorf("a renewal got the key %v: %v", key, err)
	}
	if _, err := r.door.Authenticate(ended, "secret"); err == nil {
		t.Error("another call got by on the old answer")
	}
}

func TestDatagramsDoNotPileUpInAnOutage(t *testing.T) {
	r := newRig(t)
	leader := r.servers[0]
	send := func(session uint64) {
		r.door.renewals.addDatagram(datagram.Ticket{}, renewalOf(session, 1), func([]byte) {})
	}
	send(1)
	e, requests := leader.nextRenewals()
	send(2)
	r.pass(2 * stalledBeats)
	send(3)
	leader.confirm(e, requests)
	if _, requests = leader.nextRenewals(); len(requests) != 1 || requests[0].GetRenew().GetSession().GetSecret() != 2 {
		t.Fatalf("after the outage came %v", requests)
	}
}

func TestRenewalsLingerWhileManyComeEvenWithNoAppends(t *testing.T) {
	r := newRig(t)
	leader, lane, timers := r.servers[0], r.door.renewals, new(clock.Manual)
	lane.clock = timers
	answered := make(chan struct{}, 3)
	send := func(session uint64) {
		lane.addDatagram(datagram.Ticket{}, renewalOf(session, 1), func([]byte) { answered <- struct{}{} })
	}
	send(1)
	e, requests := leader.nextRenewals() // a lone one goes at once
	send(2)
	leader.confirm(e, requests)
	<-answered
	send(3)
	timers.Advance(renewalLinger)
	if _, requests = leader.nextRenewals(); len(requests) != 2 {
		t.Fatalf("the next entry has %v", requests)
	}
}
