package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A round is one proposal with its messages, syncs and applies. It costs the servers as much as some hundred events,
// whatever it holds. So under a steady load the leader spaces its rounds, and each carries the commit of the one before.
// See journal/spacing-rounds.md.
const (
	// Under a steady load, the first entry that comes this long after a round begins the next.
	defaultRoundGap = 850 * time.Microsecond
	// A load is steady once so many rounds in a row have come less than two gaps apart. Callers who wait for each answer
	// look the same, until a round is held and nothing more comes. The number doubles each time that this happens at once.
	leastStreak, mostStreak = 16, 4096
	// A busy machine makes a steady load pause too, just when spacing is needed most. So each spaced round earns a credit,
	// a pause costs some, and spacing goes on after it while any are left. A pause of longPause gaps costs them all.
	pauseCost, mostCredit, longPause = 3, 48, 20
)

// rounds decides when a leader proposes. The zero value spaces nothing yet.
type rounds struct {
	beganAt clock.Instant // the last round
	askedAt clock.Instant // the last Advance
	arrived bool          // the Proposer has been given an entry since the last Advance
	spaced  bool
	// streak counts the close rounds since spaced last changed, and doubts the doublings of leastStreak.
	streak, doubts int
	credit         int
	owesCommit     bool // the followers have not been sent the latest
}

// holds reports whether the next round must wait. It ends the spacing if the load has paused, or the clock has failed.
func (r *rounds) holds(c *Core, now clock.Instant) bool {
	arrived, since, running := r.arrived, now.Sub(r.beganAt), now > r.askedAt && !c.time.frozen
	if r.arrived, r.askedAt = false, now; !r.spaced {
		return false
	}
	if running && since < 2*c.limits.RoundGap && c.canPropose() {
		return !arrived || since < c.limits.RoundGap
	}
	if r.credit = max(r.credit-pauseCost, 0); !running {
		r.credit = 0
	}
	if r.streak >= leastStreak {
		r.doubts = 0
	} else if r.credit == 0 && leastStreak<<r.doubts < mostStreak {
		r.doubts++
	}
	if r.spaced, r.streak = false, 0; r.owesCommit && c.leading() {
		c.local(raftpb.MsgBeat)
	}
	return false
}

// begin precedes a round's proposal.
func (r *rounds) begin(c *Core, now clock.Instant) {
	since := now.Sub(r.beganAt)
	if since >= longPause*c.limits.RoundGap {
		r.credit = 0
	}
	if since < 0 || since >= 2*c.limits.RoundGap {
		r.streak = 0
	} else if since > 0 { // a clock that stands still would never end a wait
		r.streak++
	}
	if r.spaced {
		r.credit = min(r.credit+1, mostCredit)
	} else if r.credit > 0 || r.streak >= leastStreak<<r.doubts {
		r.spaced, r.streak = true, 0
	}
	if r.beganAt, r.owesCommit = now, false; r.spaced {
		c.out.AdvanceIn = 2 * c.limits.RoundGap
	}
}

// defersCommit reports whether a new commit can do without a message to each follower and a reply from each. The next
// round carries it, or the commit of the entries that are under way, or else a heartbeat.
func (r *rounds) defersCommit(c *Core) bool {
	r.owesCommit = r.spaced
	return r.spaced || c.state.Commit < c.log.last().index
}
