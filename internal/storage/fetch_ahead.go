package storage

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// A read of old history needs a few KB from each of many runs. So it walks those runs' indexes side by side and outside its turn,
// and keeps the bytes. It then reads the runs one by one, as it does any others, and finds those bytes at hand. Nothing but time
// depends on what was fetched. See journal/fetching-ahead.md.

const (
	// A page of a stream begins no new batch of runs after this long. A feed's goes on for longer: only its first may leave out trimmed runs.
	streamPageTime, feedPageTime = 100 * time.Millisecond, time.Second
	// A page that has something waits this long for the rest of its batch, or as long again as it has taken.
	stragglerTime = time.Second
	rangesAtOnce  = 8
)

// paging marks the context of a read that fills one page.
type paging struct {
	clock clock.Clock
	began clock.Instant
	bytes int
}

type pagingKey struct{}

// WithPage returns the context of a read that fills a page of about so many bytes. Once PageIsDue, History's Read and Find
// may return before their end, if they have yielded anything.
func WithPage(ctx context.Context, c clock.Clock, bytes int) context.Context {
	return context.WithValue(ctx, pagingKey{}, paging{c, c.Now(), bytes})
}

// PageIsDue reports whether a page has taken long enough.
func PageIsDue(ctx context.Context) bool {
	p, ok := ctx.Value(pagingKey{}).(paging)
	return ok && p.clock.Now().Sub(p.began) >= streamPageTime
}

// recording reads an object, and has the answers at hand when it is asked again.
type recording struct {
	object io.ReaderAt
	pieces []piece
	ended  bool
}

type piece struct {
	offset int64
	bytes  []byte
	err    error
}

func (r *recording) ReadAt(b []byte, offset int64) (int, error) {
	for _, p := range r.pieces {
		if at := offset - p.offset; at >= 0 && at+int64(len(b)) <= int64(len(p.bytes)) {
			if p.err == nil {
				return copy(b, p.bytes[at:]), nil
			} else if !errors.Is(p.err, io.ErrUnexpectedEOF) { // or else these bytes may lie before the object's end
				return 0, p.err
			}
		}
	}
	n, err := r.object.ReadAt(b, offset)
	if !r.ended && n == len(b) {
		r.pieces = append(r.pieces, piece{offset, slices.Clone(b), nil})
	}
	return n, err
}

// byteRange is a stretch of an object.
type byteRange struct{ offset, end int64 }

// withBlock adds the block of a cursor's span to some ranges.
func withBlock(ranges []byteRange, c *run.FileCursor) []byteRange {
	offset, size := c.Block()
	if n := len(ranges) - 1; n >= 0 && ranges[n].end >= offset {
		ranges[n].end = offset + size
		return ranges
	}
	return append(ranges, byteRange{offset, offset + size})
}

func (r *recording) fetch(ranges []byteRange) {
	pieces := make([]piece, len(ranges))
	var fetching errgroup.Group
	fetching.SetLimit(rangesAtOnce)
	for i, in := range ranges {
		fetching.Go(func() error {
			p := piece{offset: in.offset, bytes: make([]byte, in.end-in.offset)}
			if n, err := r.object.ReadAt(p.bytes, in.offset); n < len(p.bytes) {
				p.err = err
			}
			pieces[i] = p
			return nil
		})
	}
	_ = fetching.Wait() // a failure is met when its bytes are read
	r.pieces = append(r.pieces, pieces...)
}

// ahead is one archived run that is being fetched.
type ahead struct {
	run  catalog.Run
	done chan struct{}
	// before is the previous run of the batch. left has the bytes that the page still has room for after this one, once sized is closed.
	before *ahead
	sized  chan struct{}
	left   int

	recording
	// Unless err is set, index is the run's, or some pages of it, or nil if the run is known to lack what is sought. Only a whole one has a handle.
	index  *run.Reader
	handle *catalog.Handle
	err    error
}

// batch is some runs that are fetched side by side.
type batch struct {
	*set
	ctx   context.Context
	close context.CancelFunc
	began clock.Instant
	last  *ahead
}

// newBatch begins one for a page with room for so many bytes. The caller closes it.
func (s *set) newBatch(ctx context.Context, room int) *batch {
	b := &batch{set: s, began: s.cfg.Clock.Now(), last: &ahead{sized: make(chan struct{}), left: room}}
	b.ctx, b.close = context.WithCancel(turns.Without(ctx))
	close(b.last.sized)
	return b
}

// start has open find a run's index. choose then returns the blocks to fetch and what they count for, given the room that the earlier runs have left.
func (b *batch) start(r catalog.Run, open func(*ahead) error, choose func(_ *ahead, room int) ([]byteRange, int)) *ahead {
	a := &ahead{run: r, done: make(chan struct{}), before: b.last, sized: make(chan struct{}), recording: recording{object: b.archiver.Object(b.ctx, r.Info, false)}}
	b.last = a
	b.node.fetching.Add(1)
	go func() {
		a.err = open(a)
		<-a.before.sized
		var ranges []byteRange
		var bytes int
		if a.err == nil && a.index != nil {
			ranges, bytes = choose(a, a.before.left)
		}
		a.left, a.before = a.before.left-bytes, nil
		close(a.sized)
		a.fetch(ranges)
		b.node.fetching.Add(-1)
		if a.handle != nil {
			context.AfterFunc(b.ctx, a.handle.Release)
		}
		close(a.done)
	}()
	return a
}

// openNearby gives a run its whole index, if that takes no request to the archive.
func (b *batch) openNearby(a *ahead) (opened bool, err error) {
	if err = b.useHandle(a, nil); errors.Is(err, catalog.ErrNoIndex) {
		return false, nil
	}
	return true, err
}

// openWhole does so in any case.
func (b *batch) openWhole(a *ahead) error { return b.useHandle(a, a.object) }

func (b *batch) useHandle(a *ahead, object io.ReaderAt) (err error) {
	if a.handle, err = b.catalog.HoldWith(a.run, object); err == nil {
		a.index = b.indexOf(b.ctx, a.handle, &a.recording)
	}
	return err
}

// await reports whether a run has come. With mayLeave it does not wait long for one that lags behind the others.
func (b *batch) await(ctx context.Context, a *ahead, mayLeave bool) (came bool, _ error) {
	select {
	case <-a.done:
		came = true
	default:
		waiting := ctx
		if mayLeave {
			var cancel context.CancelFunc
			waiting, cancel = clock.WithTimeout(ctx, b.cfg.Clock, max(b.cfg.Clock.Now().Sub(b.began), stragglerTime))
			defer cancel()
		}
		err := turns.Aside(ctx, func() error {
			select {
			case <-a.done:
				came = true
			case <-waiting.Done():
			}
			return ctx.Err()
		})
		if err != nil || !came {
			return false, refusedAside(err)
		}
	}
	a.object, a.ended = b.archiver.Object(ctx, a.run.Info, false), true
	return true, a.err
}

// refusedAside keeps a lack of room for waiting from passing for a fault of the run.
func refusedAside(err error) error {
	if errors.Is(err, turns.ErrTooManyAside) {
		return unavailable(errors.New("object storage is slow: " + err.Error()))
	}
	return err
}

func (a *ahead) seek(shard wire.ShardID, seq wire.Seq) *run.FileCursor {
	return a.index.Seek(&a.recording, shard, seq)
}
