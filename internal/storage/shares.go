package storage

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/window"
)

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
func (b Share) Has(id wire.ShardID) bool { return b.Of <= 1 || b.ShareOf(id) == b.Number }

// split returns what all shares of the feed have in common.
func (b Share) split() window.Split {
	b.Number = 0
	return b
}

// ShareOf returns the number of the share that has a stream.
func (b Share) ShareOf(id wire.ShardID) uint32 {
	switch {
	case b.Of <= 1:
		return 0
	case b.InBlocks:
		return uint32(id) / shareBlock % b.Of
	}
	if offset, run := b.inWide(id); run > 0 {
		id = wire.ShardID(offset / run)
	}
	const golden = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	hash := uint64(uint32(id)/b.Of) * golden
	hash = (hash ^ hash>>32) * golden
	return uint32((hash>>32 + uint64(id)) % uint64(b.Of))
}

// inWide returns where an id lies in the wide range, and the length of the runs there, or zeros if it is in no run.
func (b Share) inWide(id wire.ShardID) (offset, run uint32) {
	if offset, run = uint32(id)-b.WideFirst, min(b.WideCount/b.Of/runsPerShare, shareBlock); offset < b.WideCount && run >= shortestRun {
		return offset, run
	}
	return 0, 0
}

// skip returns an id from the given one on, and passes only over whole runs of ids that belong to other shares.
func (b Share) skip(id wire.ShardID) wire.ShardID {
	for range min(2*b.Of, shareBlock) {
		if b.Has(id) {
			break
		}
		next := id
		if b.InBlocks {
			next += shareBlock - id%shareBlock
		} else if offset, run := b.inWide(id); run > 0 {
			next += wire.ShardID(min(run-offset%run, b.WideCount-offset))
		}
		if next <= id {
			break
		}
		id = next
	}
	return id
}
