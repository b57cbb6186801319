package door

import (
	"context"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func TestRenewalsPassEventsThatAreStuck(t *testing.T) {
	r := newRig(t)
	leader, c := r.servers[0], r.greet()
	c.append(1, 100)
	first := <-leader.Bundles
	leader.Clogged.Lock()
	defer leader.Clogged.Unlock()
	c.append(2, bundler.LargeBundle)
	c.sync()
	leader.Store(first) // more are under way
	c.expect(wire.TypeAcks)

	c.ask(doortest.Renewal(5, 1))
	leader.Confirm(leader.NextRenewals())
	if reply := c.reply(); reply.GetError() != nil || reply.GetPass() == nil {
		t.Fatalf("the renewal was answered with %v", reply)
	}
}

func TestOtherRequestsCannotFillTheQueueOfRenewals(t *testing.T) {
	r := newRig(t)
	c, bulk := r.greet(), strings.Repeat("x", 64<<10)
	for n := range uint64(2 * upstream.SharedWaitingBytes / len(bulk)) {
		c.ask(&pb.Request{Body: &pb.Request_OpenSession{OpenSession: &pb.OpenSessionRequest{Secret: n, Worker: bulk}}})
	}
	c.ask(doortest.Renewal(5, 1))
	if _, requests := r.servers[0].NextRenewals(); len(requests) != 1 {
		t.Fatalf("the entry has %d requests", len(requests))
	}
}

func TestASessionHasOnePlaceInTheQueue(t *testing.T) {
	r := newRig(t)
	leader, c := r.servers[0], r.greet()
	c.ask(doortest.Renewal(5, 1))
	e, requests := leader.NextRenewals()
	for _, number := range []uint64{2, 4, 3} {
		c.ask(doortest.Renewal(5, number))
	}
	for range 2 {
		if reply := c.reply(); reply.GetError().GetCode() != pb.Code_CODE_UNAVAILABLE {
			t.Fatalf("a superseded renewal was answered with %v", reply)
		}
	}
	leader.Confirm(e, requests)
	if _, requests = leader.NextRenewals(); len(requests) != 1 || requests[0].GetRenew().GetNumber() != 4 {
		t.Fatalf("the next entry has %v, and should have only the latest", requests)
	}
}

func TestARenewalsKeyIsKnownWhileNoQueryIsAnswered(t *testing.T) {
	r := newRig(t)
	must(r.door.Authenticate(t.Context(), "secret"))
	for _, s := range r.servers {
		s.Deaf.Store(true)
	}
	r.pass(2 * keyCacheBeats)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if key, err := r.door.AuthenticateRenewal(ended, "secret"); key.GetId() != doortest.KeyID {
		t.Errorf("a renewal got the key %v: %v", key, err)
	}
	if _, err := r.door.Authenticate(ended, "secret"); err == nil {
		t.Error("another call got by on the old answer")
	}
}

func TestANoticeMayOvertakeASessionsFirstRenewal(t *testing.T) {
	r := newRig(t)
	leader, c := r.servers[0], r.greet()
	c.ask(doortest.Renewal(5, 1))
	leader.NextRenewals()
	leader.Out.Send(wire.TypeNotices, wire.Notice{Secret: 5, Version: 1}.AppendTo)
	c.expect(wire.TypeNotices)
}
