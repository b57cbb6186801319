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

// dealt is a bundle's appends in buckets, each of which has those of one share, or of a few if there are more shares than appends.
type dealt struct {
	by Split
	// The places in the bundle of bucket i's appends are places[starts[i]:starts[i+1]], in order.
	starts, places []uint32
}

// Share is the appends of a held bundle that belong to one share, and maybe some others.
type Share struct {
	bundle  *Cached
	appends []uint32
}

// Share goes through the bundle once for all shares of a split, so that each then costs only what it has.
func (b *Cached) Share(by Split, number, of uint32) Share {
	buckets := max(min(of, uint32(len(b.shards))), 1)
	d, i := b.deal(by, buckets), number%buckets
	return Share{b, d.places[d.starts[i]:d.starts[i+1]]}
}

// deal is a counting sort.
func (b *Cached) deal(by Split, buckets uint32) dealt {
	b.dealing.Lock()
	defer b.dealing.Unlock()
	if i := slices.IndexFunc(b.splits, func(d dealt) bool { return d.by == by }); i >= 0 {
		return b.splits[i]
	}
	d := dealt{by, make([]uint32, buckets+2), make([]uint32, len(b.shards))}
	for _, shard := range b.shards {
		d.starts[by.ShareOf(shard)%buckets+2]++
	}
	for i := range buckets {
		d.starts[i+2] += d.starts[i+1]
	}
	for place, shard := range b.shards {
		next := &d.starts[by.ShareOf(shard)%buckets+1]
		d.places[*next] = uint32(place)
		*next++
	}
	if len(b.splits) < keptSplits {
		b.splits = append(b.splits, d)
	}
	return d
}

// Size returns the size of the coded events, and how many appends and events there are.
func (s Share) Size() (bytes, appends, events int) {
	for _, place := range s.appends {
		a := &s.bundle.appends[place]
		bytes, events = bytes+int(a.size), events+int(a.count)
	}
	return bytes, len(s.appends), events
}

// Events is as for Unpacked.
func (s Share) Events(want func(wire.ShardID) bool, yield func(wire.ShardID, run.Event) bool) error {
	for _, place := range s.appends {
		if shard := s.bundle.shards[place]; want(shard) {
			if more, err := eventsOf(s.bundle.verdict, s.bundle.events, shard, s.bundle.appends[place], yield); !more {
				return err
			}
		}
	}
	return nil
}
