package door

import (
	"sync"

	"github.com/driftproof/driftproof/internal/net/datagram"
)

// The pieces of an append come close together. So a door keeps those of only the latest maxJoining appends, which bounds their memory.
const maxJoining = 1024

type joining struct {
	mu    sync.Mutex
	next  int
	begun [maxJoining]struct {
		path   *path
		pieces *datagram.Pieces
	}
}

// join makes a piece's appends whole, or else empty. It needs the path's lock.
func (j *joining) join(p *path, a *datagram.Arrival) {
	earlier := p.pieces.Load()
	kept := earlier.Join(a)
	if p.pieces.Store(kept); kept == nil || kept == earlier {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	oldest := &j.begun[j.next]
	if oldest.path != nil {
		oldest.path.pieces.CompareAndSwap(oldest.pieces, nil)
	}
	oldest.path, oldest.pieces, j.next = p, kept, (j.next+1)%maxJoining
}
