//go:build integration

package storage

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/locator"
)

func TestLocatorsInS3(t *testing.T) {
	bucket := s3Bucket(t)
	options := withBucket(bucket)
	options.IndexCache, options.Locators = 1, locator.Options{LeafRuns: 2, ListEvery: 300 * time.Millisecond}
	o := &oldSet{node: newNode(t, withParcels(newHistory(5, 30), 2000), newMem(1), options), record: new(record), list: bucket.List}
	for range 3 {
		o.age(200)
		o.shut() // perhaps in the middle of an upload
		o.open()
		o.apply()
		must(t, o.tryArchive(o.record, true))
	}
	o.awaitLocators()
	o.checkAll()
	var times []time.Duration
	for p := range 50 {
		began := time.Now()
		_, err := o.feedAbout(parcel(p), true)
		must(t, err)
		times = append(times, time.Since(began))
		if p%25 == 0 {
			o.checkSubject(parcel(p), true)
		}
	}
	slices.Sort(times)
	t.Logf("among %d archived runs, a lookup's p50 is %v and its longest %v", o.countRuns(isArchived), times[25], times[49])

	before := o.locatorFiles(".head-")
	o.history.trim(0, 1<<60) // which is in every run
	o.erase()
	if left := slices.DeleteFunc(before, func(head string) bool { return len(o.locatorFiles(head[:strings.Index(head, ".")])) == 0 }); len(left) > 0 {
		t.Errorf("the erasure has left %v", left)
	}
	o.awaitLocators()
	o.checkAll()
}
