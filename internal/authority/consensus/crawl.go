package consensus

import "time"

// leastRate is in bytes a second, to each follower.
const leastRate = 256 << 10

// crawl bounds the time for which an arriving entry excuses a standstill, since bytes also arrive on a link that only crawls.
//
// A leader cannot tell whether the others' links are better, so it lets them try, and says for longestRest that it did.
// A successor that is as slow then finds no majority that is untried, and stays until the entry has arrived.
type crawl struct {
	// The next commit last came nearer by a whole entry at began. Since then, one follower has got arrived bytes.
	began   time.Duration
	arrived uint64
	// quickIn is the latest term in which this server, as the leader, committed much at once and in good time.
	quickIn uint64

	gaveUp   bool
	gaveUpAt time.Duration
	replaced bool // another server has led since then
}

func timeToCarry(bytes uint64) time.Duration { return time.Duration(bytes) * (time.Second / leastRate) }

func (w *crawl) restart(c *Core) { w.began, w.arrived = c.time.age, 0 }

// committed takes a rise of the commit index, and how long that was waited for.
func (w *crawl) committed(c *Core, before uint64, waited time.Duration) {
	if !c.leading() || !c.log.holds(position{before, c.state.Term}) {
		return
	}
	if bytes := c.log.end(c.state.Commit) - c.log.end(before); bytes >= leastRate && waited < timeToCarry(bytes) {
		w.quickIn = c.state.Term
	}
}

func (w *crawl) overdue(c *Core) bool {
	return c.time.since(w.began) >= giveUpAfter+timeToCarry(w.arrived)
}

func (w *crawl) lately(c *Core) bool { return w.gaveUp && c.time.since(w.gaveUpAt) < longestRest }

// tried reports whether another server has had its chance: it crawled too, or was not even elected when this one gave way.
// Its crawl does not count if this leader has shown that not all links are slow.
func (w *crawl) tried(c *Core, id uint64) bool {
	if w.lately(c) {
		return !w.replaced || c.peer(id).crawled
	}
	return c.peer(id).crawled && w.quickIn != c.state.Term
}
