package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A round is one proposal with its messages, syncs and applies. It costs the servers as much as some hundred events,
// whatever it holds, and one that follows another at once only waits behind that one's syncs. So a round begins when the
// last has committed, or a gap after the last began, whichever is sooner. A caller who is alone is thus never held, and
// distant followers have many rounds on their way. See journal/one-rule-for-rounds.md.
const (
	defaultRoundGap = 850 * time.Microsecond
	// While rounds come less than so many gaps apart, each carries the commit of the one before. That saves half of the messages.
	closeGaps = 3
)

// rounds decides when a leader proposes, and when it tells the followers of a commit.
type rounds struct {
	beganAt clock.Instant // the last round
	close   bool          // it came soon after the one before
	alarmAt clock.Instant // for when an Advance was last asked
	// news are the messages that only tell of the latest commit, and that the next round would make needless.
	news []*raftpb.Message
}

// holds reports whether the next round must wait.
func (r *rounds) holds(c *Core, now clock.Instant) bool {
	return c.state.Commit < c.log.last().index && r.await(c, now, c.limits.RoundGap)
}

// await reports whether the last round began less than d ago, and if so asks for an Advance when that ends.
func (r *rounds) await(c *Core, now clock.Instant, d time.Duration) bool {
	end := r.beganAt.Add(d)
	if now < r.beganAt || now >= end || c.time.frozen {
		return false
	}
	if r.alarmAt != end {
		r.alarmAt, c.out.AdvanceIn = end, end.Sub(now)
	}
	return true
}

// begin precedes a round's proposal.
func (r *rounds) begin(c *Core, now clock.Instant) {
	r.close = now > r.beganAt && now.Sub(r.beganAt) < closeGaps*c.limits.RoundGap
	r.beganAt, r.news = now, r.news[:0]
}

// keepNews takes a message that only tells of a commit. If more entries are on their way, it leaves that to their commit.
func (r *rounds) keepNews(c *Core, m *raftpb.Message) {
	if c.state.Commit == c.log.last().index {
		r.news = append(r.news, m)
	}
}

// tellIfDue sends the news, unless a round is likely to follow.
func (r *rounds) tellIfDue(c *Core, now clock.Instant) {
	if len(r.news) > 0 && (!r.close || now == r.beganAt || !r.await(c, now, closeGaps*c.limits.RoundGap)) {
		r.tell(c)
	}
}

func (r *rounds) tell(c *Core) {
	for _, m := range r.news {
		if c.leading() && m.GetTerm() == c.state.Term {
			c.route(m)
		}
	}
	r.news = r.news[:0]
}
