package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// condition is how a server really is.
type condition struct {
	Place
	broken, stalls, slow, far bool
	// slowToLead is slow only while it leads, which nobody can know beforehand.
	slowToLead bool
}

// conditions has every combination, with two zones and two storage sets.
func conditions() (all []condition) {
	for bits := range 3 << 8 {
		has := func(bit int) bool { return bits>>bit&1 == 1 }
		lacks := [][]wire.SetID{nil, {1}, {2}, {1, 2}}[bits&3]
		all = append(all, condition{Place{Rank: oneIf(has(2)), Space: Roomy + Space(bits>>8), Lacks: lacks, Stops: lacks, SaysReach: true},
			has(3), has(4), has(5), has(6), has(7)})
	}
	return all
}

// judges is a cluster that does nothing but move its lead. Each server has a judge of its own.
type judges struct {
	servers []condition
	judges  []Judge
	leader  int
	now     time.Duration
	random  *rand.Rand
}

func newJudges(size int, seed uint64) *judges {
	return &judges{servers: make([]condition, size), judges: make([]Judge, size), random: rand.New(rand.NewPCG(seed, 0))}
}

// step returns why the lead has moved, if it has.
func (c *judges) step(d time.Duration) Cause {
	c.now += d
	own := c.servers[c.leader]
	slow := own.slow || own.slowToLead
	l := Leader{Place: own.Place, Rating: Rating{Late: slow, Slow: slow, Far: own.far}, Broken: own.broken, Stalled: own.stalls, Quick: !own.stalls}
	others := make([]Follower, 0, len(c.servers))
	for i, s := range c.servers {
		if i != c.leader {
			others = append(others, Follower{ID: uint64(i + 1), Place: s.Place, Fit: !s.broken, Match: 1, KeepsUp: true,
				Rating: Rating{Late: s.slow, Slow: s.slow, Far: s.far}, Finds: l.Rating})
		}
	}
	cause, to := c.judges[c.leader].Decide(l, others, c.now)
	if cause == None {
		return None
	} else if to == 0 { // anyone may win the election
		to = others[c.random.IntN(len(others))].ID
	}
	if rest, shared := c.judges[c.leader].Moved(cause, c.now); shared {
		for _, f := range others {
			c.judges[f.ID-1].Heard(cause, rest, c.now)
		}
	}
	c.leader = int(to - 1)
	c.judges[c.leader].Begin(c.now)
	return cause
}

func TestTheLeadNeverReturnsWhileEveryFaultShowsAndNoneChanges(t *testing.T) {
	all := conditions()
	for seed := range uint64(10_000) {
		c := newJudges(3+2*int(seed%2), seed)
		for i := range c.servers {
			c.servers[i] = all[c.random.IntN(len(all))]
			c.servers[i].stalls, c.servers[i].slowToLead = false, false
		}
		hasLed := map[int]bool{0: true}
		for range 3 * len(c.servers) {
			if cause := c.step(time.Hour); cause != None && hasLed[c.leader] { // no rest lasts that long
				t.Fatalf("it went back to server %d of %+v, because %q", c.leader+1, c.servers, cause)
			}
			hasLed[c.leader] = true
		}
	}
}

func TestTheLeadMovesEverMoreSeldomAmongFaultsThatShowOnlyInALeader(t *testing.T) {
	all := conditions()
	for seed := range uint64(100) {
		c := newJudges(3+2*int(seed%2), seed)
		for i := range c.servers {
			c.servers[i] = all[c.random.IntN(len(all))&c.random.IntN(len(all))] // fewer faults leave more choice
		}
		moves := map[Cause]int{}
		for c.now < 90*time.Minute {
			if cause := c.step(5 * time.Second); cause != None && c.now > 30*time.Minute {
				moves[None]++
				moves[cause]++
			}
		}
		if most := len(c.servers) * int(time.Hour/longestRest); moves[None] > most {
			t.Errorf("seed %d: in a later hour it moved over %d times, %d, among %+v", seed, most, moves, c.servers)
		}
	}
}

func TestFaultsThatComeAndGoSeldomMoveALeadThatWorks(t *testing.T) {
	all := conditions()
	for seed := range uint64(24) {
		c, moves, lasts := newJudges(3+2*int(seed%2), seed), 0, 4<<(seed/3) // seconds
		for c.now < time.Hour {
			if c.random.IntN(lasts) == 0 {
				c.servers[c.random.IntN(len(c.servers))] = all[c.random.IntN(len(all))&0b11100100] // none that stops appends
			}
			moves += oneIf(c.step(time.Second) != None)
		}
		if most := 2 * (movesInVain + int(time.Hour/longestRest)); moves > most { // there and back, until the rest is longest and after
			t.Errorf("seed %d: it moved %d times in an hour", seed, moves)
		}
	}
}
