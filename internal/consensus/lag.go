package consensus

import "time"

// A server applies only what it has synced itself, and the others commit without it. So one slow
// sync costs appends nothing, and holds up every read at that server.
const (
	lagAfter = 30 * time.Millisecond
	// Slow syncs come in bursts, and each return of the readers costs them another lagAfter.
	lagLasts = 2 * time.Second
	// A count of entries would not do here: one entry may hold one event or thousands.
	behindAfter = time.Second
)

// lag times two entries on their way to being applied: one that this server knows to be committed,
// and one that the leader has committed, which this server may not even have.
type lag struct {
	own, leaders timedEntry
	until        time.Duration // when the server stops counting as lagging
	currentAt    time.Duration // it has applied all that the leader had committed by then
}

type timedEntry struct {
	index uint64
	at    time.Duration // when it was known to be committed
}

func (c *Core) measureLag() {
	l := &c.lag
	switch {
	case c.applier.applied >= l.own.index:
		l.own = timedEntry{c.state.Commit, c.time.age}
	case c.since(l.own.at) >= lagAfter:
		l.until = c.time.age + lagLasts
	}
	switch {
	case c.leading():
		l.currentAt, l.leaders = c.time.age, timedEntry{}
	case l.leaders.index != 0 && c.applier.applied >= l.leaders.index:
		l.currentAt, l.leaders = l.leaders.at, timedEntry{}
	}
}

// noteLeadersCommit takes a heartbeat. A lower index comes from a new leader, and is the one to wait for.
func (c *Core) noteLeadersCommit(heartbeat *Message) {
	if waiting := c.lag.leaders.index; heartbeat.Echo == 0 && (waiting == 0 || heartbeat.Index < waiting) {
		c.lag.leaders = timedEntry{heartbeat.Index, c.time.age}
	}
}

func (c *Core) lagging() bool { return c.time.age < c.lag.until }

func (c *Core) behind() bool { return !c.leading() && c.since(c.lag.currentAt) >= behindAfter }
