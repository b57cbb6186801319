package source

import (
	"container/heap"
	"time"

	"github.com/driftproof/driftproof/internal/varint"
)

// Partition is the events of adjacent shards as one queue, in the order of when they are due, and then of shard.
type Partition struct {
	// Streams has each shard's stream at its first event that has not been taken.
	Streams []Stream

	source *Source
	queue  queue
	last   Stream // at the event that was taken last
}

// Partition returns the queue of some shards just after a cursor, or from its start if the cursor is empty. That takes
// time in proportion to the events before the cursor. It returns false if the cursor names no event of those shards.
func (s *Source) Partition(first uint32, shards int, cursor []byte) (*Partition, bool) {
	p := &Partition{Streams: make([]Stream, shards), source: s, queue: make(queue, shards)}
	r := varint.Reader{Rest: cursor}
	shard, n, due := uint32(r.Next()), r.Next(), time.Duration(r.Next())+Preloaded
	found := len(cursor) == 0
	for i := range p.Streams {
		st := &p.Streams[i]
		*st = s.Stream(first + uint32(i))
		for len(cursor) > 0 && st.Due != Never && (st.Due < due || st.Due == due && (st.Shard < shard || st.Shard == shard && st.N <= n)) {
			found = found || !r.Bad && st.Shard == shard && st.Position == Position{n, due}
			s.Advance(st)
		}
		p.queue[i] = queued{st.Due, i}
	}
	heap.Init(&p.queue)
	return p, found
}

// Due returns when the next event arrives.
func (p *Partition) Due() time.Duration { return p.queue[0].due }

// Take returns the next event's shard, and its index there.
func (p *Partition) Take() (shard uint32, n uint64) {
	st := &p.Streams[p.queue[0].stream]
	p.last = *st
	p.source.Advance(st)
	p.queue[0].due = st.Due
	heap.Fix(&p.queue, 0)
	return p.last.Shard, p.last.N
}

// Cursor names the event that was taken last.
func (p *Partition) Cursor() []byte {
	return varint.Append(nil, uint64(p.last.Shard), p.last.N, uint64(p.last.Due-Preloaded))
}

type queued struct {
	due    time.Duration
	stream int
}

// queue is a heap whose length never changes.
type queue []queued

func (q queue) Len() int      { return len(q) }
func (q queue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (queue) Push(any)        {}
func (queue) Pop() any        { return nil }

func (q queue) Less(i, j int) bool {
	return q[i].due < q[j].due || q[i].due == q[j].due && q[i].stream < q[j].stream
}
