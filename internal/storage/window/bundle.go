package window

import (
	"fmt"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Loader returns the body of a verdict's bundle. It may use *buf, and grow it, but the body may also lie elsewhere.
type Loader func(v *pb.Verdict, buf *[]byte) ([]byte, error)

// Unpacked is a bundle whose events can be read. Reusing one for the next saves its allocations.
type Unpacked struct {
	verdict *pb.Verdict
	bundle  wire.Bundle
	buf     []byte
	events  []byte
}

// Unpack loads a verdict's bundle.
func (u *Unpacked) Unpack(v *pb.Verdict, load Loader) (err error) {
	u.events, err = u.unpackTo(u.events[:0], v, load)
	return err
}

// unpackTo appends the coded events to dst.
func (u *Unpacked) unpackTo(dst []byte, v *pb.Verdict, load Loader) ([]byte, error) {
	u.verdict = v
	body, err := load(v, &u.buf)
	if err == nil {
		err = u.bundle.Parse(body)
	}
	if err == nil {
		err = checkParts(&u.bundle, v)
	}
	if err == nil {
		dst, err = u.bundle.Events(dst)
	}
	if err != nil {
		return dst, fmt.Errorf("the bundle of log entry %d: %w", v.GetIndex(), err)
	}
	return dst, nil
}

// Appends yields the appends that counted, in order, each with where its coded events start.
func (u *Unpacked) Appends(yield func(*wire.Append, int) bool) {
	eachCounted(&u.bundle, u.verdict, yield)
}

// Events yields the events of the streams that want accepts, in the order in which they were stored, until yield returns false.
func (u *Unpacked) Events(want func(wire.ShardID) bool, yield func(wire.ShardID, run.Event) bool) error {
	for a, offset := range u.Appends {
		if !want(a.Shard) {
			continue
		}
		if more, err := u.eventsOf(a.Shard, countedOf(a, offset), yield); !more {
			return err
		}
	}
	return nil
}

func countedOf(a *wire.Append, offset int) counted {
	return counted{seq: a.Seq, token: a.Token, offset: uint32(offset), size: a.Size, count: a.Count}
}

func (u *Unpacked) eventsOf(shard wire.ShardID, a counted, yield func(wire.ShardID, run.Event) bool) (more bool, _ error) {
	v := u.verdict
	e := run.Event{Seq: a.seq, Token: a.token, UnixMilli: v.GetUnixMs(), Index: v.GetIndex(), ServiceMilli: v.GetServiceMs()}
	coded := u.events[a.offset : a.offset+a.size]
	var ok bool
	for ; e.Seq < a.seq+wire.Seq(a.count); e.Seq++ {
		if e.Data, coded, ok = wire.NextEvent(coded); !ok {
			return false, errShort(shard, e.Index)
		}
		if !yield(shard, e) {
			return false, nil
		}
	}
	return true, nil
}

func errShort(shard wire.ShardID, index uint64) error {
	return fmt.Errorf("an append to stream %d in log entry %d holds fewer events than it claims", shard, index)
}

// EventBytes returns the size of the coded events.
func (u *Unpacked) EventBytes() int { return len(u.events) }

// A Cache holds cacheBytes, and shareBytes more for each further share of the widest feed, up to maxCacheBytes.
// Shares read the same bundles at different moments, and the more there are, the further apart.
const cacheBytes, shareBytes, maxCacheBytes = 32 << 20, 8 << 20, 256 << 20

// Cache shares unpacked bundles among readers, since tailing readers and feeds all want the newest. It is safe for concurrent use.
type Cache struct {
	mu          sync.Mutex
	lru         *simplelru.LRU[*pb.Verdict, *Cached]
	bytes, room int
}

// Cached is a bundle that is held. It must only be read.
type Cached struct {
	Unpacked
	// shards has the stream of each of appends. Every tailing reader looks through it, so it is kept small.
	shards  []wire.ShardID
	appends []counted

	dealing sync.Mutex
	splits  []dealt

	cache *Cache
	once  sync.Once
	err   error
	// These need the cache's lock. The cache has a hold of its own.
	holds, bytes int
}

// recycled spares the garbage collector every byte that a tailing reader passes over.
var recycled = sync.Pool{New: func() any { return new(Cached) }}

// NewCache returns an empty cache.
func NewCache() *Cache {
	c := &Cache{room: cacheBytes}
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
	c.room = max(c.room, min(cacheBytes+(int(shares)-1)*shareBytes, maxCacheBytes))
}

// Hold returns a verdict's bundle. The caller releases it.
//
// Readers wait for each other only while one runs local, which must need nothing that they hold, such as a turn.
// If that fails, each runs slow for itself.
func (c *Cache) Hold(v *pb.Verdict, local, slow Loader) (*Cached, error) {
	b := c.share(v, local)
	if b.err != nil {
		b.Release()
		b = c.newCached()
		b.fill(v, slow)
	}
	if err := b.err; err != nil {
		b.Release()
		return nil, err
	}
	return b, nil
}

func (c *Cache) newCached() *Cached {
	b := recycled.Get().(*Cached)
	*b = Cached{Unpacked: b.Unpacked, shards: b.shards[:0], appends: b.appends[:0], cache: c, holds: 1}
	return b
}

func (b *Cached) fill(v *pb.Verdict, load Loader) {
	if b.err = b.Unpack(v, load); b.err == nil {
		for a, offset := range b.Appends {
			b.shards, b.appends = append(b.shards, a.Shard), append(b.appends, countedOf(a, offset))
		}
	}
}

// share holds the cache's own copy of a bundle, which may have failed to load.
func (c *Cache) share(v *pb.Verdict, load Loader) *Cached {
	c.mu.Lock()
	b, ok := c.lru.Get(v)
	if !ok {
		b = c.newCached()
		c.lru.Add(v, b)
	}
	b.holds++
	c.mu.Unlock()
	b.once.Do(func() {
		b.fill(v, load)
		c.mu.Lock()
		defer c.mu.Unlock()
		if current, _ := c.lru.Peek(v); current != b {
			return
		}
		const appendSize, countedSize, overhead = 64, 36 + 8*keptSplits, 512
		b.bytes = cap(b.buf) + cap(b.events) + cap(b.bundle.Appends)*appendSize + cap(b.appends)*countedSize + len(v.GetBody()) + overhead
		if c.bytes += b.bytes; b.err != nil {
			c.lru.Remove(v)
		}
		for c.bytes > c.room {
			c.lru.RemoveOldest()
		}
	})
	return b
}

// StreamEvents is Events for one stream.
func (b *Cached) StreamEvents(id wire.ShardID, yield func(wire.ShardID, run.Event) bool) error {
	for i, shard := range b.shards {
		if shard != id {
			continue
		}
		if more, err := b.eventsOf(id, b.appends[i], yield); !more {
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
	if b.holds--; b.holds == 0 {
		recycled.Put(b)
	}
}
