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
	// A pre-vote disturbs nobody, and is repeated often. A real election gets firstTimeout, and
	// twice as long after each one that failed, so that slow disks and long links elect too.
	preVoteEvery = 100 * time.Millisecond
	firstTimeout = 200 * time.Millisecond
	maxDoublings = 5
	// yieldFor is how long a server gives way to other candidates. One that can reach too few
	// voters must not hold the rest back for ever.
	yieldFor = time.Second
)

// election times the campaigns of a server that does not lead.
//
// Raft avoids split votes by long random timeouts. Here the voters instead campaign in order of their
// zones and ids, and if two do overlap, the one with the staler log or the later turn gives way. That order can fail,
// since voters may disagree about it, so each election after a failed one adds a random wait.
type election struct {
	heardAt time.Duration // from the leader
	// beat is from the leader's last heartbeat, and last changed at beatAt.
	beat             uint64
	beatAt, nudgedAt time.Duration

	lastLeader uint64
	gone       uint64 // the leader whose connection closed, until it is heard again
	lostAt     time.Duration
	attempts   int // terms begun since lostAt
	campaignAt time.Duration
	jitter     time.Duration // of this term's timeout
	yielded    bool          // this server's own pre-vote no longer counts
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
		c.election.loseLeader(c)
	case id == c.handover.to:
		c.handover.abort(c)
	}
}

func (e *election) heardLeader(c *Core, m *Message) {
	c.churn.silences.note(c.time.since(e.heardAt), c.time.age)
	e.heardAt = c.time.age
	if m.Kind != KindHeartbeat {
		return
	}
	if e.gone = 0; m.Beat != e.beat {
		e.beat, e.beatAt = m.Beat, c.time.age
	}
}

func (e *election) tick(c *Core) {
	switch {
	case c.leader == 0:
		if c.writer.voteUnsynced(c) {
			e.await(c)
		} else if c.time.age >= e.campaignAt {
			e.campaign(c)
		}
	case c.time.since(e.heardAt) >= c.churn.tolerate(silenceLimit, c.time.age):
		e.loseLeader(c)
	case c.time.since(e.beatAt) >= doubtAfter && c.time.since(e.nudgedAt) >= beatEvery:
		e.nudgedAt = c.time.age
		c.send(Message{Kind: KindNudge, To: c.leader})
	}
}

func (e *election) loseLeader(c *Core) {
	c.local(raftpb.MsgForgetLeader)
	if early := e.early; early != nil && c.time.since(e.earlyAt) < preVoteEvery {
		e.fromCandidate(c, early)
	}
	if e.early = nil; c.role == raft.StateFollower && c.time.age >= e.campaignAt {
		e.campaign(c)
	}
}

// retime follows a change of term, vote or leader, given the old term and leader.
func (e *election) retime(c *Core, term, leader uint64) {
	if leader != 0 && leader != c.id && leader != c.leader && leader != e.gone && c.time.since(e.heardAt) >= doubtAfter {
		c.churn.noteDeposed(leader, c.peer(leader).incarnation, term, c.time.age)
	}
	if c.leader != 0 {
		if leader != c.leader || term != c.state.Term {
			e.lastLeader, e.gone, e.heardAt, e.beatAt = c.leader, 0, c.time.age, c.time.age
		}
		return
	}
	if leader != 0 {
		e.lostAt, e.attempts, e.jitter = c.time.age, 0, 0
		e.campaignAt = c.time.age + e.turn(c)
	}
	if term != c.state.Term {
		if e.attempts++; e.attempts > 1 {
			e.jitter = time.Duration(c.rand.Int64N(int64(e.timeout() / 2)))
		}
	}
	if c.writer.voteUnsynced(c) {
		e.await(c)
	}
}

// await leaves time for the election under way to finish.
func (e *election) await(c *Core) {
	trip, _ := c.toMajority(c.trip)
	e.campaignAt = max(e.campaignAt, c.time.age+2*trip+e.timeout()+e.jitter+e.turn(c))
}

func (e *election) timeout() time.Duration {
	return firstTimeout << min(max(e.attempts-1, 0), maxDoublings)
}

// turn returns how long this server lets the others go first. Those in a preferred zone do, and of its equals all if it is far.
func (e *election) turn(c *Core) time.Duration {
	var ahead time.Duration
	for _, m := range c.members.GetMembers() {
		first := c.comesFirst(m.Id) || c.speed.rating.Far && c.handover.places[m.Id].Rank == c.handover.places[c.id].Rank
		if !m.Learner && m.Id != c.id && m.Id != e.lastLeader && (first || c.unfit() || c.speed.rating.Slow) {
			ahead++
		}
	}
	return ahead * stagger
}

// comesFirst reports whether another server is in a better zone than this one, or has a lower id in one that is as good.
func (c *Core) comesFirst(id uint64) bool {
	theirs, ours := c.handover.places[id].Rank, c.handover.places[c.id].Rank
	return theirs < ours || theirs == ours && id < c.id
}

// isPreferredTo reports whether this server could lead well, and is in a better zone than another.
func (c *Core) isPreferredTo(id uint64) bool {
	return c.handover.places[c.id].Rank < c.handover.places[id].Rank && c.mayCampaign() && !c.unfit() && !c.speed.rating.Slow
}

func (c *Core) mayCampaign() bool {
	return c.sure() && !c.founders.contested(c) && !c.writer.stuck(c) && !c.handover.retiring && c.time.age >= c.handover.abstainUntil &&
		slices.ContainsFunc(c.members.GetMembers(), func(m *pb.Member) bool { return m.Id == c.id && !m.Learner })
}

func (e *election) campaign(c *Core) {
	if !c.mayCampaign() {
		return
	}
	e.yielded, e.campaignAt = false, c.time.age+preVoteEvery+time.Duration(c.rand.Int64N(int64(stagger)))
	c.local(raftpb.MsgHup)
}

// fromCandidate takes a request for a vote or a pre-vote.
func (e *election) fromCandidate(c *Core, m *Message) {
	switch {
	case !c.sure():
		return
	case m.Term <= c.state.TermFloor:
		// An earlier run of this server may have voted in that term. The refusal tells the candidate to aim higher.
		if m.Kind == KindPreVote {
			c.send(Message{Kind: KindPreVoteReply, To: m.From, Term: c.state.Term, Reject: true})
		}
		return
	case c.leader != 0 && !c.leading() && (m.From == c.leader && m.Term > c.state.Term || c.time.since(e.heardAt) >= c.churn.tolerate(doubtAfter, c.time.age)):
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
	theirs, ours, yielding := m.position(), c.log.last(), c.time.since(e.lostAt) < yieldFor
	preferred := yielding && theirs == ours && e.attempts == 0 && c.isPreferredTo(m.From)
	if !preferred {
		c.step(m.toRaft())
	}
	switch {
	case !yielding:
	case ours.fresherThan(theirs), preferred:
		if c.role == raft.StateFollower && e.attempts == 0 {
			e.campaign(c) // the other cannot win, so there is no turn to wait for
		}
	case c.role != raft.StatePreCandidate || theirs != ours || c.comesFirst(m.From):
		e.yielded = true
		e.await(c)
	}
}

func (e *election) fromVoter(c *Core, m *Message) {
	if m.Kind == KindVoteReply || m.Reject || !e.yielded {
		c.step(m.toRaft())
	}
}
