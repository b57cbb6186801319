package dial

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// Dials begin this far apart: at first, and once each door has been tried. An earlier one that is slow can still win.
	firstGap, laterGap = 200 * time.Millisecond, 800 * time.Millisecond
	// leastGap follows a dial that has succeeded, in case doors welcome clients and drop them.
	leastGap = firstGap / 4
	// A handshake costs as much as a hundred appends, and a door that is slow to answer one is most often busy with those of a whole
	// fleet. So each triples the backoff before the next, up to the first limit, or to the second while doors answer promptly.
	longestBackoff, promptBackoff = 16 * time.Second, 2 * time.Second
	// A program that ends sooner than this never dials a standby, unless a door has failed.
	standbyAfter = time.Second
	// A crowd whose traffic goes by datagram replaces its connections so many times more slowly than a door sheds its clients.
	leisure = 6
	// gatewaysInARound bounds the dials of a round, however many gateways a cluster has.
	gatewaysInARound = 3
)

// Need says which connection a client lacks.
type Need uint8

// For the last three, neither of its connections is of use. They differ in the jitter before the first dial.
const (
	NeedNothing Need = iota
	NeedStandby
	// NeedStandbyLater is for a client whose datagrams have stopped passing, as a whole fleet's can at its peak.
	NeedStandbyLater
	// NeedDoorLater is for a client whose traffic goes by datagram meanwhile.
	NeedDoorLater
	NeedDoor
	// NeedDoorNow is for one that cannot wait, and knows that the door's other clients can.
	NeedDoorNow
)

// State is what a client has and needs.
type State struct {
	// Either connection may be nil.
	Active, Standby *Conn
	// These say that a connection leaves a probe unanswered.
	ActiveSilent, StandbySilent bool
	Need                        Need
	// MissesLeader says that the active door answers, and has no leader or a late one. The last one may have been left for that.
	MissesLeader bool
	// DialIn is how long the client cannot afford a dial.
	DialIn time.Duration
	// PathDoor is a door that is known to work, since the client has a sound path to it, or "".
	PathDoor string
	// Expiring is the lease time of a session that is about to run out or is suspended, or 0.
	Expiring time.Duration
}

// Step is what the client should do now. It asks again when its State changes, a Welcome comes, or a dial ends.
type Step struct {
	// Dial is an address for Finder.Dial, or "". The connection becomes the standby.
	Dial string
	// Promote says that the standby ranks above the active door, and should take its place if it passes a probe.
	Promote bool
	// Wait is when to ask again, or 0.
	Wait time.Duration
	// Urgent says that the dial is for a client with no door that works.
	Urgent bool

	standby bool // the connection is meant to stay idle
	timing  bool // only its round trip is wanted
}

// A planner decides which door a client dials, and when. It is pure.
type planner struct {
	directory
	rand *rand.Rand
	// spread is the time over which all of the active door's clients can leave it at leisure.
	spread time.Duration

	// Each goal is pursued from a random moment on, which lies this share of its jitter after it arose.
	goal  goal
	arose clock.Instant
	share float64
	over  time.Duration // that jitter

	dialing  map[string]int // how many dials are under way
	greeting map[string]int // and how many of them have begun their handshakes

	round     []string // what is left of it
	roundSize int
	rounds    int
	nextDial  clock.Instant
	backoff   time.Duration
	shookAt   clock.Instant // when the latest urgent handshake began
	// pace bounds both pauses so that a round fits into half of an expiring lease.
	pace time.Duration
	// retimeAt is when a door that seems far is next timed, or 0.
	retimeAt clock.Instant
}

type goal uint8

const (
	content goal = iota
	aStandby
	aBetterDoor
	anyDoor
)

func (p *planner) next(s State, now clock.Instant) (step Step) {
	if s.Need >= NeedDoorLater {
		step = p.reconnect(s, now)
	} else {
		step = p.improve(s, now)
	}
	if step.Dial != "" {
		p.dialing[step.Dial]++
	}
	return step
}

