package stormsim

import (
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/lanes"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A model of package replica, which joins consensus to the lanes, the state and the doors. It has only set 0, and no keys.
// It leaves out storage, readers, epochs, the shedding of busy clients and the places that decide where the lead should be.
const (
	// These are as in replica/doors.go.
	quietBeats, silentBeats = 6, 30
	changesInAPage          = 32
)

type replica struct {
	state   *state.Machine
	applied uint64
	outcome state.Outcome
	view    consensus.View
	ledIn   uint64 // the latest term in which it led
	lanes   lanes.Lanes

	links          []*link // an entry names its link by the place here, from 1
	gateways, slow []string
}

// Restore implements consensus.Applier.
func (s *server) Restore(index uint64, snapshot io.Reader) (err error) {
	s.state, err = state.Load(snapshot)
	s.applied = index
	return err
}

// Epochs implements consensus.Applier.
func (*server) Epochs() (epoch.Chain, string) { return nil, "" }

// BeginEpoch implements consensus.Proposer.
func (*server) BeginEpoch(*pb.History) [][]byte { return nil }

// NeededAfter implements consensus.Proposer.
func (s *server) NeededAfter() uint64 { return s.applied }

// Changed implements consensus.Proposer.
func (s *server) Changed(v consensus.View) {
	if s.view = v; !v.Leading {
		s.lanes.Lead(0)
	} else if s.lanes.Lead(v.Term); s.ledIn != v.Term {
		s.ledIn = v.Term
		s.add(Elections, 1)
		s.logger.Warn("elected", "server", s.id, "term", v.Term)
	}
	s.announce()
}

// Propose implements consensus.Proposer.
func (s *server) Propose(term uint64, now clock.Instant, outran time.Duration) [][]byte {
	if s.lanes.Term() != term || s.state == nil {
		return nil
	}
	s.lanes.ShortestLease, s.lanes.Outran = s.state.ShortestLease(), outran
	return s.lanes.Next(now, s.state.HasWork())
}

// enqueue takes a door's entry, which was meant for the leader of a term.
func (s *server) enqueue(l *link, term uint64, entry []byte) {
	if l.heard(); term != s.lanes.Term() {
		return
	}
	wire.StampEntry(entry, uint32(slices.Index(s.links, l)+1), s.Wall().UnixMilli())
	e, _ := wire.ParseEntry(entry)
	if !s.lanes.Add(e.Kind, entry) {
		s.violate("the leader has no room for an entry of kind %d", e.Kind)
	}
	if held, is := s.lanes.Held(s.Now()); is && e.Kind == wire.KindRenewals {
		s.wakeAfter(held.Patience(s.config.Lease), func() { s.answerEarly(l, e, held) })
	}
	s.run(func(clock.Instant) { s.core.Wake() })
}

func (s *server) answerEarly(l *link, e wire.Entry, held lanes.Held) {
	var commands pb.Commands
	if _, unanswered := s.lanes.Uncounted(held); !unanswered || wire.ParseMessage(e.Body, &commands) != nil ||
		slices.ContainsFunc(commands.GetRequests(), func(r *pb.Request) bool { return r.GetRenew() == nil }) {
		return
	}
	s.afterBarrier(func() {
		if uncounted, unanswered := s.lanes.Uncounted(held); unanswered {
			s.respond(l, e, s.state.TimeLeft(commands.GetRequests(), uncounted, 2*s.config.Lease))
		}
	})
}

func (s *server) applyEntry(applied consensus.Entry) {
	out := &s.outcome
	out.Quiet, s.applied = applied.Term != s.ledIn, applied.Index
	s.state.NoteTerm(applied.Index, applied.Term)
	s.must(s.state.Apply(applied.Index, applied.Data, out))
	s.checkApplied(applied.Index, out)
	if expired := s.state.Stats().Expired; expired > s.expired {
		s.add(Expiries, int(expired-s.expired))
		s.expired = expired
	}
	e, err := wire.ParseEntry(applied.Data)
	s.charge(s.costOf(e, out))
	if out.Quiet {
		return
	} else if err != nil { // Raft's own entry, which begins each term
		s.notify(s.state.Unacked())
		return
	}
	s.lanes.Applied(applied.Term, e.Kind, len(applied.Data))
	responses, answerable := s.lanes.Answer(e.Kind, applied.Data, out.Responses)
	switch {
	case e.Link == 0 || !answerable:
	case e.Kind == wire.KindAppends:
		statuses := make([]byte, len(out.Statuses))
		for i, status := range out.Statuses {
			statuses[i] = byte(status)
		}
		s.links[e.Link-1].sendResults(e.Kind, e.Number, statuses)
	default:
		s.respond(s.links[e.Link-1], e, responses)
	}
	s.notify(out.Notices)
}

func (s *server) costOf(e wire.Entry, out *state.Outcome) (cost time.Duration) {
	for i := range out.Bundle.Appends {
		cost += s.costs.ApplyAppend + s.costs.ApplyEvent*time.Duration(out.Bundle.Appends[i].Count)
	}
	for requests := e.Body; len(requests) > 0 && (e.Kind == wire.KindRenewals || e.Kind == wire.KindCommands); {
		_, _, size := protowire.ConsumeField(requests)
		requests, cost = requests[size:], cost+s.costs.ApplyRequest
	}
	return cost
}

func (s *server) respond(l *link, e wire.Entry, responses []*pb.Response) {
	s.charge(s.costs.Respond * time.Duration(len(responses)))
	l.sendResults(e.Kind, e.Number, wire.AppendMessage(nil, &pb.Responses{Responses: responses}))
}

func (s *server) notify(notices []wire.Notice) {
	if len(notices) == 0 {
		return
	}
	notices = slices.Clone(notices)
	for _, l := range s.links {
		l.toDoor(len(notices)*16, func() { l.door.notify(notices) })
	}
}

// query answers the two questions that a worker asks. A token that only storage could settle is never settled.
func (s *server) query(l *link, number uint64, r *pb.Request) {
	s.charge(s.costs.ApplyRequest + s.costs.Respond)
	var response *pb.Response
	if r.GetChanges() != nil {
		response = s.state.Changes(0, r.GetChanges(), changesInAPage)
	} else {
		var all pb.SettleResponse
		for _, lease := range r.GetSettle().GetLeases() {
			ended, end, older := s.state.Settle(wire.ShardID(lease.GetShardId()), wire.Token(lease.GetToken()))
			all.Settlements = append(all.Settlements, &pb.Settlement{Ended: ended && !older, End: uint64(end)})
		}
		response = &pb.Response{Body: &pb.Response_Settle{Settle: &all}}
	}
	l.sendResults(wire.KindCommands, number, wire.AppendMessage(nil, response))
}

// onBeat finds out which gateways are there, and which doors are much slower than the others.
func (s *server) onBeat() {
	var gateways, slow []string
	var ofGateways, ofFollowers []*health.Meter
	for _, l := range s.links {
		delay, isGateway := l.delay, l.door.server == nil
		if l.delay, l.unheard = 0, l.unheard+1; isGateway && !l.doorEnded && l.unheard < silentBeats {
			gateways = append(gateways, l.door.addr)
		}
		if s.lanes.Backlogged() || !s.view.Leading || l.door.server == s || l.doorEnded || l.unheard > quietBeats {
			l.meter = health.Meter{}
			continue
		} else if delay > 0 {
			l.meter.Add(delay)
		}
		if isGateway {
			ofGateways = append(ofGateways, &l.meter)
		} else {
			ofFollowers = append(ofFollowers, &l.meter)
		}
	}
	overloaded := slices.ContainsFunc(s.links, func(l *link) bool { return l.overloaded && !l.doorEnded })
	s.core.SetPlaces(map[uint64]health.Place{s.id: {Overloaded: overloaded}}, false)
	s.lanes.Obstacles.KeptWaiting = slices.ContainsFunc(s.links, func(l *link) bool { return l.keepsWaiting && !l.doorEnded })
	health.Compare(ofGateways)
	health.Compare(ofFollowers)
	for _, l := range s.links {
		if l.meter.Slow() {
			slow = append(slow, l.door.addr)
		}
	}
	if !slices.Equal(gateways, s.gateways) || !slices.Equal(slow, s.slow) {
		s.gateways, s.slow = gateways, slow
		s.announce()
	}
}

func (s *server) announce() {
	t := &pb.Topology{Term: s.view.Term, Leading: s.view.Leading, SlowDoors: s.slow}
	if slices.ContainsFunc(s.gateways, func(addr string) bool { return !slices.Contains(s.slow, addr) }) {
		t.Gateways = s.gateways
	}
	for _, l := range s.links {
		l.toDoor(0, func() { l.door.takeTopology(l, t) })
	}
}
