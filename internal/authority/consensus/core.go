package consensus

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Core is one server's part in consensus, as a pure state machine. It is not safe for concurrent use.
//
// Give it any number of inputs (Step, Tick, Wake, Disconnected, Read, and the ends of its jobs),
// then call Advance and do what the Output says. The same inputs always give the same outputs.
type Core struct {
	id uint64
	// nonce names this run of the server, to its peers and to its witness. It is never zero.
	nonce    uint64
	seeds    []*pb.Member
	limits   Limits
	proposer Proposer
	logger   *slog.Logger
	rand     *rand.Rand
	// upgrading says that the cluster's version may still allow a leader that does not keep to retired ids.
	upgrading bool

	raft *raft.RawNode
	log  logView
	// state is what the next write saves. Its term, vote and commit, like role and leader, are
	// Raft's own as of the last drain.
	state  wal.State
	role   raft.StateType
	leader uint64
	// settled is the last index that is both committed and synced here. A follower applies up to
	// it, and members is the membership there. It never goes down.
	settled uint64
	members *pb.Membership
	conf    *raftpb.ConfState // members, as Raft has them
	// matched is the last index that every member has, by the word of the latest leader.
	matched uint64
	peers   map[uint64]*peer

	time      timekeeper
	rounds    rounds
	writer    writer
	applier   applier
	lag       lag
	catchUp   catchUp
	snapshot  snapshots
	election  election
	churn     churn
	handover  handover
	speed     speed
	trust     trust
	recovery  recovery
	history   history
	strangers strangers
	earlier   earlierLog
	repair    repair
	founders  founders
	record    record
	reads     reads
	barrier   barrier

	unwitnessed unwitnessed

	incarnations     incarnations
	keepIncarnations func(incarnations) error
	keepLead         func(position) error

	woken bool // the Proposer may have something
	view  View // as last told to the Proposer
	out   Output
}

// Output is what a Core wants done. Its slices are valid until the next call of the Core.
type Output struct {
	// Messages go to other servers, each after Disk.Load.
	Messages []Message
	// Write, Apply and Fetch are jobs, which may run side by side. There is never more than one of a
	// kind unfinished.
	Write *Write
	Apply *Apply
	Fetch *Fetch
	Reads []ReadResult
	// AdvanceIn, unless it is zero, asks for a call of Advance after so long. It replaces the last such request.
	AdvanceIn time.Duration
	// Err says that the server must stop. The Core does nothing more.
	Err error
}

// dummyID is the id of no server. Raft hears from it what does not come from a leader, and messages
// to it are dropped. Real ids are lower.
const dummyID = 1 << 63

