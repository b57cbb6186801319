package consensus

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Each server probes every other, which answers once it has synced and applied what it had when the probe came.
// So an answer takes long whether the network, the disk or the CPU is slow. A server has package health compare its peers only
// with each other and on its own clock, and tells each what that found. See journal/slow-servers.md.
const (
	// A round of probes waits for so many entries, so an idle cluster sends almost none. A busy one sends a round in each
	// probeEvery. While a server is in doubt, there is one at every other tick, since two in a beat say little of one that runs in bursts.
	probeEvery   = 50 * time.Millisecond
	probeEntries = 8
	doubtEvery   = 3 * TickEvery / 2
	// A peer that has sent no probe or answer for this long is away, which is not slow.
	awayAfter = 1200 * time.Millisecond
	mostOwed  = int(awayAfter / doubtEvery)
)

// peerSpeed is what a server knows of the speed of one peer, and that peer of its own.
type peerSpeed struct {
	distance time.Duration
	meter    health.Meter
	trips    mean
	// askedAt is when the first probe since the last answer left, or zero. heardAt is when a probe or an answer last came.
	askedAt, heardAt time.Duration

	ours, theirs health.Rating
	busy         bool
	owed         []owedAnswer // oldest first
}

// owedAnswer is given once the log is synced and applied so far.
type owedAnswer struct {
	round, toSync, toApply uint64
	since                  time.Duration
}

// mean adds up the times of one beat.
type mean struct{ sum, count time.Duration }

func (m *mean) add(d time.Duration) { m.sum, m.count = m.sum+d, m.count+1 }

func (m *mean) take() (_ time.Duration, ok bool) {
	all := *m
	*m = mean{}
	return all.sum / max(all.count, 1), all.count > 0
}

// speed measures the other servers.
type speed struct {
	// elapsed is the time on this server's clock. Unlike the age, it is exact and includes pauses.
	elapsed time.Duration
	readAt  clock.Instant

	round, logEnd uint64
	probedAt      time.Duration
	dueAt         time.Duration // of the next round, or zero until it has its entries
	doubts        bool          // this server doubts another, or another finds it late
	// replaying is set during a skipped tick, which sends no probe. Its time is past, which would make every peer look late.
	replaying bool

	beatAt, applying time.Duration // when the beat began, and how much of it apply has worked
	applyOut         bool          // a job was out at the end of the last Advance
	applyShare       float64       // of the last few beats; over a half leaves no room for a leader's work
	weight           uint64        // of the log when the beat began
	overhead         health.Overhead
	// held is how long this server has kept its peers' probes waiting, which no network adds to.
	held       mean
	own        health.Meter
	lateItself bool
	// rating is that of most other voters on this server.
	rating health.Rating
}

// SetDistance takes the round trip to another server at its best, as in health.Distance.
func (c *Core) SetDistance(id uint64, trip time.Duration) { c.peer(id).speed.distance = trip }

func (c *Core) distance(id uint64) time.Duration { return c.peer(id).speed.distance }

// trip is the distance and the latest delay. An answer takes that long now, even if the distance is of better times.
func (c *Core) trip(id uint64) time.Duration {
	return c.distance(id) + min(c.peer(id).speed.meter.Latest(), awayAfter/2)
}

// toMajority returns the distance or the trip to the farthest of the other voters that this server needs, and how many
// more it could turn to. It leaves out those that are away.
func (c *Core) toMajority(to func(id uint64) time.Duration) (_ time.Duration, spare int) {
	others, distances := c.otherVoters(), []time.Duration{0}
	for _, id := range others {
		if c.peer(id).speed.meter.Latest() > 0 {
			distances = append(distances, to(id))
		}
	}
	slices.Sort(distances)
	needed := (len(others) + 1) / 2
	return distances[min(needed, len(distances)-1)], len(distances) - 1 - needed
}

func (s *speed) read(now clock.Instant) {
	passed := min(max(now.Sub(s.readAt), 0), time.Second)
	s.elapsed, s.readAt = s.elapsed+passed, now
	if s.applyOut {
		s.applying += passed
	}
}

