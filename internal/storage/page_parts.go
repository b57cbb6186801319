package storage

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/turns"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// A feed goes through a large object in many pages, and a share needs only some stretches of it, which the top of the index tells. So the node
// fetches those ahead, in parts that outlive the page, and that any feed may read. Nothing but time depends on them.
// See journal/catching-up-from-the-archive.md.
const (
	// A feed begins by fetching firstReach bytes. It fetches twice as far ahead each time that it comes to those, up to longestReach.
	firstReach, longestReach = 256 << 10, 4 << 20
	// A part is one request. A feed has at most partsAhead, which matters if they are small.
	largestPart, partsAhead = 1 << 20, 16
	// A node keeps parts of so many bytes, each counting for leastPartBytes or more. Those that nobody has come to may have two thirds of them.
	keptPartBytes, leastPartBytes = 96 << 20, 128 << 10
	// It drops a part that has not been read for this long.
	keepPartFor = 5 * time.Second
	// Once a page has waited this long for a part, pages read its bytes directly until it is here.
	awaitPartFor = 3 * time.Second
)

// objectPart is a stretch of an object that is here or on its way.
type objectPart struct {
	object string
	byteRange
	reach int64 // of the feed that asked for it

	giveUp context.CancelFunc
	late   atomic.Bool
	done   chan struct{} // closed once data or err is set
	data   []byte
	err    error

	// These need the lock. expiry is set once it is here.
	read   bool
	expiry clock.Timer
}

func (p *objectPart) cost() int64 { return max(p.end-p.offset, leastPartBytes) }

// objectParts are a node's parts, from the one that was used longest ago.
type objectParts struct {
	mu   sync.Mutex
	list []*objectPart
}

// holding returns the part that has a byte, or else nil and where the next one begins, or end. It needs the lock.
func (all *objectParts) holding(object string, in byteRange) (_ *objectPart, next int64) {
	for _, p := range all.list {
		if p.end > in.offset && p.offset < in.end && p.object == object {
			if p.offset <= in.offset {
				return p, 0
			}
			in.end = p.offset
		}
	}
	return nil, in.end
}

// add makes room for a part, and reports whether it could. It needs the lock.
func (all *objectParts) add(p *objectPart) bool {
	kept, unread := p.cost(), p.cost()
	for _, other := range all.list {
		if kept += other.cost(); !other.isSpent() {
			unread += other.cost()
		}
	}
	if unread > keptPartBytes*2/3 {
		return false
	}
	all.drop(func(other *objectPart) bool {
		goes := kept > keptPartBytes && other.isSpent()
		if goes {
			kept -= other.cost()
		}
		return goes
	})
	all.list = append(all.list, p)
	return true
}

func (p *objectPart) isSpent() bool { return p.read && p.expiry != nil }

// drop needs the lock.
func (all *objectParts) drop(goes func(*objectPart) bool) {
	all.list = slices.DeleteFunc(all.list, func(p *objectPart) bool {
		if !goes(p) {
			return false
		} else if p.expiry != nil {
			p.expiry.Stop()
		}
		return true
	})
}

// forget drops what has come of an object, in which a reader has found wrong bytes.
func (all *objectParts) forget(object string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.drop(func(p *objectPart) bool { return p.object == object && p.expiry != nil })
}

// fetchPart keeps no failure for later readers.
func (s *set) fetchPart(ctx context.Context, r run.Info, p *objectPart) {
	defer close(p.done)
	defer p.giveUp()
	p.data = make([]byte, p.end-p.offset)
	_, p.err = s.archiver.Object(archive.Patiently(ctx), r, false).ReadAt(p.data, p.offset)
	all, isThis := &s.node.parts, func(other *objectPart) bool { return other == p }
	all.mu.Lock()
	defer all.mu.Unlock()
	if p.err != nil {
		all.drop(isThis)
		return
	}
	p.expiry = s.cfg.Clock.AfterFunc(keepPartFor, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.drop(isThis)
	})
}

// scanning reads an archived run for one page.
type scanning struct {
	*pager
	name  string
	run   run.Info
	index *run.Reader
	in    *objectPart // the one that it read last
}

