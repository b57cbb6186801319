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
	// It has the longest log, and would win the election. So it does not campaign for this long,
	abstainFor = 3 * time.Second
	// and is unfit for this long, which also keeps its successor from giving up in turn.
	discreditFor = 30 * time.Second
)

// progress times the standstill of the commit index.
type progress struct {
	reached uint64
	movedAt time.Duration
	commit  uint64 // at the last tick, under any leader
	// committedAt is when there was last nothing to commit, or a commit. pieceAt is when a follower last got a piece of what is next.
	committedAt, pieceAt time.Duration
	crawl                crawl

	gaveUp   bool // until a successor has shown that it does better
	gaveUpAt time.Duration
	rest     time.Duration // before it gives up again; it doubles while every leader has the same fault
}

func (p *progress) tick(c *Core) {
	p.crawl.replaced = p.crawl.replaced || c.leader != 0 && c.leader != c.id
	if c.state.Commit != p.commit {
		before := p.commit
		p.crawl.committed(c, before, c.time.since(p.committedAt))
		p.commit, p.committedAt = c.state.Commit, c.time.age
		if p.gaveUp && c.time.since(p.gaveUpAt) >= discreditFor && c.log.holds(position{before, c.state.Term}) { // more than a term's first entry, which is small
			p.gaveUp, p.rest = false, 0
		}
	}
	if !c.leading() || c.writer.synced <= c.state.Commit {
		p.movedAt, p.committedAt = c.time.age, c.time.age
		p.crawl.restart(c)
		return
	}
	// A follower that is catching up brings the next commit nearer too.
	reached := c.state.Commit
	for _, id := range c.otherVoters() {
		reached += min(c.match(id), c.state.Commit+1)
	}
	if reached != p.reached {
		p.reached, p.movedAt = reached, c.time.age
		p.crawl.restart(c)
	} else if p.carrying(c) {
		p.movedAt = c.time.age
	}
	if c.time.since(p.gaveUpAt) >= p.rest && p.overdue(c) && p.othersMayDoBetter(c) {
		p.giveUp(c)
	}
}

// overdue allows an entry that is arriving the time to do so.
func (p *progress) overdue(c *Core) bool {
	return c.time.since(p.movedAt) >= giveUpAfter || p.carrying(c) && p.crawl.overdue(c)
}

// othersMayDoBetter asks for a majority without this server. Those whose own disks are the trouble say that they are unfit.
func (p *progress) othersMayDoBetter(c *Core) bool {
	return majority(c.members.GetMembers(), func(id uint64) bool { return c.eligible(id) && (!p.carrying(c) || !p.crawl.tried(c, id)) })
}

func (p *progress) giveUp(c *Core) {
	if p.carrying(c) {
		p.crawl.gaveUp, p.crawl.gaveUpAt, p.crawl.replaced = true, c.time.age, false
	}
	p.gaveUp, p.gaveUpAt, p.rest = true, c.time.age, min(max(2*p.rest, discreditFor), longestRest)
	c.stepDown("its entries do not reach the others in time, although they answer its heartbeats: check its network")
}

// takePieces takes a reply to a heartbeat. An entry that is arriving at a voter brings the next commit nearer, if that voter lacks it.
func (p *progress) takePieces(c *Core, m *Message) {
	from := c.peer(m.From)
	from.crawled = m.Crawled || from.crawled && p.crawl.overdue(c) // a transfer that was allowed to go on may take any time
	if from.taken == m.Beat {
		return
	} else if m.Beat < from.taken {
		from.restarts++
	}
	if from.taken = m.Beat; c.leading() && from.restarts <= mostRestarts && slices.Contains(c.otherVoters(), m.From) && c.match(m.From) <= c.state.Commit {
		p.pieceAt, p.crawl.arrived = c.time.age, max(p.crawl.arrived, m.Beat)
	}
}

func (p *progress) carrying(c *Core) bool {
	return c.leading() && c.time.since(p.committedAt) >= carryAfter && p.pieceAt > p.committedAt && c.time.since(p.pieceAt) < pieceGap
}

func (p *progress) stalled(c *Core) bool {
	return c.leading() && c.time.since(p.movedAt) >= stalledAfter
}

func (p *progress) gaveUpWithin(c *Core, d time.Duration) bool {
	return p.gaveUp && c.time.since(p.gaveUpAt) < d
}
