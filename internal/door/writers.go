package door

import (
	"runtime"
	"sync"

	"github.com/driftproof/driftproof/internal/socket"
	"github.com/driftproof/driftproof/internal/wire"
)

// writerShare is how many connections may wait for each writer before another starts.
var writerShare = socket.Knob("SHARE", 0)

// ackWriters writes staged acks from as few goroutines as keep up.
type ackWriters struct {
	mu      sync.Mutex
	waiting []*wire.Outbox
	next    int // in waiting
	running int
}

func (w *ackWriters) add(spans []span) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting, w.next = w.waiting[:copy(w.waiting, w.waiting[w.next:])], 0
	for _, s := range spans {
		if s.from.out != nil {
			w.waiting = append(w.waiting, s.from.out)
		}
	}
	for ; w.running*writerShare < len(w.waiting) && w.running < runtime.GOMAXPROCS(0); w.running++ {
		go w.write()
	}
}

func (w *ackWriters) write() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.next < len(w.waiting) {
		var turn [4]*wire.Outbox
		n := copy(turn[:], w.waiting[w.next:])
		w.next += n
		w.mu.Unlock()
		for _, out := range turn[:n] {
			out.Flush()
		}
		w.mu.Lock()
	}
	w.running--
}
