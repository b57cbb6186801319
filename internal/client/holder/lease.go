package holder

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// Phase is where a lease stands. It only moves forward.
type Phase uint8

// The phases.
const (
	PhaseLive      Phase = iota // held, unless the session is suspended
	PhaseReleasing              // being flushed, or its release awaits the reply
	PhaseReleased
	PhaseLost
)

// Lease is one grant. Its exported fields never change, apart from Owner.
//
// A client may have a million, so each append finds its lease outside the cache. With the Go
// client's two fields a lease fills the two lines that a processor fetches together.
type Lease struct {
	// Owner is the host's to use.
	Owner any
	Shard string
	Token wire.Token
	ID    wire.ShardID
	Index int32 // in its pool, or -1

	session *Session
	granted *granted // nil for a shard with no cursor
	rare    *rare    // nil until it saves or is lost

	// The numbers from the grant's first up to stored are known to be stored. Those from there up
	// to next are each bound to a batch, for good.
	stored, next wire.Seq

	// The pending batches are a list from head to tail, in order. Those before unsent have been
	// sent in this round, and inFlight of them are unanswered.
	head, tail, unsent batchID
	inFlight           int32
	// stalled says that a copy was refused. Later ones will be too, so none is sent until all are
	// answered. Then a new round starts from head.
	stalled bool
	listed  bool // it is in window.waiting
	queued  bool // it is in a flow's ready
	onPath  bool // its latest copy went as a datagram

	recalled  bool
	hasCursor bool
	phase     Phase
	slot      uint8 // which decides its storage set
}

// granted never changes.
type granted struct {
	cursor      []byte
	blockShards int
}

type rare struct {
	err error // why it was lost
	// revoked says that the service keeps the shard from others until the lease is released or would have expired.
	revoked bool
	// The saves numbered up to saved are known to be stored, and those up to saves are bound.
	saved, saves uint64
}

func (l *Lease) needRare() *rare {
	if l.rare == nil {
		l.rare = new(rare)
	}
	return l.rare
}

// Cursor returns the stream's cursor at the grant, which never changes.
func (l *Lease) Cursor() []byte {
	if l.granted == nil {
		return nil
	}
	return l.granted.cursor
}

// BlockShards returns how many shards a block has, or 0 if the lease is not a block's. It never changes.
func (l *Lease) BlockShards() int {
	if l.granted == nil {
		return 0
	}
	return l.granted.blockShards
}

// Saves returns how many of the lease's saves are known to be stored, and how many it has made.
func (l *Lease) Saves() (stored, made uint64) {
	if l.rare == nil {
		return 0, 0
	}
	return l.rare.saved, l.rare.saves
}

// Latest returns the Ticket that the Answer to the latest pending batch will have.
func (l *Lease) Latest() Ticket { return Ticket(l.tail) }

// Session returns the lease's session.
func (l *Lease) Session() *Session { return l.session }

// Phase returns where the lease stands.
func (l *Lease) Phase() Phase { return l.phase }

// Held says whether the lease is held, as of the last Advance.
func (l *Lease) Held() bool { return l.phase == PhaseLive && l.session.Remaining() > 0 }

// Next returns the number that the next append is bound to.
func (l *Lease) Next() wire.Seq { return l.next }

// Stored returns one past the last number that is known to be stored.
func (l *Lease) Stored() wire.Seq { return l.stored }

// Pending says whether any append has no outcome yet.
func (l *Lease) Pending() bool { return l.head != none }

// Err returns why the lease takes no more appends, or nil.
func (l *Lease) Err() error {
	switch l.phase {
	case PhaseLive:
		return nil
	case PhaseLost:
		return l.rare.err
	default:
		return ErrReleased
	}
}

// Append copies the events and binds the next numbers to them. The caller has checked the limits
// with wire.CheckAppend. After an error nothing is bound; otherwise one Answer with this tag follows.
func (l *Lease) Append(tag uint64, cursor []byte, events [][]byte) error {
	if err := l.admit(cursor); err != nil {
		return err
	}
	c := l.session.core
	a := wire.Append{Seq: l.next, Count: uint32(len(events)), Size: wire.CodedSize(events), Cursor: cursor}
	b := c.bind(l, tag, &a)
	for _, e := range events {
		b.item = wire.AppendEvent(b.item, e)
	}
	l.next += wire.Seq(a.Count)
	c.send(l)
	return nil
}

// Save is Append for a cursor, with items if the lease is a block's. It binds the next number of a save.
// The caller has checked the limits with wire.CheckSave, and that the items are for the block's shards.
func (l *Lease) Save(tag uint64, cursor []byte, items []wire.Item) error {
	if err := l.admit(cursor); err != nil {
		return err
	}
	c := l.session.core
	l.needRare().saves++
	a := wire.Save{Number: l.rare.saves, Next: l.next, Cursor: cursor}.Head(c.window.scratch[:0], items)
	b := c.bind(l, tag, &a)
	for _, e := range items {
		b.item = wire.AppendAbout(b.item, e.Subject, e.Data)
	}
	c.window.scratch = a.Cursor
	c.send(l)
	return nil
}

// admit says why the lease takes no batch now.
func (l *Lease) admit(cursor []byte) error {
	s := l.session
	switch {
	case l.phase != PhaseLive:
		return l.Err()
	case l.hasCursor && len(cursor) == 0:
		return ErrCursorRequired
	case !l.Held():
		return ErrSuspended
	case !s.core.flowTo(s.core.setOf(l)).admit(l):
		return ErrWindowFull
	}
	l.hasCursor = len(cursor) > 0
	return nil
}

// Release turns Held false at once, and gives the shard back once every append is answered. After a revoke it
// lets the shard pass on at once.
func (l *Lease) Release() {
	if l.phase == PhaseLive {
		l.phase = PhaseReleasing
		l.session.tell(Event{Kind: ReleaseBegun, Lease: l})
		l.releaseIfFlushed()
	} else if l.phase == PhaseLost && l.rare.revoked {
		if l.rare.revoked = false; l.session.phase != ended {
			l.session.queueRelease(l)
		}
	}
}

func (l *Lease) releaseIfFlushed() {
	if s := l.session; l.phase == PhaseReleasing && !l.Pending() && s.leases[l.ID] == l {
		s.queueRelease(l)
		s.forget(l)
	}
}

func (l *Lease) released() {
	if l.phase == PhaseReleasing {
		l.phase = PhaseReleased
		l.session.tell(Event{Kind: Released, Lease: l})
	}
}

// giveUp ends the token, which is the only way to abandon a batch.
func (l *Lease) giveUp(cause error) {
	if l.phase < PhaseReleased {
		l.session.queueRelease(l)
		l.lose(fmt.Errorf("%w: %w", ErrLost, cause))
	}
}

func (l *Lease) lose(cause error) {
	if l.phase >= PhaseReleased {
		return
	}
	s := l.session
	releasing, unreleased := l.phase == PhaseReleasing, s.leases[l.ID] == l
	l.phase, l.needRare().err = PhaseLost, cause
	if l.rare.revoked = unreleased && cause == errRevoked; releasing { //nolint:errorlint // it is never wrapped here
		l.Release()
	}
	s.forget(l)
	s.tell(Event{Kind: Lost, Lease: l})
	if l.Pending() {
		s.core.rewind(l)
		s.core.sendReady()
		s.core.settleSoon(l)
	}
}
