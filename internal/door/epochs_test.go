package door

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

var firstEpoch = &pb.Epoch{Id: 1}

func recovered(id uint64) []*pb.Epoch {
	return []*pb.Epoch{firstEpoch, {Id: id, Vouches: []uint64{id}}}
}

// leads has a server come back as a leader, and waits until the door has heard that. With two sets, set 1 has every slot.
func (r *rig) leads(s *doortest.Server, term uint64, epochs []*pb.Epoch, setCount int) {
	t := &pb.Topology{Term: term, Leading: true, Serving: true, Epochs: epochs, Members: r.servers.Members(), Layout: &pb.Layout{Sets: []*pb.Layout_Set{{}}}}
	if setCount == 2 {
		t.Layout = &pb.Layout{Sets: []*pb.Layout_Set{{}, {}}, Owners: bytes.Repeat([]byte{1}, sets.Slots)}
	}
	s.Restart(t)
	r.until("the door has heard the server again", func() bool {
		return r.door.upstream.View().Links[s.Member.GetId()-1].Topology.GetTerm() == term
	})
}

func (r *rig) wantLeader(server uint64, set wire.SetID) {
	r.t.Helper()
	if leader, got := r.door.upstream.View().Leader, r.door.bundler.SetOf(0); leader != server || got != set {
		r.t.Fatalf("the door follows server %d and sends to set %d, not %d and %d", leader, got, server, set)
	}
}

func TestADoorOrdersLeadersByEpochAndThenByTerm(t *testing.T) {
	r := newRig(t)
	r.leads(r.servers[0], 9, []*pb.Epoch{firstEpoch}, 1)
	r.leads(r.servers[1], 3, []*pb.Epoch{firstEpoch}, 2)
	r.wantLeader(1, 0)
	r.leads(r.servers[1], 4, recovered(2), 2)
	r.wantLeader(2, 1)

	r.servers[0].Deaf.Store(true) // it has no majority
	r.leads(r.servers[0], 20, []*pb.Epoch{firstEpoch}, 1)
	r.door.upstream.OnBeat(1)
	r.wantLeader(2, 1)
	if view := r.door.upstream.View(); !view.HasLeft(1) || view.HasLeft(2) {
		t.Error("the door does not know which server has yet to join the recovery")
	}
}

// Two recoveries began from the same disks, and the door has followed the one that was given up.
func TestADoorChangesToASiblingEpochOnlyOnProof(t *testing.T) {
	r := newRig(t)
	r.leads(r.servers[0], 9, recovered(2), 1)
	r.leads(r.servers[1], 12, recovered(3), 2)
	r.wantLeader(1, 0)
	r.door.upstream.OnBeat(1)
	r.until("the door has the proof", func() bool { return r.door.upstream.View().Leader == 2 })
	r.wantLeader(2, 1)
}

func TestADoorForgetsWhatARecoveryHasLost(t *testing.T) {
	r := newRig(t)
	r.leads(r.servers[0], 9, []*pb.Epoch{firstEpoch}, 2)
	c := r.greet()
	c.ask(doortest.Renewal(5, 1))
	e, _ := r.servers[0].NextRenewals()
	r.servers[0].Latest().SendCall(wire.TypeResults, e.Number, &pb.Responses{Responses: []*pb.Response{{}}})
	c.reply()
	c.append(1, 1) // it waits for the nodes of set 1
	c.sync()

	r.leads(r.servers[1], 3, recovered(2), 1)
	if r.door.Remembers("") {
		t.Error("the door remembers a key")
	}
	if n, _, _ := wire.ParseNotice(c.expect(wire.TypeNotices)); n != (wire.Notice{Secret: 5, Version: wire.SessionEnded}) {
		t.Errorf("the client was told %+v", n)
	}
	if e := <-r.servers[1].Bundles; e.Kind != wire.KindHeads {
		t.Errorf("the bundle of the lost set was not sent to be turned back: the entry is of kind %d", e.Kind)
	}
}

func TestAClientThatCameBeforeTheDoorKnewOfAnotherFoundingIsDropped(t *testing.T) {
	r := newRig(t)
	hello := func(founding uint64) *client {
		c := r.connect()
		c.send(wire.TypeHello, wire.AppendMessage(nil, &pb.Hello{Founding: founding}))
		return c
	}
	stranger, own := hello(7), hello(1)
	stranger.expect(wire.TypeWelcome)
	own.expect(wire.TypeWelcome)
	r.leads(r.servers[0], 9, []*pb.Epoch{firstEpoch}, 1)
	if own.sync(); func() error { _, _, err := stranger.frames.Next(); return err }() == nil {
		t.Error("the connection was kept")
	}
	var refusal pb.Error
	if must(0, wire.ParseMessage(hello(7).expect(wire.TypeError), &refusal)); refusal.GetCode() != pb.Code_CODE_WRONG_CLUSTER {
		t.Errorf("the next hello got %v", &refusal)
	}
}

func TestAnEarlierClientsMarkOutlastsItsOtherConnections(t *testing.T) {
	r := newRig(t)
	r.leads(r.servers[0], 9, []*pb.Epoch{firstEpoch}, 1)
	r.until("the door names the founding", func() bool {
		r.door.mu.Lock()
		defer r.door.mu.Unlock()
		return r.door.welcome.GetFounding() == 1
	})
	hello := func(founding uint64) *client {
		c := r.connect()
		c.send(wire.TypeHello, wire.AppendMessage(nil, &pb.Hello{Founding: founding}))
		return c
	}
	for named, want := range map[uint64]uint64{0: 1, 1: 0, 1 ^ foundingMark: 0} {
		var w pb.Welcome
		if must(0, wire.ParseMessage(hello(named).expect(wire.TypeWelcome), &w)); w.GetFounding() != want {
			t.Errorf("a hello with the founding %x was told %x", named, w.GetFounding())
		}
	}
	hello(7 ^ foundingMark).expect(wire.TypeError)
}

func TestAnEarlierClientIsOfferedTheMarkOnlyOnceOnAConnection(t *testing.T) {
	r := newRig(t)
	r.leads(r.servers[0], 9, []*pb.Epoch{firstEpoch}, 1)
	c := r.greet()
	r.until("the door can test the client", r.conns()[0].markIfLater)
	if !r.conns()[0].markIfLater() {
		t.Error("a second look-up cannot be refused")
	}
	c.send(wire.TypeProbe, nil)
	marks := 0
	for kind, body, err := c.frames.Next(); must(kind, err) != wire.TypeProbed; kind, body, err = c.frames.Next() {
		if w := new(pb.Welcome); kind == wire.TypeWelcome && wire.ParseMessage(body, w) == nil && w.GetFounding() == 1^foundingMark {
			marks++
		}
	}
	if marks != 1 {
		t.Errorf("the client was sent the mark %d times", marks)
	}
}
