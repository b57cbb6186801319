package storage

import (
	"context"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/locator"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// hookedBucket counts the reads of runs, and lets a test delay requests.
type hookedBucket struct {
	archive.Bucket
	reads     atomic.Int64
	beforeGet atomic.Pointer[func(name string)]
	beforePut atomic.Pointer[func(name string) error]
}

func (b *hookedBucket) Get(ctx context.Context, name string, p []byte, offset int64) error {
	if strings.HasSuffix(name, ".run") {
		b.reads.Add(1)
	}
	if hook := b.beforeGet.Load(); hook != nil {
		(*hook)(name)
	}
	return b.Bucket.Get(ctx, name, p, offset)
}

func (b *hookedBucket) Put(ctx context.Context, name string, data *io.SectionReader) error {
	if hook := b.beforePut.Load(); hook != nil {
		if err := (*hook)(name); err != nil {
			return err
		}
	}
	return b.Bucket.Put(ctx, name, data)
}

func refuseLocators(name string) error {
	if strings.HasPrefix(name, "index-") {
		return fs.ErrPermission
	}
	return nil
}

// oldSet is a set of one with many archived runs, of which its node keeps no index.
type oldSet struct {
	*node
	objects *disk.Mem
	bucket  *hookedBucket
	record  *record
	list    func(context.Context) ([]string, error)
}

func newOldSet(t *testing.T, leafRuns, entries int) *oldSet {
	o := &oldSet{objects: newMem(9), record: new(record)}
	o.bucket = &hookedBucket{Bucket: archive.Folder{FS: o.objects}}
	o.list = o.bucket.List
	options := withBucket(o.bucket)
	options.IndexCache, options.Locators = 1, locator.Options{LeafRuns: leafRuns, ListEvery: 30 * time.Millisecond}
	o.node = newNode(t, withParcels(newHistory(5, 30), 2000), newMem(1), options)
	o.age(entries)
	return o
}

// age archives more history, and waits until its indexes have been evicted.
func (o *oldSet) age(entries int) {
	o.history.grow(entries)
	o.settle()
	must(o.t, o.tryArchive(o.record, true))
	o.until("the indexes are evicted", func() bool { return o.countRuns(o.isCached) == 0 })
}

func (n *node) isCached(r catalog.Run) bool {
	return r.Archived && r.Events > 0 && n.catalog.HasIndex(r)
}

func (o *oldSet) locatorFiles(part string) []string {
	names, err := o.list(o.t.Context())
	must(o.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "index-") || !strings.Contains(name, part) })
}

// awaitLocators waits until fewer than a leaf's runs lack a locator, and the replaced ones have gone.
func (o *oldSet) awaitLocators() {
	o.t.Helper()
	o.until("the archive has its locators", func() bool {
		found, _, err := o.locators.Subject(o.t.Context(), o.runs(), "nobody", false, catalog.Origin, math.MaxUint64, math.MaxInt32)
		found = slices.DeleteFunc(found, func(c locator.Candidate) bool { r := o.runs()[c.At]; return !r.Archived || r.Events == 0 })
		heads := len(o.locatorFiles(".head-"))
		return err == nil && len(found) < o.options.Locators.LeafRuns && heads <= 6 && len(o.locatorFiles("")) == 2*heads
	})
}

func (o *oldSet) checkAll() {
	o.t.Helper()
	o.check()
	o.checkSubjects()
}

func TestALookupReadsOnlyTheRunsThatHaveItsSubject(t *testing.T) {
	t.Parallel()
	o := newOldSet(t, 2, 1500)
	for range 6 {
		o.age(300)
	}
	o.awaitLocators()
	o.checkAll()
	o.shut()
	o.open()
	o.apply()
	o.until("the node has opened its objects", func() bool { return o.report().GetComplete() >= o.sealed })
	for p := range 20 {
		before := o.bucket.reads.Load()
		got, err := o.feedAbout(parcel(p), true)
		must(t, err)
		// Each event takes a page's reference, the page and a block. One run may have no locator.
		if reads := o.bucket.reads.Load() - before; reads > int64(3*len(got.events)+10) {
			t.Errorf("%d events among %d archived runs took %d requests", len(got.events), o.countRuns(isArchived), reads)
		}
		o.checkSubject(parcel(p), true)
	}
}

func TestHistoryIsReadWholeWithNoIndexAndNoLocator(t *testing.T) {
	t.Parallel()
	o := newOldSet(t, 1000, 800)
	o.checkAll()
	if err := o.catalog.Verify(t.Context(), o.runs()[0], nil); err != nil {
		t.Errorf("an evicted index counts as damaged: %v", err)
	}
	o.history.trimSome()
	o.settle()
	o.reclaim(true)
	must(t, o.tryArchive(o.record, true))
	o.checkAll()
}

