package window

import (
	"math"
	"math/bits"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Each share of a feed needs every bundle, at a moment of its own. If the cache cannot hold all that lies between the first share and
// the last, each unpacks the bundles for itself, which slows them all and spreads them further. Shares can be as far apart as
// history is unsealed, so that is the room which a feed of many shares gets. journal/reading-roofline.md has the figures.
const (
	// A Cache has room for cacheBytes, and shareBytes more for each further share of the widest feed.
	cacheBytes, shareBytes = 32 << 20, 32 << 20
	// It has no more than bytesPerCore, nor than maxCacheBytes in all.
	bytesPerCore, maxCacheBytes = 128 << 20, 768 << 20
	// Above cacheBytes, a bundle goes once it has not been used during so many calls of Age.
	idleAges = 3
)

// Cache shares unpacked bundles among readers, since tailing readers and feeds all want the newest. It is safe for concurrent use.
type Cache struct {
	mu                   sync.Mutex
	lru                  *simplelru.LRU[*pb.Verdict, *Cached]
	bytes, room, maxRoom int
	age                  int
}

// Cached is a bundle that is held. It must only be read.
type Cached struct {
	*contents // nil after a failure
	verdict   *pb.Verdict

	cache *Cache
	once  sync.Once
	err   error
	// These need the cache's lock. The cache has a hold of its own.
	holds, bytes, usedAt int
}

// contents is all that readers need of a bundle.
type contents struct {
	events []byte
	// shards has the stream of each of appends. Every tailing reader looks through it, so it is kept small.
	shards  []wire.ShardID
	appends []counted

	dealing sync.Mutex
	splits  []dealt
}

// These spare the garbage collector every byte that a reader passes over. Contents are kept by the size class of their events.
var (
	recycled [4 * 33]sync.Pool
	parsers  = sync.Pool{New: func() any { return new(Unpacked) }}
)

// sizeClass rounds a size up by at most a quarter.
func sizeClass(size int) (class, rounded int) {
	shift := max(bits.Len(uint(size))-3, 0)
	steps := (size + 1<<shift - 1) >> shift
	return 4*shift + steps, steps << shift
}

// NewCache returns an empty cache for a node with so many cores.
func NewCache(cores int) *Cache {
	c := &Cache{room: cacheBytes, maxRoom: min(cores*bytesPerCore, maxCacheBytes)}
	c.lru, _ = simplelru.NewLRU(math.MaxInt, func(_ *pb.Verdict, b *Cached) { // fails only for a size below 1
		c.bytes -= b.bytes
		b.release()
	})
	return c
}

// MakeRoom prepares for a feed with so many shares.
func (c *Cache) MakeRoom(shares uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.room = max(c.room, min(cacheBytes+(int(shares)-1)*shareBytes, c.maxRoom))
}

// MakeRoomBehind prepares for a reader of one stream that has so many bundles to go. Followers that a stall has left behind
// need the same bundles, as shares do. If each unpacked them for itself, none would catch up.
func (c *Cache) MakeRoomBehind(bundles int) {
	const bundlesPerShare, mostShares = 128, 8
	if bundles >= bundlesPerShare {
		c.MakeRoom(uint32(min(1+bundles/bundlesPerShare, mostShares)))
	}
}

// Age gives up the bundles that every share has passed. Call it about twice a second.
func (c *Cache) Age() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.room = max(c.room-shareBytes, cacheBytes) // each page asks for its room anew
	for c.age++; c.bytes > cacheBytes; c.lru.RemoveOldest() {
		if _, oldest, _ := c.lru.GetOldest(); c.age-oldest.usedAt < idleAges {
			return
		}
	}
}

// Hold returns a verdict's bundle. The caller releases it.
//
// Readers wait for each other only while one runs local, which must need nothing that they hold, such as a turn.
// If that fails, each runs slow for itself.
func (c *Cache) Hold(v *pb.Verdict, local, slow Loader) (*Cached, error) {
	b := c.share(v, local)
	if b.err != nil {
		b.Release()
		b = &Cached{verdict: v, cache: c, holds: 1}
		b.err = ofEntry(v, b.fill(slow))
	}
	if err := b.err; err != nil {
		b.Release()
		return nil, err
	}
	return b, nil
}

func (b *Cached) fill(load Loader) (err error) {
	u := parsers.Get().(*Unpacked)
	defer parsers.Put(u)
	if err := u.parse(b.verdict, load); err != nil {
		return err
	}
	class, size := sizeClass(u.bundle.EventBytes())
	if b.contents, _ = recycled[class].Get().(*contents); b.contents == nil {
		b.contents = &contents{events: make([]byte, size)}
	}
	*b.contents = contents{events: b.events[:0], shards: b.shards[:0], appends: b.appends[:0]}
	if b.events, err = u.bundle.Events(b.events); err != nil {
		b.contents = nil
		return err
	}
	for a, at := range u.Appends {
		b.shards, b.appends = append(b.shards, a.Shard), append(b.appends, countedOf(a, at))
	}
	return nil
}

// share holds the cache's own copy of a bundle, which may have failed to load.
func (c *Cache) share(v *pb.Verdict, load Loader) *Cached {
	c.mu.Lock()
	b, ok := c.lru.Get(v)
	if !ok {
		b = &Cached{verdict: v, cache: c, holds: 1}
		c.lru.Add(v, b)
	}
	b.holds, b.usedAt = b.holds+1, c.age
	c.mu.Unlock()

	b.once.Do(func() {
		b.err = b.fill(load)
		c.mu.Lock()
		defer c.mu.Unlock()
		if current, _ := c.lru.Peek(v); current != b {
			return
		} else if b.err != nil {
			c.lru.Remove(v)
			return
		}
		const appendSize, overhead = 52 + 8*keptSplits, 512
		b.bytes = cap(b.events) + cap(b.appends)*appendSize + len(v.GetBody()) + overhead
		for c.bytes += b.bytes; c.bytes > c.room; {
			c.lru.RemoveOldest()
		}
	})
	return b
}

// EventBytes returns the size of the coded events.
func (b *Cached) EventBytes() int { return len(b.events) }

// StreamEvents is Unpacked.Events for one stream.
func (b *Cached) StreamEvents(id wire.ShardID, yield func(wire.ShardID, run.Event) bool) error {
	for i, shard := range b.shards {
		if shard != id {
			continue
		}
		if more, err := eventsOf(b.verdict, b.events, id, b.appends[i], yield); !more {
			return err
		}
	}
	return nil
}

// Release gives up a hold.
func (b *Cached) Release() {
	c := b.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	b.release()
}

func (b *Cached) release() {
	if b.holds--; b.holds == 0 && b.contents != nil {
		class, _ := sizeClass(len(b.events))
		recycled[class].Put(b.contents)
	}
}
