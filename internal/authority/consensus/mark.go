package consensus

import (
	"time"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A vouch consents to one recovery, now. So the mark that it leaves (history.go) lasts only while its server runs, and hears
// a majority that has no leader. The server then doubts its disk again, for the same reasons as before. To keep those, a marked
// server saves neither the mark nor its trust, and leaves its witness and its record as they are. See journal/lapsing-vouches.md.

// markLapses is how long a vouch or a mark lasts without such a majority.
const markLapses = 10 * time.Second

// unmarked is how a marked server would stand without its mark.
type unmarked struct {
	trust trust
	lost  bool
	floor uint64
}

// mark is rule 1. It must come before the server trusts its disk on the strength of it.
func (h *history) mark(c *Core, vouched *pb.Recovery) {
	if vouched == nil {
		return
	}
	if h.GetVouched() == nil {
		h.unmarked, h.markedAt = unmarked{c.trust, c.state.Lost, c.state.FloorIndex}, c.time.tickedAt
		if !c.trust.doubting() {
			h.unmarked.trust = trust{doubt: "it has dropped entries for a recovery that did not take place"}
		}
	}
	h.set(h.chain(), h.GetBegunWith(), epoch.Merge(h.GetVouched(), vouched))
}

// markDropped is mark for a server that has dropped entries which only a recovery may do without.
func (h *history) markDropped(c *Core, vouched *pb.Recovery) {
	if h.mark(c, vouched); vouched != nil {
		h.unmarked.lost = true
	}
}

// durableState returns what a write saves, so that a restart finds the server as it would stand without any mark.
func (c *Core) durableState() wal.State {
	state := c.state
	if h := &c.history; h.GetVouched() != nil {
		state.Lost, state.FloorIndex = state.Lost || h.unmarked.lost, h.unmarked.floor
	}
	return state
}

// open takes the history on the disk. Release 0.5.0 saved marks, and forgot what their servers had lost.
func (h *history) open(c *Core, saved *pb.History) {
	h.History, h.durable = saved, saved
	if saved.GetVouched() != nil {
		h.set(h.chain(), h.GetBegunWith(), nil)
		c.state.Lost = true
	}
}

// lapse ends the mark, and any vouch that has yet to leave one.
func (h *history) lapse(c *Core, why string) {
	c.logger.Warn("a vouch has lapsed, and begins no recovery", "because", why)
	if c.recovery.vouch.given = false; h.GetVouched() == nil {
		return
	}
	h.set(h.chain(), h.GetBegunWith(), nil)
	c.distrust(why)
	c.trust, c.state.Lost, c.state.FloorIndex = h.unmarked.trust, c.state.Lost || h.unmarked.lost, h.unmarked.floor
	c.trust.forgetAcceptedLoss(c)
	c.writer.dropReplies(c.id) // a vote must not go out without the mark
	c.incarnations.vouched = false
}

// checkNeeded comes before each tick and message. It goes by the clock and not by the Core's age, since a pause counts too.
func (h *history) checkNeeded(c *Core, now clock.Instant) {
	if c.Vouched() != nil && now.Sub(h.markedAt) >= markLapses && !majority(c.latestMembers(), func(id uint64) bool {
		return id == c.id || now.Sub(c.peer(id).leaderlessAt) < markLapses
	}) {
		h.lapse(c, "this server has not heard a majority that needs it")
	}
}

// showsNoLeader reports whether only a server with no leader sends such a message.
func (m *Message) showsNoLeader() bool {
	return m.Kind == KindRecovery || m.Kind == KindPreVote || m.Kind == KindPreVoteReply && !m.Reject || m.Kind == KindWant && m.Reject
}
