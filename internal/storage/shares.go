package storage

import "github.com/driftproof/driftproof/internal/wire"

// shareBlock adjacent shard ids go to one share of a position that is InBlocks.
const shareBlock = 4096

// Each share gets at least runsPerShare runs of a wide range, which keeps them even. Runs below shortestRun ids would save nothing.
const runsPerShare, shortestRun = 64, 16

// Has reports whether a stream is in the share. It is part of the position's format: a change would make saved positions skip streams.
//
// Each row of Of adjacent ids has one for each share, so a pool splits evenly. A hash of the row
// picks the share of its first id, so streams whose ids lie at equal steps are spread too.
//
// But a block of a run holds many short streams, so every share would unpack every block. In a wide range, runs of
// adjacent ids therefore stand in for single ones. journal/consumer-groups.md has the figures.
func (b Share) Has(id wire.ShardID) bool {
	switch {
	case b.Of <= 1:
		return true
	case b.InBlocks:
		return uint32(id)/shareBlock%b.Of == b.Number
	}
	if offset, run := uint32(id)-b.WideFirst, min(b.WideCount/b.Of/runsPerShare, shareBlock); offset < b.WideCount && run >= shortestRun {
		id = wire.ShardID(offset / run)
	}
	const golden = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	hash := uint64(uint32(id)/b.Of) * golden
	hash = (hash ^ hash>>32) * golden
	return (hash>>32+uint64(id))%uint64(b.Of) == uint64(b.Number)
}