func (s *speed) tick(c *Core) {
	if s.elapsed-s.beatAt >= wire.Beat-TickEvery/2 {
		s.endBeat(c)
	}
	last := c.log.last().index
	if s.doubts {
		s.dueAt = s.probedAt + doubtEvery
	} else if s.dueAt == 0 && s.elapsed-s.probedAt >= probeEvery/2 && (last < s.logEnd || last >= s.logEnd+probeEntries) {
		s.dueAt = s.elapsed + scatter(s.round)
	}
	if c.leader == 0 || s.replaying || s.dueAt == 0 || s.elapsed < s.dueAt {
		return
	}
	s.round, s.logEnd, s.probedAt, s.dueAt = s.round+1, last, s.elapsed, 0
	for _, id := range c.otherVoters() {
		if p := &c.peer(id).speed; p.askedAt == 0 {
			p.askedAt = s.elapsed
		}
		c.send(Message{Kind: KindProbe, To: id, Round: uint64(s.elapsed)})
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
	p, last := &c.peer(m.From).speed, c.log.last().index
	if p.heardAt = s.elapsed; len(p.owed) < mostOwed {
		p.owed = append(p.owed, owedAnswer{m.Round, last, min(c.state.Commit, last), s.elapsed})
	}
}

// answer answers the probes for which the server has come far enough.
func (s *speed) answer(c *Core) {
	for _, m := range c.members.GetMembers() {
		peer := c.peers[m.Id]
		if peer == nil {
			continue
		}
		p := &peer.speed
		for len(p.owed) > 0 && c.writer.synced >= min(p.owed[0].toSync, c.log.last().index) && c.applier.applied >= p.owed[0].toApply {
			if c.time.frozen { // its beats do not end
				p.ours = health.Rating{}
			}
			c.send(Message{Kind: KindProbeReply, To: m.Id, Round: p.owed[0].round, Rating: p.ours, Busy: s.applyShare > 0.5})
			s.held.add(s.elapsed - p.owed[0].since)
			p.owed = slices.Delete(p.owed, 0, 1)
		}
	}
}

func (s *speed) takeAnswer(c *Core, m *Message) {
	p := &c.peer(m.From).speed
	p.askedAt, p.heardAt, p.theirs, p.busy = 0, s.elapsed, m.Rating, m.Busy
	if m.Round <= uint64(s.probedAt) { // or else an earlier process asked
		p.trips.add(s.elapsed - time.Duration(m.Round))
	}
	s.count(c)
}

func (s *speed) endBeat(c *Core) {
	length, weight := (s.elapsed - s.beatAt).Seconds(), c.log.end(c.log.last().index)
	voters := health.Voters{Own: &s.own, Rate: float64(weight-min(s.weight, weight)) / length, Behind: c.behind()}
	s.applyShare += (s.applying.Seconds()/length - s.applyShare) / 4
	s.beatAt, s.applying, s.weight = s.elapsed, 0, weight
	if held, ok := s.held.take(); ok {
		s.own.Add(held)
	}
	others := c.otherVoters()
	for _, id := range others {
		p := &c.peer(id).speed
		p.measure(s.elapsed, c.present(id))
		if voters.Others = append(voters.Others, &p.meter); id == c.leader {
			voters.Leader, voters.LeaderID, voters.LeaderDistance = &p.meter, id, c.distance(id)
		}
	}
	s.lateItself = voters.Compare(&s.overhead)
	near, spare := c.toMajority(c.distance)
	for _, id := range others {
		p := &c.peer(id).speed
		p.ours = health.Rating{Late: p.meter.Late(), Slow: p.meter.Slow(), Far: spare > 0 && health.Farther(c.distance(id), near)}
	}
	s.count(c)
}

// measure ends a beat. A probe that is still unanswered counts only if it is news, and the peer speaks.
func (p *peerSpeed) measure(now time.Duration, present bool) {
	trip, answered := p.trips.take()
	switch waiting := health.Delay(now-p.askedAt, p.distance); {
	case answered:
		p.meter.Add(health.Delay(trip, p.distance))
	case p.askedAt == 0:
	case now-max(p.heardAt, p.askedAt) > awayAfter:
		p.meter, p.theirs = health.Meter{}, health.Rating{}
	case present && waiting > max(p.meter.Latest(), probeEvery):
		p.meter.Add(waiting)
	}
}

// count sums up the other voters' ratings on this server. One peer alone may only have a bad link to it.
func (s *speed) count(c *Core) {
	others := c.otherVoters()
	those := func(holds func(*peerSpeed) bool) (n int) {
		for _, id := range others {
			if holds(&c.peer(id).speed) {
				n++
			}
		}
		return n
	}
	was := s.rating.Slow
	s.doubts = those(func(p *peerSpeed) bool { return p.meter.Doubted() || p.theirs.Late }) > 0
	s.rating = health.Rating{
		Late: 2*those(func(p *peerSpeed) bool { return p.theirs.Late }) > len(others),
		Slow: 2*those(func(p *peerSpeed) bool { return p.theirs.Slow }) > len(others),
		Far:  2*those(func(p *peerSpeed) bool { return p.theirs.Far }) > len(others),
	}
	switch {
	case s.rating.Slow && !was:
		c.logger.Warn("this server is much slower than its peers: check its disk, network and CPU")
	case was && !s.rating.Slow:
		c.logger.Info("this server is no longer much slower than its peers")
	}
}
