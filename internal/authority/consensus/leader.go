package consensus

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// A leader that has not heard a majority of sure voters for this long steps down.
	quorumLimit = 750 * time.Millisecond
	// A member counts as present for this long after its last message.
	presentFor  = 200 * time.Millisecond
	reprobeGap  = 100 * time.Millisecond
	appendBytes = 1 << 20
	// maxBacklog bounds the leader's entries that are not yet applied. The application is expected
	// to hold back long before.
	maxBacklog = 256 << 20
)

// follower is what a leader knows of a member besides Raft's progress. It starts afresh in each term.
type follower struct {
	countedAt time.Duration // its last reply as a sure server
	// Entry nonceIndex was proposed after the member had sent this nonce.
	nonce, nonceIndex uint64
	// The last append with entries followed index probed, and is unanswered since probedAt.
	probed   uint64
	probedAt time.Duration
	snapshot uint64 // the index of its snapshot
	// restarts counts the large appends that have begun to arrive afresh since it last took entries.
	restarts  int
	lagSample lagSample
	backing   backing
}

func (c *Core) beginLeading() {
	c.incarnations.renew(c)
	for _, p := range c.peers {
		p.follower = follower{countedAt: c.time.age, probedAt: never, lagSample: lagSample{index: c.log.last().index, since: c.time.age}}
	}
	c.election.beatAt, c.woken = never, true
	c.barrier = barrier{}
	c.handover.judge.Begin(c.time.age)
	c.history.begin(c)
}

// endLeading tells the others, unless this was a handover. That saves them their wait for silence,
// or shows them that they gave up on a live leader.
func (c *Core) endLeading(term uint64) {
	resigns := c.handover.to == 0
	if c.handover.end(c); resigns { // the others must know why before they campaign
		for _, m := range c.members.GetMembers() {
			if m.Id != c.id {
				c.send(Message{Kind: KindResign, To: m.Id, Term: term})
			}
		}
		if c.leader == 0 {
			c.election.await(c)
		}
	}
}

// established reports whether this server leads and has settled all that earlier leaders committed.
func (c *Core) established() bool { return c.leading() && c.log.term(c.settled) == c.state.Term }

func (c *Core) tickLeader() {
	if !majority(c.members.GetMembers(), func(id uint64) bool {
		return id == c.id || c.time.since(c.peer(id).countedAt) < c.churn.tolerate(quorumLimit, c.time.age)
	}) {
		c.stepDown("no majority of sure servers answers")
		return
	}
	if c.repair.abstains {
		c.stepDown("an entry that is not yet committed is damaged")
		return
	}
	if c.time.since(c.election.beatAt) >= beatEvery {
		if c.election.beatAt = c.time.age; !c.time.frozen {
			c.time.beats++
		}
		c.matched, c.snapshot.others = c.log.last().index, c.snapshot.besides(c, c.id)
		for _, m := range c.members.GetMembers() {
			c.matched = min(c.matched, c.match(m.Id))
		}
		c.local(raftpb.MsgBeat)
	}
	c.sampleFollowerLag()
	c.handover.tick(c)
}

func (c *Core) stepDown(because string) {
	c.logger.Warn("stepping down", "because", because, "term", c.state.Term)
	c.local(raftpb.MsgCheckQuorum) // the first check clears Raft's own marks of activity
	c.local(raftpb.MsgCheckQuorum)
}

func (c *Core) present(id uint64) bool { return c.time.since(c.peer(id).heardAt) < presentFor }

// match returns the last index that a member is known to have synced.
func (c *Core) match(member uint64) uint64 { return c.progressOf(member).Match }

func (c *Core) progressOf(member uint64) (found tracker.Progress) {
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == member {
			found = p
		}
	})
	return found
}

func (c *Core) canPropose() bool { return c.leading() && c.handover.to == 0 }

