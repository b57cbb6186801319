//go:build integration

package storage

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"strconv"
	"testing"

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
