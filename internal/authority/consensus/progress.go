package consensus

import (
	"slices"
	"time"
)

// Heartbeats are small and have a connection of their own, so they may pass where entries do not.
// A leader is therefore also judged by whether its entries are committed.
const (
	// A leader whose entries have got no further for stalledAfter says so, and after giveUpAfter lets the others try.
	stalledAfter = 2 * time.Second
	giveUpAfter  = 3 * time.Second
	// Once a commit has waited for carryAfter, the leader says so if that is for an entry which is on its way.
	carryAfter = time.Second
	// Bytes also arrive on a very slow link. So such an entry gets the time that it needs at so many bytes a second.
	leastRate = 256 << 10
)

// progress times the standstill of the commit index.
type progress struct {
	// The next commit last came nearer at movedAt, and by a whole entry at reachedAt. Since then, one follower has got arrived bytes.
	reached, arrived   uint64
	movedAt, reachedAt time.Duration
	commit             uint64 // at the last tick, under any leader
	// committedAt is when there was last nothing to commit, or a commit. pieceAt is when a follower last got a piece of what is next.
	committedAt, pieceAt time.Duration
	// quickIn is the latest term in which this server, as the leader, committed much at once and in good time.
	quickIn uint64
}

func timeToCarry(bytes uint64) time.Duration { return time.Duration(bytes) * (time.Second / leastRate) }

func (p *progress) tick(c *Core) {
	if c.state.Commit != p.commit {
		if c.leading() && c.log.holds(position{p.commit, c.state.Term}) {
			if bytes := c.log.end(c.state.Commit) - c.log.end(p.commit); bytes >= leastRate && c.time.since(p.committedAt) < timeToCarry(bytes) {
				p.quickIn = c.state.Term
			}
		}
		p.commit, p.committedAt = c.state.Commit, c.time.age
	}
	if !c.leading() || c.writer.synced <= c.state.Commit {
		p.movedAt, p.reachedAt, p.committedAt, p.arrived = c.time.age, c.time.age, c.time.age, 0
		return
	}
	// A follower that is catching up brings the next commit nearer too.
	reached := c.state.Commit
	for _, id := range c.otherVoters() {
		reached += min(c.match(id), c.state.Commit+1)
	}
	if reached != p.reached {
		p.reached, p.movedAt, p.reachedAt, p.arrived = reached, c.time.age, c.time.age, 0
	} else if p.carrying(c) {
		p.movedAt = c.time.age
	}
}

// overdue allows an entry that is arriving the time to do so.
func (p *progress) overdue(c *Core) bool {
	return c.time.since(p.movedAt) >= giveUpAfter || p.carrying(c) && c.time.since(p.reachedAt) >= giveUpAfter+timeToCarry(p.arrived)
}

// takePieces takes a reply to a heartbeat. An entry that is arriving at a voter brings the next commit nearer, if that voter lacks it.
func (p *progress) takePieces(c *Core, m *Message) {
	from := c.peer(m.From)
	if from.taken == m.Beat {
		return
	} else if m.Beat < from.taken {
		from.restarts++
	}
	if from.taken = m.Beat; c.leading() && from.restarts <= mostRestarts && slices.Contains(c.otherVoters(), m.From) && c.match(m.From) <= c.state.Commit {
		p.pieceAt, p.arrived = c.time.age, max(p.arrived, m.Beat)
	}
}

func (p *progress) carrying(c *Core) bool {
	return c.leading() && c.time.since(p.committedAt) >= carryAfter && p.pieceAt > p.committedAt && c.time.since(p.pieceAt) < pieceGap
}

func (p *progress) stalled(c *Core) bool {
	return c.leading() && c.time.since(p.movedAt) >= stalledAfter
}

// lagSample times one committed entry at a time on its way to a member's disk.
type lagSample struct {
	index uint64
	since time.Duration
	quick bool // the last came in time
}

// sampleFollowerLag runs at each tick of a leader.
func (c *Core) sampleFollowerLag() {
	for _, m := range c.members.GetMembers() {
		if p := c.peer(m.Id); c.match(m.Id) >= max(p.lagSample.index, 1) {
			p.lagSample = lagSample{c.state.Commit, c.time.age, p.lagSample.index > 0 && c.inTime(m.Id)}
		}
	}
}

func (c *Core) inTime(id uint64) bool {
	return c.time.since(c.peer(id).lagSample.since) < presentFor+c.distance(id)
}

// keepsUp reports whether a member syncs what is committed about as soon as its distance allows.
func (c *Core) keepsUp(id uint64) bool {
	return c.match(id) >= max(c.state.Commit, c.peer(id).lagSample.index) || c.peer(id).lagSample.quick && c.inTime(id)
}
