package storage

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// metered is a bucket that counts what is read of its runs, and may spoil it.
type metered struct {
	archive.Bucket
	bytes        atomic.Int64
	down, spoils atomic.Bool
	// before, if it is set, is called at each read.
	before atomic.Pointer[func(context.Context)]
	// hung, if it is set, is told of the next read, which then never ends by itself.
	hung atomic.Pointer[context.CancelFunc]
}

func (b *metered) Get(ctx context.Context, name string, data []byte, offset int64) error {
	if before := b.before.Load(); before != nil {
		(*before)(ctx)
	}
	if b.down.Load() {
		return errors.New("the store is down")
	}
	if tell := b.hung.Swap(nil); tell != nil {
		(*tell)()
		<-ctx.Done()
		return ctx.Err()
	}
	err := b.Bucket.Get(ctx, name, data, offset)
	if strings.HasSuffix(name, ".run") {
		if b.bytes.Add(int64(len(data))); b.spoils.Load() {
			clear(data)
		}
	}
	return err
}

// largeObject returns a node whose history is one object of about 16 MB, in which many streams have an event.
func largeObject(t *testing.T) (*node, *metered) {
	const streams, perBundle = 4 * shareBlock, 128
	h, bucket := newHistory(5, streams), &metered{Bucket: archive.Folder{FS: newMem(9)}}
	h.windowWeight = 1 << 30
	options := withBucket(bucket)
	options.FanIn = 2
	n := newNode(t, h, newMem(1), options)
	random := rand.NewChaCha8([32]byte{})
	for id := wire.ShardID(0); id < streams; {
		h.bundle(perBundle, func() (wire.ShardID, [][]byte) {
			data := make([]byte, 1000)
			_, _ = random.Read(data) // it never fails
			id++
			return id - 1, [][]byte{data}
		})
		if id%(streams/2) == 0 {
			h.cut()
		}
	}
	n.settle()
	must(t, n.tryArchive(new(record), true))
	if runs := n.catalog.Runs(); len(runs) != 1 || !runs[0].Archived {
		t.Fatalf("the node has the runs %v", runs)
	}
	return n, bucket
}

// forgetObjects waits for what is being fetched, and then drops all that the node has of its objects.
func (n *node) forgetObjects() {
	eventually(n.t, "no part is left", func() bool {
		n.node.parts.forget(n.archiver.ObjectName(n.catalog.Runs()[0].Info))
		n.node.parts.mu.Lock()
		defer n.node.parts.mu.Unlock()
		return len(n.node.parts.list) == 0
	})
	n.node.archive.Forget()
}

func TestAShareFetchesLittleButItsOwnStretchesOfAnObject(t *testing.T) {
	t.Parallel()
	n, bucket := largeObject(t)
	size := n.catalog.Runs()[0].Bytes
	for share := (Share{Of: 4, InBlocks: true}); share.Number < share.Of; share.Number++ {
		n.forgetObjects()
		bucket.bytes.Store(0)
		pagesOf(n, PageQuery{Share: share}, share.Has)
		if n.forgetObjects(); bucket.bytes.Load() > size*35/100 {
			t.Errorf("share %d of 4 fetched %d of %d bytes", share.Number, bucket.bytes.Load(), size)
		}
	}
}

func TestAFeedsNextPagesAreFetchedAheadUpToABound(t *testing.T) {
	t.Parallel()
	n, bucket := largeObject(t)
	n.forgetObjects()
	bucket.bytes.Store(0)
	c, read := newConsumer(n.history), int64(0)
	for range 6 {
		_, err := c.page(n)
		must(t, err)
		read += int64(c.size)
	}
	n.forgetObjects()
	if ahead := bucket.bytes.Load() - read; ahead < longestReach/2 || ahead > longestReach+largestPart {
		t.Errorf("after %d bytes, the node had fetched %d more", read, ahead)
	}
}

