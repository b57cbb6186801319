package pace

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// No pause can slow renewals, so a fleet that is large enough fills the nodes with them alone. A door therefore asks for them
// less often, and has new workers wait, while it has a queue and renewals are most of its work. See journal/admission.md.
const (
	// A renewal costs the nodes about as much as so many bytes of appends.
	renewalBytes = 3 << 10
	// With fewer renewals a second for each of a door's cores, the queue has another cause, such as a fleet that is starting.
	// But if they wait for longest, then one core's are enough, since it is the leader that they fill.
	renewalsForACore, longest = 1500, time.Second
	// These are seconds since the last queue. Renewals go back to their usual rate well before workers are admitted again.
	// So the door fills up at that rate, and the slower one remains as a reserve for the loss of another door.
	slowerFor, closedFor, waryFor = 10, 20, 120
	// A wary door admits one worker for so many renewals, so that it sees each one's load before it has taken too many.
	// It admits one more for each renewal that it has to spare.
	renewalsForAWorker = 20
	// A worker that must wait asks again after this long at least, and at most. Together they ask once for each renewalsForAWorker.
	leastWait, mostWait = 2 * time.Second, wire.LongestPostponement
	// So many seconds of a queue show whether more work is being done.
	fillingFor = 3
	// Loads are averaged over about usualSeconds, and one is more than another by the factor moreWork.
	usualSeconds, moreWork = 10, 1.1
)

// Load is what a door has seen in one second.
type Load struct {
	Cores       float64
	Renewals    int
	AppendBytes uint64
	// Pacing says that it has given pauses.
	Pacing bool
	// Quickest is the shortest time in which the leader answered renewals, or 0 if it answered none.
	Quickest time.Duration
}

// Admission decides for one door. The zero value is ready.
type Admission struct {
	quickest time.Duration
	// left counts down from waryFor.
	left int
	// busy says that its renewals are enough to fill it, and full that it also has a queue.
	busy, full bool
	// These are its renewals in the latest second, on average, and when it closed.
	latest, usual, carried float64
	// spare is how far they have since fallen below half of that, while there is no queue. The workers that filled the cluster have then gone.
	spare int
	// These are for the present second: how many workers a wary door takes in all, and how many have asked.
	room, asked int
	wait        time.Duration

	// These are the door's usual work with no queue, and with the one that it has had for queuedFor seconds.
	calm, withQueue float64
	queuedFor       int
}

// NewLeader forgets how far away the last one was.
func (a *Admission) NewLeader() { a.quickest = 0 }

// OnSecond takes the last one's load.
func (a *Admission) OnSecond(l Load) {
	if l.Quickest > 0 && (a.quickest == 0 || l.Quickest < a.quickest) {
		a.quickest = min(l.Quickest, Farthest)
	}
	queued, renewing := l.Quickest-a.quickest, uint64(l.Renewals)*renewalBytes
	hasQueue, work := l.Pacing || queued > longQueue, float64(renewing+l.AppendBytes)
	mostly := renewing >= l.AppendBytes
	renewals, many, least := float64(l.Renewals), renewalsForACore*l.Cores, renewalsForACore*min(l.Cores, 1)
	a.latest, a.usual = renewals, a.usual+(renewals-a.usual)/usualSeconds
	// The burst at the end of an outage is no fleet.
	a.busy = mostly && min(renewals, 2*a.usual) >= many
	a.left, a.full = max(a.left-1, 0), a.busy && hasQueue
	// A full leader and a slow link look alike to one door. So that is no word for the others, which see a full leader themselves.
	if a.full || mostly && queued > longest && 2*a.usual >= least {
		a.Close()
	}
	if a.spare = 0; !hasQueue {
		a.spare = max(int(a.carried/2-max(renewals, a.usual)), 0)
	}
	if hasQueue {
		a.queuedFor++
		a.withQueue += (work - a.withQueue) / float64(min(a.queuedFor, usualSeconds))
	} else if a.queuedFor = max(min(a.queuedFor, usualSeconds)-1, 0); a.queuedFor == 0 {
		a.calm += (work - a.calm) / usualSeconds
	}
	a.room = max(int(max(renewals, least))/renewalsForAWorker, 1) + a.spare
	a.wait, a.asked = min(max(a.wait*time.Duration(a.asked)/time.Duration(a.room), a.wait*7/8, leastWait), mostWait), 0
}

// Full reports whether renewals have filled this door in the last second.
func (a *Admission) Full() bool { return a.full }

// Close follows the word that any door is full. One with few renewals would otherwise admit those that the others refuse.
func (a *Admission) Close() {
	if a.left <= waryFor-closedFor { // late renewals are repeated, so the count is too high from now on
		a.carried = max(a.usual, a.latest/2)
	}
	a.left, a.spare = waryFor, 0
}

// Overloaded reports whether the door's queue comes from load. One that comes from a slow leader does not go with more work done than before.
func (a *Admission) Overloaded() bool {
	return a.queuedFor > 0 && a.withQueue > moreWork*a.calm
}

// Filling reports whether renewals that have just taken so long show the start of an overload. Only some seconds tell that from a slow leader,
// and a handover meanwhile would have a busy door send all its renewals again.
func (a *Admission) Filling(took time.Duration) bool {
	return a.busy && a.queuedFor < fillingFor && took-a.quickest > longQueue
}

// Slower reports whether renewals should come as seldom as is safe.
func (a *Admission) Slower() bool { return a.left > waryFor-slowerFor && a.spare == 0 }

// Closed reports whether all new workers wait.
func (a *Admission) Closed() bool { return a.left > waryFor-closedFor && a.spare == 0 }

// AcceptsLast reports whether new connections should get only the CPU that other work leaves. A busy door does not wait until it
// is closed, since a second of unchecked connections can start an overload that feeds itself.
func (a *Admission) AcceptsLast() bool { return a.busy || a.Closed() }

// Admit returns how long a new worker must wait before it asks again, or 0.
func (a *Admission) Admit() time.Duration {
	if a.left == 0 {
		return 0
	} else if a.asked++; a.Closed() || a.asked > a.room {
		return a.wait - a.wait*time.Duration(uint16(a.asked*goldenStep))>>17
	}
	return 0
}