func TestARewrittenRunIsNotFoundByItsOldLocator(t *testing.T) {
	t.Parallel()
	o := newOldSet(t, 2, 1000)
	o.awaitLocators()
	o.bucket.beforePut.Store(new(refuseLocators))
	for id := range wire.ShardID(len(o.history.streams)) {
		_, next := o.history.bounds(id)
		o.history.trim(id, next*2/3)
	}
	o.settle()
	o.reclaim(true)
	must(t, o.tryArchive(o.record, true))
	check := func() {
		t.Helper()
		o.checkAll()
		var all sought
		for q := (PageQuery{Goal: o.applied.Load()}); q.From.GetAfter() < q.Goal; {
			var err error
			q.From, err = o.call().Page(t.Context(), o.latest(), q, &all)
			must(t, err)
		}
		if got, err := o.feedAbout("nobody", false); err != nil || got.gone != all.gone || all.gone == 0 {
			t.Errorf("a feed of a subject that is under way was told of %d trims of %d: %v", got.gone, all.gone, err)
		}
	}
	check()
	o.bucket.beforePut.Store(nil)
	o.awaitLocators()
	check()
}

func TestADamagedOrMissingLocatorCostsNoEventAndIsMadeAgain(t *testing.T) {
	t.Parallel()
	o := newOldSet(t, 2, 800)
	spoil := func(name string) {
		b, err := disk.ReadIfPresent(o.objects, name)
		must(t, err)
		must(t, disk.Replace(o.objects, name, func(w io.Writer) error {
			_, err := w.Write(make([]byte, len(b)))
			return err
		}))
	}
	remove := func(name string) { must(t, o.objects.Remove(name)) }
	for _, harm := range []struct {
		part string
		do   func(string)
	}{{".0", spoil}, {".0", remove}, {".head", remove}, {".head", spoil}} {
		o.awaitLocators()
		harmed := o.locatorFiles(harm.part)
		for _, name := range harmed {
			harm.do(name)
		}
		if harm.part == ".head" { // a node keeps those in memory
			o.shut()
			o.open()
			o.apply()
			must(t, o.tryArchive(o.record, true))
		}
		o.checkAll()
		o.until("the harmed locators have gone", func() bool {
			return !slices.ContainsFunc(harmed, func(name string) bool { return len(o.locatorFiles(name[:strings.Index(name, ".")])) > 0 })
		})
	}
	o.awaitLocators()
	o.checkAll()
}

func (o *oldSet) erase() {
	o.settle()
	_, cut := o.history.cutsThrough(o.applied.Load())
	_, index := o.history.cutsThrough(cut - 1)
	o.voter.erasure = &pb.ErasureState{Index: index, Cut: cut, Sealed: cut}
	o.eraseDisk()
	o.voter.erasure = &pb.ErasureState{Index: index, Cut: cut, Disks: index}
	o.until("the erasure ends in the archive", func() bool {
		o.eraseOnce(true)
		must(o.t, o.tryArchive(o.record, true))
		return o.report().GetArchiveErased() == index
	})
}

// hasSubject reports whether any locator in the archive has an entry for a subject, in one of some runs.
func (o *oldSet) hasSubject(subject string, runs catalog.Runs) bool {
	o.shut()
	o.open()
	o.apply()
	must(o.t, o.locators.Await(o.t.Context(), o.runs()))
	found, _, err := o.locators.Subject(o.t.Context(), runs, subject, false, catalog.Origin, math.MaxUint64, math.MaxInt32)
	must(o.t, err)
	return slices.ContainsFunc(found, func(c locator.Candidate) bool { return c.Located != nil })
}

func TestAnErasureTakesASubjectOutOfTheLocators(t *testing.T) {
	t.Parallel()
	for _, uploadsFail := range []bool{false, true} {
		o := newOldSet(t, 2, 0)
		usual := o.history.subject
		o.history.subject = func() string { return "personal" }
		o.history.bundle(1, func() (wire.ShardID, [][]byte) { return 29, [][]byte{[]byte("address")} })
		o.history.subject = usual
		o.age(1000)
		o.awaitLocators()
		before := o.runs()
		if !o.hasSubject("personal", before) {
			t.Fatal("no locator has the subject")
		}
		if uploadsFail {
			o.bucket.beforePut.Store(new(refuseLocators))
		}
		o.history.trim(29, 2)
		o.erase()
		if o.hasSubject("personal", before) {
			t.Error("a locator still has the subject")
		}
		o.checkAll()
	}
}

