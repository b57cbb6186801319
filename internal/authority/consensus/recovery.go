package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

const (
	recoveryEvery = 50 * time.Millisecond
	copyLimit     = time.Second // for one piece of the freshest log to arrive
)

// recovery lets an unsure server trust its disk while nobody leads, as after a power cut. It is like the
// recovery protocol of Viewstamped Replication, but needs no leader.
//
// It asks every voter, and all who may have become one (expected_servers.go), for their term and last entry. A majority is not enough: the only one that
// still holds a committed entry may be among the rest. A leader gives no report. The server
// adopts the highest term, copies the freshest log, and asks again, until its own log is the
// freshest. Raft's ordinary rule then keeps it from voting for a log that lacks anything committed.
//
// The deciding round must begin after every voter has answered an earlier one. Until then some
// leader could still commit an entry on the strength of this server's lost acknowledgement and of
// followers that had answered just before the entry reached them.
//
// It must also begin after a majority has synced this server's incarnation. A voter that answers it and
// then reboots learns the incarnation again from them, in its own recovery, even if its disk was full.
type recovery struct {
	round   uint64
	askedAt time.Duration
	sentAt  time.Duration      // when the others were last asked for reports
	reports map[uint64]Message // of this round
	earlier map[uint64]bool    // who answered an earlier round
	// named has all whom each report of this round names, voters or not.
	named map[uint64][]*pb.Member
	// noted is the membership up to which removals are in the roster.
	noted *pb.Membership
	// announced is this server's entry in the roster as the round began, which all who answer thus know.
	// synced is the last such entry that a majority has reported to be on their disks.
	announced, synced Incarnation
	// source is the server being copied from, or zero. The copy has come as far as copied.
	source, copied uint64
	// obstacle says why the round that ended at obstacleAt did not suffice.
	obstacle   string
	obstacleAt time.Duration
	vouch      vouch
}

func newRecovery() recovery {
	return recovery{askedAt: never, earlier: map[uint64]bool{}, vouch: vouch{ends: map[uint64]position{}, damaged: map[uint64]unreadable{}}}
}

// restart forgets what servers of an earlier epoch have reported.
func (s *recovery) restart() {
	s.reports, s.source, s.earlier = nil, 0, map[uint64]bool{}
	s.vouch.freshest = reportedLog{}
	clear(s.vouch.ends)
	clear(s.vouch.damaged)
}

func (s *recovery) runs(c *Core) bool { return c.trust.doubting() && c.leader == 0 }

func (s *recovery) tick(c *Core) {
	s.noteRemovals(c)
	c.trust.regain(c)
	s.vouch.tick(c)
	switch {
	case !s.runs(c):
		s.reports, s.source, s.obstacle = nil, 0, ""
	case s.source != 0:
		if c.time.since(s.askedAt) >= copyLimit && !c.snapshot.busy {
			s.beginRound(c)
		} else if c.time.since(s.sentAt) >= copyLimit { // or else a vouch for another server would lapse during a long copy
			s.send(c)
		}
	case c.time.since(s.askedAt) < recoveryEvery:
	case s.reports == nil, len(s.unheard(c)) == 0: // the last voter that it waited for may have been removed since
		s.beginRound(c)
	default:
		s.ask(c)
	}
}

func (s *recovery) beginRound(c *Core) {
	s.round++
	s.named = map[uint64][]*pb.Member{}
	s.reports, s.source, s.announced = map[uint64]Message{}, 0, c.incarnations.of(c.id)
	s.ask(c)
	s.decide(c)
}

// ask asks all whom this server's log names, and all whom it must hear. Those who have answered are asked
// again, which tells them what they are waiting for.
func (s *recovery) ask(c *Core) {
	s.askedAt = c.time.age
	s.send(c)
}

