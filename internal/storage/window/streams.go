package window

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/wire"
)

const (
	// The hash table is in parts that grow one at a time, so that growing never holds up a read for long.
	tableParts = 1 << 6
	// Records lie in chunks, which are never copied.
	chunkRecords = 1 << 10
	pageBuckets  = 512
)

// streamIndex finds the bundles that hold a stream's events. One goroutine adds to it.
type streamIndex struct {
	mu      sync.RWMutex
	chunks  []*[chunkRecords]record
	records uint32
	streams atomic.Uint32
	// latest has each stream's last record.
	latest [tableParts]table
	// likelyBuckets is the size that a part starts with.
	likelyBuckets uint32
	// touched keeps the compiler from dropping the loads that fetch buckets early.
	touched uint32
}

// record stands for a stream's consecutive events in one bundle.
type record struct {
	first          wire.Seq
	count, verdict uint32
	previous       uint32 // the number of the stream's record before it, from 1, or 0
}

// table is a hash table with linear probing. It is at most half full.
type table struct {
	buckets []bucket
	used    int
}

type bucket struct {
	shard  wire.ShardID
	record uint32 // from 1
}

// stretch is what one append adds to a stream.
type stretch struct {
	shard wire.ShardID
	count uint32
	first wire.Seq
}

// hashOf picks a part with its high bits, and a bucket with its low ones.
func hashOf(shard wire.ShardID) uint32 { return uint32(uint64(shard) * 0x9e3779b97f4a7c15 >> 32) }

func (x *streamIndex) tableOf(shard wire.ShardID) *table {
	return &x.latest[hashOf(shard)/(1<<32/tableParts)]
}

// find returns the stream's bucket, or the free one that it would take. The table must have buckets.
func (t *table) find(shard wire.ShardID) *bucket {
	for at := int(hashOf(shard)); ; at++ {
		if s := &t.buckets[at&(len(t.buckets)-1)]; s.record == 0 || s.shard == shard {
			return s
		}
	}
}

func (t *table) grow(least int) {
	old := t.buckets
	t.buckets = make([]bucket, max(4*len(old), least))
	// A fresh page that is read first is mapped twice, and the second time interrupts every thread.
	for i := 0; i < len(t.buckets); i += pageBuckets {
		t.buckets[i].record = 0
	}
	for _, s := range old {
		if s.record != 0 {
			*t.find(s.shard) = s
		}
	}
}

// sizeLike spares a new index the growing, by taking it to need what another did.
func (x *streamIndex) sizeLike(other *streamIndex) {
	x.likelyBuckets = 1 << bits.Len32(2*other.streams.Load()/tableParts)
}

func recordIn(chunks []*[chunkRecords]record, number uint32) *record {
	return &chunks[(number-1)/chunkRecords][(number-1)%chunkRecords]
}

// add takes the appends of the verdict with the given number, which is higher than any before.
func (x *streamIndex) add(verdict uint32, appends []stretch) {
	// This loop only loads, so its cache misses overlap, and the next finds the buckets at hand.
	for _, a := range appends {
		if t := x.tableOf(a.shard); t.used > 0 {
			x.touched += t.buckets[int(hashOf(a.shard))&(len(t.buckets)-1)].record
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	start, streams := x.records, x.streams.Load()
	for _, a := range appends {
		t := x.tableOf(a.shard)
		if 2*t.used >= len(t.buckets) {
			t.grow(max(int(x.likelyBuckets), 8))
		}
		s := t.find(a.shard)
		if s.record == 0 {
			s.shard = a.shard
			t.used, streams = t.used+1, streams+1
		} else if s.record > start {
			recordIn(x.chunks, s.record).count += a.count // what one entry counts of a stream is consecutive
			continue
		}
		if x.records%chunkRecords == 0 {
			x.chunks = append(x.chunks, new([chunkRecords]record))
		}
		x.records++
		*recordIn(x.chunks, x.records), s.record = record{a.first, a.count, verdict, s.record}, x.records
	}
	x.streams.Store(streams)
}

// backward yields a stream's records, the last one first.
func (x *streamIndex) backward(shard wire.ShardID) func(yield func(*record) bool) {
	return func(yield func(*record) bool) {
		var n uint32
		x.mu.RLock()
		if t := x.tableOf(shard); t.used > 0 {
			n = t.find(shard).record
		}
		chunks := x.chunks
		x.mu.RUnlock()
		for n != 0 && yield(recordIn(chunks, n)) {
			n = recordIn(chunks, n).previous
		}
	}
}
