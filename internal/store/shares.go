package store

import "github.com/driftproof/driftproof/internal/wire"

// Selection says which streams a feed delivers: those under Prefix that fall in one of Shares
// parts, counted from 0. Zero Shares means one.
type Selection struct {
	Prefix        string
	Share, Shares uint32
}

// shareBlock adjacent shard ids go to one share of a position that is InBlocks.
const shareBlock = 4096

// inShare is part of the position's format: a change would make saved positions skip streams.
//
// Each row of Shares adjacent ids has one for each share, so a pool splits evenly. A hash of the row
// picks the share of its first id, so streams whose ids lie at equal steps are spread too.
func (b *binding) inShare(id wire.ShardID) bool {
	switch {
	case b.Shares == 1:
		return true
	case b.InBlocks:
		return uint32(id)/shareBlock%b.Shares == b.Share
	}
	const golden = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	hash := uint64(uint32(id)/b.Shares) * golden
	hash = (hash ^ hash>>32) * golden
	return (hash>>32+uint64(id))%uint64(b.Shares) == uint64(b.Share)
}
