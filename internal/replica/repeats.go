package replica

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/store"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// comparePatience is the longest that a bundle's results wait for its repeats to be compared. Its
	// other appends wait with them, and so may that door's later appends and renewals.
	comparePatience = 100 * time.Millisecond
	maxLingering    = 16
	maxVerdicts     = 1024
)

// repeats bounds the work of comparing repeated appends with the stored events. After a stall a whole
// fleet repeats itself, and the events may by then be in runs or in object storage.
type repeats struct {
	read    func(context.Context, wire.ShardID, wire.Seq, wire.Seq, func(store.Event) bool) error
	logged  func(index uint64) (data []byte, kept bool, _ error)
	working chan struct{} // a slot for each bundle that is being compared
	// lingering has a slot for each comparison that goes on after its bundle was answered. It leaves its
	// verdict for the next try, or an append whose events are always slow to read would never get one.
	lingering chan struct{}

	mu       sync.Mutex
	verdicts map[repeat]wire.Status
}

type repeat struct {
	shard  wire.ShardID
	seq    wire.Seq
	cursor string
	events [sha256.Size]byte
}

func newRepeats(r *Replica) *repeats {
	logged := func(index uint64) ([]byte, bool, error) { return r.node.Logged(index) } // the node starts later
	return &repeats{read: r.store.Read, logged: logged, working: make(chan struct{}, max(r.cfg.Limits.Cores/4, 1)),
		lingering: make(chan struct{}, maxLingering), verdicts: map[repeat]wire.Status{}}
}

func (p *repeats) remember(a *wire.Append, events []byte, verdict wire.Status) {
	key := repeat{a.Shard, a.Seq, string(a.Cursor), sha256.Sum256(events)}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.verdicts) == maxVerdicts {
		clear(p.verdicts)
	}
	p.verdicts[key] = verdict
}

func (p *repeats) recall(a *wire.Append, events []byte) (verdict wire.Status, known bool) {
	key := repeat{a.Shard, a.Seq, string(a.Cursor), sha256.Sum256(events)}
	p.mu.Lock()
	defer p.mu.Unlock()
	verdict, known = p.verdicts[key]
	return verdict, known
}

// compareRepeats replaces each Repeated status of the bundle at index with the verdict of
// compare. Whatever cannot be compared in time becomes Busy, and comes again.
func (r *Replica) compareRepeats(index uint64, body []byte, statuses []wire.Status) {
	var repeated []int
	for i, status := range statuses {
		if status == wire.Repeated {
			repeated, statuses[i] = append(repeated, i), wire.Busy
		}
	}
	patience, cancel := clock.WithTimeout(r.ctx, r.cfg.Clock, comparePatience)
	defer cancel()
	if r.store.WaitVisible(patience, index) != nil {
		return
	}
	done, err := occupy(patience, r.repeats.working)
	if err != nil {
		return
	}
	defer done()

	reading, stopReading := context.WithCancel(r.ctx)
	verdicts := make(chan wire.Status, len(repeated))
	r.tasks.Go(func() {
		defer close(verdicts)
		defer stopReading()
		r.compareEach(patience, reading, body, repeated, verdicts)
	})
	for _, i := range repeated {
		select {
		case verdict, more := <-verdicts:
			if !more {
				return
			}
			statuses[i] = verdict
		case <-patience.Done():
			select {
			case r.repeats.lingering <- struct{}{}:
				context.AfterFunc(reading, func() { <-r.repeats.lingering })
			default:
				stopReading()
			}
			return
		}
	}
}

// compareEach gives a verdict on each of those appends of a bundle. It begins none once patience has ended.
func (r *Replica) compareEach(patience, reading context.Context, body []byte, repeated []int, verdicts chan<- wire.Status) {
	var bundle wire.Bundle
	if bundle.Parse(body) != nil {
		return
	}
	rest, err := bundle.Events(nil)
	for i := 0; err == nil && len(repeated) > 0 && patience.Err() == nil; i++ {
		a := &bundle.Appends[i]
		events := rest[:a.Size]
		if rest = rest[a.Size:]; i != repeated[0] {
			continue
		}
		verdict, known := r.repeats.recall(a, events)
		if !known {
			verdict = r.compare(reading, a, events)
		}
		if patience.Err() != nil && verdict != wire.Busy {
			r.repeats.remember(a, events, verdict)
		}
		verdicts <- verdict
		repeated = repeated[1:]
	}
}
