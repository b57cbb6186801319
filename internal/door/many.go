package door

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wire"
)

// retriesAtOnce is how many of one call's appends are asked about again at the same time.
const retriesAtOnce = 256

// Batch is one append of many. Its sender sets the first two fields, and Appends.Wait the others.
type Batch struct {
	wire.Append
	Events [][]byte

	// Status and Err are what Door.Append would return. A batch that already has an Err is not sent.
	Status wire.Status
	Err    error

	from sender
}

// Appends are batches on their way to the log.
type Appends struct {
	door    *Door
	key     *pb.Key
	batches []Batch
}

// StartAppends is Append for many batches, without the wait. They go to the log in order, behind
// those of every StartAppends that has returned.
func (d *Door) StartAppends(key *pb.Key, batches []Batch) (Appends, error) {
	if err := mayAppend(key); err != nil {
		return Appends{}, err
	}
	var one [1]tagged
	t, binding := &one[0], wire.BindingOf(key)
	for i := range batches {
		b := &batches[i]
		if b.Err != nil {
			continue
		}
		if err := wire.CheckAppend(b.Cursor, b.Events); err != nil {
			b.Err = pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
			continue
		}
		t.Append, t.events = b.Append, t.events[:0]
		t.Secret, t.Count = b.Secret.Bound(binding), uint32(len(b.Events))
		for _, e := range b.Events {
			t.events = wire.AppendEvent(t.events, e)
		}
		b.from.status = make(chan wire.Status, 1)
		b.Status = d.sets.laneOf(b.Shard).add(&b.from, one[:], len(t.events)+commandOverhead)
	}
	return Appends{d, key, batches}, nil
}

// Wait gives every batch its answer.
func (a Appends) Wait(ctx context.Context) {
	var retries errgroup.Group
	retries.SetLimit(retriesAtOnce)
	for i := range a.batches {
		b := &a.batches[i]
		if b.Err != nil || b.Status != 0 {
			continue
		}
		select {
		case b.Status = <-b.from.status:
		default:
			b.Status, b.Err = receive(ctx, a.door, b.from.status)
		}
		if b.Status == wire.Repeated || b.Status == wire.Busy { // Append sees to it that a repeat is compared
			retries.Go(func() error {
				b.Status, b.Err = a.door.Append(ctx, a.key, b.Append, b.Events)
				return nil
			})
		}
	}
	_ = retries.Wait() // the errors are in the batches
}
