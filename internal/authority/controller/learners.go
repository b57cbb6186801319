package controller

import (
	"cmp"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// A snapshot has no events, so a learner that has caught up with the log may have none. It first joins the sets that
// the servers hold, and votes only once it has copied them. Learners do so one at a time, so that a majority of those
// sets always includes enough voters. See journal/bugs/crash-while-growing-loses-events-with-no-bad-disk.md.

// A nomination lasts this many beats. Consensus repeats it for as long as the learner keeps up with the log.
const nominatedBeats = 5

type learners struct {
	mu sync.Mutex
	// term is the one in which this server led when it noted the rest.
	term      uint64
	nominated map[uint64]uint64 // the beat of each learner's last nomination
	whole     uint64            // the learner that has the events, or 0
}

// begin needs l.mu.
func (l *learners) begin(term uint64) {
	if l.term != term {
		l.term, l.nominated, l.whole = term, map[uint64]uint64{}, 0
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
	for id, at := range l.nominated {
		if uint64(c.Nodes.beats.Load())-at > nominatedBeats {
			delete(l.nominated, id)
		}
	}
	joiner := l.joiner(s, views[0], reports)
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
// could keep the others from sealing. It needs l.mu.
func (l *learners) joiner(s *RaftView, set sets.View, reports map[uint64]sets.Report) (next *pb.Member) {
	if len(set.GetMembers()) == 0 { // the first members are taken to have the history
		return nil
	}
	for _, m := range s.Members {
		_, nominated := l.nominated[m.GetId()]
		report, asked := reports[m.GetId()]
		well := !asked || report.NodeReport != nil && report.GetProblem() == ""
		switch {
		case !m.GetLearner():
		case sets.Find(sets.Target(set), m.GetId()) != nil && (nominated || well):
			return m
		case nominated && next == nil:
			next = m
		}
	}
	return next
}
