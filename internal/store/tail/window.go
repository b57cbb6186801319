package tail

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/minio/minlz"

	"github.com/driftproof/driftproof/internal/store/run"
	"github.com/driftproof/driftproof/internal/wire"
)

// Weights count what things take in a window, besides the coded events.
const (
	eventWeight = 32
	// EndedWeight is the weight of one ended range.
	EndedWeight = 128
	// A bundle's coded events are at most this long, and each event takes at least one byte of them.
	maxBundle = minlz.MaxBlockSize
)

// Weight returns what storing an entry's appends adds to a window: nothing if none was stored, and
// otherwise all of their events, since a bundle is decompressed whole.
func Weight(appends []wire.Append, statuses []wire.Status) int {
	size, events := 0, 0
	for i := range appends {
		size += int(appends[i].Size)
		if statuses[i] == wire.Stored {
			events += int(appends[i].Count)
		}
	}
	if events == 0 {
		return 0
	}
	return size + events*eventWeight
}

// Window holds the events of one stretch of the log, in log order. One goroutine adds to it while
// others read it with no lock: nothing in it moves or changes, and each addition is published by an
// atomic store.
type Window struct {
	tail *Tail
	refs atomic.Int32 // the last Release hands the memory back

	after      uint64
	through    atomic.Uint64 // the last index added
	startMilli int64
	endMilli   atomic.Int64

	arena
	used, count int           // of data and records; only the adder may read them
	published   atomic.Uint32 // of entries
	// slots is a hash table of record numbers plus one, keyed by (stream, number), with linear probing.
	// It is at most half full. A key for each event makes any event one probe away, however long its stream.
	slots atomic.Pointer[[]atomic.Uint32]

	endedMu sync.RWMutex
	ended   map[grant]wire.Range
}

// arena is the memory that one window hands on to a later one.
type arena struct {
	data    []byte
	records []record
	entries []entry
	table   []atomic.Uint32
	// tables has the table of each size n at [n:2n], since readers may still be in one that was outgrown.
	tables []atomic.Uint32
}

type record struct {
	seq                 wire.Seq
	token               wire.Token
	shard               wire.ShardID
	entry, offset, size uint32
}

// entry is a log entry that stored something.
type entry struct {
	index                   uint64
	unixMilli, serviceMilli int64
	first, end              uint32 // its records
	weight, appends         uint32
}

type grant struct {
	shard wire.ShardID
	token wire.Token
}

func newArena(weight int) arena {
	events := weight/eventWeight + 1
	a := arena{data: reserve[byte](weight + maxBundle), records: reserve[record](events + maxBundle), entries: reserve[entry](events)}
	a.tables = reserve[atomic.Uint32](2 * tableSize(len(a.records)))
	a.table = a.tables[tableSize(0):][:tableSize(0)]
	return a
}

func tableSize(records int) int {
	size := 1 << 10
	for 2*records > size {
		size *= 4
	}
	return size
}

func (a arena) free() {
	unreserve(a.data)
	unreserve(a.records)
	unreserve(a.entries)
	unreserve(a.tables)
}

// After returns the index that precedes the window.
func (w *Window) After() uint64 { return w.after }

// Through returns the last index added.
func (w *Window) Through() uint64 { return w.through.Load() }

// EndMilli returns the service time of the last entry added.
func (w *Window) EndMilli() int64 { return w.endMilli.Load() }

// Header describes the run that a full window becomes.
func (w *Window) Header() run.Header {
	return run.Header{Extent: run.Extent{After: w.after, Through: w.Through()}, StartMilli: w.startMilli, EndMilli: w.EndMilli()}
}

// Release gives up one hold on the window.
func (w *Window) Release() {
	if w.refs.Add(-1) == 0 {
		w.tail.recycle(w.arena)
	}
}

// AddEvents adds the stored appends of a bundle, of which there is at least one. Nil statuses mean
// that all were stored.
func (w *Window) AddEvents(index uint64, unixMilli, serviceMilli int64, b *wire.Bundle, statuses []wire.Status) error {
	coded, err := b.Events(w.data[w.used:w.used])
	if err != nil {
		return err
	}
	number, first, offset := w.published.Load(), w.count, w.used
	for i := range b.Appends {
		a := &b.Appends[i]
		events := w.data[offset : offset+int(a.Size)]
		offset += int(a.Size)
		if statuses != nil && statuses[i] != wire.Stored {
			continue
		}
		for n := range a.Count {
			data, rest, ok := wire.NextEvent(events)
			if !ok {
				return fmt.Errorf("an append to stream %d claims %d events and holds %d", a.Shard, a.Count, n)
			}
			events = rest
			w.records[w.count] = record{a.Seq + wire.Seq(n), a.Token, a.Shard, number, uint32(offset - len(rest) - len(data)), uint32(len(data))}
			w.count++
		}
	}
	w.used += len(coded)
	w.entries[number] = entry{index, unixMilli, serviceMilli, uint32(first), uint32(w.count), uint32(len(coded) + (w.count-first)*eventWeight), uint32(len(b.Appends))}
	w.insert(first)
	w.published.Store(number + 1)
	return nil
}

