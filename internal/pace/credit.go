package pace

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A sender's credit is a little to begin with, and what it has had answered in about the last horizon. So a fleet cannot put seconds
// of work into a door's sockets before the first answer, and a busy sender's credit doubles in each round trip. Wherever appends
// queue, be it on the sender's own link, the queue settles at the horizon. A queue behind the door shortens that.
const (
	horizon = 1500 * time.Millisecond
	// A client begins with mostFirst, but a crowd shares firstCredits. The longer its answers take, up to slowAnswer, the less one gets.
	firstCredits, leastFirst, mostFirst = 1 << 20, 1 << 10, 64 << 10
	slowAnswer                          = horizon / 2
	// Doubling would take a far sender seconds, so it earns up to farGain times as quickly. A near one must not, since a link may let a burst through and no more.
	far, farGain = 40 * time.Millisecond, 5
	// A sender that has earned so much has no pause, since its packets are large already.
	hot = 256 << 10
	// A crowd with one batch each keeps a queue however little credit it has, and a large sender that gave way to that would get nothing.
	// So large senders give way only while they have more than one part in largeShare of it. See journal/hot-shard-in-a-surge.md.
	largeSender, largeShare = hot / 8, 3
	// longestRefusal is the pause for a set that has stopped, or has no disk space.
	longestRefusal = 500 * time.Millisecond
)

// Terms are what an answer allows its sender.
type Terms struct {
	Credit int
	Pause  time.Duration
}

// Use is what a door knows of one sender's appends to one set. The zero value is ready.
type Use struct {
	// since is when it last earned credit, or else when its present refusals began.
	since   clock.Instant
	earned  int32
	refused bool
}

// IsLarge reports whether the sender has earned, or has unanswered, far more than one of a crowd does.
func (u *Use) IsLarge(unanswered int) bool { return max(int(u.earned), unanswered) >= largeSender }

// Holds takes the cost of the door's unanswered appends, and the part of that which is from large senders.
func (g *Governor) Holds(all, ofLarge int) { g.crowdsQueue = ofLarge < all/largeShare }

// FirstCredit returns what each of a door's clients may have unanswered before its first answer.
func FirstCredit(clients int) int {
	if clients < Crowd {
		return mostFirst
	}
	return max(firstCredits/clients, leastFirst)
}

// Grant returns the terms for appends of this cost, which reported the trip, and which the door has held for so long.
func (g *Governor) Grant(u *Use, cost int, trip wire.Trip, held time.Duration, now clock.Instant) Terms {
	pause, bears := g.Pause(), longQueue
	if u.earned >= hot { // its events cost least, so the others give way first
		pause, bears = 0, 3*longQueue
	}
	way, queued, first := trip.Duration(), held-g.behind.quickest, FirstCredit(g.clients)
	if !g.IsCrowded() { // the sender was not told what to take off
		way = max(way-held, 0)
	}
	took := way + held
	if passed := now.Sub(u.since); trip == wire.UnknownTrip && passed < horizon { // these were sent before the last answer came
		took = max(took, passed)
	}
	first = max(first-int(time.Duration(first)*took/slowAnswer), leastFirst)
	// The queue settles where it is as long as the time that this leaves for it, which is at what the sender bears.
	reach, gain := min(horizon, way+g.behind.quickest+pause+bears*bears/max(g.behind.queued(), 1)), 1.0
	if g.crowdsQueue && u.IsLarge(0) {
		reach += held
	}
	if way+g.behind.quickest >= far && queued < far && g.ahead.queued < shortQueue {
		gain = min(max(float64(horizon)/float64(way+g.behind.quickest)-1, 1), farGain) // one flight must not outgrow the horizon
	}
	if u.earn(cost, gain, reach, way+held+pause, now); u.earned >= hot {
		pause = 0
	}
	return Terms{first + int(u.earned), g.spread(pause)}
}

// earn keeps u.earned near the sender's rate times reach. The sender sends at least once in each cycle, unless it has nothing to send.
func (u *Use) earn(cost int, gain float64, reach, cycle time.Duration, now clock.Instant) {
	memory, passed := max(float64(reach)/gain, 1), float64(max(now.Sub(u.since), 0))
	kept := float64(u.earned) * max(1-passed/memory, 0)
	u.earned = int32(min(kept+float64(cost)*gain*memory/max(memory, min(passed, float64(cycle))), wire.MaxCredit))
	u.since, u.refused = now, false
}

// Refuse returns the terms of a refusal, which allow one batch at a time. A busy door's pause is twice as long as its refusals have lasted, so tries come ever more seldom.
func (g *Governor) Refuse(u *Use, status wire.Status, now clock.Instant) Terms {
	if !u.refused {
		u.refused, u.since, u.earned = true, now, u.earned/2
	}
	pause := longestRefusal
	if status == wire.Busy {
		pause = min(max(2*now.Sub(u.since), leastPause), pause)
	}
	return Terms{Pause: g.spread(max(pause, g.Pause()))}
}
