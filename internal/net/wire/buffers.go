package wire

import (
	"math/bits"
	"sync"
)

// A door has thousands of connections, of which each may send or get a large frame once. So their readers and outboxes
// keep only small buffers, and borrow larger ones from pools.

// ownBuffer is the most that such a connection keeps in one buffer while it is idle.
const ownBuffer = 4 << 10

// sharedBuffers[i] has buffers with room for at least 2^i bytes.
var sharedBuffers [bits.UintSize]sync.Pool

func classOf(size int) int { return bits.Len(uint(size - 1)) }

// borrow returns an empty buffer with room for size bytes, rounded up to a power of two.
func borrow(size int) []byte {
	class := classOf(size)
	if b, _ := sharedBuffers[class].Get().(*[]byte); b != nil {
		return *b
	}
	return make([]byte, 0, 1<<class)
}

func giveBack(b []byte) {
	if cap(b) > ownBuffer {
		sharedBuffers[bits.Len(uint(cap(b)))-1].Put(new(b[:0]))
	}
}
