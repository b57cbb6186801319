package consensus

import "time"

// A server applies only what it has synced itself, and the others commit without it. So one slow
// sync costs appends nothing, and holds up every read at that server.
const (
	lagAfter = 30 * time.Millisecond
	// Slow syncs come in bursts, and each return of the readers costs them another lagAfter.
	lagLasts = 2 * time.Second
)

// lag times one committed entry at a time on its way to being applied.
type lag struct {
	index     uint64
	at, until time.Duration // when it was known to be committed, and until when the server counts as lagging
}

func (c *Core) measureLag() {
	switch l := &c.lag; {
	case c.applier.applied >= l.index:
		l.index, l.at = c.state.Commit, c.time.age
	case c.since(l.at) >= lagAfter:
		l.until = c.time.age + lagLasts
	}
	if p := &c.pursuit; p.index != 0 && c.applier.applied >= p.index {
		p.index, p.close = 0, p.close || p.heard-p.beat < behindBeats/2
	}
}

func (c *Core) lagging() bool { return c.time.age < c.lag.until }

// The leader's beats are the measure, since they go on while a follower is paused.
const behindBeats = uint64(time.Second / beatEvery)

// pursuit does the same for the leader's commits, whose entries this server may not even have.
type pursuit struct {
	term        uint64
	index       uint64 // zero once it is applied
	beat, heard uint64 // the beat that told of it, and the latest
	close       bool
}

func (c *Core) pursue(heartbeat *Message) {
	p := &c.pursuit
	if p.term != heartbeat.Term {
		*p = pursuit{term: heartbeat.Term}
	}
	p.heard = max(p.heard, heartbeat.Beat)
	p.close = p.close && p.heard-p.beat < behindBeats
	if p.index == 0 && heartbeat.Echo == 0 {
		p.index, p.beat = heartbeat.Index, heartbeat.Beat
	}
}

func (c *Core) behind() bool {
	if c.leading() {
		return c.log.term(c.applier.applied) < c.state.Term
	}
	return !c.pursuit.close || c.pursuit.term != c.state.Term
}
