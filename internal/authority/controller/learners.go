package controller

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// A snapshot has no events, so a learner that has caught up with the log may have none. It first joins the sets that
// the servers hold, and votes only once it has copied them. Learners do so one at a time, so that a majority of those
// sets always includes enough voters. See journal/bugs/crash-while-growing-loses-events-with-no-bad-disk.md.

// A nomination lasts this many beats. Consensus repeats it for as long as the learner keeps up with the log.
const nominatedBeats = 5

// A learner that has had a problem for this many beats of its turn gives way to one that waits. The time doubles with each
// turn that the waiting one has had, so that learners which all have some problem still get to finish a long copy.
// One that shows no problem gives way in the same manner once it has come no closer to the end for stuckBeats.
const (
	stuckBeats    = uint64(30 * time.Second / beat)
	troubledBeats = uint64(3 * time.Second / beat)
	maxDoublings  = 20
)

type learners struct {
	mu sync.Mutex
	// term is the one in which this server led when it noted the rest.
	term      uint64
	nominated map[uint64]uint64 // the beat of each learner's last nomination
	whole     uint64            // the learner that has the events, or 0
	turn      turn
	turnsHad  map[uint64]int // by learner
}

// turn is a learner's time in set 0.
type turn struct {
	learner uint64
	// troubled counts the beats at which it had a problem, of which lastBeat is the latest.
	troubled, lastBeat uint64
	// lacked is the least that it has lacked of the others' runs, in bytes, first at the beat advanced.
	lacked, advanced uint64
	// ended says that its end has been logged.
	ended bool
}

// begin needs l.mu.
func (l *learners) begin(term uint64) {
	if l.term != term {
		l.term, l.nominated, l.whole = term, map[uint64]uint64{}, 0
		l.turn, l.turnsHad = turn{}, map[uint64]int{}
	}
}

// Nominate says that a learner keeps up with the log of this term's leader, and reports whether it has the events too.
func (c *Controller) Nominate(term, id uint64) bool {
	l := &c.learners
	l.mu.Lock()
	defer l.mu.Unlock()
	l.begin(term)
	l.nominated[id] = uint64(c.Nodes.beats.Load())
	return l.whole == id
}

// holdersOf returns the servers that should hold set 0, sorted: the voters, and the learner whose turn it is.
func (c *Controller) holdersOf(s *RaftView, views []sets.View, reports map[uint64]sets.Report) []*pb.SetMember {
	l := &c.learners
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.Term < l.term {
		return votersOf(s)
	}
	l.begin(s.Term)
	joiner := l.joiner(uint64(c.Nodes.beats.Load()), s.Members, views, reports)
	if id := l.turn.learner; id != 0 && id != joiner.GetId() && !l.turn.ended {
		l.turn.ended = true
		c.cfg.Logger.Warn("a learner fails to copy the events, and leaves set 0 until its next turn", "learner", id)
	}
	if l.whole = 0; joiner == nil {
		return votersOf(s)
	}
	if sets.HasServersEvents(joiner.GetId(), views, reports[joiner.GetId()]) {
		l.whole = joiner.GetId()
	}
	holders := append(votersOf(s), &pb.SetMember{Id: joiner.GetId(), PeerAddr: joiner.GetPeerAddr()})
	slices.SortFunc(holders, func(a, b *pb.SetMember) int { return cmp.Compare(a.GetId(), b.GetId()) })
	return holders
}

// joiner returns the learner that is to copy the events now, or nil. One that fails leaves the set again, since it
// could keep the others from sealing, or from copying. It needs l.mu.
func (l *learners) joiner(now uint64, servers []*pb.Member, views []sets.View, reports map[uint64]sets.Report) *pb.Member {
	maps.DeleteFunc(l.nominated, func(_, at uint64) bool { return now-at > nominatedBeats })
	maps.DeleteFunc(l.turnsHad, func(id uint64, _ int) bool {
		return !slices.ContainsFunc(servers, func(m *pb.Member) bool { return m.GetId() == id })
	})
	if len(views[0].GetMembers()) == 0 { // the first members are taken to have the history
		return nil
	}
	listed, next := listedLearner(servers, views[0]), (*pb.Member)(nil)
	if id := listed.GetId(); id != l.turn.learner {
		l.turn = turn{learner: id, lacked: math.MaxUint64, advanced: now}
		l.turnsHad[id]++
	}
	for _, m := range servers {
		_, nominated := l.nominated[m.GetId()]
		if m.GetLearner() && nominated && m != listed && (next == nil || l.turnsHad[m.GetId()] < l.turnsHad[next.GetId()]) {
			next = m
		}
	}
	if listed == nil {
		return next
	}
	report, asked := reports[listed.GetId()]
	if asked && (report.NodeReport == nil || report.GetProblem() != "") {
		if _, nominated := l.nominated[listed.GetId()]; !nominated {
			return next
		}
		if l.turn.lastBeat != now {
			l.turn.troubled, l.turn.lastBeat = l.turn.troubled+1, now
		}
	}
	if lacks := lackedBytes(listed.GetId(), views, reports); lacks < l.turn.lacked {
		l.turn.lacked, l.turn.advanced = lacks, now
	}
	doublings := min(l.turnsHad[next.GetId()], maxDoublings)
	if next != nil && (l.turn.troubled > troubledBeats<<doublings || now-l.turn.advanced > stuckBeats<<doublings) &&
		!sets.HasServersEvents(listed.GetId(), views, report) {
		return next
	}
	return listed
}

// lackedBytes returns how much less a learner has in runs than the best members of its sets. The bytes that it has would rise
// with new appends alone.
func lackedBytes(learner uint64, views []sets.View, reports map[uint64]sets.Report) (lacked uint64) {
	for _, v := range views {
		var most uint64
		for _, m := range v.GetMembers() {
			most = max(most, reports[m.GetId()].Of(v.ID).GetRunBytes())
		}
		if sets.Lists(v, learner) {
			lacked += most - min(most, reports[learner].Of(v.ID).GetRunBytes())
		}
	}
	return lacked
}

// listedLearner returns the learner that set 0 lists, or nil.
func listedLearner(servers []*pb.Member, set sets.View) *pb.Member {
	for _, m := range servers {
		if m.GetLearner() && sets.Find(sets.Target(set), m.GetId()) != nil {
			return m
		}
	}
	return nil
}

// describeTurns names the learners that cannot begin to copy while another does.
func describeTurns(servers []*pb.Member, set sets.View) (reasons []string) {
	listed := listedLearner(servers, set)
	for _, m := range servers {
		if listed != nil && m.GetLearner() && m != listed {
			reasons = append(reasons, fmt.Sprintf("server %d waits for server %d to copy the events first", m.GetId(), listed.GetId()))
		}
	}
	return reasons
}
