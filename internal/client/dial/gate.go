package dial

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	shortestShut, longestShut = 2 * firstGap, 16 * time.Second
	// While no handshake is made, the gap halves each time that its own length has passed, or this long if that is
	// more.
	shutFades = time.Second
	// A client waits for this many times as long as connecting, or a whole handshake, has taken.
	tripsToWait = 8
)

var errNoTurn = errors.New("another handshake is under way")

// A gate spaces all of a client's handshakes, whatever their reason, and remembers them from one search to the next.
// One costs as much as a hundred appends, and a door that is slow to answer is most often busy with those of a
// whole fleet. So each doubles the gap to the next. A door that cannot be reached costs nothing, and one that
// answers promptly has time to spare. See journal/delay-creates-no-work.md.
type gate struct {
	mu    sync.Mutex
	gap   time.Duration
	until clock.Instant
	// shookAt is when the latest handshake began that a vigil's next must leave time for, or 0.
	shookAt clock.Instant
}

// pass takes the turn for a handshake, on a connection that took so long to make.
func (g *gate) pass(now clock.Instant, connecting time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.left(now) > 0 {
		return false
	}
	g.fade(now)
	// After a quiet time the first two gaps are equal, since whatever silenced one door may have silenced another.
	g.gap = min(max(2*g.gap, shortestShut/2, min(tripsToWait*connecting, outageGap)), longestShut)
	shut := max(g.gap, shortestShut)
	g.until, g.shookAt = now.Add(shut-rand.N(shut/4)), now
	return true
}

// squeeze is pass for a vigil, which waits only until the latest handshake has had so long. It returns how much of that
// is left, or 0 once it has the turn. Unless the handshake counts, others need not wait for it.
func (g *gate) squeeze(now clock.Instant, room time.Duration, counts bool) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if had := now.Sub(g.shookAt); g.shookAt != 0 && had >= 0 && had < room {
		return room - had
	}
	if counts {
		g.shookAt = now
		g.shutAtLeast(now, room)
	}
	return 0
}

func (g *gate) fade(now clock.Instant) {
	for open := now.Sub(g.until); g.gap > 0 && open >= max(g.gap, shutFades); g.gap /= 2 {
		open -= max(g.gap, shutFades)
	}
}

func (g *gate) left(now clock.Instant) time.Duration {
	if left := g.until.Sub(now); left <= max(g.gap, shortestShut) { // or else the clock was stepped back
		return left
	}
	return 0
}

func (g *gate) shutFor(now clock.Instant) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.left(now)
}

// answered follows a handshake that a door has answered, and shortens the gap if that was prompt. It never lengthens
// it, since the door may only have been paused. After a welcome the gap stays long enough that clients do not swap
// doors back and forth.
func (g *gate) answered(now clock.Instant, took time.Duration, welcomed bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	wait := tripsToWait * max(took, 0)
	if welcomed {
		wait = max(wait, 2*shortestShut)
	}
	g.gap, g.until = min(g.gap, wait), min(g.until, now.Add(wait))
}

// hold keeps the gate shut for at least so long.
func (g *gate) hold(now clock.Instant, d time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.shutAtLeast(now, d)
}

func (g *gate) shutAtLeast(now clock.Instant, d time.Duration) {
	if g.left(now) < d {
		g.gap, g.until = max(g.gap, d), now.Add(d)
	}
}

// lost opens the gate for a client whose connection has ended. All of that door's clients dial with it, so
// its next door gets longer to answer.
func (g *gate) lost(now clock.Instant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fade(now)
	g.until, g.gap = now, max(g.gap/2, shortestShut)
}

// reset forgets the handshakes of a client's start.
func (g *gate) reset(now clock.Instant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.until, g.gap = now, 0
}
