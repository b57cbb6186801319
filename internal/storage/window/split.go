package window

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Split deals streams to the shares of a feed. Its values can be compared.
type Split interface{ ShareOf(wire.ShardID) uint32 }

// keptSplits bounds the splits that a cached bundle remembers.
const keptSplits = 4

// dealt is a bundle's appends in the order of their shares: each is its share's number, above its place in the bundle.
type dealt struct {
	by      Split
	appends []uint64
}

// Share is the appends of a held bundle that belong to one share.
type Share struct {
	bundle  *Cached
	appends []uint64
}

// Share goes through the bundle once for all shares of a split, so that each then costs only what it has.
func (b *Cached) Share(by Split, number uint32) Share {
	all := b.deal(by)
	from, _ := slices.BinarySearch(all, uint64(number)<<32)
	count, _ := slices.BinarySearch(all[from:], uint64(number)<<32|(1<<32-1))
	return Share{b, all[from:][:count]}
}

func (b *Cached) deal(by Split) []uint64 {
	b.dealing.Lock()
	defer b.dealing.Unlock()
	if i := slices.IndexFunc(b.splits, func(d dealt) bool { return d.by == by }); i >= 0 {
		return b.splits[i].appends
	}
	all := make([]uint64, len(b.shards))
	for i, shard := range b.shards {
		all[i] = uint64(by.ShareOf(shard))<<32 | uint64(i)
	}
	slices.Sort(all)
	if len(b.splits) < keptSplits {
		b.splits = append(b.splits, dealt{by, all})
	}
	return all
}

// Size returns the size of the coded events, and how many appends and events there are.
func (s Share) Size() (bytes, appends, events int) {
	for _, place := range s.appends {
		a := &s.bundle.appends[uint32(place)]
		bytes, events = bytes+int(a.size), events+int(a.count)
	}
	return bytes, len(s.appends), events
}

// Events is as for Unpacked.
func (s Share) Events(want func(wire.ShardID) bool, yield func(wire.ShardID, run.Event) bool) error {
	for _, place := range s.appends {
		if shard := s.bundle.shards[uint32(place)]; want(shard) {
			if more, err := s.bundle.eventsOf(shard, s.bundle.appends[uint32(place)], yield); !more {
				return err
			}
		}
	}
	return nil
}