func (s *recovery) send(c *Core) {
	s.sentAt = c.time.age
	for _, m := range union(c.knownMembers(), s.expected(c, s.freshest(c))) {
		if m.Id != c.id {
			c.send(Message{Kind: KindRecovery, To: m.Id, Echo: c.nonce, Round: s.round, Reject: c.history.halted() != ""})
		}
	}
}

// report describes this server. It lists all who vote now, or will if its log is committed.
func (c *Core) report() Message {
	voters := votersOf(c.members.GetMembers())
	for _, change := range c.log.membershipsAfter(c.settled) {
		voters = union(voters, votersOf(change.Members))
	}
	last := c.log.last()
	return Message{Kind: KindReport, From: c.id, Term: c.state.Term, Index: last.index, LogTerm: last.term, Lost: c.lost(), Members: voters}
}

func (c *Core) answerRecovery(m *Message) {
	if c.history.halted() != "" && !m.Reject { // the asker may have its right disk again, which this log must not replace
		c.send(Message{Kind: KindReport, To: m.From, Echo: m.Echo, Round: m.Round, Term: c.state.Term})
	} else if !c.leading() || find(c.members.Members, m.From) == nil {
		r := c.report()
		r.To, r.Echo, r.Round, r.Reject = m.From, m.Echo, m.Round, c.leading()
		r.Commit, r.Beat = c.state.FloorIndex, c.trust.floorTerm
		r.Snapshot, r.Hint = c.lastAcked().index, c.lastAcked().term
		c.nameCandidates(&r)
		if in := c.incarnations.of(m.From); slices.Contains(c.writer.savedRoster.Known, in) {
			r.Matched = in.Name
		}
		c.send(r)
	}
}

func (s *recovery) takeReport(c *Core, m *Message) {
	if m.Echo == c.nonce && !m.Reject {
		s.vouch.noteReport(m)
	}
	switch {
	case !s.runs(c) || s.reports == nil || s.source != 0 || m.Echo != c.nonce || m.Round != s.round:
	case m.Reject:
		s.obstacle, s.obstacleAt = fmt.Sprintf("server %d leads, and says that it is not a member: add it to the cluster, or stop it", m.From), c.time.age
	default:
		// No report's term may be forgotten: its sender could lose it before the next round.
		c.adoptTerm(m.Term)
		r := *m
		r.Members = votersOf(m.Members)
		s.reports[m.From], s.named[m.From] = r, m.Members
		c.noteAddresses(m.Members)
		s.decide(c)
	}
}

// freshest returns the report of the freshest log so far. This server's own wins a tie.
func (s *recovery) freshest(c *Core) Message {
	best := c.report()
	for _, id := range slices.Sorted(maps.Keys(s.reports)) {
		r := s.reports[id]
		if r.position().fresherThan(best.position()) {
			r.Members, best.Members = orElse(r.Members, best.Members), nil
			best = r
		}
		best.Members = orElse(best.Members, r.Members) // a damaged snapshot may hide them
	}
	return best
}

// otherSource returns whom to copy from while a snapshot cannot be had, or zero. The freshest log may begin
// at a damaged one, and a log that is only fresher than this server's can bring it that far.
func (s *recovery) otherSource(c *Core) (id uint64) {
	if !c.snapshot.lacking(c) {
		return 0
	}
	best := c.log.last()
	for _, from := range slices.Sorted(maps.Keys(s.reports)) {
		if r := s.reports[from]; !r.Unfit && r.position().fresherThan(best) {
			id, best = from, r.position()
		}
	}
	return id
}

// unheard returns the servers whom the recovery still waits for.
func (s *recovery) unheard(c *Core) (ids []uint64) {
	for _, m := range s.expected(c, s.freshest(c)) {
		if _, answered := s.reports[m.Id]; !answered && m.Id != c.id {
			ids = append(ids, m.Id)
		}
	}
	return ids
}

