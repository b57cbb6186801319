package archive

import (
	"context"
	"errors"
	"io"
	"maps"
	"sync"
)

// chunksAhead are on their way at once for a job that reads on and on. One connection to a store gives about 50 MB/s of such chunks.
const chunksAhead = 16

// A stretch that has fewer than one in so many of the chunks, as a run's index has beside its blocks, is not fetched ahead.
const stretchesAtOnce = 4

// Bulk returns a reader for a job that goes through an object, or through a few stretches of it by turns. It shares no
// cache, so all that it gives was read after this call. open returns a reader that fetches only the bytes asked for.
func Bulk(ctx context.Context, size int64, open func(context.Context) io.ReaderAt) io.ReaderAt {
	return &bulk{src: open(Patiently(ctx)), size: size, chunks: map[int64]*fetch{}}
}

type patient struct{}

// Patiently returns a context for reads that are a small part of a long job, and so are tried more often.
func Patiently(ctx context.Context) context.Context { return context.WithValue(ctx, patient{}, true) }

// triesToRead returns how often to ask for some bytes that are not cached.
func triesToRead(ctx context.Context) int {
	if ctx.Value(patient{}) != nil {
		return patientTries
	}
	return quickTries
}

type bulk struct {
	src  io.ReaderAt
	size int64

	mu     sync.Mutex
	chunks map[int64]*fetch // by number
	// visits counts the times that the reader has come to a chunk that it had not read.
	visits int
}

// fetch is a chunk that is here or on its way.
type fetch struct {
	data []byte
	err  error
	done chan struct{}
	// These are the counts of visits when it was first read, and when it was last read or asked for.
	visited, used int
	// streak is 0 until it has been read. It then counts the chunks that were read in a row, up to this one.
	streak int
}

func (b *bulk) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		if at >= b.size {
			return n, io.EOF
		}
		f := b.visit(at / chunkSize)
		if <-f.done; f.err != nil {
			b.mu.Lock()
			clear(b.chunks) // so that the next call asks again
			b.mu.Unlock()
			if errors.Is(f.err, ErrShort) { // the wanted bytes may lie before its end
				return b.src.ReadAt(p, offset)
			}
			return n, f.err
		}
		n += copy(p[n:], f.data[at%chunkSize:])
	}
	return n, nil
}

// visit returns a chunk, and asks for as many after it as have been read in a row before it.
func (b *bulk) visit(number int64) *fetch {
	b.mu.Lock()
	defer b.mu.Unlock()
	f := b.begin(number)
	if f.streak > 0 {
		return f
	}
	b.visits++
	f.visited, f.streak = b.visits, 1
	if before := b.chunks[number-1]; before != nil && b.visits-before.visited <= stretchesAtOnce {
		f.streak += before.streak
	}
	for next := number + 1; next < number+int64(min(f.streak, chunksAhead)) && next*chunkSize < b.size; next++ {
		b.begin(next)
	}
	maps.DeleteFunc(b.chunks, func(_ int64, f *fetch) bool { return b.visits-f.used > chunksAhead })
	return f
}

func (b *bulk) begin(number int64) *fetch {
	f := b.chunks[number]
	if f == nil {
		f = &fetch{done: make(chan struct{})}
		go func() {
			defer close(f.done)
			f.data = make([]byte, min(chunkSize, b.size-number*chunkSize))
			_, f.err = b.src.ReadAt(f.data, number*chunkSize)
		}()
		b.chunks[number] = f
	}
	f.used = b.visits
	return f
}