func TestTheCacheKeepsTheNewestIndexesAndTheLastOfALostObject(t *testing.T) {
	t.Parallel()
	o := newOldSet(t, 1000, 600)
	restart := func(cache int64) {
		o.shut()
		o.options.IndexCache = cache
		o.open()
		o.apply()
	}
	cached := func() catalog.Runs {
		return slices.DeleteFunc(slices.Clone(o.runs()), func(r catalog.Run) bool { return !o.isCached(r) })
	}
	archived := o.runs()[:o.countRuns(isArchived)]
	restart(3*leastFileBytes + 1)
	o.until("the newest indexes are back", func() bool { return slices.Equal(cached(), archived[len(archived)-3:]) })
	lost := archived[len(archived)-2]
	must(t, o.objects.Remove(o.archiver.ObjectName(lost.Info)))
	restart(1)
	o.until("the others are evicted", func() bool { return slices.Equal(cached(), catalog.Runs{lost}) })
}

func TestAReadFetchesItsRunsSideBySideAndEndsItsPageInTime(t *testing.T) {
	t.Parallel()
	o := newOldSet(t, 2, 1500)
	o.awaitLocators()
	o.until("the node has opened its objects", func() bool { return o.report().GetComplete() >= o.sealed })
	// No request for a run is answered until many are waiting.
	const many = 12
	var asked atomic.Int64
	enough := make(chan struct{})
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	o.bucket.beforeGet.Store(new(func(name string) {
		if !strings.HasSuffix(name, ".run") {
			return
		} else if asked.Add(1) == many {
			close(enough)
		}
		select {
		case <-enough:
			time.Sleep(streamPageTime)
		case <-ctx.Done():
		}
	}))
	_, next := o.bounds(0)
	var last Event
	err := o.set.node.Set(0).Read(WithPage(ctx, o.cfg.Clock, 64<<20), o.latest(), 0, 1, next, math.MaxUint64, func(e Event) bool {
		last = e
		return true
	})
	if r, _ := o.runs().Next(last.Index - 1); err != nil || !r.Archived {
		t.Errorf("the page ended with event %d of %d, in %+v: %v", last.Seq, next-1, r, err)
	}
}

func TestAFeedOfASlowArchiveEndsItsPagesInTime(t *testing.T) {
	t.Parallel()
	o := newOldSet(t, 1000, 1500)
	o.set.node.archive.Forget()
	slow := o.archiver.ObjectName(o.runs()[0].Info)
	o.bucket.beforeGet.Store(new(func(name string) {
		if name == slow {
			time.Sleep(feedPageTime)
		}
	}))
	c := newConsumer(o.history)
	if _, err := c.page(o.node); err != nil || c.place.GetAfter() > o.runs()[0].Through {
		t.Errorf("the first page went on to %v: %v", c.place, err)
	}
	o.bucket.beforeGet.Store(nil)
	c.drain(o.node)
	c.checkDone(t)
}

func TestAFeedOfNewStreamsReadsNoRunFromBeforeThem(t *testing.T) {
	t.Parallel()
	o := newOldSet(t, 2, 1000)
	late := wire.ShardID(len(o.history.streams))
	o.history.streams = append(o.history.streams, newHistory(1, 1).streams...)
	o.history.bundle(1, func() (wire.ShardID, [][]byte) { return late, [][]byte{[]byte("first")} })
	o.age(100)
	o.awaitLocators()
	o.until("the node has opened its objects", func() bool { return o.report().GetComplete() >= o.sealed })
	var got sought
	before, q := o.bucket.reads.Load(), PageQuery{Goal: o.applied.Load(), Ranges: []wire.ShardID{late, late + 1}}
	for q.From.GetAfter() < q.Goal {
		var err error
		q.From, err = o.call().Page(t.Context(), o.latest(), q, &got)
		must(t, err)
	}
	if reads := o.bucket.reads.Load() - before; len(got.events) != len(o.history.stream(late).events) || reads > int64(o.countRuns(isArchived)/2) {
		t.Errorf("%d events among %d archived runs took %d requests", len(got.events), o.countRuns(isArchived), reads)
	}
}

func TestAnOldArchiveKeepsItsIndexesUntilItHasItsLocators(t *testing.T) {
	t.Parallel()
	bucket := &hookedBucket{Bucket: archive.Folder{FS: newMem(9)}}
	bucket.beforePut.Store(new(refuseLocators))
	options := withBucket(bucket)
	options.Locators = locator.Options{LeafRuns: 2, ListEvery: 30 * time.Millisecond}
	o := &oldSet{node: newNode(t, withParcels(newHistory(5, 30), 50), newMem(1), options), record: new(record), list: bucket.List}
	o.history.grow(2000)
	o.settle()
	must(t, o.tryArchive(o.record, true))
	o.shut()
	o.options.IndexCache = 1
	o.open()
	o.apply()
	must(t, o.tryArchive(o.record, true))
	if time.Sleep(cacheEvery * 3 / 2); o.countRuns(o.isCached) != o.countRuns(isArchived) {
		t.Fatalf("with no locator, %d of %d indexes are left", o.countRuns(o.isCached), o.countRuns(isArchived))
	}
	bucket.beforePut.Store(nil)
	o.until("the indexes are evicted", func() bool { return o.countRuns(o.isCached) == 0 })
}
