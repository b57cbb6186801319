package storage

import (
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/sys/wake"
)

// watermark is a log index that can be waited for.
type watermark struct {
	index atomic.Uint64
	moved wake.Signal
}

func (w *watermark) set(index uint64) {
	w.index.Store(index)
	w.moved.Fire()
}
