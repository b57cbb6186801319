package controller

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
)

// fixedServer has a state that stands still, while its place in the cluster changes.
type fixedServer struct {
	Server
	view    consensus.View
	machine *state.Machine
}

func (s *fixedServer) Raft() *RaftView                 { return &RaftView{View: s.view} }
func (s *fixedServer) RLock() (*state.Machine, uint64) { return s.machine, 1 }
func (s *fixedServer) Inquiring() bool                 { return false }
func (s *fixedServer) RUnlock()                        {}

// termsTold is a node that notes the term of each update.
type termsTold struct {
	storage.Host
	terms []uint64
}

func (h *termsTold) UpdateLedger(u *pb.LedgerUpdate) bool {
	h.terms = append(h.terms, u.GetTerm())
	return true
}

func TestALeaderThatWakesSendsNoOldLedgerUnderALaterTerm(t *testing.T) {
	m, member := state.New(nil), &pb.SetMember{Id: 7, PeerAddr: "host:7"}
	steps := sets.Decide(m.Sets(), []*pb.SetMember{member}, nil)
	if err := m.Apply(1, wire.CommandsEntry(wire.KindCommands, 0, &pb.Request{Body: &pb.Request_SetSteps{SetSteps: steps}}), new(state.Outcome)); err != nil {
		t.Fatal(err)
	}
	server, host := &fixedServer{machine: m}, new(termsTold)
	c, n := New(t.Context(), Config{ID: 1}, server), &Node{Host: host, id: member.GetId()}
	n.ledgers.reset(2)
	for _, server.view = range []consensus.View{
		{Term: 2, Leader: 1, Leading: true},
		{Term: 3, Leader: 2},
		{Term: 4, Leader: 1, Leading: true}, // but it has yet to apply the entries of term 3
	} {
		c.sendLedgersTo(n, true)
	}
	n.ledgers.reset(4)
	c.sendLedgersTo(n, true)
	if want := []uint64{2, 4}; !slices.Equal(host.terms, want) {
		t.Errorf("the node was sent ledgers in the terms %v, and not %v", host.terms, want)
	}
}

// Without those sums, a recovery cannot tell where the node's log parts from its own, and sets all its runs aside.
func TestANodeThatJoinsASetIsToldTheEarlierLineages(t *testing.T) {
	m, member := logWithLeaders(t, 2, 3), &pb.SetMember{Id: 7, PeerAddr: "host:7"}
	index, steps := m.Mark().GetIndex()+1, sets.Decide(m.Sets(), []*pb.SetMember{member}, nil)
	if err := m.Apply(index, wire.CommandsEntry(wire.KindCommands, 0, &pb.Request{Body: &pb.Request_SetSteps{SetSteps: steps}}), new(state.Outcome)); err != nil {
		t.Fatal(err)
	}
	c, whileUnlisted := New(t.Context(), Config{ID: 1}, &fixedServer{machine: m}), sentLedger{lineage: m.Lineage().Sum(index)}
	if u := c.nextUpdate(m, index, member.GetId(), 0, &whileUnlisted, true); len(u.GetEarlier()) == 0 {
		t.Errorf("its first update as a member is %v", u)
	}
}
