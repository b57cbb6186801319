package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Raft takes entries with the same index and term to be equal, and the log with the later term to be the better one. After
// a vouch neither is true, since a server that was away may hold a history that the vouch gave up. So each message names
// its sender's epochs, and servers of different epochs do not talk (strangers.go). See models/epoch.pml.
//
//  1. A vouch marks its server, and any other that trusts its disk on that one's word.
//  2. A leader that a marked vote has elected begins an epoch before it sends anything. The fork is the end of its log.
//  3. A server that hears of a later epoch enters it, unless it has something that the epoch lacks.
//  4. A marked server that hears a leader who did without its vouch loses the mark, and is unsure again (mark.go).
//  5. A server with no leader leaves an epoch that it does not know to be committed, if one that has gone on without it refuses it.
//     It drops the epoch's entries, and is marked as by a new vouch.

// history is a server's epochs. It is saved with each write of the log.
type history struct {
	// History is replaced and never changed. It is nil while there is no epoch and no vouch, as in a cluster of version 4.
	*pb.History
	// durable is that without the mark.
	durable *pb.History
	// unmarked is valid while there is a mark. markedAt is when that began, or when a vouch was last given.
	unmarked unmarked
	markedAt clock.Instant
	// votes are the marks on this server's votes in the term votesIn.
	votes   *pb.Recovery
	votesIn uint64
	// due says that this server has just been elected, and has yet to propose the first entries of its epoch.
	due bool
	// left is the epoch that this server last left.
	left   uint64
	leftAt time.Duration
	// halt says why the epoch haltedIn cannot go on.
	halt     string
	haltedIn uint64
	haltedAt time.Duration
}

func chainOf(h *pb.History) epoch.Chain { return h.GetEpochs() }

func (h *history) chain() epoch.Chain { return h.GetEpochs() }

func (h *history) set(chain epoch.Chain, begunWith, vouched *pb.Recovery) {
	if h.durable = nil; len(chain) > 0 {
		h.durable = &pb.History{Epochs: chain, BegunWith: begunWith}
	}
	if h.History = h.durable; vouched != nil {
		h.History = &pb.History{Epochs: chain, BegunWith: begunWith, Vouched: vouched}
	}
}

// noteVote takes a vote for this server in its present term.
func (h *history) noteVote(m *Message) {
	if h.votesIn != m.Term {
		h.votes, h.votesIn = nil, m.Term
	}
	h.votes = epoch.Merge(h.votes, m.History.GetVouched())
}

// elected is rule 2. The log does not yet have the entry with which Raft begins the term. A leader also begins an epoch if
// it has entered one whose first entry it lacks, since nothing can have been committed in that.
func (h *history) elected(c *Core) {
	recovery := h.GetVouched()
	if h.votesIn == c.state.Term {
		recovery = epoch.Merge(recovery, h.votes)
	}
	if last := h.chain().Last(); epoch.IsRecovery(last) && !c.log.includes(position{last.Index, last.Term}) {
		recovery = epoch.Merge(epoch.Merge(recovery, h.GetBegunWith()), &pb.Recovery{Vouches: last.Vouches})
	}
	if recovery == nil {
		return
	}
	fork := c.log.last().index
	next := &pb.Epoch{Id: c.rand.Uint64() | 1, Fork: fork, Committed: c.state.Commit, Index: fork + 1 + EpochEntries, Term: c.state.Term, Vouches: recovery.Vouches}
	h.set(h.chain().With(next), recovery, nil)
	h.due = true
	c.logger.Warn("beginning a new epoch after a vouch", "epoch", epoch.Name(next.Id), "fork", fork)
}

// EpochEntries is how many entries Proposer.BeginEpoch returns.
const EpochEntries = 2

// begin proposes the entries that elected has planned.
func (h *history) begin(c *Core) {
	if !h.due {
		return
	}
	h.due = false
	entries := make([]*raftpb.Entry, EpochEntries)
	for i, data := range c.proposer.BeginEpoch(h.History) {
		entries[i] = &raftpb.Entry{Data: data}
	}
	c.proposeEntries(entries...)
}

// admits reports whether a message is of this server's epoch, which it may first enter by rule 3.
func (h *history) admits(c *Core, m *Message) bool {
	fromLeader := m.Kind == KindAppend || m.Kind == KindHeartbeat
	if theirs := chainOf(m.History); theirs.ID() != h.chain().ID() {
		later, descends := theirs.Since(h.chain().ID())
		justLeft := h.left != 0 && later.Has(h.left) && c.time.since(h.leftAt) < stayOutFor && !fromLeader && m.History.GetBegunWith() != nil
		if !descends || justLeft || slices.ContainsFunc(later, func(e *pb.Epoch) bool { return !c.fits(e) }) {
			c.strangers.turnAway(c, m, descends)
			return false
		}
		h.enter(c, m.History, later)
	}
	if m.Kind == KindReport && m.Echo == c.nonce { // an answer, and so no late message
		c.strangers.forget(m.From)
	}
	if fromLeader && h.halted() != "" {
		if c.strangers.forget(m.From); !m.Lost && c.time.since(h.haltedAt) >= tellHaltFor { // it has not halted too, so it has the right disk
			c.strangers = strangers{ahead: m.From}
		}
		return false
	}
	if fromLeader && m.Term >= c.state.Term && h.GetVouched() != nil { // rule 4
		h.lapse(c, "the others have a leader without it")
	}
	return true
}

