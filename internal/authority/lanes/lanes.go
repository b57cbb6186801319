// Package lanes decides what a leader puts in its log next: ticks first, renewals before any backlog of
// appends, then grants, with no lane starved. It has no clock, disk or goroutine.
package lanes

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// One step of dealing follows another at once when that is applied. If commits are slow, a few go
	// side by side, this far apart, or a million grants would wait for 500 round trips.
	dealSpacing, maxDeals, mostTravelling = 3 * time.Millisecond, 3, 32
	// After this long with no append, as when a fleet starts, so many steps go at once. See journal/pool-dealing.md.
	quietAfter, quietDeals = time.Second, 8
	// maxQueued bounds all waiting entries, and renewals have reserved more, which nothing else can take.
	// Doors push back long before this.
	maxQueued, reserved = 1 << 30, 256 << 20
	// Up to this many bytes of appends go before the renewals of the same round, which they delay by under a millisecond.
	// A wave of renewals would delay them by more, and a renewal has seconds to spare. See journal/servers-tail.md.
	mostAhead = 128 << 10
)

// Lanes holds the entries that wait for the log in one term. Each lane has its own bound on what is proposed and not
// yet applied, so a backlog in one delays the others by at most that much. The zero value leads in no term.
type Lanes struct {
	term              uint64
	ticks             tickLane
	renewals          renewalLane
	appends, commands [][]byte
	queued            int // bytes in those two

	// What was proposed in this term and is not yet applied.
	appendBytes, deals, batches int // the last are of commands

	depth           depth         // bounds appendBytes
	dealt, appended clock.Instant // when the last step of dealing, and the last append, entered the log
	asked           clock.Instant // when Next was last called

	// ShortestLease is at most that of any session, or 0 if there are none. Lead clears it.
	ShortestLease time.Duration
	// Outran is the total of the clock's moves that no tick may count.
	Outran time.Duration
	// Obstacles go with each tick.
	Obstacles wire.Obstacles
}

// Lead drops everything and starts afresh in a term, or in none if it is 0. Doors send again what was dropped.
func (l *Lanes) Lead(term uint64) {
	if term != l.term {
		*l = Lanes{term: term, depth: depth{bytes: firstDepth}}
	}
}

// Term returns the term given to Lead.
func (l *Lanes) Term() uint64 { return l.term }

// Unapplied returns the bytes that wait in the lanes, and those of appends that have left them and are not yet applied.
func (l *Lanes) Unapplied() int { return l.queued + l.renewals.waitingBytes + l.appendBytes }

// Backlogged reports whether more appends wait than the log has room for when it is empty.
func (l *Lanes) Backlogged() bool { return len(l.appends) > 0 && l.queued >= l.depth.bytes }

// Add queues an entry of one of the kinds that doors make. It reports false if there is no room.
func (l *Lanes) Add(kind wire.Kind, entry []byte) bool {
	room := maxQueued
	if kind == wire.KindRenewals {
		room += reserved
	}
	if l.queued+l.renewals.waitingBytes+len(entry) > room {
		return false
	}
	switch kind {
	case wire.KindRenewals:
		l.renewals.add(entry)
		return true
	case wire.KindAppends, wire.KindHeads:
		l.appends = append(l.appends, entry)
	case wire.KindCommands:
		l.commands = append(l.commands, entry)
	default:
		return false
	}
	l.queued += len(entry)
	return true
}

// Withdraw removes and returns the waiting entries that carry events.
func (l *Lanes) Withdraw() (entries [][]byte) {
	l.appends = slices.DeleteFunc(l.appends, func(data []byte) bool {
		e, _ := wire.ParseEntry(data)
		if e.Kind == wire.KindAppends {
			entries, l.queued = append(entries, data), l.queued-len(data)
		}
		return e.Kind == wire.KindAppends
	})
	return entries
}

// Next returns the entries to propose. They must enter the log at once, in the term given to Lead.
// dealing says that the state machine has grants to make.
//
// That immediacy is what bounds service time. A tick measures the time between its own entry
// into the log and the previous tick's. So of the ticks that follow a renewal, only the first can
// count time from before the renewal, and it counts one cap at most.
func (l *Lanes) Next(now clock.Instant, dealing bool) [][]byte {
	if l.term == 0 {
		return nil
	}
	var out [][]byte
	l.asked = now
	l.ticks.measure(now, l.Outran, &l.depth)
	if !l.renewals.heldUp() { // no tick passes them, since it might end their sessions
		out = l.ticks.take(out, now, l.ShortestLease, l.appendBytes, l.Obstacles)
	}
	// The tick may end a session. While appends make commits slow, a step that waited to hear of that would cost its takeover another commit.
	if len(out) > 0 && l.appendBytes > 0 && (len(l.ticks.proposed) > 1 || l.depth.base > rareTickEvery) {
		l.deals, out = l.deals+1, append(out, wire.BeginEntry(nil, wire.KindDeal, 0))
	}
	if l.queued <= mostAhead {
		out = l.takeAppends(out, now)
	}
	out = l.takeAppends(l.renewals.take(out), now)
	for ; len(l.commands) > 0 && l.batches <= l.travelling(); l.batches++ {
		out = append(out, l.pop(&l.commands))
	}
	quiet := l.deals < quietDeals && now.Sub(l.appended) > quietAfter && l.appendBytes == 0
	if dealing && (l.deals == 0 || quiet || l.deals < maxDeals+l.travelling() && now.Sub(l.dealt) >= dealSpacing) {
		l.deals, l.dealt = l.deals+1, now
		out = append(out, wire.BeginEntry(nil, wire.KindDeal, 0))
	}
	return out
}

func (l *Lanes) takeAppends(out [][]byte, now clock.Instant) [][]byte {
	for len(l.appends) > 0 && l.appendBytes < l.depth.bytes {
		entry := l.pop(&l.appends)
		l.appendBytes, l.appended = l.appendBytes+len(entry), now
		out = append(out, entry)
	}
	return out
}

// travelling returns how many more steps of dealing, and batches of commands, may be in the log for being only on their
// way to far followers. Those keep nothing from being applied.
func (l *Lanes) travelling() int { return min(int(l.depth.quickest/(2*dealSpacing)), mostTravelling) }

func (l *Lanes) pop(lane *[][]byte) []byte {
	entry := (*lane)[0]
	(*lane)[0] = nil
	if len(*lane) == 1 {
		*lane = (*lane)[:0] // keeps the array for the next entry
	} else {
		*lane = (*lane)[1:]
	}
	l.queued -= len(entry)
	return entry
}

// Answer follows the apply of an entry. It returns the responses to the requests that the door sent, of which the
// log may have had fewer. It is false if the lanes have been emptied since, and the door will send the entry again.
func (l *Lanes) Answer(kind wire.Kind, entry []byte, responses []*pb.Response) ([]*pb.Response, bool) {
	if kind != wire.KindRenewals {
		return responses, true
	}
	return l.renewals.applied(entry, responses)
}

// Applied frees the room that an entry of the given term, kind and size took up. Answer does that for renewals.
func (l *Lanes) Applied(term uint64, kind wire.Kind, size int) {
	if term != l.term {
		return
	}
	switch kind {
	case wire.KindAppends, wire.KindHeads:
		l.appendBytes -= size
	case wire.KindCommands:
		l.batches--
	case wire.KindTick:
		l.ticks.applied = min(l.ticks.applied+1, len(l.ticks.proposed))
	case wire.KindDeal:
		l.deals--
	}
}
