package consensus

import "time"

const (
	// The limits on silence double at most this often, which takes silenceLimit to 2 s.
	maxTolerance = 3
	// One needless election is forgotten after this long without another.
	forgetAfter = 30 * time.Second
)

// churn stops an overloaded cluster from going through leaders.
//
// On starved machines every leader falls silent now and then, and replacing it only adds to the work.
// An election was needless if the leader that it replaced for silence speaks again soon. From the second
// of those on, each doubles the silence that this server tolerates. A leader that dies or stays away
// counts for nothing, and a closed connection is never waited for.
type churn struct {
	// suspect led in suspectTerm, and was given up for its silence at suspectAt. Zero if nobody was.
	suspect, suspectTerm uint64
	suspectAt            time.Duration

	needless  int
	changedAt time.Duration // of needless

	// silences are those that a leader broke in time, and writes those that ended before they counted as hung.
	silences, writes stalls
}

// tolerate returns what a limit on silence has grown to, by needless elections or by the stalls seen lately.
func (c *Core) tolerate(limit time.Duration) time.Duration {
	stretched := limit * (stallMargin * c.churn.silences.longest(c.time.age) / time.Millisecond) / (silenceLimit / time.Millisecond)
	return min(max(limit<<max(c.churn.needless-1, 0), stretched), limit<<maxTolerance)
}

func (c *Core) suspect(leader, term uint64) {
	c.churn.suspect, c.churn.suspectTerm, c.churn.suspectAt = leader, term, c.time.age
}

// acquit follows any message from a server.
func (c *Core) acquit(id uint64) {
	h := &c.churn
	if id != h.suspect || c.state.Term == h.suspectTerm {
		return
	}
	if h.suspect = 0; c.since(h.suspectAt) >= silenceLimit<<maxTolerance {
		return
	}
	h.needless, h.changedAt = min(h.needless+1, maxTolerance+1), c.time.age
	if h.needless > 1 {
		c.logger.Warn("leaders keep falling silent and coming back: the servers or their network may be overloaded",
			"tolerated", c.tolerate(silenceLimit))
	}
}

func (c *Core) calmDown() {
	if h := &c.churn; h.needless > 0 && c.since(h.changedAt) >= forgetAfter {
		h.needless, h.changedAt = h.needless-1, c.time.age
	}
}
