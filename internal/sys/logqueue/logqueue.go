// Package logqueue stands between a node's or a client's log and whoever reads it.
//
// Consensus, apply and doors log while they hold their locks. A write to a pipe that nobody reads would stop them,
// and every server logs at the same election. So lines wait in memory, and are dropped if too many do.
package logqueue

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
)

// limit is how many bytes may wait, which is some five thousand lines.
const limit = 1 << 20

// Queue is a writer that never blocks. Each write is kept or dropped whole. It is safe for concurrent use.
type Queue struct {
	out     io.Writer
	resumed func(dropped uint64)
	dropped atomic.Uint64

	mu       sync.Mutex
	lines    [][]byte
	bytes    int
	reported uint64        // of dropped
	emptied  chan struct{} // nil unless a goroutine is writing
}

// New returns a queue in front of out. Once it has emptied after dropping lines, it calls resumed, which may write to it.
func New(out io.Writer, resumed func(dropped uint64)) *Queue {
	return &Queue{out: out, resumed: resumed}
}

// Write queues a copy of a line. It never fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= limit {
		q.dropped.Add(1)
		return len(line), nil
	}
	q.lines, q.bytes = append(q.lines, append([]byte(nil), line...)), q.bytes+len(line)
	if q.emptied == nil {
		q.emptied = make(chan struct{})
		go q.writeAll()
	}
	return len(line), nil
}

// writeAll writes each line by itself, so that processes which share a pipe do not split each other's lines.
func (q *Queue) writeAll() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.lines[0], q.lines, q.bytes = nil, q.lines[1:], q.bytes-len(line)
		q.mu.Unlock()
		_, err := q.out.Write(line)
		q.mu.Lock()
		if err != nil {
			q.dropped.Add(1)
		} else if n := q.dropped.Load() - q.reported; n > 0 && len(q.lines) == 0 {
			q.reported += n
			q.mu.Unlock()
			q.resumed(n)
			q.mu.Lock()
		}
	}
	close(q.emptied)
	q.emptied = nil
}

// Dropped counts the lines that found no room, or could not be written.
func (q *Queue) Dropped() uint64 { return q.dropped.Load() }

// Drain returns once every line has been written, or ctx has ended.
func (q *Queue) Drain(ctx context.Context) {
	q.mu.Lock()
	emptied := q.emptied
	q.mu.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-ctx.Done():
		}
	}
}
