package consensus

import (
	"cmp"
	"time"

	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// No proposal is taken during a handover, so it is given up after handoverLimit and the time of two probes. Those
	// wait behind the entries that the successor lacks, as clients do anyway.
	handoverLimit = 300 * time.Millisecond
	// A handover that an operator asks for is tried this often.
	handoverTries = 15
	// A leader that has stalled has the longest log, as has any minority that its entries did reach, and one of them would win
	// the election. So they do not campaign for abstainFor. The leader is also unfit for discreditFor.
	abstainFor   = 3 * time.Second
	discreditFor = 30 * time.Second
	// With more than this to apply, a server would keep clients waiting if it led.
	unfitBacklog = 64 << 20
	// A new leader answers nobody until it has applied what earlier ones committed. With more than this
	// to go, a handover is quicker.
	inheritedBacklog = 8 << 20
)

// handover passes leadership on. Raft alone lets a leader that cannot sync lead for ever.
type handover struct {
	to        uint64       // zero unless one is under way
	cause     health.Cause // unless it was asked for
	startedAt time.Duration
	trip      time.Duration // of the last probe to the successor before then
	retiring  bool
	gaveUpAt  time.Duration // when this server last stepped down for a stall, or zero
	// abstainUntil is the age before which it does not campaign.
	abstainUntil time.Duration

	progress progress
	judge    health.Judge
	places   map[uint64]health.Place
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
	return c.mustHandOver() || c.handover.retiring || c.handover.gaveUpWithin(c, discreditFor) ||
		c.time.since(c.writer.stuckAt) < time.Second || c.applier.backlog(c) > unfitBacklog
}

func (h *handover) gaveUpWithin(c *Core, d time.Duration) bool {
	return h.gaveUpAt != 0 && c.time.since(h.gaveUpAt) < d
}

// tick does what the judge says.
func (h *handover) tick(c *Core) {
	if h.to != 0 && c.time.since(h.startedAt) >= handoverLimit+2*h.trip {
		h.abort(c)
	}
	if h.to != 0 {
		return
	}
	self := health.Leader{Place: h.places[c.id], Rating: c.speed.rating, Broken: c.mustHandOver(),
		Stalled: h.progress.overdue(c), Carrying: h.progress.carrying(c), Quick: h.progress.quickIn == c.state.Term}
	if c.writer.stuck(c) { // a disk is only the trouble if another has synced what this one has not
		self.Synced = c.writer.synced
	}
	followers := c.followers()
	c.askForTrials(self, followers)
	switch cause, to := h.judge.Decide(self, followers, c.time.age); {
	case cause == health.Stalled:
		h.cause, h.gaveUpAt, h.abstainUntil = cause, c.time.age, c.time.age+abstainFor
		c.stepDown(cause.String())
	case to != 0:
		c.logger.Warn("handing leadership over", "to", to, "because", cmp.Or(c.problem(), cause.String()))
		h.start(c, to, cause)
	}
}

// end follows the end of this server's lead, and tells the others how long the next move must wait.
func (h *handover) end(c *Core) {
	if rest, shared := h.judge.Moved(h.cause, c.time.age); shared {
		for _, id := range c.otherVoters() {
			c.send(Message{Kind: KindHello, To: id, Beat: uint64(h.cause) | rest.Unproven<<8, Matched: rest.Moves})
		}
	}
	h.to, h.cause = 0, health.None
}

// heard takes what end has sent on another server.
func (h *handover) heard(c *Core, m *Message) {
	cause := health.Cause(m.Beat)
	h.judge.Heard(cause, health.Rest{Moves: m.Matched, Unproven: m.Beat >> 8}, c.time.age)
	if cause == health.Stalled || cause == health.CutOff {
		c.peer(m.From).gaveWayAt = c.time.age
	}
	if last := c.log.last(); cause == health.Stalled && m.From == c.leader && last.term == c.state.Term && last.index > c.state.Commit {
		h.abstainUntil = c.time.age + abstainFor
	}
}

// followers describes the other voters.
func (c *Core) followers() (all []health.Follower) {
	for _, id := range c.otherVoters() {
		p, place := &c.peer(id).speed, c.handover.places[id]
		place.Doors, place.OldDoors = int(uint32(c.peer(id).doors)), int(c.peer(id).doors>>32)
		all = append(all, health.Follower{ID: id, Place: place, Fit: c.eligible(id), Match: c.match(id), KeepsUp: c.keepsUp(id),
			Busy: p.busy, Tried: c.time.age < c.peer(id).trial.passedUntil, GaveWayAt: c.peer(id).gaveWayAt, Rating: p.ours, Finds: p.theirs})
	}
	return all
}

// SetPlaces takes what the application knows of each server. rehomed says that the operator prefers other zones than before.
func (c *Core) SetPlaces(places map[uint64]health.Place, rehomed bool) {
	if c.handover.places = places; rehomed {
		c.handover.judge.Rehome()
	}
}

// SetPlaces is Core.SetPlaces.
func (n *Node) SetPlaces(places map[uint64]health.Place, rehomed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.core.SetPlaces(places, rehomed)
}

// eligible reports whether another member is present, sure and not unfit, and so could lead or be promoted.
func (c *Core) eligible(id uint64) bool {
	return id != c.id && c.present(id) && !c.peer(id).unsure && !c.peer(id).unfit
}

func (h *handover) start(c *Core, to uint64, cause health.Cause) {
	h.to, h.cause, h.startedAt = to, cause, c.time.age
	h.trip = c.trip(to)
	c.raft.TransferLeader(to)
	c.drain()
}

func (h *handover) abort(c *Core) {
	h.to, h.cause, c.woken = 0, health.None, true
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
		c.handover.start(c, id, health.None)
	}
	return nil
}

// TransferEnded reports whether the handover that Transfer or Retire began is over, and who leads.
func (c *Core) TransferEnded() (leader uint64, ended bool) {
	h := &c.handover
	trip, _ := c.toMajority(c.trip)
	return c.leader, h.to == 0 && (c.leader != 0 || c.time.since(h.startedAt) >= 2*(handoverLimit+2*trip))
}

// Retire prepares the server to stop: it will not campaign again, and hands over if it leads and
// can. It reports whether to wait for TransferEnded, since the successor may need this server's vote.
func (c *Core) Retire() (wait bool) {
	c.handover.retiring = true
	if c.leading() && c.handover.to == 0 {
		if to := health.Successor(c.followers()); to != 0 {
			c.handover.start(c, to, health.None)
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
