package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/pb"
)

const (
	beatEvery = 30 * time.Millisecond
	// After doubtAfter of silence a follower would support another's campaign, and after
	// silenceLimit it starts its own.
	doubtAfter   = 150 * time.Millisecond
	silenceLimit = 250 * time.Millisecond
	stagger      = 40 * time.Millisecond
	// A pre-vote disturbs nobody, and is repeated often. A real election gets firstPatience, and
	// twice as long after each one that failed, so that slow disks and long links elect too.
	preVoteEvery  = 100 * time.Millisecond
	firstPatience = 200 * time.Millisecond
	maxDoublings  = 5
	// politeFor is how long a server gives way to other candidates. One that can reach too few
	// voters must not hold the rest back for ever.
	politeFor = time.Second
)

// election times the campaigns of a server that does not lead.
//
// Raft avoids split votes by long random timeouts. Here the voters instead campaign in order of
// id, and if two do overlap, the one with the staler log or the higher id gives way.
type election struct {
	heardAt time.Duration // from the leader
	// beat is from the leader's last heartbeat, and last changed at beatAt.
	beat             uint64
	beatAt, nudgedAt time.Duration

	lastLeader uint64
	gone       uint64 // the leader whose connection closed, until it is heard again
	lostAt     time.Duration
	terms      int // begun since lostAt
	campaignAt time.Duration
	yielded    bool // this server's own pre-vote no longer counts
	// early is a pre-vote that came just before this server, too, noticed that the leader was gone.
	early   *Message
	earlyAt time.Duration
}

// Disconnected says that the connection from a server has closed, as it does when the process dies.
func (c *Core) Disconnected(id uint64) {
	if p := c.peers[id]; p != nil {
		p.heardAt = never
	}
	switch {
	case c.out.Err != nil || id == c.id:
	case id == c.leader:
		c.election.gone = id
		c.loseLeader()
	case id == c.handover.to:
		c.abortHandover()
	}
}

func (c *Core) heardLeader(m *Message) {
	e := &c.election
	c.churn.silences.note(c.since(e.heardAt), c.time.age)
	e.heardAt = c.time.age
	if m.Kind != KindHeartbeat {
		return
	}
	if e.gone = 0; m.Beat != e.beat {
		e.beat, e.beatAt = m.Beat, c.time.age
	}
}

func (c *Core) tickElection() {
	e := &c.election
	switch {
	case c.leader == 0:
		if c.voteUnsynced() {
			c.awaitElection()
		} else if c.time.age >= e.campaignAt {
			c.campaign()
		}
	case c.since(e.heardAt) >= c.tolerate(silenceLimit):
		c.loseLeader()
	case c.since(e.beatAt) >= doubtAfter && c.since(e.nudgedAt) >= beatEvery:
		e.nudgedAt = c.time.age
		c.send(Message{Kind: KindNudge, To: c.leader})
	}
}

func (c *Core) loseLeader() {
	e := &c.election
	c.local(raftpb.MsgForgetLeader)
	if early := e.early; early != nil && c.since(e.earlyAt) < preVoteEvery {
		c.fromCandidate(early)
	}
	if e.early = nil; c.role == raft.StateFollower && c.time.age >= e.campaignAt {
		c.campaign()
	}
}

// retimeElection follows a change of term, vote or leader, given the old term and leader.
func (c *Core) retimeElection(term, leader uint64) {
	e := &c.election
	if leader != 0 && leader != c.id && leader != c.leader && leader != e.gone && c.since(e.heardAt) >= doubtAfter {
		c.suspect(leader, term)
	}
	if c.leader != 0 {
		if leader != c.leader || term != c.state.Term {
			e.lastLeader, e.gone, e.heardAt, e.beatAt = c.leader, 0, c.time.age, c.time.age
		}
		return
	}
	if leader != 0 {
		e.lostAt, e.terms = c.time.age, 0
		e.campaignAt = c.time.age + c.turn()
	}
	if term != c.state.Term {
		e.terms++
	}
	if c.voteUnsynced() {
		c.awaitElection()
	}
}

// awaitElection leaves time for the election under way to finish.
func (c *Core) awaitElection() {
	e := &c.election
	patience := firstPatience << min(max(e.terms-1, 0), maxDoublings)
	e.campaignAt = max(e.campaignAt, c.time.age+patience+c.turn())
}

// turn returns how long this server lets the others go first.
func (c *Core) turn() time.Duration {
	var ahead time.Duration
	for _, m := range c.members.GetMembers() {
		if !m.Learner && m.Id != c.id && m.Id != c.election.lastLeader && (m.Id < c.id || c.sick()) {
			ahead++
		}
	}
	return ahead * stagger
}

func (c *Core) mayCampaign() bool {
	return c.sure() && !c.diskStuck() && !c.handover.retiring &&
		slices.ContainsFunc(c.members.GetMembers(), func(m *pb.Member) bool { return m.Id == c.id && !m.Learner })
}

func (c *Core) campaign() {
	if !c.mayCampaign() {
		return
	}
	e := &c.election
	e.yielded, e.campaignAt = false, c.time.age+preVoteEvery+time.Duration(c.rand.Int64N(int64(stagger)))
	c.local(raftpb.MsgHup)
}

// fromCandidate takes a request for a vote or a pre-vote.
func (c *Core) fromCandidate(m *Message) {
	e := &c.election
	switch {
	case !c.sure():
		return
	case m.Term <= c.state.TermFloor:
		// An earlier run of this server may have voted in that term. The refusal tells the candidate to aim higher.
		if m.Kind == KindPreVote {
			c.send(Message{Kind: KindPreVoteReply, To: m.From, Term: c.state.Term, Reject: true})
		}
		return
	case c.leader != 0 && !c.leading() && (m.From == c.leader && m.Term > c.state.Term || c.since(e.heardAt) >= c.tolerate(doubtAfter)):
		c.local(raftpb.MsgForgetLeader)
	}
	if m.Kind == KindVote || m.Term <= c.state.Term {
		c.step(m.toRaft())
		return
	}
	if c.leader != 0 {
		e.early, e.earlyAt = new(*m), c.time.age
		return
	}
	c.step(m.toRaft())
	theirs, ours := m.position(), c.log.last()
	switch {
	case c.since(e.lostAt) >= politeFor:
	case ours.fresherThan(theirs):
		if c.role == raft.StateFollower && e.terms == 0 {
			c.campaign() // the other cannot win, so there is no turn to wait for
		}
	case c.role != raft.StatePreCandidate || theirs != ours || m.From < c.id:
		e.yielded = true
		c.awaitElection()
	}
}

func (c *Core) fromVoter(m *Message) {
	if m.Kind == KindVoteReply || m.Reject || !c.election.yielded {
		c.step(m.toRaft())
	}
}
