package storage

import "github.com/driftproof/driftproof/internal/wire"

// shareBlock adjacent shard ids go to one share of a position that is InBlocks.
const shareBlock = 4096

// Has reports whether a stream is in the share. It is part of the position's format: a change would make saved positions skip streams.
//
// Each row of Of adjacent ids has one for each share, so a pool splits evenly. A hash of the row
// picks the share of its first id, so streams whose ids lie at equal steps are spread too.
func (b Share) Has(id wire.ShardID) bool {
	switch {
	case b.Of <= 1:
		return true
	case b.InBlocks:
		return uint32(id)/shareBlock%b.Of == b.Number
	}
	const golden = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	hash := uint64(uint32(id)/b.Of) * golden
	hash = (hash ^ hash>>32) * golden
	return (hash>>32+uint64(id))%uint64(b.Of) == uint64(b.Number)
}
