package storage

import (
	"io"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const progressPause = 2 * time.Second

// showingProgress writes a run to a backup, and makes an empty write now and then for as long as anything is read. A pass through
// a large run or its index may give no bytes for minutes, and the backup's caller would take that for a node that hangs.
type showingProgress struct {
	clock clock.Clock

	mu     sync.Mutex // the archive is read ahead, in other goroutines
	dst    io.Writer  // nil between runs
	failed error
	last   clock.Instant
}

func (p *showingProgress) begin(dst io.Writer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dst = dst
}

// end returns the first failure of a write.
func (p *showingProgress) end() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dst = nil
	return p.failed
}

func (p *showingProgress) Write(b []byte) (n int, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.failed == nil {
		n, p.failed = p.dst.Write(b)
	}
	return n, p.failed
}

func (p *showingProgress) show() {
	if !p.mu.TryLock() {
		return // a write is under way
	}
	defer p.mu.Unlock()
	if now := p.clock.Boot(); p.dst != nil && p.failed == nil && now.Sub(p.last).Abs() >= progressPause {
		p.last = now
		_, p.failed = p.dst.Write(nil)
	}
}

func (p *showingProgress) reader(src io.ReaderAt) io.ReaderAt { return shownReader{src, p} }

type shownReader struct {
	src io.ReaderAt
	by  *showingProgress
}

func (r shownReader) ReadAt(b []byte, offset int64) (int, error) {
	r.by.show()
	return r.src.ReadAt(b, offset)
}