// pursue returns how long the client has yet to wait before it acts on a goal.
func (p *planner) pursue(g goal, jitter time.Duration, now clock.Instant) time.Duration {
	if p.goal != g {
		share := p.rand.Float64()
		// Those of a crowd whose turns have yet to come keep their order, and do not wait for those who have had theirs.
		if left := p.arose.Add(p.part(p.over)).Sub(now); p.goal != content && left > 0 {
			share = float64(left) / float64(p.over)
		}
		p.goal, p.arose, p.share = g, now, share
	}
	p.over = jitter
	return p.arose.Add(p.part(jitter)).Sub(now)
}

func (p *planner) part(of time.Duration) time.Duration { return time.Duration(p.share * float64(of)) }

// improve takes a client whose door works to the best one, and gives it the next best as a standby.
func (p *planner) improve(s State, now clock.Instant) Step {
	if len(p.dialing) > 0 {
		return Step{}
	}
	at, beside := p.addrOf(s.Active), p.addrOf(s.Standby)
	ranked := p.rank(s.Active, s.Standby, now)
	toServer := p.needsServer(s)
	best, other := firstOf(ranked, func(string) bool { return true }), p.forStandby(ranked, at, beside, p.crowded || toServer, now)
	// A client avoids the leader's door when it comes, but does not leave it, or else each election would move a third of the fleet.
	stays := best.addr == at || best.tier >= unlisted ||
		at == p.spared && best.addr != p.sentTo && best.tier == ranked[slices.IndexFunc(ranked, is(at))].tier ||
		slices.Contains(p.servers, at) && p.mostAreMissing(now) && !slices.Contains(p.servers, best.addr)
	standbyServes := beside != at && slices.ContainsFunc(ranked, func(c candidate) bool {
		return c.addr == beside && c.tier <= other.tier && (c.ejected || !s.StandbySilent) && (!toServer || slices.Contains(p.servers, beside) || !slices.Contains(p.servers, other.addr))
	})

	var step Step
	var wait time.Duration
	switch {
	case !stays:
		jitter := p.spread
		if best.addr == p.sentTo { // it is the only one to go
			jitter = 0
		} else if s.Need != NeedNothing && !standbyServes { // it dials sooner, and moves in its turn
			jitter = p.jitter(s.Need)
		}
		if step, wait = (Step{Dial: best.addr}), p.pursue(aBetterDoor, jitter, now); best.addr == beside {
			step = Step{Promote: true}
		}
	case s.Need != NeedNothing && !standbyServes && other.tier < unknown:
		step, wait = Step{Dial: other.addr, standby: true}, p.pursue(aStandby, p.jitter(s.Need), now)
		if !toServer && !slices.ContainsFunc(ranked, func(c candidate) bool { return c.ejected }) {
			wait += standbyAfter
		}
	default:
		p.goal = content
		return p.retime(ranked, at, s, now)
	}
	if step.Dial != "" {
		wait = max(wait, p.nextDial.Sub(now), s.DialIn)
	}
	if wait > 0 {
		return Step{Wait: wait}
	}
	p.nextDial = now.Add(leastGap)
	return step
}

// needsServer reports whether a session is expiring at a gateway that claims a leader. Gateways may be stuck together, and the session
// has the time to find that out of only one. A crowd would be too much for the servers.
func (p *planner) needsServer(s State) bool {
	return s.Expiring > 0 && s.Active != nil && !s.ActiveSilent && !s.MissesLeader && p.spread <= wire.MinSpread && !slices.Contains(p.servers, p.addrOf(s.Active))
}

func firstOf(ranked []candidate, fits func(addr string) bool) candidate {
	for _, c := range ranked {
		if !c.ejected && fits(c.addr) {
			return c
		}
	}
	return candidate{tier: unknown}
}