func (c *Core) propose(now clock.Instant) {
	if !c.woken || !c.canPropose() || c.state.Commit < c.history.servesFrom() || c.log.weightAfter(c.applier.applied) > maxBacklog || c.rounds.holds(c, now) {
		return
	}
	c.woken = false
	c.spend(now)
	proposed := c.proposer.Propose(c.state.Term, now, c.time.outran)
	if len(proposed) > 0 {
		c.rounds.begin(c, now)
	}
	// Raft sends one append for each proposal, so a proposal holds no more than fits in one.
	var batch []*raftpb.Entry
	var bytes int
	for _, data := range proposed {
		if bytes += len(data) + entryOverhead; bytes > appendBytes && len(batch) > 0 {
			c.proposeEntries(batch...)
			batch, bytes = nil, len(data)+entryOverhead
		}
		batch = append(batch, &raftpb.Entry{Data: data})
	}
	if len(batch) > 0 {
		c.proposeEntries(batch...)
	}
}

// proposeEntries needs canPropose.
func (c *Core) proposeEntries(entries ...*raftpb.Entry) {
	if err := c.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &c.id, Entries: entries}); err != nil {
		panic(fmt.Sprintf("consensus: the leader of term %d could not propose: %v", c.state.Term, err))
	}
	c.drain()
}

// sendAppend leaves out repeated probes. Raft sends one, entries and all, for each heartbeat that is
// answered, and reads cause thousands of heartbeats a second. A probe with large entries goes without them, since its
// copies would fill a slow link. Raft sends them once it has the answer.
func (c *Core) sendAppend(m Message) {
	if m.To != dummyID && len(m.Entries) > 0 {
		p := c.peer(m.To)
		if p.probed == m.Index && c.time.since(p.probedAt) < reprobeGap {
			return
		}
		p.probed, p.probedAt = m.Index, c.time.age
		if c.log.end(m.Index+uint64(len(m.Entries)))-c.log.end(m.Index) > arrivalPiece && c.progressOf(m.To).State == tracker.StateProbe {
			m.Entries = nil
		}
	}
	c.send(m)
}

func (c *Core) sendHeartbeat(m Message) {
	others := c.snapshot.besides(c, m.To)
	m.LogTerm, m.Beat, m.Matched, m.Snapshot, m.Hint = c.log.term(m.Commit), c.time.beats, c.matched, others.low, others.high
	m.Index = c.state.Commit
	if p := c.peer(m.To); p.unsure && p.nonceIndex <= c.state.Commit {
		m.Echo, m.Index = p.nonce, p.nonceIndex
	}
	c.send(m)
}

// fromFollower takes the reply to an append or a heartbeat.
func (c *Core) fromFollower(m *Message) {
	if !c.leading() || m.Term != c.state.Term {
		if m.Term > c.state.Term {
			c.step(m.toRaft())
		}
		return
	}
	if find(c.members.GetMembers(), m.From) == nil || m.Kind == KindAppended && m.Index > c.log.last().index {
		return
	}
	p := c.peer(m.From)
	if p.snapshot = m.Snapshot; m.Nonce == 0 {
		p.countedAt = c.time.age
	} else {
		c.discount(m)
	}
	if m.Kind == KindAppended {
		if p.probedAt = never; !m.Reject && m.Index > c.match(m.From) {
			p.restarts = 0
		}
		if m.Reject && m.Hint < c.match(m.From) { // it lacks what it once acknowledged
			c.forgetProgress(m.From)
		}
	}
	c.step(m.toRaft())
}

// forgetProgress makes the leader find out afresh what a member holds. Raft never lowers that
// within a term, but does start a new member from zero, so the member is taken out and put back.
// Meanwhile a voter that acknowledges nothing stands in, so that no smaller majority can commit.
func (c *Core) forgetProgress(id uint64) {
	add := raftpb.ConfChangeAddNode
	if find(c.members.GetMembers(), id).Learner {
		add = raftpb.ConfChangeAddLearnerNode
	}
	c.changeConf(raftpb.ConfChangeAddNode, dummyID)
	c.changeConf(raftpb.ConfChangeRemoveNode, id)
	c.changeConf(add, id)
	c.changeConf(raftpb.ConfChangeRemoveNode, dummyID)
	c.drain()
}
