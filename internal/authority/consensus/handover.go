package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// No proposal is taken during a handover, so it is given up after handoverLimit.
	handoverLimit = 300 * time.Millisecond
	// A slow leader must first get its queue of entries to the successor, and clients wait for that queue anyway.
	slowHandoverLimit = time.Second
	// A handover that an operator asks for is tried this often.
	handoverTries = 15
	// An unfit leader waits between handovers, twice as long each time, in case every server has the same fault.
	firstBackoff = 500 * time.Millisecond
	maxBackoff   = 30 * time.Second
	// With more than this to apply, a server would keep clients waiting if it led.
	unfitBacklog = 64 << 20
	// A new leader answers nobody until it has applied what earlier ones committed. With more than this
	// to go, a handover is quicker.
	inheritedBacklog = 8 << 20
)

// handover passes leadership on. Raft alone lets a leader that cannot sync lead for ever.
type handover struct {
	to        uint64        // zero unless one is under way
	rest      time.Duration // the successor's, if it is one for slowness
	startedAt time.Duration
	nextAt    time.Duration
	backoff   time.Duration
	retiring  bool
	progress  progress
}

// mustHandOver reports whether this server cannot go on leading.
func (c *Core) mustHandOver() bool {
	return c.writer.stuck(c) || c.time.frozen || len(c.repair.damage) > 0 || c.behindItsTerm()
}

func (c *Core) behindItsTerm() bool {
	return c.applier.backlog(c) > inheritedBacklog && c.log.term(c.applier.applied) < c.state.Term
}

// backlog returns the weight of the entries that could be applied.
func (a *applier) backlog(c *Core) uint64 {
	return c.log.end(max(c.settled, a.applied)) - c.log.end(a.applied)
}

// unfit reports whether the server would fail as a leader. One that is only slow or far would not.
func (c *Core) unfit() bool {
	return c.mustHandOver() || c.handover.retiring || c.handover.progress.gaveUpWithin(c, discreditFor) ||
		c.time.since(c.writer.stuckAt) < time.Second || c.applier.backlog(c) > unfitBacklog
}

func (h *handover) tick(c *Core) {
	limit := handoverLimit
	if h.rest != 0 {
		limit = slowHandoverLimit
	}
	if h.to != 0 && c.time.since(h.startedAt) >= limit {
		h.abort(c)
	}
	if h.to != 0 || c.time.age < h.nextAt {
		return
	}
	var to uint64
	var rest time.Duration
	switch {
	case c.mustHandOver():
		to = c.successor()
	case c.tenure.over(c):
		to, rest = c.quickerSuccessor(), c.tenure.nextRest(c)
	}
	// A disk is only the trouble if another has synced what this one has not.
	if to == 0 || c.writer.stuck(c) && c.match(to) <= c.writer.synced {
		return
	}
	h.startAndBackOff(c, to, rest, cmp.Or(c.problem(), "it is much slower than its peers"))
}

func (h *handover) startAndBackOff(c *Core, to uint64, rest time.Duration, because string) {
	if c.time.since(h.nextAt) > maxBackoff {
		h.backoff = 0
	}
	h.backoff = min(max(2*h.backoff, firstBackoff), maxBackoff)
	h.nextAt = c.time.age + h.backoff
	c.logger.Warn("handing leadership over", "to", to, "because", because)
	h.start(c, to, rest)
}

// GiveWay starts a handover to one of the servers that the application finds better placed to lead, if any is
// eligible. It backs off as an unfit leader does, so call it for as long as the reason holds.
func (c *Core) GiveWay(better []uint64, because string) {
	if h := &c.handover; c.leading() && h.to == 0 && c.time.age >= h.nextAt {
		voters := slices.DeleteFunc(c.otherVoters(), func(id uint64) bool { return !slices.Contains(better, id) || c.whyUnreliable(id) != "" })
		if to := c.successorAmong(voters); to != 0 {
			h.startAndBackOff(c, to, 0, because)
		}
	}
}

// GiveWay is Core.GiveWay. It does not wait for the handover.
func (n *Node) GiveWay(better []uint64, because string) {
	n.run(func(clock.Instant) { n.core.GiveWay(better, because) })
}

// successor returns the eligible voter with the longest log, or zero. A slow one is the last resort.
func (c *Core) successor() uint64 { return c.successorAmong(c.otherVoters()) }

func (c *Core) successorAmong(voters []uint64) (best uint64) {
	var longest uint64
	bestIsSlow := true
	for _, id := range voters {
		match, slow := c.match(id), c.peer(id).speed.ours.Slow
		if c.eligible(id) && match > 0 && (bestIsSlow && !slow || slow == bestIsSlow && match > longest) {
			best, longest, bestIsSlow = id, match, slow
		}
	}
	return best
}

// eligible reports whether another member is present, sure and not unfit, and so could lead or be promoted.
func (c *Core) eligible(id uint64) bool {
	return id != c.id && c.present(id) && !c.peer(id).unsure && !c.peer(id).unfit
}

func (h *handover) start(c *Core, to uint64, rest time.Duration) {
	h.to, h.rest, h.startedAt = to, rest, c.time.age
	c.raft.TransferLeader(to)
	c.drain()
}

func (h *handover) abort(c *Core) {
	h.to, c.woken = 0, true
	c.raft.TransferLeader(c.id)
	c.drain()
}

// Transfer starts to hand leadership to a member. TransferEnded says how it went.
func (c *Core) Transfer(id uint64) error {
	switch m := find(c.members.GetMembers(), id); {
	case id == c.leader && id != 0:
	case !c.leading():
		return c.notLeader()
	case m == nil:
		return pb.Errorf(pb.Code_CODE_NOT_FOUND, "server %d is not a member", id)
	case m.Learner:
		return pb.Errorf(pb.Code_CODE_INVALID, "server %d is still a learner: wait until it has caught up and votes", id)
	case c.whyUnreliable(id) != "": // appends would wait for a handover that cannot succeed
		return pb.Errorf(pb.Code_CODE_REFUSED, "server %d cannot lead now: it is %s", id, c.whyUnreliable(id))
	case c.handover.to != id:
		c.handover.start(c, id, 0)
	}
	return nil
}

// TransferEnded reports whether the handover that Transfer or Retire began is over, and who leads.
func (c *Core) TransferEnded() (leader uint64, ended bool) {
	h := &c.handover
	return c.leader, h.to == 0 && (c.leader != 0 || c.time.since(h.startedAt) >= 2*handoverLimit)
}

// Retire prepares the server to stop: it will not campaign again, and hands over if it leads and
// can. It reports whether to wait for TransferEnded, since the successor may need this server's vote.
func (c *Core) Retire() (wait bool) {
	c.handover.retiring = true
	if c.leading() && c.handover.to == 0 {
		if to := c.successor(); to != 0 {
			c.handover.start(c, to, 0)
		}
	}
	return c.handover.to != 0
}

func (c *Core) notLeader() error {
	if c.leader == 0 {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "server %d knows no leader: try again", c.id)
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "server %d does not lead: ask server %d", c.id, c.leader)
}