func (p *planner) forStandby(ranked []candidate, at, beside string, atServer bool, now clock.Instant) candidate {
	free := func(addr string) bool {
		fullTo := p.history[addr].fullTo
		return addr != at && addr != beside && (fullTo == 0 || now >= fullTo)
	}
	if server := firstOf(ranked, func(addr string) bool {
		return atServer && slices.Contains(p.servers, addr) && (free(addr) || addr == beside)
	}); server.tier < unknown {
		return server
	}
	return firstOf(ranked, free)
}

// jitter returns the time over which a door's clients spread their dials, if all have this need at once.
func (p *planner) jitter(need Need) time.Duration {
	switch need {
	case NeedDoorNow:
		return 0
	case NeedDoor:
		return max(p.spread-wire.MinSpread, 0) / 10 // 5,000 a second, which is all that the other doors could admit
	case NeedDoorLater:
		return wire.MinSpread/4 + leisure*(p.spread-wire.MinSpread)
	case NeedStandbyLater:
		return p.spread
	default:
		return p.spread / 20 // standbys come sooner than the next fault, whose dials would make appends wait
	}
}

// reconnect tries the doors in rounds.
func (p *planner) reconnect(s State, now clock.Instant) Step {
	if p.goal != anyDoor && now.Sub(max(p.shookAt, p.nextDial)) > 2*p.backoff+promptBackoff {
		p.round, p.rounds, p.backoff = nil, 0, 0
	}
	jitter := p.jitter(s.Need)
	if p.pace = longestBackoff; s.Expiring > 0 {
		// Service time runs again as soon as an outage ends, so each server must be tried well within a lease.
		p.pace = max(s.Expiring/2/time.Duration(max(p.roundSize, len(p.serversOrGiven())+1)), firstGap)
		jitter = min(jitter, p.pace)
	}
	wait := max(p.pursue(anyDoor, jitter, now), p.nextDial.Sub(now), s.DialIn, p.backoffLeft(min(jitter, p.jitter(NeedDoor)), now))
	if s.Need == NeedDoorLater && len(p.dialing) > 0 { // a client that can wait runs no races
		wait = max(wait, p.nextDial.Add(promptBackoff).Sub(now))
	}
	if wait > 0 {
		return Step{Wait: min(wait, laterGap)} // by when a session may be expiring
	}
	if len(p.round) == 0 {
		p.round = p.newRound(s, now)
		p.roundSize = len(p.round)
		p.rounds++
	}
	gap := firstGap
	if p.rounds > 1 {
		gap = min(laterGap, p.pace)
	}
	gap -= time.Duration(p.rand.Int64N(int64(gap / 4)))
	p.nextDial = now.Add(gap)
	step := Step{Wait: gap, Urgent: true}
	if len(p.round) > 0 {
		step.Dial, p.round = p.round[0], p.round[1:]
	}
	return step
}

func (p *planner) backoffLeft(jitter time.Duration, now clock.Instant) time.Duration {
	if p.backoff == 0 {
		return 0
	}
	return p.shookAt.Add(min(p.backoff-p.part(p.backoff/4)+p.part(jitter), p.pace)).Sub(now)
}

