package replica

import (
	"bytes"

	"github.com/driftproof/driftproof/internal/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// compareRepeats turns each Repeated status of the bundle at index into Stored or Conflict, by
// comparing with the stored events. Whatever cannot be compared now becomes Busy, and comes again.
func (r *Replica) compareRepeats(index uint64, body []byte, statuses []wire.Status) {
	var bundle wire.Bundle
	var events []byte
	err := bundle.Parse(body)
	if err == nil {
		events, err = bundle.Events(nil)
	}
	if err == nil {
		err = r.store.WaitVisible(r.ctx, index)
	}
	for i := range statuses {
		if err != nil {
			if statuses[i] == wire.Repeated {
				statuses[i] = wire.Busy
			}
			continue
		}
		a := &bundle.Appends[i]
		if statuses[i] == wire.Repeated {
			statuses[i] = r.compare(a, events[:a.Size])
		}
		events = events[a.Size:]
	}
}

func (r *Replica) compare(a *wire.Append, events []byte) wire.Status {
	from, end := a.Seq, a.Seq+wire.Seq(a.Count)
	// Trimmed events are gone, so nothing can be held against them.
	for first, _ := r.bounds(a.Shard); from < min(first, end); from++ {
		_, events, _ = wire.NextEvent(events)
	}
	if from == end {
		return wire.Stored
	}
	status := wire.Stored
	err := r.store.Read(r.ctx, a.Shard, from, end, func(stored store.Event) bool {
		var event []byte
		if event, events, _ = wire.NextEvent(events); !bytes.Equal(event, stored.Data) {
			status = wire.Conflict
		}
		return status == wire.Stored
	})
	if err != nil {
		return wire.Busy
	}
	return status
}
