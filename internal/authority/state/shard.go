package state

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// streams has the record of every shard, by id. An element of any of its tables changes only after editShard.
type streams struct {
	idTable
	shards   table[shard]
	trims    table[trim]
	saves    table[lastSave]
	cursors  cursorSlabs
	copying  []*streamEnds // oldest first
	lastTrim uint64        // snapshots leave it out: see LastTrim
}

// reserve lets goroutines append to different shards at once.
func (st *streams) reserve() {
	st.shards.reserve(st.shardCount)
	st.saves.reserve(st.shardCount)
}

// shard is one cache line without pointers. The zero value is a shard that was never granted.
type shard struct {
	// token is that of the latest grant. It only grows, and only grant changes it, or for a block's shard an append.
	token wire.Token
	// last is the number of the last event. It only grows, and only an append changes it.
	last wire.Seq
	// before is what last was when token was granted, so the token's numbers are (before, last].
	before wire.Seq
	// appended is the log index of the last event.
	appended uint64

	holder  sessionID // 0 exactly if the phase is vacant
	pos     uint32    // in the holder's holding
	granted uint32    // when, in seconds of service time, and perhaps with movedTwice

	cursor    [inlineCursor]byte // the cursor, or the number of its cell if it is longer
	cursorLen uint8
	phase     phase
	strikes   uint8 // how often in a row a pool's shard has come back soon and unasked
	earlier   earlierTokens
}

// phase is where a grant is in its life. Under one token it only moves forward:
//
//	held -> recalled -> revoked -> vacant      (steps may be skipped)
//	held -> resting -> vacant
type phase uint8

const (
	vacant   phase = iota
	held           // the holder may append
	recalled       // it still may, and has been asked to release
	revoked        // it may not, but it may still believe that it holds the lease
	resting        // it gave back a pool's shard unasked, and the shard waits out its back-off
	phases
)

func (p phase) writable() bool { return p == held || p == recalled }

// kept says whether the shard counts toward its holder's share of a pool.
func (p phase) kept() bool { return p == held || p == resting }

// shard returns a record for reading. An unknown id gives one that was never granted.
func (st *streams) shard(id wire.ShardID) *shard { return st.shards.peek(uint32(id)) }

// editShard returns a record that may be changed.
func (m *Machine) editShard(id wire.ShardID) *shard { return m.editShardIn(&m.step, id) }

func (m *Machine) editShardIn(s *step, id wire.ShardID) *shard {
	for _, snap := range m.snapshots {
		snap.saveShard(s, id)
	}
	for _, ends := range m.copying {
		ends.copyOne(&m.streams, id)
	}
	return m.shards.at(uint32(id))
}

// live says whether the shard's token can still store events. Once false, it is false for that token for good.
func (ss *sessionTable) live(sh *shard) bool {
	return sh.phase.writable() && ss.writers[sh.holder].secret != 0
}

// Bounds returns the numbers that a stream holds: from first up to, not including, next.
func (st *streams) Bounds(id wire.ShardID) (first, next wire.Seq) {
	return st.trims.peek(uint32(id)).through + 1, st.shard(id).last + 1
}

// Token returns a shard's latest token.
func (st *streams) Token(id wire.ShardID) wire.Token { return st.shard(id).token }

// Cursor returns the cursor of a stream's last append. It is valid until the next entry is applied.
func (st *streams) Cursor(id wire.ShardID) []byte { return st.cursors.get(st.shard(id)) }

// LastAppend returns the log index of a stream's last event, or 0 if it never had one.
func (st *streams) LastAppend(id wire.ShardID) uint64 { return st.shard(id).appended }

// inlineCursor is the longest cursor that fits in a shard's record.
const inlineCursor = 16

// cursorSlabs hold the longer cursors, in cells of 32, 64 and 128 bytes. Goroutines may share them for different shards.
type cursorSlabs [3]cursorSlab

type cursorSlab struct {
	chunks atomic.Pointer[[][]byte]

	mu    sync.Mutex
	cells uint32
	free  []uint32
}

// cursorClass returns which slab holds a cursor of n bytes, or -1 if it is inline.
func cursorClass(n int) int { return bits.Len(uint(max(n, 1)-1)/inlineCursor) - 1 }

// get returns the shard's cursor in place.
func (c *cursorSlabs) get(sh *shard) []byte {
	class := cursorClass(int(sh.cursorLen))
	if class < 0 {
		return sh.cursor[:sh.cursorLen]
	}
	cell := int(binary.LittleEndian.Uint32(sh.cursor[:]))
	return (*c[class].chunks.Load())[cell/chunkSize][cell%chunkSize*cellSize(class):][:sh.cursorLen]
}

func (c *cursorSlabs) set(sh *shard, cursor []byte) {
	if from, to := cursorClass(int(sh.cursorLen)), cursorClass(len(cursor)); from != to {
		if from >= 0 {
			c[from].release(binary.LittleEndian.Uint32(sh.cursor[:]))
		}
		if to >= 0 {
			binary.LittleEndian.PutUint32(sh.cursor[:], c[to].take(cellSize(to)))
		}
	}
	sh.cursorLen = uint8(len(cursor))
	copy(c.get(sh), cursor)
}

func (slab *cursorSlab) release(cell uint32) {
	slab.mu.Lock()
	defer slab.mu.Unlock()
	slab.free = append(slab.free, cell)
}

func (slab *cursorSlab) take(size int) uint32 {
	slab.mu.Lock()
	defer slab.mu.Unlock()
	if n := len(slab.free); n > 0 {
		cell := slab.free[n-1]
		slab.free = slab.free[:n-1]
		return cell
	}
	if slab.cells%chunkSize == 0 {
		var chunks [][]byte
		if slab.cells > 0 {
			chunks = *slab.chunks.Load()
		}
		slab.chunks.Store(new(append(chunks, make([]byte, chunkSize*size))))
	}
	slab.cells++
	return slab.cells - 1
}

func cellSize(class int) int { return 2 * inlineCursor << class }
