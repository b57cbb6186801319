// Package commit owns an entry's way through the leader: from its arrival, through the lanes and into the log, to its
// answer. Consensus decides when a round begins, and the replica does the I/O. It has no clock, disk or goroutine.
package commit

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/authority/lanes"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// OwnLink stands in an entry's header for the server itself. Doors' links count from 1.
const OwnLink = 0

// Path holds the entries of one server that are not yet answered. The zero value has never led. It is safe for concurrent use.
type Path struct {
	// lastTerm is the latest term in which this process led. The entries of that term are its own
	// proposals, so the link numbers in their headers are its own too.
	lastTerm atomic.Uint64
	// appliedTerm is the latest such term of which it has applied an entry.
	appliedTerm   atomic.Uint64
	dealing       atomic.Bool
	shortestLease atomic.Int64

	mu       sync.Mutex
	lanes    lanes.Lanes
	commands uint64 // the server's own, so far
	waiting  map[uint64]chan<- *pb.Response
}

// Lead starts afresh in a term, or in none if it is 0. Doors send again what that drops.
func (p *Path) Lead(term uint64) {
	if term != 0 {
		p.lastTerm.Store(term)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lanes.Lead(term)
}

// Term returns the term given to Lead.
func (p *Path) Term() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lanes.Term()
}

// Admit returns the log's copy of an entry that came on a link. It refuses one that the cluster's version does not know,
// which would stop every server once it was in the log.
func Admit(entry []byte, link uint32, clusterVersion uint8, now time.Time) ([]byte, error) {
	e, err := wire.ParseEntry(entry)
	if err != nil {
		return nil, err
	}
	if e.Version < version.First {
		return nil, fmt.Errorf("%w %d in a door's bundle", wire.ErrVersion, e.Version)
	}
	if _, err := e.Check(clusterVersion); err != nil {
		return nil, err
	}
	entry = bytes.Clone(entry)
	wire.StampEntry(entry, link, now.UnixMilli())
	return entry, nil
}

// Add takes an entry from Admit that was meant for the leader of a term. If the server is not that, it drops the entry:
// the sender hears of the next leader and sends it there. held is nil unless the entry has renewals that will not commit soon.
func (p *Path) Add(term uint64, entry []byte, now clock.Instant) (held *lanes.Held, err error) {
	e, _ := wire.ParseEntry(entry)
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case term != p.lanes.Term() || term == 0:
	case !p.lanes.Add(e.Kind, entry):
		return nil, fmt.Errorf("the leader has no room for an entry of kind %d", e.Kind)
	case e.Kind == wire.KindRenewals:
		if h, is := p.lanes.Held(now); is {
			return new(h), nil
		}
	}
	return nil, nil
}

// Command returns an entry for a command of the server's own, and where its response will arrive. Call forget when that is no longer wanted.
func (p *Path) Command(req *pb.Request) (entry []byte, response <-chan *pb.Response, forget func()) {
	answered := make(chan *pb.Response, 1)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.commands++
	number := p.commands
	if p.waiting == nil {
		p.waiting = map[uint64]chan<- *pb.Response{}
	}
	p.waiting[number] = answered
	return wire.CommandsEntry(wire.KindCommands, number, req), answered, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.waiting, number)
	}
}

// NoteState follows each apply. dealing says that the state machine has grants to make.
func (p *Path) NoteState(dealing bool, shortestLease time.Duration) {
	p.dealing.Store(dealing)
	p.shortestLease.Store(int64(shortestLease))
}

// NoteObstacles takes what this term's ticks carry from now on.
func (p *Path) NoteObstacles(o wire.Obstacles) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lanes.Obstacles = o
}

// Next returns the entries of a round, as consensus.Proposer describes them.
func (p *Path) Next(now clock.Instant, outran time.Duration) [][]byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lanes.ShortestLease, p.lanes.Outran = time.Duration(p.shortestLease.Load()), outran
	return p.lanes.Next(now, p.dealing.Load())
}

// Proposed reports whether the entries of a term are this process's to answer.
func (p *Path) Proposed(term uint64) bool { return term == p.lastTerm.Load() }

// NoteApplied takes the term of such an entry, before anyone can see the state that it leaves.
func (p *Path) NoteApplied(term uint64) { p.appliedTerm.Store(term) }

// HasApplied reports whether the leader of a term has applied an entry of its own, and so all that earlier leaders committed.
func (p *Path) HasApplied(term uint64) bool { return p.appliedTerm.Load() >= term }

// Free gives back the room of an entry that this process proposed and has applied.
func (p *Path) Free(term uint64, kind wire.Kind, size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lanes.Applied(term, kind, size)
}

// Answer follows Free. It returns the responses for the entry's door, and is false if the door will send the entry again instead.
func (p *Path) Answer(entry []byte, responses []*pb.Response) ([]*pb.Response, bool) {
	e, _ := wire.ParseEntry(entry)
	p.mu.Lock()
	defer p.mu.Unlock()
	if answered := p.waiting[e.Number]; answered != nil && e.Link == OwnLink && len(responses) == 1 {
		answered <- responses[0]
	}
	return p.lanes.Answer(e.Kind, entry, responses)
}

// Withdraw removes and returns the entries with events that still wait for the log.
func (p *Path) Withdraw() [][]byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lanes.Withdraw()
}

// Backlog returns the bytes that wait or are not yet applied, and whether more appends wait than the log has room for.
func (p *Path) Backlog() (bytes int, overfull bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lanes.Unapplied(), p.lanes.Backlogged()
}

// Uncounted is that of lanes.Lanes.
func (p *Path) Uncounted(held lanes.Held) (_ time.Duration, unanswered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lanes.Uncounted(held)
}
