package dial

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// ErrCrowded means that a door has accepted a connection, and had no turn for its handshake in time.
var ErrCrowded = errors.New("the door is crowded with handshakes")

// Progress is how far a dial has come.
type Progress uint8

// The kernel of a paused door connects too. Only a running one says that a handshake is queued, which it does if that must wait.
const (
	Connected Progress = iota
	Queued
	Answered
)

// A Race makes a new client's first connection. It dials the best door, and another only after a failure or a silence. It is pure.
type Race struct {
	rand       *rand.Rand
	addrs      []string
	knowsID    bool
	began, due clock.Instant
	patience   time.Duration // with the next dial that connects
	crowd      time.Duration // as the bulletins have it

	dials, underWay map[string]int
	failed          failures
	crowded         bool // a door has said so, and no pass over the addresses has shown otherwise since
}

// NewRace follows an inquiry, which need not have asked anything.
func (f *Finder) NewRace(q *Inquiry) *Race {
	r := &Race{rand: f.newRand(), addrs: f.ranked(), knowsID: f.Cluster() != "", began: q.began, due: q.began, crowd: q.crowd(), patience: 3 * firstGap}
	r.dials, r.underWay, r.failed = map[string]int{}, map[string]int{}, failures{}
	return r
}

func (f *Finder) newRand() (random *rand.Rand) {
	f.locked(func(clock.Instant) { random = rand.New(rand.NewPCG(f.plan.rand.Uint64(), 0)) })
	return random
}

// Next says which address to dial. The race is won by the first dial that succeeds.
func (r *Race) Next(now clock.Instant) Move {
	if r.failed.count(refusesKey) > 0 && (r.knowsID || r.failed.most(r.addrs, refusesKey)) {
		return Move{Over: true, Err: r.failed.summary()}
	}
	// A dial that was only added to a silent one does not prolong the wait.
	if !slices.ContainsFunc(r.addrs, func(addr string) bool {
		return r.failed[addr] == nil || r.underWay[addr] > 0 && !isSilent(r.failed[addr])
	}) {
		err := r.failed.summary()
		r.crowded = r.failed.count(isCrowded) > 0 || r.crowded && r.failed.count(isSilent) > 0
		if !r.crowded || pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
			return Move{Over: true, Err: err}
		}
		clear(r.dials)
		clear(r.failed)
	}
	open := slices.DeleteFunc(slices.Clone(r.addrs), func(addr string) bool { return r.failed[addr] != nil })
	if len(open) == 0 {
		return Move{Wait: dialTimeout}
	} else if now < r.due {
		return Move{Wait: r.due.Sub(now)}
	}
	// A further dial of a name begins at its next address, and one of a load balancer may reach another door.
	addr := slices.MinFunc(open, func(a, b string) int { return cmp.Compare(r.dials[a], r.dials[b]) })
	r.due = now.Add(r.crowd + firstGap<<min(2*r.dials[addr], 6))
	r.dials[addr]++
	r.underWay[addr]++
	return Move{Dial: addr}
}

// Note takes a dial's progress. A start that has been slow so far is likely to be one of a whole fleet's, and waits as long again.
func (r *Race) Note(p Progress, now clock.Instant) {
	wait := max(r.patience, now.Sub(r.began), r.crowd)
	switch p {
	case Connected:
		r.patience *= 2
		r.due = max(r.due, now.Add(min(wait, dialTimeout)))
	case Queued:
		r.due = max(r.due, now.Add(wire.LongestHandshakeWait+wait))
	case Answered: // the door may still hear no server that could check the key
		r.due = now.Add(min(wait, dialTimeout))
	}
}

// Failed takes the end of a dial.
func (r *Race) Failed(addr string, err error, now clock.Instant) {
	countDown(r.underWay, addr)
	if r.failed[addr], r.due = err, now; isCrowded(err) {
		r.due = now.Add(pause(r.rand, now.Sub(r.began)))
	}
}

// Won ejects the doors that the winner has passed.
func (f *Finder) Won(r *Race, c *Conn) {
	f.locked(func(now clock.Instant) {
		for _, passedOver := range r.addrs[:slices.Index(r.addrs, c.Addr)] {
			f.plan.eject(passedOver, now)
		}
	})
}

// IsBest reports whether no door ranks above that of a connection.
func (f *Finder) IsBest(c *Conn) bool {
	var at string
	f.locked(func(clock.Instant) { at = f.plan.addrOf(c) })
	return f.ranked()[0] == at
}

// interrupted is the error of a race whose context has ended.
func (r *Race) interrupted(cause error) error {
	if r.crowded || r.failed.count(isCrowded) > 0 {
		return fmt.Errorf("%w: the doors are crowded with handshakes", cause)
	}
	return cause
}
