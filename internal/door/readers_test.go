package door

import (
	"context"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func (r *rig) places() int { return r.door.upstream.Queries.Places() }

// deafen has the servers hold every query.
func (r *rig) deafen() {
	for _, s := range r.servers {
		s.Deaf.Store(true)
	}
}

// awaitHeld waits until the servers hold so many queries that were not withdrawn.
func (r *rig) awaitHeld(want int) {
	r.t.Helper()
	r.until("the servers hold only what is wanted", func() bool {
		held := 0
		for _, s := range r.servers {
			for _, wanted := range s.Dropped.Range {
				if wanted.(bool) {
					held++
				}
			}
		}
		return held == want && r.places() == want
	})
}

func TestAReadThatNobodyAwaitsIsWithdrawnFromTheServer(t *testing.T) {
	r := newRig(t)
	c := r.greet()
	r.deafen()
	for _, id := range []uint64{1, 2, 2, 2} {
		c.send(wire.TypeRequest, wire.AppendMessage(wire.AppendID(nil, id), readRequest))
	}
	c.sync()
	r.awaitHeld(2)
	c.send(wire.TypeRequest, wire.AppendID(nil, 1))
	r.awaitHeld(1)
	_ = c.Close()
	r.awaitHeld(0)

	ctx, giveUp := context.WithCancel(t.Context())
	go r.door.Call(ctx, nil, &pb.Request{Body: readRequest.Body}) //nolint:errcheck // it is given up
	r.awaitHeld(1)
	giveUp()
	r.awaitHeld(0)
}

func TestAFloodOfReadsCrowdsOutNeitherItsOwnRenewalsNorOtherReaders(t *testing.T) {
	r := newRig(t)
	flood, other := r.greet(), r.greet()
	r.deafen()
	var requests []byte
	for id := range uint64(wire.CalmPlaces + 1) {
		requests = wire.AppendFrame(requests, wire.TypeRequest, wire.AppendMessage(wire.AppendID(nil, 1<<32+id), readRequest))
	}
	must(flood.Write(requests))
	if e := flood.reply().GetError(); e.GetCode() != pb.Code_CODE_UNAVAILABLE || r.places() != wire.CalmPlaces {
		t.Fatalf("the door took %d, and then said %v", r.places(), e)
	}
	flood.ask(renewRequest)
	<-r.servers[0].Bundles
	other.ask(readRequest)
	if other.sync(); r.places() != wire.CalmPlaces+1 {
		t.Error("its neighbour's read was refused")
	}
}
