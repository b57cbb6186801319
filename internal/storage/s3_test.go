//go:build integration

package storage

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// s3Bucket returns a new folder of the bucket that .ci/s3.sh sets up.
func s3Bucket(t *testing.T) archive.Bucket {
	location := os.Getenv("DRIFTPROOF_TEST_ARCHIVE")
	if location == "" {
		t.Fatal("set DRIFTPROOF_TEST_ARCHIVE to an s3:// URL, as `source .ci/s3.sh` does")
	}
	bucket, err := archive.OpenBucket(location, rand.Text())
	must(t, err)
	return bucket
}

func TestArchivingToS3(t *testing.T) { testArchiving(t, s3Bucket(t)) }

func TestS3TakesAnObjectInSeveralParts(t *testing.T) {
	bucket, data := s3Bucket(t), make([]byte, 40<<20)
	_, _ = rand.Read(data)
	must(t, archive.New(bucket, clock.System{}).Put(t.Context(), "large", io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))))
	got := make([]byte, len(data)-5)
	if must(t, bucket.Get(t.Context(), "large", got, 5)); !bytes.Equal(got, data[5:]) {
		t.Error("the object came back changed")
	}
	must(t, bucket.Delete(t.Context(), "large"))
}

func TestS3ListsMoreThanAPage(t *testing.T) {
	const objects = 1010
	bucket := s3Bucket(t)
	for i := range objects {
		must(t, bucket.Put(t.Context(), strconv.Itoa(i), io.NewSectionReader(bytes.NewReader([]byte{1}), 0, 1)))
	}
	if names, err := bucket.List(t.Context()); err != nil || len(names) != objects {
		t.Errorf("listed %d of %d objects: %v", len(names), objects, err)
	}
}

// Each round is cut off a little later than the last, with a power cut, until the work gets through.
func TestUploadsAndExpiryInALargeBucketSurviveKills(t *testing.T) {
	bucket, fs, r := s3Bucket(t), newMem(1), new(record)
	for i := range 1100 { // so that listings go by ranges
		must(t, bucket.Put(t.Context(), "0-"+strconv.Itoa(i), io.NewSectionReader(bytes.NewReader([]byte{1}), 0, 1)))
	}
	n := newNode(t, newHistory(1, 1), fs, Options{FanIn: 2, SegmentBytes: small.SegmentBytes, Bucket: bucket})
	n.addWindows(16, 2000)
	n.settle()
	must(t, n.tryAttach())
	objects := func() []string {
		names, err := bucket.List(t.Context())
		must(t, err)
		return slices.DeleteFunc(names, func(name string) bool { return isClaim(name) || !strings.HasPrefix(name, "00") })
	}
	withKills := func(levels string) {
		kills := 0
		for wait := time.Millisecond; levelsOf(n.runs()) != levels || n.countRuns(isDue) > 0 || len(r.runs) != len(levels) || len(objects()) != len(levels); {
			must(t, n.tryReclaim(true))
			ctx, kill := context.WithTimeout(t.Context(), wait)
			change, _ := n.node.Set(0).Archive(ctx, true)
			if ctx.Err() == nil {
				n.archived = slices.DeleteFunc(slices.Clone(r.runs), func(name string) bool { return slices.Contains(change.GetRemove(), name) })
				for _, added := range change.GetAdd() {
					n.archived, wait = append(n.archived, added.GetName()), time.Millisecond
				}
				r.runs = n.archived
			} else {
				n.shut()
				fs.Crash()
				n.open()
				kills, wait = kills+1, wait*3/2
			}
			kill()
			n.seal()
			must(t, n.readAll())
		}
		t.Logf("the levels %s took %d kills", levels, kills)
	}
	withKills("11111111")
	n.history.trim(0, 1+6*2*20) // all events of six objects
	n.apply()
	withKills("3211")
	n.check()
}

// Each round is cut off a little later than the last, with a power cut, until the erasure has ended.
func TestPatchesInS3SurviveKills(t *testing.T) {
	fs, kills := newMem(1), 0
	p := newPatchable(t, fs, s3Bucket(t), 2, 50<<10)
	p.reachArchive()
	for wait := time.Millisecond; !p.hasEnded(); wait = wait * 5 / 4 {
		ctx, kill := context.WithTimeout(t.Context(), wait)
		for ctx.Err() == nil && !p.hasEnded() {
			_ = p.tryErase(ctx)
			p.archived = p.record.runs
			p.poll()
			change, _ := p.call().Archive(ctx, true)
			p.record.runs = slices.DeleteFunc(slices.Clone(p.record.runs), func(name string) bool { return slices.Contains(change.GetRemove(), name) })
			for _, added := range change.GetAdd() {
				p.record.runs = append(p.record.runs, added.GetName())
			}
		}
		if kill(); !p.hasEnded() {
			p.shut()
			fs.Crash()
			p.open()
			p.seal()
			kills++
		}
	}
	t.Logf("the erasure took %d kills", kills)
	p.checkErased()
}

func TestS3TakesAPatch(t *testing.T) {
	p := newPatchable(t, newMem(1), s3Bucket(t), 1, 17<<10)
	p.reachArchive()
	if must(t, p.tryErase(t.Context())); p.countRuns(hasEventsHere) > 0 {
		t.Error("the object was written again")
	}
	p.finish()
	p.checkErased()
}