// newRound picks the next addresses to try. Gateways fail in groups, and the client's list of them is from before the failure. So
// after one of them come the servers: most of them are up whenever the cluster works, and they have the true list. A session
// that is expiring at a door with no leader has no time for a second such door.
func (p *planner) newRound(s State, now clock.Instant) []string {
	at, beside := p.addrOf(s.Active), p.addrOf(s.Standby)
	var known, first, servers, others, own []string
	addrs := p.inOrder(p.rank(s.Active, s.Standby, now))
	if s.MissesLeader && p.rounds == 0 {
		p.zoneLast(addrs, at)
	}
	for _, addr := range addrs {
		switch {
		case p.greeting[addr] > 0 && p.isOneDoor(addr): // a paused door answers when it wakes, and a busy one needs no more work
		case addr == s.PathDoor && addr != at && addr != beside && p.rounds == 0:
			known = append(known, addr)
		case addr == at || addr == beside:
			// Only the old connection may be broken, or the address may lead to another door this time.
			if addr == at && s.ActiveSilent || addr == beside && s.StandbySilent || !p.names(addr) || len(addrs) == 1 {
				own = append(own, addr)
			}
		case slices.Contains(p.serversOrGiven(), addr):
			servers = append(servers, addr)
		case len(first)+len(servers)+len(others) == 0 && !p.mostAreMissing(now) && (s.Standby == nil || p.rounds > 0) && (s.Expiring == 0 || !s.MissesLeader):
			first = append(first, addr)
		case len(first)+len(others) < gatewaysInARound && (s.Expiring == 0 || len(first)+len(others) == 0):
			others = append(others, addr)
		}
	}
	if p.needsServer(s) {
		return slices.Concat(servers[:min(len(servers), 1)], known, first, servers[min(len(servers), 1):], others, own)
	}
	return slices.Concat(known, first, servers, others, own)
}

// isOneDoor reports whether an address is taken for a single door's. Gateways may all advertise their load balancer's, so
// theirs count only if the client has found others to try.
func (p *planner) isOneDoor(addr string) bool {
	return slices.Contains(p.servers, addr) || p.discover && len(p.listed) > 1 && p.names(addr)
}

// serversOrGiven returns the addresses at which the client may find the cluster's servers.
func (p *planner) serversOrGiven() []string {
	if p.discover && len(p.servers) > 0 {
		return p.servers
	}
	return p.given
}

// connected says whether a dial that has reached its door is still worth a handshake.
func (p *planner) connected(step Step, trip time.Duration, now clock.Instant) bool {
	place := func() int { return slices.IndexFunc(p.rank(nil, nil, now), is(step.Dial)) }
	guessed, before := !step.Urgent && p.history[step.Dial].trip == 0, place()
	p.timed(step.Dial, trip)
	// When a partition ends, all doors take their connections at once, and a handshake with one is enough.
	if step.timing || guessed && place() > before || step.Urgent && (p.rounds == 0 || p.backoffLeft(0, now) > 0) {
		return false
	}
	if p.greeting[step.Dial]++; step.Urgent {
		p.shookAt, p.backoff = now, min(max(3*p.backoff, firstGap), p.pace) // or else the dials that a lease has hurried would leave the longest
	}
	return true
}

// An outcome says how far a dial came.
type outcome uint8

const (
	unreached outcome = iota
	abandoned         // at the word of connected
	rejected
	noRoom // for a standby
	welcomed
)

func (p *planner) ended(step Step, how outcome, took time.Duration, now clock.Instant) {
	countDown(p.dialing, step.Dial)
	if how >= rejected {
		countDown(p.greeting, step.Dial)
	}
	switch how {
	case noRoom:
		p.crowded = true
		p.update(step.Dial, func(h *history) { h.fullTo = now.Add(longestEjection) })
	case unreached, rejected:
		p.eject(step.Dial, now)
	case abandoned, welcomed:
	}
	if how != welcomed && how != abandoned && !step.Urgent && p.goal != anyDoor {
		p.goal = content // so that the next try has its own jitter
	}
	switch {
	case took >= firstGap:
	case how >= rejected:
		p.backoff = min(p.backoff, promptBackoff)
	case len(p.round) > 0: // it has cost the door nothing
		p.nextDial = now
	}
}

// moved follows a change of the active door.
func (p *planner) moved(to *Conn, now clock.Instant) {
	p.goal, p.round, p.rounds = content, nil, 0
	if to.Handshake < firstGap {
		p.backoff, p.nextDial = 0, now.Add(leastGap)
	}
	p.backoff = min(p.backoff, max(p.spread, promptBackoff)) // with no crowd, it was an outage that made the handshakes slow
}

func countDown(counts map[string]int, addr string) {
	if counts[addr]--; counts[addr] == 0 {
		delete(counts, addr)
	}
}
