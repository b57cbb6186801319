package state

import (
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// One set takes each shard's appends, and a block's streams are in the block's set. An entry of appends changes
// only such shards and its set's ledger, and reads nothing else that another such entry changes. So consecutive ones
// can be applied on one goroutine for each set, and leave the state that they would have left in turn.
// See journal/parallel-apply.md.

// A batch holds about a millisecond of work, since readers and the first entry's answer wait for all of it.
const batchBytes, batchEntries = 512 << 10, 1024

// Batch is log entries that are applied together: any one entry, or several of appends. Reusing one saves allocations.
type Batch struct {
	m        *Machine
	entries  []batched
	outcomes []Outcome
	bytes    int
	heads    wire.Heads

	workers []*setWorker // by set
	busy    []*setWorker // those with entries
}

type batched struct {
	index uint64
	data  []byte
}

// setWorker applies one set's entries of a batch.
type setWorker struct {
	appender
	entries []int // places in the batch
	// These are lent to each entry's outcome in turn, and so stay in the processor's cache.
	appends, parts []wire.Append
}

// Reset empties the batch, for the next entries of a machine's log.
func (b *Batch) Reset(m *Machine) {
	if m != b.m {
		*b = Batch{m: m}
	}
	for _, l := range b.busy {
		l.entries = l.entries[:0]
	}
	clear(b.entries)
	b.entries, b.busy, b.bytes = b.entries[:0], b.busy[:0], 0
}

// Add takes the next entry, or reports that it must wait for the next batch. It always takes the first. See Outcome for quiet.
func (b *Batch) Add(index uint64, entry []byte, quiet bool) bool {
	place := len(b.entries)
	if place > 0 && (b.bytes >= batchBytes || place == batchEntries || len(b.busy) == 0) {
		return false
	}
	if l := b.workerOf(entry); l != nil {
		if l.entries = append(l.entries, place); len(l.entries) == 1 {
			b.busy = append(b.busy, l)
		}
	} else if place > 0 {
		return false
	}
	if place == len(b.outcomes) {
		b.outcomes = append(b.outcomes, Outcome{})
	}
	b.entries, b.bytes, b.outcomes[place].Quiet = append(b.entries, batched{index, entry}), b.bytes+len(entry), quiet
	return true
}

// workerOf returns nil for an entry that must be applied by itself, which with one set is every entry.
func (b *Batch) workerOf(entry []byte) *setWorker {
	m := b.m
	if len(m.owners) == 0 || m.released != nil {
		return nil
	}
	var set wire.SetID
	switch e, err := wire.ParseEntry(entry); {
	case err != nil || e.Version > m.version || e.Version < min(m.version, wire.EntryVersion):
		return nil
	case e.Kind == wire.KindHeads && b.heads.Parse(e.Body) == nil && m.ledger(uint32(b.heads.Set)) != nil:
		set = b.heads.Set
	case e.Kind != wire.KindAppends:
		return nil
	}
	for len(b.workers) <= int(set) {
		b.workers = append(b.workers, &setWorker{appender: appender{m: m, step: &step{worker: wire.SetID(len(b.workers))}}})
	}
	return b.workers[set]
}

// Apply does to the machine what Machine.Apply would do with each entry in turn, and returns their outcomes.
//
// It calls stored with the place and outcome of each entry that stored events. Those of different sets may come at
// once, and before the batch is done, so stored must not use the machine. Only there are Bundle and Parts valid.
func (b *Batch) Apply(stored func(place int, out *Outcome)) ([]Outcome, error) {
	m, outcomes := b.m, b.outcomes[:len(b.entries)]
	if len(b.entries) == 1 {
		err := m.Apply(b.entries[0].index, b.entries[0].data, &outcomes[0])
		if err == nil && outcomes[0].Weight > 0 {
			stored(0, &outcomes[0])
		}
		return outcomes, err
	}
	m.reserve()
	busy := b.busy
	share(len(busy), func(i int) { busy[i].applyEntries(b, stored) })
	for _, l := range busy {
		l.addTotals()
	}
	for i, entry := range b.entries {
		e, _ := wire.ParseEntry(entry.data) // workerOf has read it
		m.noteEntry(entry.index, e, &outcomes[i])
	}
	m.index = b.entries[len(b.entries)-1].index
	return outcomes, nil
}

func (l *setWorker) applyEntries(b *Batch, stored func(int, *Outcome)) {
	for _, place := range l.entries {
		entry, out := b.entries[place], &b.outcomes[place]
		e, _ := wire.ParseEntry(entry.data) // workerOf has read it
		out.Bundle.Appends, out.Parts = l.appends, l.parts
		l.begin(entry.index, out)
		l.apply(e)
		l.m.closeVerdicts(l.step, e, len(entry.data))
		if out.Weight > 0 {
			stored(place, out)
		}
		l.appends, l.parts, out.Bundle, out.Parts = out.Bundle.Appends, out.Parts, wire.Bundle{}, nil
	}
}

// share does n jobs, on up to n goroutines. The caller takes every job that no other has begun, so it never waits for a thread to wake.
func share(n int, job func(i int)) {
	var taken atomic.Int32
	var done sync.WaitGroup
	done.Add(n)
	work := func() {
		for i := int(taken.Add(1)); i <= n; i = int(taken.Add(1)) {
			job(i - 1)
			done.Done()
		}
	}
	for range n - 1 {
		go work()
	}
	work()
	done.Wait()
}