// fits reports whether Raft can bring this log into a later epoch. Nothing that is committed here may have been given up,
// and no entry may be in a term that the epoch uses too.
func (c *Core) fits(e *pb.Epoch) bool {
	last := c.log.last()
	if c.state.Commit <= e.Fork && last.term < e.Term {
		return true
	}
	// A cluster's first epoch is learned only once it is committed, and begins in the middle of a term.
	return !epoch.IsRecovery(e) && (c.log.holds(position{e.Index, e.Term}) || last.index < e.Index && last.term == e.Term)
}

func (h *history) enter(c *Core, theirs *pb.History, later epoch.Chain) {
	vouched := h.GetVouched()
	if vouched != nil && !slices.ContainsFunc(vouched.Vouches, func(v uint64) bool {
		return !slices.ContainsFunc(later, func(e *pb.Epoch) bool { return slices.Contains(e.Vouches, v) })
	}) {
		vouched = nil
	}
	h.set(theirs.Epochs, theirs.BegunWith, vouched)
	c.strangers = strangers{}
	if !slices.ContainsFunc(later, epoch.IsRecovery) {
		return
	}
	c.logger.Info("entering a new epoch", "epoch", epoch.Name(later.ID()), "fork", later.Last().Fork)
	c.forgetPeers()
	c.trust.forgetAcceptedLoss(c)
	if c.leader != 0 && c.state.Term >= later.Last().Term {
		c.adoptTerm(c.state.Term + 1)
	}
	c.adoptTerm(later.Last().Term)
}

const (
	// leaveAfter gives an epoch that has a majority the time to elect a leader.
	leaveAfter = time.Second
	// stayOutFor is how long a server stays out of an epoch that it has left, so that two which must leave do not keep bringing each other back.
	stayOutFor = 2 * leaveAfter
)

// mayLeave returns how many epochs this server shares with its rival, and whether rule 5 lets it leave the others. A leader takes
// no client's entry before the epoch's are committed, and each entry tells of the commits before it. So those have none.
func (h *history) mayLeave(c *Core) (shared int, ok bool) {
	own, rival := h.chain(), c.strangers.rival
	if rival == nil || h.GetBegunWith() == nil {
		return 0, false
	}
	shared = slices.IndexFunc(own, func(e *pb.Epoch) bool { return !rival.Has(e.Id) })
	return shared, shared >= 0 && epoch.IsRecovery(own[shared]) && max(c.state.Commit, own.Last().Committed) <= own[shared].Fork
}

// leave is rule 5.
func (h *history) leave(c *Core) {
	shared, ok := h.mayLeave(c)
	if !ok || c.time.since(c.strangers.rivalSince) < leaveAfter {
		return
	}
	own := h.chain()
	keep := c.log.last().index
	for keep > c.state.Commit && c.log.term(keep) >= own[shared].Term {
		keep--
	}
	if c.snapshot.busy || !c.repair.shorten(c, keep) {
		return
	}
	c.logger.Warn("leaving an epoch that another server has gone on without", "epoch", epoch.Name(own.ID()))
	h.markDropped(c, epoch.Merge(h.BegunWith, &pb.Recovery{Vouches: []uint64{c.rand.Uint64()}}))
	h.set(own[:shared:shared], h.beginningOf(c, own[:shared]), h.Vouched)
	h.left, h.leftAt = own[shared].Id, c.time.age
	c.forgetPeers()
	c.adoptTerm(c.state.Term + 1) // which ends any campaign
}

// beginningOf returns what the last of some earlier epochs was begun with, unless that is known to be committed. An epoch that
// follows an uncommitted one has taken over what was asked of that.
func (h *history) beginningOf(c *Core, earlier epoch.Chain) *pb.Recovery {
	if c.state.Commit >= earlier.Last().GetIndex() || !epoch.IsRecovery(earlier.Last()) {
		return nil
	}
	return h.GetBegunWith()
}

// forgetPeers follows a change of epoch. What this server has heard or promised in one history must count for nothing in another.
func (c *Core) forgetPeers() {
	c.strangers = strangers{}
	c.writer.dropReplies(c.id)
	c.incarnations.Known = nil
	c.recovery.restart()
	clear(c.repair.lacking)
	clear(c.repair.marks)
}

// applied takes the state's epochs. Only in this way does a server learn of a cluster's first.
func (h *history) applied(c *Core, chain epoch.Chain, halt string) {
	if later, _ := chain.Since(h.chain().ID()); len(later) > 0 {
		h.set(chain, nil, h.GetVouched())
	} else if h.GetBegunWith() != nil && chain.ID() == h.chain().ID() {
		h.set(h.chain(), nil, h.GetVouched())
	}
	if h.halt == "" {
		h.haltedAt = c.time.age
	}
	h.halt, h.haltedIn = halt, chain.ID()
	h.tick(c)
}

// halted says why this server may not trust its disk without a vouch, or returns nothing.
func (h *history) halted() string {
	if h.haltedIn != h.chain().ID() || h.GetVouched() != nil {
		return ""
	}
	return h.halt
}

// tellHaltFor is how long a halted leader stays, so that every follower learns that the halt is committed.
const tellHaltFor = 10 * beatEvery

func (h *history) tick(c *Core) {
	h.leave(c)
	if h.halted() != "" && !c.trust.doubting() && (!c.leading() || c.time.since(h.haltedAt) >= tellHaltFor) {
		c.distrust("the cluster has halted")
		c.writer.next.forgets = true // or the witness would find fault with the right disk
	}
}

// servesFrom is the entry before which the state is not yet that of the present epoch.
func (h *history) servesFrom() uint64 {
	if last := h.chain().Last(); epoch.IsRecovery(last) {
		return last.Index
	}
	return 0
}
