package consensus

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/driftproof/driftproof/internal/sets"
)

// View returns what the server believes now.
func (c *Core) View() View {
	return View{
		Term: c.state.Term, Leader: c.leader, Leading: c.leading(), Sure: c.sure(),
		ServesFrom: c.history.servesFrom(), Left: c.strangers.ahead != 0, Unwitnessed: c.unwitnessed.restsOnMarks(c), DoubtedIn: c.unwitnessed.doubtedIn,
		Unreadable: c.repair.unreadable(c),
		Behind:     c.behind() || c.stalled(),
		Slow:       c.speed.rating.Slow, Lagging: c.time.age < c.lag.until || c.speed.rating.Slow,
		Members: c.knownMembers(), MembersIndex: c.members.GetIndex(), Latest: c.latestMembers(),
		SlowItself: c.speed.rating.Slow && c.speed.lateItself,
	}
}

// stalled reports whether the cluster commits what this server's disk does not take.
func (c *Core) stalled() bool { return c.writer.stuck(c) && c.state.Commit > c.writer.synced }

func (c *Core) publishView() {
	c.lag.measure(c.appliedAndSynced(), c.state.Commit, c.time.age)
	c.catchUp.measure(c.applier.applied)
	v, old := c.View(), c.view
	if v.Term != old.Term || v.Leader != old.Leader || v.Leading != old.Leading || v.Sure != old.Sure || v.ServesFrom != old.ServesFrom || v.Left != old.Left ||
		v.Lagging != old.Lagging || v.Slow != old.Slow || v.SlowItself != old.SlowItself || v.Behind != old.Behind || v.Unwitnessed != old.Unwitnessed || v.DoubtedIn != old.DoubtedIn ||
		v.Unreadable != old.Unreadable ||
		!slices.Equal(v.Members, old.Members) || !slices.Equal(v.Latest, old.Latest) {
		c.view = v
		c.proposer.Changed(v)
	}
}

// Status describes the server.
func (c *Core) Status() Status {
	s := Status{View: c.View(), Role: "follower", Last: c.log.last().index, Commit: c.state.Commit, Applied: c.applier.applied,
		SavedCommit: c.writer.saved.Commit, Problem: c.problem()}
	if c.writer.stuck(c) {
		s.StuckFor, s.StuckOnRecord = c.time.since(c.writer.startedAt), c.record.holdsUp()
	}
	switch self := find(c.members.GetMembers(), c.id); {
	case c.leading():
		s.Role, s.Match = "leader", map[uint64]uint64{}
		for _, m := range s.Members {
			s.Match[m.Id] = c.match(m.Id)
		}
	case !s.Sure:
		s.Role = "unsure"
	case self == nil || self.Learner:
		s.Role = "learner"
	case c.role != raft.StateFollower:
		s.Role = "candidate"
	}
	return s
}

// problem says what is wrong or what the server waits for, the gravest first.
func (c *Core) problem() string {
	switch s := &c.snapshot; {
	case c.out.Err != nil:
		return "it has stopped: " + c.out.Err.Error()
	case c.founders.problem(c) != "":
		return c.founders.problem(c)
	case c.earlier.problem(c) != "":
		return c.earlier.problem(c)
	case c.strangers.ahead != 0:
		return c.strangers.problem(c)
	case c.record.holdsUp():
		return c.record.problem()
	case c.writer.full != nil:
		return "its disk is full: it writes again as soon as there is space"
	case c.writer.stuck(c):
		return fmt.Sprintf("its disk has not finished a write for %v", c.time.since(c.writer.startedAt).Round(TickEvery))
	case len(c.repair.damage) > 0:
		return c.repair.problem(c)
	case s.busy && s.failure == nil:
		return fmt.Sprintf("it is copying a snapshot and history from server %d", s.fetch.From.Id)
	case c.snapshot.lacking(c):
		return fmt.Sprintf("it needs a snapshot from server %d, and tries again: %v", s.fetch.From.Id, s.failure)
	case !c.sure():
		return "it is unsure of its disk (" + c.trust.doubt + "), " + c.trust.problem(c)
	case c.members == nil:
		return "it has no data, and waits for a leader to send some"
	case find(c.members.Members, c.id) == nil:
		return "it is not a member: add it to the cluster, or stop it"
	case c.leader == 0:
		return c.electionProblem()
	case c.time.frozen:
		return "its clock stands still"
	case c.handover.progress.stalled(c):
		return sets.CommitsNothing
	case c.leading() && c.behindItsTerm():
		return fmt.Sprintf("it has yet to apply %d MiB of the log", c.applier.backlog(c)>>20)
	case c.behind():
		return "it has not caught up with what is committed"
	}
	return c.record.problem()
}