// Step takes a message from another server. It ignores one that is meant for a third.
func (c *Core) Step(m Message, now clock.Instant) {
	if c.out.Err != nil || m.From == 0 || m.From == c.id || m.From >= dummyID || m.To != c.id {
		return
	}
	c.history.checkNeeded(c, now)
	if c.founders.ignores(c, &m) || c.earlier.ignores(c, &m) || !c.history.admits(c, &m) || !c.incarnations.recognize(c, &m) {
		return
	}
	c.speed.read(now)
	c.time.borrow(c, &m, now)
	if m.Kind != KindHello {
		p := c.peer(m.From)
		p.heardAt, p.incarnation, p.unsure, p.unfit = c.time.age, m.Roster.Self, m.Nonce != 0, m.Unfit
		if m.showsNoLeader() {
			p.leaderlessAt = now
		}
		if c.churn.heard(&m, c.state.Term, c.time.age) {
			c.logger.Warn("leaders keep falling silent and coming back: the servers or their network may be overloaded",
				"tolerated", c.churn.tolerate(silenceLimit, c.time.age))
		}
	}
	c.tellRemoved(&m)
	switch m.Kind {
	case KindAppend, KindHeartbeat:
		c.fromLeader(&m)
	case KindAppended:
		c.fromFollower(&m)
	case KindHeartbeatReply:
		c.peer(m.From).stranded, c.peer(m.From).doors = m.Hint, m.Matched
		c.peer(m.From).backing.take(&m)
		c.handover.progress.takePieces(c, &m)
		c.fromFollower(&m)
	case KindPreVote, KindVote:
		c.peer(m.From).campaignedWith = m.position()
		c.election.fromCandidate(c, &m)
	case KindPreVoteReply, KindVoteReply:
		if m.Kind == KindVoteReply && !m.Reject && m.Term == c.state.Term {
			c.history.noteVote(&m)
			c.unwitnessed.noteVote(c, m.From, m.Beat != 0)
		}
		c.election.fromVoter(c, &m)
	case KindTimeoutNow:
		if m.From == c.leader && c.mayCampaign() {
			c.step(m.toRaft())
		}
	case KindRead:
		c.serveRead(&m)
	case KindReadReply:
		if m.Beat != 0 {
			c.unwitnessed.doubtedIn = max(c.unwitnessed.doubtedIn, m.Term)
		}
		c.step(m.toRaft())
	case KindHello:
		c.noteAddresses(m.Members)
		c.handover.heard(c, &m)
	case KindNudge:
		if c.leading() {
			c.local(raftpb.MsgBeat)
		}
	case KindResign:
		if m.Term == c.state.Term {
			c.Disconnected(m.From)
		}
	case KindRecovery:
		c.answerRecovery(&m)
	case KindReport:
		if m.Echo == 0 {
			c.learnCommit(&m)
		} else {
			c.recovery.takeReport(c, &m)
		}
	case KindWant:
		c.supply(&m)
	case KindSupply:
		c.repair.takeSupply(c, &m)
	case KindTry, KindLarge, KindLargeReply, KindTried:
		c.stepTrial(&m)
	case KindProbe:
		c.speed.takeProbe(c, &m)
	case KindProbeReply:
		c.speed.takeAnswer(c, &m)
	}
}

// Wake says that the Proposer has a new entry. It is asked as soon as this server can begin a round.
func (c *Core) Wake() { c.woken = true }

// Advance returns what the inputs so far call for.
func (c *Core) Advance(now clock.Instant) Output {
	if c.out.Err != nil {
		return Output{Err: c.out.Err}
	}
	c.time.pulsed = false
	c.speed.read(now)
	c.publishView()
	c.propose(now)
	c.rounds.tellIfDue(c, now)
	c.writer.start(c)
	c.reads.start(c)
	c.applier.start(c)
	c.speed.applyOut = c.applier.busy
	c.speed.answer(c)
	c.evict()
	c.publishView()
	out := c.out
	c.out = Output{Messages: out.Messages[:0], Reads: out.Reads[:0], Err: out.Err}
	return out
}

func (c *Core) fail(err error) {
	if c.out.Err == nil {
		c.out.Err = err
	}
}

func (c *Core) leading() bool { return c.role == raft.StateLeader }

// send stamps a message with how this server stands now, and queues it.
func (c *Core) send(m Message) {
	if m.To == dummyID {
		return
	}
	m.From, m.Unfit, m.Lost, m.Frozen = c.id, c.unfit(), c.lost() || c.history.halted() != "", c.time.frozen
	m.Roster, m.History = c.incarnations.Roster, c.history.History
	if m.Kind != KindHeartbeat && m.Kind != KindReport {
		m.Snapshot = c.snapshot.index
	}
	if m.Kind == KindHeartbeatReply {
		m.Echo = uint64(c.time.tickedAt)
		place := c.handover.places[c.id]
		m.Hint, m.Beat, m.Matched = c.repair.stranded, c.peer(m.To).arriving, uint64(place.OldDoors)<<32|uint64(place.Doors)
	}
	if m.Kind == KindVoteReply && c.unwitnessed.self || m.Kind == KindReadReply && c.unwitnessed.restsOnMarks(c) {
		m.Beat = 1
	}
	if !c.sure() {
		m.Nonce = c.nonce
	}
	c.out.Messages = append(c.out.Messages, m)
}