func (o *scanning) ReadAt(b []byte, offset int64) (n int, err error) {
	for n < len(b) {
		at := offset + int64(n)
		if o.in == nil || at < o.in.offset || at >= o.in.end {
			var p *objectPart
			if at < o.index.IndexOffset() {
				p, err = o.await(o.comeTo(at))
			}
			if p == nil && (err == nil || errors.Is(err, archive.ErrShort)) { // the wanted bytes may lie before its end
				return o.archiver.Object(o.ctx, o.run, true).ReadAt(b, offset)
			} else if err != nil {
				return n, err
			}
			o.in = p
		}
		n += copy(b[n:], o.in.data[at-o.in.offset:])
	}
	return n, nil
}

// comeTo returns the part that has a byte, or nil if there is no room for it, and asks for those that follow.
func (o *scanning) comeTo(at int64) *objectPart {
	all, here := &o.node.parts, byteRange{at, at + 1}
	all.mu.Lock()
	defer all.mu.Unlock()
	reach := int64(firstReach)
	if p, _ := all.holding(o.name, here); p != nil {
		reach = min(2*p.reach, longestReach)
		all.use(p)
	}
	o.askFor(o.wanted(at, reach), reach)
	p, _ := all.holding(o.name, here)
	if p != nil {
		all.use(p)
	}
	return p
}

// use needs the lock.
func (all *objectParts) use(p *objectPart) {
	all.list, p.read = append(slices.DeleteFunc(all.list, func(other *objectPart) bool { return other == p }), p), true
	if p.expiry != nil {
		p.expiry.Reset(keepPartFor)
	}
}

// wanted returns the stretches from an offset on that may have the feed's streams, up to about so many bytes. The last ends
// at a round offset, or else each call would add only a sliver to what the one before has asked for.
func (o *scanning) wanted(from, bytes int64) (ranges []byteRange) {
	grain, until := min(bytes, largestPart), o.index.IndexOffset()
	for page := range o.index.PagesFrom(from) {
		if page.Offset >= until {
			break
		} else if next, ok := o.inRanges(o.Share.skip(page.First)); ranges != nil && (!ok || next > page.Last) {
			continue
		}
		r := byteRange{max(page.Offset, from), page.End}
		if bytes > 0 && r.offset+bytes <= r.end {
			until = nextMultiple(r.offset+bytes-1, grain)
		}
		r.end = min(r.end, until)
		if last := len(ranges) - 1; last >= 0 && ranges[last].end == r.offset {
			ranges[last].end = r.end
		} else if len(ranges) < partsAhead {
			ranges = append(ranges, r)
		} else {
			break
		}
		bytes -= r.end - r.offset
	}
	return ranges
}

// nextMultiple returns the first one above n.
func nextMultiple(n, of int64) int64 { return n - n%of + of }

// askFor begins on what no part has yet, as far as there is room. It needs the lock.
func (o *scanning) askFor(ranges []byteRange, reach int64) {
	for _, r := range ranges {
		for r.offset < r.end {
			p, next := o.node.parts.holding(o.name, r)
			if p == nil {
				p = &objectPart{object: o.name, byteRange: byteRange{r.offset, min(next, nextMultiple(r.offset, largestPart))}, reach: reach, done: make(chan struct{})}
				if !o.node.parts.add(p) {
					return
				}
				ctx, giveUp := context.WithCancel(o.set.ctx)
				p.giveUp = giveUp
				go o.fetchPart(ctx, o.run, p)
			}
			r.offset = p.end
		}
	}
}

// await returns a part once it is here, and nil for none. A page that stops waiting ends the request, which may hang, so that its repeat makes another.
// Nobody repeats a page that is pushed, so it also gives none for a part that is late.
func (o *scanning) await(p *objectPart) (*objectPart, error) {
	if p == nil {
		return nil, nil
	}
	if !wake.Fired(p.done) && !p.late.Load() {
		if err := turns.Aside(o.ctx, func() error {
			waiting, stop := clock.WithTimeout(o.ctx, o.cfg.Clock, awaitPartFor)
			defer stop()
			select {
			case <-p.done:
			case <-waiting.Done():
				if p.late.Store(true); o.ctx.Err() != nil {
					p.giveUp()
				}
			}
			return o.ctx.Err()
		}); err != nil {
			return nil, refusedAside(err)
		}
	}
	if !wake.Fired(p.done) || errors.Is(p.err, context.Canceled) {
		return nil, nil
	} else if p.err != nil {
		return nil, p.err
	}
	return p, nil
}
