package consensus

import "time"

// A server stores and serves only what it has synced itself, and the others commit without it. So one slow
// sync costs appends nothing, and holds up every read at that server.
const (
	lagAfter = 30 * time.Millisecond
	// Slow syncs come in bursts, and readers who came back after each one would wait lagAfter again.
	lagLasts = 2 * time.Second
)

// lag times one committed entry at a time on its way to being applied.
type lag struct {
	index     uint64
	at, until time.Duration // when it was known to be committed, and until when the server counts as lagging
}

func (l *lag) measure(applied, commit uint64, age time.Duration) {
	switch {
	case applied >= l.index:
		l.index, l.at = commit, age
	case age-l.at >= lagAfter:
		l.until = age + lagLasts
	}
}

// The leader's beats are the measure, since they go on while a follower is paused.
const behindBeats = uint64(time.Second / beatEvery)

// catchUp does the same for the leader's commits, whose entries this server may not even have.
type catchUp struct {
	term        uint64
	index       uint64 // zero once it is applied
	beat, heard uint64 // the beat that told of it, and the latest
	caughtUp    bool
}

func (u *catchUp) takeHeartbeat(m *Message) {
	if u.term != m.Term {
		*u = catchUp{term: m.Term}
	}
	u.heard = max(u.heard, m.Beat)
	u.caughtUp = u.caughtUp && u.heard-u.beat < behindBeats
	if u.index == 0 && m.Echo == 0 {
		u.index, u.beat = m.Index, m.Beat
	}
}

func (u *catchUp) measure(applied uint64) {
	if u.index != 0 && applied >= u.index {
		u.index, u.caughtUp = 0, u.caughtUp || u.heard-u.beat < behindBeats/2
	}
}

func (c *Core) behind() bool {
	if c.leading() {
		return c.log.term(c.applier.applied) < c.state.Term
	}
	return !c.catchUp.caughtUp || c.catchUp.term != c.state.Term
}
