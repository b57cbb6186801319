package door

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// A batch's tag is its request's number, above its own place in the request.
	placeBits = 14
	// MaxBatches is how many batches one request may have.
	MaxBatches = 1 << placeBits
	// comparisonsAtOnce is how many of one request's repeats are compared at the same time.
	comparisonsAtOnce = 256
)

// Batch is one append of many. Appends.Wait sets its Status and Err.
type Batch struct {
	wire.Append
	Events [][]byte
	// Messages take the place of Events in a batch that has subjects.
	Messages []wire.Message
	// Save is the number of a save, which has Items or none in place of Events.
	Save  uint64
	Items []wire.Item
	sum   uint64 // of a save, once it is coded

	// Status and Err are what Door.Append would return. A batch that already has an Err is not sent.
	Status wire.Status
	Err    error
	// Set is the storage set that it was sent to.
	Set wire.SetID
}

// AppendStream is one caller's requests of many batches. It gets the share of the door that a connection does.
type AppendStream struct {
	door    *Door
	key     *pb.Key
	senders map[wire.SetID]*bundler.Caller // only Start uses it

	mu         sync.Mutex
	unanswered map[uint32]*Appends
	last       uint32
}

// Appends is one request of a stream.
type Appends struct {
	stream   *AppendStream
	batches  []Batch
	answered chan struct{}

	// The stream's lock guards these. Answers may still come after Wait has given up.
	statuses []wire.Status
	left     int
}

// NewAppendStream begins a stream as if a client with this key had. It needs no closing.
func (d *Door) NewAppendStream(key *pb.Key) (*AppendStream, error) {
	return &AppendStream{door: d, key: key, senders: map[wire.SetID]*bundler.Caller{}, unanswered: map[uint32]*Appends{}}, d.mayAppend(key)
}

// Refusal says why the stream's key may no longer append.
func (s *AppendStream) Refusal() error { return s.door.mayAppend(s.key) }

// codedRequest is scratch space for a request's batches, by set.
type codedRequest struct {
	events []byte
	parts  map[wire.SetID][]bundler.Tagged
}

var codedRequests = sync.Pool{New: func() any { return &codedRequest{parts: map[wire.SetID][]bundler.Tagged{}} }}

// Start sends at most MaxBatches to the log, in order and behind those of earlier calls. Calls must not overlap.
func (s *AppendStream) Start(batches []Batch) *Appends {
	a := &Appends{stream: s, batches: batches, answered: make(chan struct{}), statuses: make([]wire.Status, len(batches))}
	for i := range batches {
		if b := &batches[i]; b.Err != nil {
			continue
		} else if b.Err = b.check(); b.Err == nil {
			a.left++
		}
	}
	if a.left == 0 {
		close(a.answered)
		return a
	}
	number, binding := s.enlist(a), wire.BindingOf(s.key)

	coded := codedRequests.Get().(*codedRequest)
	defer codedRequests.Put(coded)
	coded.events = coded.events[:0]
	for i := range batches {
		b := &batches[i]
		if b.Err != nil {
			continue
		}
		t := bundler.Tagged{Tag: number | uint32(i)}
		coded.events = b.code(&t, coded.events, binding)
		b.Set = s.door.bundler.SetOf(b.Shard)
		coded.parts[b.Set] = append(coded.parts[b.Set], t)
	}
	for set, part := range coded.parts {
		if len(part) == 0 {
			delete(coded.parts, set)
			continue
		}
		s.add(set, part)
		clear(part)
		coded.parts[set] = part[:0]
	}
	return a
}

// enlist gives a request a number that no unanswered one has.
func (s *AppendStream) enlist(a *Appends) uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.last += MaxBatches; s.unanswered[s.last] != nil; {
		s.last += MaxBatches
	}
	s.unanswered[s.last] = a
	return s.last
}

func (s *AppendStream) add(set wire.SetID, part []bundler.Tagged) {
	if s.senders[set] == nil {
		s.senders[set] = &bundler.Caller{Binding: wire.BindingOf(s.key), OnAcks: s.acknowledge}
	}
	if refused := s.door.bundler.Offer(set, s.senders[set], part); refused != 0 {
		s.answer(len(part), func(i int) (uint32, wire.Status) { return part[i].Tag, refused })
	}
}

func (s *AppendStream) acknowledge(acks []wire.Ack) {
	s.answer(len(acks), func(i int) (uint32, wire.Status) { return acks[i].Tag, acks[i].Status })
}

// answer takes the statuses of some batches.
func (s *AppendStream) answer(count int, each func(i int) (tag uint32, _ wire.Status)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var a *Appends
	var number uint32
	for i := range count {
		tag, status := each(i)
		if of := tag &^ (MaxBatches - 1); a == nil || of != number {
			a, number = s.unanswered[of], of
		}
		a.statuses[tag-number] = status
		if a.left--; a.left == 0 {
			delete(s.unanswered, number)
			close(a.answered)
		}
	}
}

// moving reports whether any unanswered batch has lately come nearer to its answer.
func (a *Appends) moving() bool {
	a.stream.mu.Lock()
	defer a.stream.mu.Unlock()
	for i, status := range a.statuses {
		if b := &a.batches[i]; status == 0 && b.Err == nil && a.stream.door.bundler.Moving(b.Set) {
			return true
		}
	}
	return false
}

// Wait gives every batch its answer. One that has none when ctx ends gets CODE_UNAVAILABLE, and may still be stored.
func (a *Appends) Wait(ctx context.Context) {
	s := a.stream
	_, unanswered := receivePatiently(ctx, s.door, a.answered, a.moving)
	s.mu.Lock()
	for i, status := range a.statuses {
		if b := &a.batches[i]; b.Err == nil {
			if b.Status = status; status == 0 {
				b.Err = unanswered
			}
		}
	}
	s.mu.Unlock()

	var comparisons errgroup.Group
	comparisons.SetLimit(comparisonsAtOnce)
	for i := range a.batches {
		if b := &a.batches[i]; b.Status == wire.Repeated {
			comparisons.Go(func() error {
				b.Status, b.Err = s.door.compare(ctx, s.key, b)
				return nil
			})
		}
	}
	_ = comparisons.Wait() // the errors are in the batches
}
