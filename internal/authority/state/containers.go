package state

import (
	stdheap "container/heap"
	"iter"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/driftproof/driftproof/internal/sys/hugepage"
)

// chunkSize is how many elements a table allocates at a time.
const chunkSize = 1024

// table is an array that starts as all zeros and is allocated in chunks on first write. Growing it
// copies no element, and pointers to elements stay valid. Goroutines may share it for different elements, within what was reserved.
type table[T any] struct {
	chunks []atomic.Pointer[[chunkSize]T]
	zero   T

	mu sync.Mutex // for making a chunk
	// spare is the rest of the latest slab, and taken counts the chunks in use.
	spare [][chunkSize]T
	taken int
}

// A table this large takes its chunks from slabs of huge pages, each as large as the table so far, up to a bound.
const minSlab, maxSlab = 4 << 20, 32 << 20

func (t *table[T]) newChunk() (chunk *[chunkSize]T) {
	size := int(unsafe.Sizeof(*chunk))
	if t.taken++; t.taken*size < minSlab {
		return new([chunkSize]T)
	}
	if len(t.spare) == 0 {
		t.spare = hugepage.Make[[chunkSize]T](min(t.taken, maxSlab/size))
	}
	chunk, t.spare = &t.spare[0], t.spare[1:]
	return chunk
}

// peek returns an element that must not be written to.
func (t *table[T]) peek(i uint32) *T {
	if c := int(i / chunkSize); c < len(t.chunks) {
		// Testing the pointer that is then indexed spares the compiler's own nil check, which
		// would load the chunk's first byte: a second cache miss.
		if chunk := t.chunks[c].Load(); chunk != nil {
			return &chunk[i%chunkSize]
		}
	}
	return &t.zero
}

func (t *table[T]) at(i uint32) *T {
	if element := t.peek(i); element != &t.zero {
		return element
	}
	return t.firstAt(i)
}

func (t *table[T]) firstAt(i uint32) *T {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reserve(int(i) + 1)
	chunk := &t.chunks[i/chunkSize]
	if chunk.Load() == nil {
		chunk.Store(t.newChunk())
	}
	return &chunk.Load()[i%chunkSize]
}

// written yields some elements and their indexes, but leaves out the chunks that were never made.
func (t *table[T]) written(first, count uint32) iter.Seq2[uint32, *T] {
	return func(yield func(uint32, *T) bool) {
		for i := first; i < first+count; i++ {
			if element := t.peek(i); element == &t.zero {
				i |= chunkSize - 1
			} else if !yield(i, element) {
				return
			}
		}
	}
}

// reserve makes room for the chunks of n elements, but makes none of them.
func (t *table[T]) reserve(n int) {
	if missing := (n+chunkSize-1)/chunkSize - len(t.chunks); missing > 0 {
		t.chunks = append(t.chunks, make([]atomic.Pointer[[chunkSize]T], missing)...)
	}
}

// bitmap is a set of numbers that can find the lowest one that it lacks.
type bitmap struct {
	words []uint64
	full  int // the words before this one are all ones
	count int
}

func (b *bitmap) add(i uint32) {
	for len(b.words) <= int(i/64) {
		b.words = append(b.words, 0)
	}
	b.words[i/64] |= 1 << (i % 64)
	b.count++
}

func (b *bitmap) remove(i uint32) {
	b.words[i/64] &^= 1 << (i % 64)
	b.full = min(b.full, int(i/64))
	b.count--
}

func (b *bitmap) lowestMissing() uint32 {
	for ; b.full < len(b.words); b.full++ {
		if missing := ^b.words[b.full]; missing != 0 {
			return uint32(b.full*64 + bits.TrailingZeros64(missing))
		}
	}
	return uint32(b.full * 64)
}

// nextMissing returns the lowest number that the set lacks, from i on.
func (b *bitmap) nextMissing(i uint32) uint32 {
	for ; int(i/64) < len(b.words); i = i&^63 + 64 {
		if missing := ^b.words[i/64] >> (i % 64); missing != 0 {
			return i + uint32(bits.TrailingZeros64(missing))
		}
	}
	return i
}

// heap is a priority queue. less must be a total order, so that top does not depend on history.
// The order of items does, and a snapshot need not keep it. So no outcome may rest on that order.
type heap[T any] struct {
	items []T
	less  func(a, b T) bool
	// place, which only file needs, returns where an item keeps its position plus one, or 0 if it is absent.
	place func(T) *int
}

func (h *heap[T]) top() T { return h.items[0] }

// least yields up to n items, in order from the top.
func (h *heap[T]) least(n int) iter.Seq[T] {
	return func(yield func(T) bool) {
		next := heap[int]{items: []int{0}, less: h.Less}
		for range min(n, h.Len()) {
			i := next.removeAt(0)
			if !yield(h.items[i]) {
				return
			}
			for child := 2*i + 1; child < min(2*i+3, h.Len()); child++ {
				next.add(child)
			}
		}
	}
}

func (h *heap[T]) add(item T) {
	h.items = append(h.items, item)
	h.mark(len(h.items) - 1)
	stdheap.Fix(h, len(h.items)-1)
}

func (h *heap[T]) removeAt(i int) T {
	item, last := h.items[i], len(h.items)-1
	h.Swap(i, last)
	clear(h.items[last:])
	h.items = h.items[:last]
	if i < last {
		stdheap.Fix(h, i)
	}
	return item
}

// file adds, moves or removes an item whose key may have changed.
func (h *heap[T]) file(item T, present bool) {
	switch at := h.place(item); {
	case present && *at == 0:
		h.add(item)
	case present:
		h.items[*at-1] = item
		stdheap.Fix(h, *at-1)
	case *at != 0:
		h.removeAt(*at - 1)
		*at = 0
	}
}

func (h *heap[T]) mark(i int) {
	if h.place != nil {
		*h.place(h.items[i]) = i + 1
	}
}

// The rest is for container/heap. Push and Pop would allocate, so add and removeAt use only its Fix.

func (h *heap[T]) Len() int           { return len(h.items) }
func (h *heap[T]) Less(i, j int) bool { return h.less(h.items[i], h.items[j]) }
func (h *heap[T]) Push(item any)      { h.add(item.(T)) }
func (h *heap[T]) Pop() any           { return h.removeAt(len(h.items) - 1) }

func (h *heap[T]) Swap(i, j int) {
	h.items[i], h.items[j] = h.items[j], h.items[i]
	h.mark(i)
	h.mark(j)
}