// decide acts on a round once it is complete.
func (s *recovery) decide(c *Core) {
	if len(s.unheard(c)) > 0 {
		return
	}
	best, other := s.freshest(c), s.otherSource(c)
	deciding := true
	for _, m := range s.expected(c, best) {
		if m.Id != c.id {
			deciding = deciding && s.earlier[m.Id]
			s.earlier[m.Id] = true
		}
	}
	missing := s.missing(c, best.Members)
	syncedBefore := s.synced == s.announced
	if majority(best.Members, func(id uint64) bool { return id == c.id || s.reports[id].Matched == c.incarnations.Self }) {
		s.synced = s.announced
	}
	reports := s.reports
	s.reports, s.obstacle, s.obstacleAt = nil, "", c.time.age
	const remedy = ": bring back the right disk and its record, restore a backup, or vouch for the disks that went back and accept the loss"
	switch {
	case len(best.Members) == 0:
		s.obstacle = "no server has any data, and an empty folder never founds a cluster: found one, or restore a backup"
	case find(best.Members, c.id) == nil:
		s.obstacle = "it is not a voter, so only a leader can admit it"
	case !c.incarnations.entered(c):
		c.incarnations.enterSelf(c)
		s.beginRound(c)
	case !deciding || s.announced != c.incarnations.of(c.id):
		s.beginRound(c)
	case best.From != c.id && s.vouch.given: // it chooses the source, since it can do without a damaged log
	case c.repair.abstains && s.vouch.given: // it has yet to drop the damaged entries
	case best.From != c.id:
		s.beginCopy(c, cmp.Or(other, best.From))
	case c.history.halted() != "" || c.strangers.ahead != 0: // the status says so
	case missing != "":
		s.obstacle = missing + remedy
	case s.synced != s.announced:
		s.obstacle = "waits for a majority of the voters to write to their disks that it has started"
	case !syncedBefore:
		s.beginRound(c)
	default:
		for _, r := range reports { // a merge does not depend on the order
			c.history.mark(c, r.History.GetVouched())
		}
		c.trust.begin(c, "nobody leads, every voter has answered, and none has a fresher log")
	}
}

func (s *recovery) beginCopy(c *Core, source uint64) {
	s.reports, s.source, s.copied = nil, source, c.state.Commit
	s.copyNext(c)
}

func (s *recovery) copyNext(c *Core) {
	s.askedAt = c.time.age
	c.send(Message{Kind: KindWant, To: s.source, Index: s.copied, Hint: ^uint64(0), Echo: c.nonce, Round: s.round})
}

// takeCopy takes a piece of the freshest log. No leader has sent these entries, but every prefix of
// a valid log is valid, and what they replace is not committed, or the fresher log would hold it.
func (s *recovery) takeCopy(c *Core, m *Message) {
	if !s.runs(c) || m.From != s.source || m.Round != s.round || m.Index != s.copied {
		return
	}
	c.adoptTerm(m.Term) // or an older leader could be told of a commit that it does not have
	switch {
	case m.Reject && m.Matched > s.copied && c.log.holds(position{m.Matched, m.LogTerm}):
		s.copied = m.Matched // the logs are the same up to there, so this needs no snapshot, and the source's may be damaged
		s.copyNext(c)
	case m.Reject && (!c.earlier.givesWay(c, m.From, position{m.Matched, m.LogTerm}) || c.earlier.guards(c)): // it asks again after copyLimit
	case m.Reject:
		c.snapshot.startFetch(c, m.From, m.Index+1)
		s.askedAt = never
	case len(m.Entries) == 0 || !c.log.holds(m.position()) || c.log.weightAfter(c.writer.synced) > maxBacklog:
		s.vouch.noteDamage(m)
		s.source = 0 // the next round shows what is left
	default:
		m.Kind = KindAppend
		c.stepFromPeer(m.toRaft())
		s.copied += uint64(len(m.Entries))
		s.copyNext(c)
	}
}

func orElse(members, otherwise []*pb.Member) []*pb.Member {
	if len(members) == 0 {
		return otherwise
	}
	return members
}
