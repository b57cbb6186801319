package holder

// Pending items lie one after another in chunks, which are used again once all their items are
// answered. A sender thus writes memory in order, which the processor can fetch ahead. A buffer for
// each item cost it a cache miss for each line.
const (
	// A chunk is about as large as what is in use, so that a quiet client keeps little.
	smallestChunk, fullChunk = 1 << 10, 32 << 10
	// A larger item has a chunk of its own.
	largestShared = fullChunk / 2
)

type chunk struct {
	bytes []byte
	items int
}

type arena struct {
	current *chunk
	spare   []*chunk // of full size
	used    int      // the capacity of the chunks that have items
}

// reserve returns a chunk with room for size more bytes, and counts one more item in it.
func (a *arena) reserve(size int) *chunk {
	ch := a.current
	switch {
	case size > largestShared:
		ch = &chunk{bytes: make([]byte, 0, size)}
	case ch != nil && cap(ch.bytes)-len(ch.bytes) >= size:
	case len(a.spare) > 0:
		ch, a.spare = a.spare[len(a.spare)-1], a.spare[:len(a.spare)-1]
		a.current = ch
	default:
		ch = &chunk{bytes: make([]byte, 0, min(max(2*a.used, 2*size, smallestChunk), fullChunk))}
		a.current = ch
	}
	if ch.items++; ch.items == 1 {
		a.used += cap(ch.bytes)
	}
	return ch
}

func (a *arena) release(ch *chunk) {
	if ch.items--; ch.items > 0 {
		return
	}
	ch.bytes = ch.bytes[:0]
	a.used -= cap(ch.bytes)
	if ch != a.current && cap(ch.bytes) == fullChunk {
		a.spare = append(a.spare, ch)
	}
}