// step gives Raft a message, and takes what follows from it. Raft's errors only say that it ignored
// the message.
func (c *Core) step(m *raftpb.Message) {
	_ = c.raft.Step(m)
	c.drain()
}

// local makes Raft do what its own ticks would. The Core never ticks it, because Raft's timers
// count pauses, draw from crypto/rand, and cannot leave out an unsure server.
func (c *Core) local(t raftpb.MessageType) {
	c.step(&raftpb.Message{Type: &t, From: new(raft.LocalApplyThread)})
}

// adoptTerm makes this server a follower in a term, if that is higher than its own.
func (c *Core) adoptTerm(term uint64) {
	if term > c.state.Term {
		c.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}

// stepFromPeer gives Raft entries or a snapshot that no leader sent, as if one had.
func (c *Core) stepFromPeer(m *raftpb.Message) {
	m.Term, m.From = new(c.state.Term), new(c.leader)
	if c.leader != 0 {
		c.step(m)
		return
	}
	*m.From = dummyID
	_ = c.raft.Step(m)
	c.local(raftpb.MsgForgetLeader)
}

// drain takes all that Raft has ready. Every call that changes Raft is followed by one.
func (c *Core) drain() {
	term, vote, role, leader := c.state.Term, c.state.Vote, c.role, c.leader
	for c.raft.HasReady() {
		rd := c.raft.Ready()
		committed, ledIn := c.state.Commit, uint64(0)
		if c.leading() {
			ledIn = c.state.Term
		}
		if hard := rd.HardState; hard != nil {
			c.state.Term, c.state.Vote, c.state.Commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
		}
		if rd.SoftState != nil {
			if rd.RaftState == raft.StateLeader && !c.leading() {
				c.history.elected(c)
				c.unwitnessed.noteVote(c, c.id, c.unwitnessed.self)
			}
			c.role, c.leader = rd.RaftState, rd.Lead
		}
		if !raft.IsEmptySnap(rd.Snapshot) {
			c.resetLog(rd.Snapshot)
		}
		if len(rd.Entries) > 0 {
			c.appendLog(rd.Entries)
		}
		if commit := (position{c.state.Commit, ledIn}); commit.index > committed && c.log.holds(commit) {
			c.noteLead(commit)
		}
		for _, m := range rd.Messages {
			if c.state.Commit > committed && m.GetType() == raftpb.MsgApp && len(m.Entries) == 0 {
				c.rounds.keepNews(c, m)
			} else {
				c.route(m)
			}
		}
		for _, r := range rd.ReadStates {
			c.reads.finish(c, r)
		}
	}
	if term != c.state.Term || vote != c.state.Vote || role != c.role || leader != c.leader {
		c.changed(term, role, leader)
	}
}

func (c *Core) route(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgStorageAppend:
		for _, r := range m.Responses {
			c.writer.sendAfter(r)
		}
	case raftpb.MsgStorageApply:
		// To Raft, "applied" only means that changes of membership have taken effect. Saying so at
		// once keeps elections from waiting for a slow application.
		c.settle(m.Entries[len(m.Entries)-1].GetIndex())
		_ = c.raft.Step(m.Responses[0])
	case raftpb.MsgVote:
		// Raft would ask for votes before its own term is on disk, and could win on the others' votes
		// alone, crash, and win the same term again.
		c.writer.sendAfter(m)
	case raftpb.MsgSnap:
		c.offerSnapshot(m.GetTo())
	case raftpb.MsgApp:
		c.sendAppend(fromRaft(m))
	case raftpb.MsgReadIndex:
		read := fromRaft(m)
		read.LogTerm = c.state.Term
		c.send(read)
	case raftpb.MsgHeartbeat:
		c.sendHeartbeat(fromRaft(m))
	default:
		c.send(fromRaft(m))
	}
}

