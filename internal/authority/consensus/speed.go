package consensus

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Each server probes every other, which answers once it has synced and applied what it had when the probe came.
// So an answer takes long whether the network, the disk or the CPU is slow. A server compares its peers only
// with each other and on its own clock, and tells each what it found. When all are slow, none stands out.
// See journal/slow-servers.md.
const (
	// A round of probes waits for so many entries, so an idle cluster sends almost none. A busy one sends a round in each probeEvery.
	probeEvery   = 50 * time.Millisecond
	probeEntries = 8
	// A probe counts as lost after this long. Until then no other follows it.
	probeTimeout = time.Second

	// A peer is late in a period if its mean answer took lateFactor times as long as the others', and lateMargin more.
	speedPeriod = 400 * time.Millisecond
	lateFactor  = 3
	lateMargin  = 3 * time.Millisecond
	// A rating changes once the periods that contradict it are this many ahead of those that agree.
	ratingPeriods = 5
	// A peer that has sent no probe or answer in this many periods is away, which is not slow.
	awayPeriods = 3
)

// Rating is what one server has found of another's speed.
type Rating struct {
	// Late is about the latest period, and Slow about several.
	Late, Slow bool
}

// peerSpeed is what a server knows of the speed of one peer, and that peer of its own.
type peerSpeed struct {
	// The probe of this round is unanswered since askedAt. The round is zero if none is.
	round   uint64
	askedAt time.Duration
	waited  time.Duration // for this period's answers
	answers int
	mean    time.Duration // of the last period; zero if there is none
	silent  int           // periods

	ours, theirs Rating
	contrary     int // how far the periods that contradict ours.Slow are ahead
	busy         bool

	// The peer's probe of round owed is answered once the log is synced and applied this far.
	owed, toSync, toApply uint64
	owedSince             time.Duration
}

// ownDelay is how long this server has kept its peers' probes waiting, which distance does not add to.
type ownDelay struct {
	waited  time.Duration // in this period
	answers int
	// late says that, in the last period with answers, this was over twice what the peers' answers took to come.
	late bool
}

// speed finds the servers that are much slower than their peers.
type speed struct {
	// elapsed is the time on this server's clock. Unlike the age, it is exact and includes pauses.
	elapsed time.Duration
	readAt  clock.Instant

	round, logEnd uint64
	probedAt      time.Duration
	dueAt         time.Duration // of the next round, or zero until it has its entries
	// replaying is set during a skipped tick, which sends no probe. Its time is past, which would make every peer look late.
	replaying bool

	periodAt, applying time.Duration // when the period began, and how much of it apply has worked
	applyOut           bool          // a job was out at the end of the last Advance
	// busy says that apply worked for over half of the last period, which leaves no room for a leader's work.
	busy           bool
	weight         uint64 // of the log when the period began
	leaderOverhead leaderOverhead
	excuse         excuse
	own            ownDelay
	// rating is that of most other voters on this server.
	rating Rating
}

func (s *speed) read(now clock.Instant) {
	passed := min(max(now.Sub(s.readAt), 0), probeTimeout)
	s.elapsed, s.readAt = s.elapsed+passed, now
	if s.applyOut {
		s.applying += passed
	}
}

func (s *speed) tick(c *Core) {
	if s.probedAt >= s.periodAt && s.elapsed-s.periodAt >= speedPeriod {
		s.endPeriod(c)
	}
	last := c.log.last().index
	if s.dueAt == 0 && s.elapsed-s.probedAt >= probeEvery/2 && (last < s.logEnd || last >= s.logEnd+probeEntries) {
		s.dueAt = s.elapsed + scatter(s.round)
	}
	if c.leader == 0 || s.replaying || s.dueAt == 0 || s.elapsed < s.dueAt {
		return
	}
	s.round, s.logEnd, s.probedAt, s.dueAt = s.round+1, last, s.elapsed, 0
	for _, id := range c.otherVoters() {
		if p := &c.peer(id).speed; p.round == 0 || s.elapsed-p.askedAt >= probeTimeout {
			p.round, p.askedAt = s.round, s.elapsed
			c.send(Message{Kind: KindProbe, To: id, Round: s.round})
		}
	}
}

// scatter returns how long a round waits once it has its entries. The log grows only while the leader runs, so a probe that
// followed at once would find one that runs in bursts awake. Steps of the golden ratio spread even a few rounds evenly.
func scatter(round uint64) time.Duration {
	return time.Duration(round%1000) * (probeEvery * 618 / 1000) % probeEvery
}

func (c *Core) otherVoters() (ids []uint64) {
	for _, m := range c.members.GetMembers() {
		if m.Id != c.id && !m.Learner {
			ids = append(ids, m.Id)
		}
	}
	return ids
}

