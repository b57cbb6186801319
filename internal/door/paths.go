package door

import (
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A door has at most so many paths, of about 1.5 KiB each. Further clients use their connections.
const maxPaths = 1 << 17

// Paths are looked over this often. A client with a session uses its path more often than that.
const expireBeats = 10 * beatsPerSecond

// path is the door's end of one client's path.
type path struct {
	mu sync.Mutex
	datagram.Path
	held       wire.WindowSlots
	allowed    int32 // bytes that the client has sent and the door has not yet matched
	heardAt    clock.Instant
	usedAt     int64       // a beat
	passed     uint32      // the highest number of a request that does not wait
	overtakers *overtakers // or nil
	keyID      uint64
	permit     datagram.Permit
	bundler.Account
	copies [wire.LastWindowSlot + 1]uint8 // that the door holds in each slot
	peer   socket.Peer
	*pathOrigin

	caller       pathCaller
	latestSecret atomic.Uint64                   // of the session of its latest call
	secrets      []wire.Secret                   // of those whose notices it gets; guarded by sessions.mu
	gone         bool                            // likewise
	pieces       atomic.Pointer[datagram.Pieces] // or nil
}

// pathOrigin never changes, and no append needs it.
type pathOrigin struct {
	ticket datagram.Ticket
	handle uint32
	number uint32 // of its opening
	opened []byte // the answer to that
}

// paths has one path for each ticket at most, so copies of an opening cannot fill it.
type paths struct {
	joining  joining
	openings []chan opening // each ticket's go to one of these
	appends  atomic.Uint64  // requests
	inUse    atomic.Int32   // paths that were used just before expirePaths, or have been opened since
	waiting  atomic.Int32   // paths that have overtakers
	// One of these is held to read a datagram that a fault has delayed, since a path has one reader at a time.
	delayed [256]sync.Mutex

	mu       sync.RWMutex
	byHandle []*path
	free     []uint32
	byTicket map[datagram.Ticket]*path
	byKey    map[uint64]int // how many handles each API key holds
}

func (d *Door) refusesPath(keyID uint64, permit datagram.Permit) bool {
	return d.upstream.Barred(keyID) || d.upstream.Epochs().FoundedAfter(permit.Founding)
}

// reserve gives a key its share of the paths, by the rule for connections. release must follow.
func (t *paths) reserve(keyID uint64) (handle uint32, ok bool) {
	if left := maxPaths - len(t.byHandle) + len(t.free); left == 0 || keyID != 0 && t.byKey[keyID]/heldPerFree >= left {
		return 0, false
	}
	t.byKey[keyID]++
	if n := len(t.free); n > 0 {
		handle, t.free = t.free[n-1], t.free[:n-1]
		return handle, true
	}
	t.byHandle = append(t.byHandle, nil)
	return uint32(len(t.byHandle) - 1), true
}

func (t *paths) release(p *path) {
	t.byHandle[p.handle], t.free = nil, append(t.free, p.handle)
	if t.byKey[p.keyID]--; t.byKey[p.keyID] == 0 {
		delete(t.byKey, p.keyID)
	}
}

// removePath needs the lock of the paths.
func (d *Door) removePath(p *path) {
	t := &d.paths
	d.sessions.dropPath(p)
	t.release(p)
	delete(t.byTicket, p.ticket)
}

// expirePaths forgets the paths that are unused, or that the door would no longer open.
func (d *Door) expirePaths(now int64) (expired []*path) {
	t := &d.paths
	var inUse int32
	t.mu.RLock()
	for _, p := range t.byHandle {
		if p == nil {
			continue
		}
		p.mu.Lock()
		if now > p.usedAt+int64(datagram.PathLifetime/beat) || p.Spent() || !d.passes.Takes(p.ticket) || d.refusesPath(p.keyID, p.permit) {
			expired = append(expired, p)
		} else if now <= p.usedAt+expireBeats {
			inUse++
		}
		p.mu.Unlock()
	}
	t.mu.RUnlock()
	t.inUse.Store(inUse)

	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range expired {
		if t.byHandle[p.handle] == p {
			d.removePath(p)
		}
	}
	return expired
}

func (t *paths) count() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return len(t.byTicket)
}