// changed reacts to a new term, vote, role or leader, given the old ones.
func (c *Core) changed(term uint64, role raft.StateType, leader uint64) {
	if leader != c.leader && c.leader != 0 {
		c.strangers = strangers{}
		c.logger.Info("there is a new leader", "leader", c.leader, "term", c.state.Term)
	}
	if leader != c.leader || term != c.state.Term {
		c.reads.askedAt = never
	}
	c.incarnations.endVouch(c)
	c.election.retime(c, term, leader)
	switch {
	case c.leading() && role != raft.StateLeader:
		c.beginLeading()
	case !c.leading() && role == raft.StateLeader:
		c.endLeading(term)
	}
}

// fromLeader takes an append or a heartbeat.
func (c *Core) fromLeader(m *Message) {
	switch {
	case m.Term < c.state.Term: // Raft tells the sender
		c.step(m.toRaft())
		return
	case m.Kind == KindHeartbeat:
		// The leader sends a commit index up to which it believes that our log matches its own. After
		// a wipe or a rollback that is false, and Raft would panic or commit the wrong entries.
		if !c.log.holds(position{m.Commit, m.LogTerm}) {
			m.Commit = 0
		}
		c.step(m.toRaft())
		c.matched, c.snapshot.others = m.Matched, span{m.Snapshot, m.Hint}
		c.trust.checkNonce(c, m)
		c.catchUp.takeHeartbeat(m)
	case m.From == c.election.gone && m.Term == c.state.Term:
		return // left over on the bulk connection, and would only delay the election
	case c.contradicts(m):
		c.fail(fmt.Errorf("server %d leads with a history that lacks entries committed here, as can happen after a vouch: "+
			"keep a copy of this server's data folder, then empty it and start the server again", m.From))
		return
	case m.Reject && m.Index > c.state.Commit && !c.log.holds(m.position()):
		if c.earlier.givesWay(c, m.From, m.position()) {
			c.snapshot.startFetch(c, m.From, m.Index)
		}
	default:
		c.step(m.toRaft())
	}
	if m.From == c.leader {
		c.election.heardLeader(c, m)
	}
}

// contradicts reports whether an append disagrees with an entry that is committed here.
func (c *Core) contradicts(m *Message) bool {
	p := m.position()
	if p.index < c.state.Commit && len(m.Entries) > 0 {
		e := m.Entries[min(c.state.Commit-p.index, uint64(len(m.Entries)))-1]
		p = position{e.GetIndex(), e.GetTerm()}
	}
	if p.index < c.log.base.index { // the entry is in the snapshot, but terms never go down along a log
		return p.term > c.log.base.term
	}
	return p.index > 0 && p.index <= c.state.Commit && !c.log.holds(p)
}

// peer is what a server remembers of another.
type peer struct {
	member *pb.Member // by its own word or a third server's, for when the log does not name it
	// heardAt, incarnation, unsure and unfit are as of its last message.
	heardAt       time.Duration
	incarnation   uint64
	unsure, unfit bool
	stranded      uint64 // as in its repair
	// doors is as in its last KindHeartbeatReply, and gaveWayAt as in health.Follower.
	doors     uint64
	gaveWayAt time.Duration
	// leaderlessAt is when it last showed that it had no leader.
	leaderlessAt clock.Instant
	trial        trial
	// arriving is how far the latest large append from it has come, and taken how far the latest to it has.
	arriving, taken uint64
	// campaignedWith is where its log ended when it last asked for a vote.
	campaignedWith position
	speed          peerSpeed
	follower
}

func (c *Core) peer(id uint64) *peer {
	p := c.peers[id]
	if p == nil {
		p = &peer{heardAt: never, follower: follower{countedAt: c.time.age, probedAt: never}}
		c.peers[id] = p
	}
	return p
}
