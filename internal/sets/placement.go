package sets

import (
	"slices"
	"sort"

	"github.com/driftproof/driftproof/internal/net/wire"
)

const (
	// Slots is the number of units of placement. Every shard belongs to one for good, and the log maps slots to sets.
	Slots = 256
	// MaxLiving is the most sets that a cluster can have, so that each has a few slots.
	MaxLiving = Slots / 4
	// Max is the most that it can have had. A removed set keeps its number, under which its events are filed, and a number is one byte.
	Max = 255
)

// Extent is Count shards of a pool, from the id First on, of which the first has the pool's index Index.
type Extent struct {
	First              wire.ShardID
	Count, Index       uint32
	Pool, ShardsABlock uint32
	// Shares says that they are a consumer group's, whose saves go to set 0.
	Shares bool
}

// Slot returns the slot of a shard in the extent. A block's shards share one, even across extents.
func (e *Extent) Slot(id wire.ShardID) int {
	return int((e.Pool + (e.Index+uint32(id-e.First))/e.ShardsABlock) % Slots)
}

// NamedSlot returns the slot of a shard that is in no pool.
func NamedSlot(id wire.ShardID) int { return int(id % Slots) }

// Placement says which set takes each shard's appends. The zero value gives them all to set 0.
type Placement struct {
	// Owners is by slot, or empty.
	Owners []wire.SetID
	// Extents are in the order of their ids.
	Extents []Extent
}

// Slot returns a shard's slot, and whether it is a consumer group's share.
func (p *Placement) Slot(id wire.ShardID) (slot int, share bool) {
	i := sort.Search(len(p.Extents), func(i int) bool { return p.Extents[i].First > id }) - 1
	if i >= 0 && uint32(id-p.Extents[i].First) < p.Extents[i].Count {
		return p.Extents[i].Slot(id), p.Extents[i].Shares
	}
	return NamedSlot(id), false
}

// SetOf returns the set that takes a shard's appends.
func (p *Placement) SetOf(id wire.ShardID) wire.SetID {
	if len(p.Owners) == 0 {
		return 0
	}
	if slot, share := p.Slot(id); !share {
		return p.Owners[slot]
	}
	return 0
}

// Balance returns the slots' owners once the given sets, which are sorted, share them evenly. As few slots move as can.
func Balance(owners, among []wire.SetID) []wire.SetID {
	next := make([]wire.SetID, Slots)
	copy(next, owners)
	room := make([]int, len(among))
	for i := range room {
		room[i] = (Slots + len(among) - 1 - i) / len(among)
	}
	// Neighbouring blocks should be in different sets, so each set keeps its slots in a scattered order.
	var moving []int
	for n := range Slots {
		slot := n * 159 % Slots // about Slots over the golden ratio, and odd
		if i, stays := slices.BinarySearch(among, next[slot]); stays && room[i] > 0 {
			room[i]--
		} else {
			moving = append(moving, slot)
		}
	}
	for i, set := range among {
		for _, slot := range moving[:room[i]] {
			next[slot] = set
		}
		moving = moving[room[i]:]
	}
	return next
}
