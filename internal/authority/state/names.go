package state

import (
	"bytes"
	"hash/maphash"
	"sort"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/net/wire"
)

const (
	arenaChunk = 64 << 10
	// maxArenaChunks lets a place in the arena fit 32 bits.
	maxArenaChunks = 1 << 16
	// maxNamesBytes fit in the arena in any order, though each chunk may end with a gap.
	maxNamesBytes = (maxArenaChunks - 1) * (arenaChunk - wire.MaxNameBytes)
)

// names maps between ids and names for the shards that no pool has created. It holds no pointer for
// each name, so the garbage collector does not walk it. Names never change.
type names struct {
	arena  [][]byte      // a length byte, then the name
	places table[uint32] // by id
	bytes  uint64        // that the arena holds
	seed   maphash.Seed
	// The indexes are keyed by a hash. On a collision, the next key is tried.
	byName map[uint32]wire.ShardID
	// byStem has, for each P, one shard that is named like a shard of a pool P.
	byStem map[uint32]wire.ShardID
	// rows are adjacent ids whose names differ only by counting up, so that an adoption need not read each. They ascend.
	// All but the last have leastInRow ids or more. lastNumber is that of the last row's last name.
	rows       []idRange
	lastNumber uint32
}

const leastInRow = 64

// inRow returns how many ids from one on are known to have such names.
func (n *names) inRow(id wire.ShardID) uint32 {
	if i := sort.Search(len(n.rows), func(i int) bool { return n.rows[i].end() > id }); i < len(n.rows) && n.rows[i].first <= id {
		return uint32(n.rows[i].end() - id)
	}
	return 1
}

func (n *names) addToRows(id wire.ShardID, stem string, number uint32) {
	var last idRange
	if len(n.rows) > 0 {
		last = n.rows[len(n.rows)-1]
	}
	if id < last.end() { // it was a spare one
		return
	} else if last.count > 0 && id == last.end() && number > 0 && number-1 == n.lastNumber && hasStem(n.of(id-1), stem) {
		n.rows[len(n.rows)-1].count++
	} else if last.count > 0 && last.count < leastInRow {
		n.rows[len(n.rows)-1] = idRange{id, 1}
	} else {
		n.rows = append(n.rows, idRange{id, 1})
	}
	n.lastNumber = number
}

func hasStem(name []byte, stem string) bool {
	return bytes.LastIndexByte(name, '/') == len(stem) && string(name[:len(stem)]) == stem
}

func newNames() names {
	return names{seed: maphash.MakeSeed(), byName: map[uint32]wire.ShardID{}, byStem: map[uint32]wire.ShardID{}}
}

func (n *names) of(id wire.ShardID) []byte {
	place := *n.places.peek(uint32(id))
	b := n.arena[place/arenaChunk][place%arenaChunk:]
	return b[1:][:b[0]]
}

// find returns the shard of that name, or else the key under which to add it.
func (n *names) find(name string) (id wire.ShardID, key uint32, ok bool) {
	for key = uint32(maphash.String(n.seed, name)); ; key++ {
		if id, ok = n.byName[key]; !ok || string(n.of(id)) == name {
			return id, key, ok
		}
	}
}

// findStem is find for a shard named "<stem>/<number>".
func (n *names) findStem(stem string) (id wire.ShardID, key uint32, ok bool) {
	for key = uint32(maphash.String(n.seed, stem)); ; key++ {
		if id, ok = n.byStem[key]; !ok {
			return 0, key, false
		}
		if other, _, _ := splitName(string(n.of(id))); other == stem {
			return id, key, true
		}
	}
}

// namesFull reports whether no more names may be added. The number of chunks depends on the names' order, which a snapshot does not keep.
func (m *Machine) namesFull() bool {
	if m.has(countedNames) {
		return m.names.bytes >= maxNamesBytes
	}
	return len(m.names.arena) >= maxArenaChunks
}

// add names a new shard. No shard has that name yet.
func (n *names) add(id wire.ShardID, name string) {
	if len(n.arena) == 0 || len(n.arena[len(n.arena)-1])+1+len(name) > arenaChunk {
		n.arena = append(n.arena, make([]byte, 0, arenaChunk))
	}
	chunk := &n.arena[len(n.arena)-1]
	*n.places.at(uint32(id)) = uint32((len(n.arena)-1)*arenaChunk + len(*chunk))
	*chunk = append(append(*chunk, byte(len(name))), name...)
	n.bytes += 1 + uint64(len(name))

	_, key, _ := n.find(name)
	n.byName[key] = id
	if stem, number, ok := splitName(name); ok {
		n.addToRows(id, stem, number)
		if _, key, ok := n.findStem(stem); !ok {
			n.byStem[key] = id
		}
	}
}

// splitName takes apart a name of the form "<stem>/<number>", with the number as a pool would write it.
func splitName(name string) (stem string, index uint32, ok bool) {
	slash := strings.LastIndexByte(name, '/')
	digits := name[slash+1:]
	if slash < 0 || digits == "" || digits[0] < '0' || digits[0] > '9' || (digits[0] == '0' && len(digits) > 1) {
		return "", 0, false
	}
	number, err := strconv.ParseUint(digits, 10, 32)
	return name[:slash], uint32(number), err == nil
}

// extent is a stretch of a pool's shards that have adjacent ids. Their names are not stored.
type extent struct {
	pool  *pool
	id    wire.ShardID // of the first shard
	index uint32       // of the first shard in its pool
	count uint32
	// adopted is the log index at which the pool took the shards over, or 0 if it created them.
	adopted uint64
}

// extentOf returns the extent that holds a shard, or nil if it is not in a pool.
func (ps *poolTable) extentOf(id wire.ShardID) *extent { return findExtent(ps.extents, id) }

func findExtent(extents []extent, id wire.ShardID) *extent {
	i := sort.Search(len(extents), func(i int) bool { return extents[i].id > id }) - 1
	if i < 0 || uint32(id-extents[i].id) >= extents[i].count {
		return nil
	}
	return &extents[i]
}

// poolOf returns a shard's pool, if it has one, and its index there.
func (ps *poolTable) poolOf(id wire.ShardID) (*pool, uint32) {
	if e := ps.extentOf(id); e != nil {
		return e.pool, e.index + uint32(id-e.id)
	}
	return nil, 0
}

// poolNamed returns the pool that a shard's name is reserved for, if any. The index may lie past its end.
func (ps *poolTable) poolNamed(name string) (*pool, uint32) {
	if stem, index, ok := splitName(name); ok {
		return ps.poolsBy[stem], index
	}
	return nil, 0
}

// Lookup returns the id of the shard with that name.
func (m *Machine) Lookup(name string) (wire.ShardID, bool) {
	if p, index := m.poolNamed(name); p != nil && index < p.size {
		return p.id(index), true
	}
	id, _, ok := m.names.find(name)
	return id, ok
}

// AppendName appends a shard's name to dst, or nothing if there is no such shard.
func (m *Machine) AppendName(dst []byte, id wire.ShardID) []byte {
	if !m.exists(id) {
		return dst
	}
	if p, index := m.poolOf(id); p != nil {
		return p.appendName(dst, index)
	}
	return append(dst, m.names.of(id)...)
}

func (p *pool) appendName(dst []byte, index uint32) []byte {
	return strconv.AppendUint(append(append(dst, p.name...), '/'), uint64(index), 10)
}

func (m *Machine) name(id wire.ShardID) string {
	var buf [wire.MaxNameBytes]byte
	return string(m.AppendName(buf[:0], id))
}