func TestNoFailureOrWrongByteOfAnObjectIsKeptForLaterPages(t *testing.T) {
	t.Parallel()
	n, bucket := largeObject(t)
	for _, fault := range []*atomic.Bool{&bucket.down, &bucket.spoils} {
		n.forgetObjects()
		c := newConsumer(n.history)
		fault.Store(true)
		if _, err := c.page(n); err == nil {
			t.Fatal("a page came in spite of the fault")
		}
		fault.Store(false)
		c.drain(n)
		c.checkDone(t)
	}
}

func TestAPageThatIsAskedForAgainJoinsNoHungRequest(t *testing.T) {
	t.Parallel()
	n, bucket := largeObject(t)
	page := func(ctx context.Context) error {
		c := newConsumer(n.history)
		c.t = t
		_, err := n.node.Set(n.voter.id).Page(ctx, n.latest(), PageQuery{Goal: n.applied.Load(), Match: c.match}, c)
		return err
	}
	must(t, page(t.Context()))
	n.forgetObjects()
	first, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	if bucket.hung.Store(&giveUp); page(first) == nil {
		t.Fatal("a page came without its part")
	}
	second, cancel := context.WithTimeout(t.Context(), 15*time.Second) // the hung request has 20 s
	defer cancel()
	must(t, page(second))
}

func TestAPageThatNobodyRepeatsPassesAHungRequest(t *testing.T) {
	t.Parallel()
	n, bucket := largeObject(t)
	page := func(ctx context.Context) error {
		c := newConsumer(n.history)
		c.t = t
		_, err := n.node.Set(n.voter.id).Page(ctx, n.latest(), PageQuery{Goal: n.applied.Load(), Match: c.match}, c)
		return err
	}
	must(t, page(t.Context()))
	n.forgetObjects()
	bucket.hung.Store(new(context.CancelFunc(func() {})))
	ctx, cancel := context.WithTimeout(t.Context(), 18*time.Second) // the hung request has 20 s
	defer cancel()
	must(t, errors.Join(page(ctx), ctx.Err()))
	if bucket.hung.Load() != nil {
		t.Error("no request hung")
	}
}

// The parts come just after the page has begun a read of its own, which never ends.
func TestKnownBugAPageIgnoresAPartThatComesLate(t *testing.T) {
	t.Parallel()
	n, bucket := largeObject(t)
	page := func(ctx context.Context) error {
		c := newConsumer(n.history)
		c.t = t
		_, err := n.node.Set(n.voter.id).Page(ctx, n.latest(), PageQuery{Goal: n.applied.Load(), Match: c.match}, c)
		return errors.Join(err, ctx.Err())
	}
	must(t, page(t.Context()))
	n.forgetObjects()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	firstRead, released := sync.OnceValue(time.Now), make(chan struct{})
	var own atomic.Bool
	bucket.before.Store(new(func(read context.Context) {
		wait := released
		if time.Since(firstRead()) > awaitPartFor*9/10 && !own.Swap(true) {
			close(released)
			time.AfterFunc(time.Second, cancel)
			wait = nil
		}
		select {
		case <-wait:
		case <-read.Done():
		}
	}))
	knownbug.Expect(t, errors.Is(page(ctx), context.Canceled), "a page waits for its own read, though the part has come")
}

func TestANodeKeepsABoundedAmountOfParts(t *testing.T) {
	var all objectParts
	taken := 0
	for all.add(&objectPart{byteRange: byteRange{0, 1}}) {
		if taken++; taken*leastPartBytes > keptPartBytes {
			t.Fatalf("%d parts are on their way", taken)
		}
	}
	all.list = nil
	for range 3 * keptPartBytes / largestPart {
		if !all.add(&objectPart{byteRange: byteRange{0, largestPart}, read: true, expiry: new(clock.Manual).AfterFunc(keepPartFor, func() {})}) {
			t.Fatal("parts that have been read leave no room for a new one")
		}
	}
	if len(all.list) != keptPartBytes/largestPart {
		t.Errorf("%d whole parts are kept", len(all.list))
	}
}
