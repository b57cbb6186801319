package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

const (
	// blockPace is how often a block's holder sends what is due. It is part of every wait.
	blockPace = 5 * time.Millisecond
	statusGap = 50 * time.Millisecond
)

// blockMachine is a machine whose workers hold blocks. It records a block as one lease for each of its shards, and a
// batch as one append for each shard in it. The numbers come from the block's cursor, so the checker sees any
// disagreement between a cursor and the streams.
type blockMachine struct {
	*process
	held, confirmed, busy atomic.Int64
}

func runBlocks(ctx context.Context, p *process) {
	m, fleet := &blockMachine{process: p}, p.Scenario.Fleet
	var running sync.WaitGroup
	for i := p.Index; i < fleet.Workers; i += fleet.Machines {
		running.Go(func() {
			config := p.workerConfig()
			config.Worker = fmt.Sprintf("m%d/%d", p.Index, i)
			client := m.connect(ctx, config)
			if client == nil {
				return
			}
			defer disconnect(client)
			for again := true; again; {
				err := client.WorkBlocks(ctx, source.Pool, func(b *driftproof.Block) error { return m.hold(ctx, uint32(i), b) })
				again = retry(ctx, "work on the pool's blocks", err)
			}
		})
	}
	for sleep(ctx, statusGap) {
		m.record.SetStatus(record.Now(), m.held.Load(), m.confirmed.Load(), m.busy.Load())
	}
	running.Wait()
}

// heldBlock is one grant of a block.
type heldBlock struct {
	*blockMachine
	*driftproof.Block
	partition *source.Partition
	leases    []record.Lease // by shard, from the block's first

	sent     int           // batches
	answered chan struct{} // is closed once they all have their answers in the record
	failed   atomic.Bool
	counted  bool // in the machine's busy

	data  []byte
	items []driftproof.Item
}

func (m *blockMachine) hold(ctx context.Context, worker uint32, b *driftproof.Block) error {
	h := &heldBlock{blockMachine: m, Block: b, answered: make(chan struct{})}
	h.setBusy(true)
	defer h.setBusy(false)
	held, granted := b.Held(), record.Now()
	partition, ok := m.source.Partition(uint32(b.First()), b.Len(), b.Cursor())
	if !ok {
		m.record.Violation("cursor: token %d of %s was granted with the cursor %x, which no batch carried", b.Token(), b.Name(), b.Cursor())
		return errors.New("the block's cursor is wrong")
	}
	h.partition = partition
	close(h.answered)
	for _, st := range partition.Streams {
		h.leases = append(h.leases, m.record.Grant(granted,
			record.Grant{Shard: st.Shard, Worker: worker, Token: uint64(b.Token()), Next: st.N + 1, Cursor: st.AppendCursor(nil), Held: held}))
	}
	m.held.Add(int64(b.Len()))
	defer m.held.Add(-int64(b.Len()))
	err := h.work()
	h.setBusy(true)
	<-h.answered
	how, ended := record.Released, record.Now()
	if err != nil || h.failed.Load() || !b.Held() {
		how = record.Lost
	} else if ctx.Err() != nil {
		how = record.ShutDown
	}
	for _, l := range h.leases {
		m.record.End(ended, l, how)
	}
	return err
}

// work does not ask whether the block is held before it sends: a worker that wakes from a pause tries its late writes.
func (h *heldBlock) work() error {
	for h.Draining().Err() == nil {
		began := record.Now()
		if h.Held() {
			h.record.Held(record.Now(), h.leases[0], began)
		}
		now := h.elapsed(began)
		if h.partition.Due() <= now {
			if err := h.send(now); err != nil {
				return err
			}
		}
		if due := h.partition.Due(); due > now {
			h.rest(began.Add(max(blockPace, min(due, now+statusGap)-now)))
		}
	}
	return nil
}

// rest counts as work while an event is due before it ends.
func (h *heldBlock) rest(until record.Time) {
	h.setBusy(h.partition.Due() <= h.elapsed(until))
	sleep(h.Draining(), until.Sub(record.Now()))
}

func (h *heldBlock) setBusy(busy bool) {
	if busy && !h.counted {
		h.busy.Add(1)
	} else if !busy && h.counted {
		h.busy.Add(-1)
	}
	h.counted = busy
}

func (h *heldBlock) send(now time.Duration) error {
	h.setBusy(true)
	var answers []record.Answer
	h.data, h.items = h.data[:0], h.items[:0]
	for h.partition.Due() <= now && len(h.data) < batchBytes && len(h.items) < batchEvents {
		shard, n := h.partition.Take()
		start, lease := len(h.data), h.leases[int(shard)-h.First()]
		h.data = h.source.AppendPayload(h.data, shard, n)
		h.items = append(h.items, driftproof.Item{Shard: int(shard), Data: h.data[start:]})
		if last := len(answers) - 1; last >= 0 && answers[last].Lease == lease {
			answers[last].Events++
		} else {
			answers = append(answers, record.Answer{Lease: lease, First: n + 1, Events: 1})
		}
	}
	if err := h.Send(context.Background(), h.partition.Cursor(), h.items...); errors.Is(err, driftproof.ErrInvalid) {
		h.record.Violation("the client refused a valid batch: %v", err)
		return err
	} else if err != nil {
		return err
	}
	h.sent++
	h.busy.Add(1)
	number, events, earlier, answered := h.sent, len(h.items), h.answered, make(chan struct{})
	h.answered = answered
	go func() {
		defer close(answered)
		defer h.busy.Add(-1)
		stored, err := h.Flush(context.Background())
		at := record.Now()
		if stored >= number {
			err = nil
			h.confirmed.Add(int64(events))
		} else {
			h.failed.Store(true)
		}
		<-earlier
		for _, a := range answers {
			a.Outcome = outcomeOf(err)
			h.record.Answer(at, a)
		}
	}()
	return nil
}