func (s *speed) takeProbe(c *Core, m *Message) {
	p := &c.peer(m.From).speed
	last := c.log.last().index
	p.silent, p.owed, p.toSync, p.toApply = 0, m.Round, last, min(c.state.Commit, last)
	p.owedSince = s.elapsed
}

// answer answers the probes for which the server has come far enough.
func (s *speed) answer(c *Core) {
	for _, m := range c.members.GetMembers() {
		peer := c.peers[m.Id]
		if peer == nil {
			continue
		}
		if p := &peer.speed; p.owed != 0 && c.writer.synced >= min(p.toSync, c.log.last().index) && c.applier.applied >= p.toApply {
			if c.time.frozen { // its periods do not end
				p.ours = Rating{}
			}
			c.send(Message{Kind: KindProbeReply, To: m.Id, Round: p.owed, Rating: p.ours, Busy: s.busy})
			p.owed, s.own.waited, s.own.answers = 0, s.own.waited+s.elapsed-p.owedSince, s.own.answers+1
		}
	}
}

func (s *speed) takeAnswer(c *Core, m *Message) {
	p := &c.peer(m.From).speed
	p.silent, p.theirs, p.busy = 0, m.Rating, m.Busy
	if p.round != 0 && p.round == m.Round {
		p.round, p.waited, p.answers = 0, p.waited+s.elapsed-p.askedAt, p.answers+1
	}
	s.count(c)
}

func (s *speed) endPeriod(c *Core) {
	s.busy = 2*s.applying > s.elapsed-s.periodAt
	weight := c.log.end(c.log.last().index)
	rate := float64(weight-min(s.weight, weight)) / (s.elapsed - s.periodAt).Seconds()
	s.periodAt, s.applying, s.weight = s.elapsed, 0, weight
	others := c.otherVoters()
	var means []time.Duration
	for _, id := range others {
		if p := &c.peer(id).speed; p.endPeriod(s.elapsed) {
			means = append(means, p.mean)
		}
	}
	slices.Sort(means)
	// The measure is the slowest of the peers that this server would need for a majority.
	needed := (len(others) + 1) / 2
	if s.own.answers > 0 && needed > 0 && len(means) >= needed {
		s.own = ownDelay{late: s.own.waited/time.Duration(s.own.answers) > 2*means[needed-1]}
	}
	for _, id := range others {
		p := &c.peer(id).speed
		switch {
		case len(means) <= needed || p.mean == 0 || c.behind():
			p.judge(false)
		case id == c.leader:
			explained := s.leaderOverhead.explains(p.mean, means[needed-1], rate, p.ours.Slow)
			p.judge(!s.excuse.stands(id, explained && late(p.mean, means[needed-1])) || !explained)
		default:
			p.judge(late(p.mean, means[needed-1]))
		}
	}
	s.count(c)
}

func late(mean, peers time.Duration) bool { return mean > lateFactor*peers+lateMargin }

// endPeriod reports whether the peer was measured.
func (p *peerSpeed) endPeriod(elapsed time.Duration) bool {
	switch p.silent++; {
	case p.silent > awayPeriods:
		p.mean, p.ours, p.theirs, p.contrary = 0, Rating{}, Rating{}, 0
	case p.answers > 0:
		p.mean = max(p.waited/time.Duration(p.answers), 1)
	case p.round != 0:
		p.mean = max(p.mean, elapsed-p.askedAt)
	}
	p.waited, p.answers = 0, 0
	return p.mean != 0
}

func (p *peerSpeed) judge(isLate bool) {
	if p.ours.Late = isLate; isLate == p.ours.Slow {
		p.contrary = max(p.contrary-1, 0)
	} else if p.contrary++; p.contrary == ratingPeriods {
		p.ours.Slow, p.contrary = isLate, 0
	}
}

// count sums up the other voters' ratings on this server. One peer alone may only have a bad link to it.
func (s *speed) count(c *Core) {
	others := c.otherVoters()
	var findLate, findSlow int
	for _, id := range others {
		theirs := c.peer(id).speed.theirs
		if theirs.Late {
			findLate++
		}
		if theirs.Slow {
			findSlow++
		}
	}
	was := s.rating.Slow
	s.rating = Rating{Late: 2*findLate > len(others), Slow: 2*findSlow > len(others)}
	switch {
	case s.rating.Slow && !was:
		c.logger.Warn("this server is much slower than its peers: check its disk, network and CPU")
	case was && !s.rating.Slow:
		c.logger.Info("this server is no longer much slower than its peers")
	}
}
