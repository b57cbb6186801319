package state

import (
	"slices"
	"sort"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// MaxShards bounds a cluster's shards, at 4 GiB of records.
const MaxShards = 1 << 26

type idRange struct {
	first wire.ShardID
	count uint32
}

func (r idRange) end() wire.ShardID { return r.first + wire.ShardID(r.count) }

// idTable gives shards their ids. Each number below shardCount is a shard's or is spare, and the highest is a shard's.
type idTable struct {
	shardCount int
	// spare has the ids of deleted pools. Its ranges are sorted and do not touch. Snapshots share it, so it is never changed in place.
	spare      []idRange
	spareCount int
}

// Shards returns a number that is above every shard's id. An id below it that no shard has is like a nameless shard that was never granted.
func (t *idTable) Shards() int { return t.shardCount }

// LivingShards returns how many shards there are.
func (t *idTable) LivingShards() int { return t.shardCount - t.spareCount }

func (t *idTable) exists(id wire.ShardID) bool {
	return int(id) < t.shardCount && skipSpare(t.spare, id) == id
}

// skipSpare returns the lowest id, from the given one on, that is not spare.
func skipSpare(spare []idRange, id wire.ShardID) wire.ShardID {
	if i := sort.Search(len(spare), func(i int) bool { return spare[i].end() > id }); i < len(spare) && spare[i].first <= id {
		return spare[i].end()
	}
	return id
}

// takeIDs returns the lowest unused ids: at most n, and as many as are adjacent.
func (t *idTable) takeIDs(n uint32) idRange {
	if len(t.spare) == 0 {
		t.shardCount += int(n)
		return idRange{wire.ShardID(t.shardCount) - wire.ShardID(n), n}
	}
	lowest := t.spare[0]
	taken := idRange{lowest.first, min(n, lowest.count)}
	if t.spare = t.spare[1:]; taken != lowest {
		t.spare = slices.Concat([]idRange{{taken.end(), lowest.count - n}}, t.spare)
	}
	t.spareCount -= int(taken.count)
	return taken
}

func (t *idTable) freeIDRange(r idRange) {
	t.spareCount += int(r.count)
	i := sort.Search(len(t.spare), func(i int) bool { return t.spare[i].first > r.first })
	before, after := t.spare[:i], t.spare[i:]
	if i > 0 && before[i-1].end() == r.first {
		before, r = before[:i-1], idRange{before[i-1].first, before[i-1].count + r.count}
	}
	if len(after) > 0 && after[0].first == r.end() {
		after, r.count = after[1:], r.count+after[0].count
	}
	if int(r.end()) == t.shardCount {
		t.spare, t.shardCount, t.spareCount = before, int(r.first), t.spareCount-int(r.count)
	} else {
		t.spare = slices.Concat(before, []idRange{r}, after)
	}
}