func (r *repair) unreadable(c *Core) string {
	if !r.blocksApply(c) {
		return ""
	}
	return r.problem(c)
}

func (r *repair) problem(c *Core) string {
	d := r.damage[0]
	if _, lostWrites := r.unmatched(c); len(lostWrites) > 0 {
		var ids []uint64
		for _, m := range lostWrites {
			ids = append(ids, m.Id)
		}
		return fmt.Sprintf("entries %d to %d in %s are damaged, and no other voter has entry %[1]d. It may have been committed, since writes were lost on %[4]s: "+
			"bring back the right disk there, or vouch for %[4]s and accept the loss of entries %[1]d to %[5]d", d.First, d.Last, d.File, servers(ids), c.log.last().index)
	}
	what := fmt.Sprintf("entries %d to %d in %s are damaged: it waits for a server that has them", d.First, d.Last, d.File)
	if c.repair.mayGiveUp(c) {
		return what + fmt.Sprintf(". If there is none, vouch for this server and accept the loss of entries %d to %d", d.First, c.log.last().index)
	} else if d.Snapshot {
		what = fmt.Sprintf("%s is damaged: it waits for a server with a snapshot that reaches entry %d", d.File, c.log.base.index)
	}
	if len(c.knownMembers()) == 1 {
		return what + ", but it is the only member: restore a backup"
	}
	return what + ". If the others are well, emptying its folder also repairs it"
}

func (t *trust) problem(c *Core) string {
	switch s := &c.recovery; {
	case t.pending:
		return "and is recording that it can trust it again"
	case c.leader != 0:
		return fmt.Sprintf("and waits to catch up with an entry that server %d commits without it", c.leader)
	case s.vouch.problem(c) != "":
		return s.vouch.problem(c)
	case c.history.halted() != "" && !s.vouch.given:
		return "since " + c.history.halted()
	case s.source != 0:
		return fmt.Sprintf("and with no leader is copying the freshest log from server %d", s.source)
	case s.obstacle != "" && c.time.since(s.obstacleAt) < time.Second:
		return "and " + s.obstacle
	case s.reports != nil && len(c.recovery.unheard(c)) > 0:
		return fmt.Sprintf("and with no leader must hear from every server that may be a voter: it waits for %s. "+
			"If a server is gone for good, an operator can vouch for this disk. If it is no member, take it out of each config's `member` list", servers(c.recovery.unheard(c)))
	}
	return "and is looking for a leader"
}

func (c *Core) electionProblem() string {
	voters := votersOf(c.members.Members)
	problem := fmt.Sprintf("there is no leader: an election needs %d of the %d voters to be up and sure", len(voters)/2+1, len(voters))
	for _, m := range voters {
		if m.Id != c.id && (!c.present(m.Id) || c.peer(m.Id).unsure) {
			problem += fmt.Sprintf("; server %d is %s", m.Id, c.absence(m.Id))
		}
	}
	return problem
}

func (c *Core) absence(id uint64) string {
	if c.present(id) {
		return "unsure of its disk"
	}
	return "not answering"
}

func servers(ids []uint64) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = fmt.Sprint("server ", id)
	}
	return strings.Join(names, " and ")
}