// AddEnded adds ended ranges.
func (w *Window) AddEnded(ranges []wire.Range) {
	w.endedMu.Lock()
	defer w.endedMu.Unlock()
	for _, r := range ranges {
		w.ended[grant{r.Shard, r.Token}] = r
	}
}

// Advance notes that all of an entry has been added.
func (w *Window) Advance(index uint64, serviceMilli int64) {
	if index == w.after+1 {
		w.startMilli = serviceMilli
	}
	w.endMilli.Store(serviceMilli)
	w.through.Store(index)
}

func hash(shard wire.ShardID, seq wire.Seq) int {
	h := (uint64(shard)<<32 ^ uint64(seq)) * 0x9E3779B97F4A7C15
	return int((h ^ h>>32) * 0xD6E8FEB86659FD93 >> 33)
}

// insert enters the records from first on into the hash table.
func (w *Window) insert(first int) {
	table := w.table
	if size := tableSize(w.count); size > len(table) {
		table, first = w.tables[size:2*size], 0
	}
	for n := first; n < w.count; n++ {
		slot := hash(w.records[n].shard, w.records[n].seq) & (len(table) - 1)
		for table[slot].Load() != 0 {
			slot = (slot + 1) & (len(table) - 1)
		}
		table[slot].Store(uint32(n + 1))
	}
	if len(table) != len(w.table) {
		w.setTable(table)
	}
}

func (w *Window) setTable(table []atomic.Uint32) {
	w.table = table
	w.slots.Store(&table)
}

func (w *Window) find(shard wire.ShardID, seq wire.Seq) *record {
	table := *w.slots.Load()
	for slot := hash(shard, seq); ; slot++ {
		n := table[slot&(len(table)-1)].Load()
		if n == 0 {
			return nil
		}
		if r := &w.records[n-1]; r.shard == shard && r.seq == seq {
			return r
		}
	}
}

func (w *Window) event(r *record) run.Event {
	e, end := &w.entries[r.entry], r.offset+r.size
	return run.Event{Seq: r.seq, Token: r.token, UnixMilli: e.unixMilli, Index: e.index, ServiceMilli: e.serviceMilli, Data: w.data[r.offset:end:end]}
}

// between returns the entries with indexes above after, through through.
func (w *Window) between(after, through uint64) []entry {
	entries := w.entries[:w.published.Load()]
	entries = entries[:sort.Search(len(entries), func(i int) bool { return entries[i].index > through })]
	return entries[sort.Search(len(entries), func(i int) bool { return entries[i].index > after }):]
}

// Entry is a log entry that stored events.
type Entry struct {
	Index           uint64
	ServiceMilli    int64
	Weight, Appends int

	window  *Window
	records []record
}

// Entries yields the entries with indexes above after, through through.
func (w *Window) Entries(after, through uint64) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, e := range w.between(after, through) {
			if !yield(Entry{e.index, e.serviceMilli, int(e.weight), int(e.appends), w, w.records[e.first:e.end]}) {
				return
			}
		}
	}
}

// Events yields the entry's events in the order in which they were stored.
func (e Entry) Events(yield func(wire.ShardID, run.Event) bool) {
	for i := range e.records {
		if r := &e.records[i]; !yield(r.shard, e.window.event(r)) {
			return
		}
	}
}

// Ended yields the ended ranges, sorted by (stream, token).
func (w *Window) Ended(yield func(wire.Range, error) bool) {
	w.endedMu.RLock()
	ranges := slices.AppendSeq(make([]wire.Range, 0, len(w.ended)), maps.Values(w.ended))
	w.endedMu.RUnlock()
	slices.SortFunc(ranges, func(a, b wire.Range) int { return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Token, b.Token)) })
	for _, r := range ranges {
		if !yield(r, nil) {
			return
		}
	}
}
