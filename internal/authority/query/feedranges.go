package query

import (
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/prefix"
)

// The state can rule out whole pools for a prefix, but not single streams, and a node does not know names. So the
// server goes through the names once for each prefix, and tells the node which ids are worth reading.
const (
	// Each turn of a feed checks namesPerTurn, or namesIfBehind, with the lock held for namesAtOnce.
	namesPerTurn, namesIfBehind, namesAtOnce = 1 << 13, 1 << 18, 1 << 10
	// Ranges that lie closer than minGap are joined, and so are all after maxRanges.
	minGap, maxRanges = 16, 1024
	maxPrefixes       = 4096
)

type prefixRanges struct {
	mu       sync.Mutex
	byPrefix map[prefix.Prefix]*narrowed
}

// narrowed has ranges that hold every stream under a prefix whose id is below checked.
type narrowed struct {
	mu      sync.Mutex
	ranges  []wire.ShardID
	checked wire.ShardID
}

func (p *prefixRanges) of(want prefix.Prefix) *narrowed {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := p.byPrefix[want]
	if n == nil {
		if p.byPrefix == nil {
			p.byPrefix = map[prefix.Prefix]*narrowed{}
		}
		for other := range p.byPrefix { // any will do
			if len(p.byPrefix) < maxPrefixes {
				break
			}
			delete(p.byPrefix, other)
		}
		n = new(narrowed)
		p.byPrefix[want] = n
	}
	return n
}

// narrow returns ranges that are no wider than the given ones from the state, and still hold every stream under a prefix.
// known and whole, which is from PoolsUnder, must have come with them from the same state.
func (r *Readers) narrow(known *memory, want prefix.Prefix, wide, whole []wire.ShardID, behind bool) []wire.ShardID {
	budget := namesPerTurn
	if behind {
		budget = namesIfBehind
	}
	return known.prefixes.of(want).extend(wide, whole, budget, func(first, end wire.ShardID, yield func(wire.ShardID)) {
		r.server.Peek(func(m *state.Machine) {
			var name []byte
			for id := first; id < end; id++ {
				if name = m.AppendName(name[:0], id); len(name) == 0 || prefix.Covers(want, name) { // a spare id may yet get any name
					yield(id)
				}
			}
		})
	})
}

// extend checks about budget more ids with eachUnder, which yields those from first up to end that are under the prefix.
func (n *narrowed) extend(wide, whole []wire.ShardID, budget int, eachUnder func(first, end wire.ShardID, yield func(wire.ShardID))) []wire.ShardID {
	n.mu.Lock()
	defer n.mu.Unlock()
	var unchecked []wire.ShardID
	for pair := range slices.Chunk(wide, 2) {
		for budget > 0 && n.checked < pair[1] {
			first := max(n.checked, pair[0])
			if i, _ := slices.BinarySearch(whole, first+1); i%2 == 1 {
				n.add(first)
				n.checked = min(whole[i], pair[1])
				n.ranges[len(n.ranges)-1] = n.checked
				continue
			}
			n.checked, budget = first+min(pair[1]-first, namesAtOnce), budget-namesAtOnce
			eachUnder(first, n.checked, n.add)
		}
		if n.checked < pair[1] {
			unchecked = append(unchecked, max(n.checked, pair[0]), pair[1])
		}
	}
	return append(append([]wire.ShardID{}, n.ranges...), unchecked...)
}

func (n *narrowed) add(id wire.ShardID) {
	if last := len(n.ranges) - 1; last > 0 && (id-n.ranges[last] < minGap || last > 2*maxRanges) {
		n.ranges[last] = id + 1
	} else {
		n.ranges = append(n.ranges, id, id+1)
	}
}
