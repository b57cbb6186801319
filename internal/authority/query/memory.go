package query

import (
	"sync"
	"weak"

	"github.com/driftproof/driftproof/internal/authority/state"
)

// memory is what a server's readers have learnt about one state machine. A snapshot that replaces the machine may be of another
// history, after a recovery, and then an id can have another name and an index other events. So each machine gets its own.
type memory struct {
	machine  weak.Pointer[state.Machine]
	deleted  uint64 // the machine's count of deleted pools, since each frees ids for other names
	names    nameCache
	prefixes prefixRanges
	searches remembered[searchKey, timeSearch]
	scans    remembered[scanKey, streamScan]
}

// memoryOf must be called under the machine's lock.
func (r *Readers) memoryOf(m *state.Machine) *memory {
	for {
		old := r.memory.Load()
		if old != nil && old.machine.Value() == m && old.deleted == m.DeletedPools() {
			return old
		}
		r.memory.CompareAndSwap(old, &memory{machine: weak.Make(m), deleted: m.DeletedPools()})
	}
}

// maxRemembered bounds the searches of each kind that a server remembers.
const maxRemembered = 256

// remembered lets a request that is sent again go on with a search where the last one stopped.
type remembered[K comparable, V any] struct {
	mu    sync.Mutex
	byKey map[K]*V
}

func (r *remembered[K, V]) find(key K) *V {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byKey[key]
}

// keep returns the key's value, which is fresh unless it has one already.
func (r *remembered[K, V]) keep(key K, fresh *V) *V {
	r.mu.Lock()
	defer r.mu.Unlock()
	if v := r.byKey[key]; v != nil {
		return v
	}
	if len(r.byKey)%maxRemembered == 0 {
		r.byKey = map[K]*V{}
	}
	r.byKey[key] = fresh
	return fresh
}
