//go:build integration

package archive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// An erasure aborts uploads only once no node sends them any more. S3 lets a part that is on its way outlive an abort.
func TestS3ForgetsAnAbortedUpload(t *testing.T) {
	ctx := t.Context()
	bucket, err := OpenBucket(os.Getenv("DRIFTPROOF_TEST_ARCHIVE"), rand.Text())
	if err != nil {
		t.Fatal(err)
	}
	a, parts := New(bucket, clock.System{}), bucket.(multipart)
	expect := func(abort bool, want ...string) {
		t.Helper()
		var names []string
		err := a.AbortUploads(ctx, func(name string) bool { names = append(names, name); return abort })
		if err != nil || !slices.Equal(names, want) {
			t.Fatalf("the uploads are %v, not %v: %v", names, want, err)
		}
	}
	expect(true)
	upload, err := parts.beginParts(ctx, "large")
	if err != nil {
		t.Fatal(err)
	}
	tag, err := parts.putPart(ctx, "large", upload, 1, io.NewSectionReader(strings.NewReader("secret"), 0, 6))
	if err != nil {
		t.Fatal(err)
	}
	expect(false, "large")
	expect(true, "large")
	expect(true)
	if parts.joinParts(ctx, "large", upload, []string{tag}) == nil {
		t.Error("the upload went on after it was aborted")
	}
	if names, err := bucket.List(ctx); err != nil || len(names) > 0 {
		t.Errorf("the objects are %v: %v", names, err)
	}
}

func versionedBucket(t *testing.T) (*Archive, *s3) {
	ctx := t.Context()
	bucket, err := OpenBucket(os.Getenv("DRIFTPROOF_TEST_ARCHIVE"), "versioned")
	if err != nil {
		t.Fatal(err)
	}
	b := bucket.(*s3)
	b.bucket = strings.ToLower(rand.Text())
	if _, err = request(ctx, b.s3Client, b.CreateBucket, &sdk.CreateBucketInput{Bucket: &b.bucket}); err == nil {
		_, err = request(ctx, b.s3Client, b.PutBucketVersioning, &sdk.PutBucketVersioningInput{Bucket: &b.bucket,
			VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}})
	}
	if err != nil {
		t.Fatal(err)
	}
	return New(bucket, clock.System{}), b
}

func TestS3ListsAnOldVersionBehindAPageOfItsNotes(t *testing.T) {
	a, _ := versionedBucket(t)
	names := []string{"a.run"}
	for i := range usualPage/2 + 10 { // each leaves a version and a marker
		names = append(names, fmt.Sprintf("a.run.%d.uploading", i))
	}
	for _, name := range names {
		if err := errors.Join(a.Put(t.Context(), name, section(nil)), a.remove(t.Context(), name)); err != nil {
			t.Fatal(err)
		}
	}
	if old, err := a.OldVersions(t.Context()); err != nil || len(old) != len(names) || !slices.Contains(old, "a.run") {
		t.Errorf("the listing has %d of %d versions: %v", len(old), len(names), err)
	}
}

func TestS3ForgetsOldVersions(t *testing.T) {
	ctx := t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	a, b := versionedBucket(t)
	for _, name := range []string{"erased", "current", "spared"} {
		must(a.Put(ctx, name, section([]byte("secret"))))
	}
	must(errors.Join(a.Delete(ctx, "erased"), a.Delete(ctx, "spared")))
	must(a.DeleteVersions(ctx, func(name string) bool { return name != "spared" }))
	var left []string
	all, err := request(ctx, b.s3Client, b.ListObjectVersions, &sdk.ListObjectVersionsInput{Bucket: &b.bucket, Prefix: &b.prefix})
	must(err)
	for _, v := range all.Versions {
		left = append(left, (*v.Key)[len(b.prefix):])
	}
	if slices.Sort(left); !slices.Equal(left, []string{"current", "spared"}) {
		t.Errorf("the bucket still has versions of %v", left)
	}
}

func TestS3TakesSignedRequestsOfEverySize(t *testing.T) {
	bucket, err := OpenBucket(os.Getenv("DRIFTPROOF_TEST_ARCHIVE"), rand.Text())
	if err != nil {
		t.Fatal(err)
	}
	a := New(bucket, clock.System{})
	for _, size := range []int{0, 10, partSize + 1} {
		name := fmt.Sprint("a run+", size)
		err := a.PutNew(t.Context(), name, section(make([]byte, size)))
		_, failed := io.Copy(io.Discard, a.Reader(t.Context(), name, int64(size), true))
		if err = errors.Join(err, failed, a.Delete(t.Context(), name)); err != nil {
			t.Error(err)
		}
	}
	if names, err := a.List(t.Context()); err != nil || len(names) > 0 {
		t.Errorf("the listing gave %v and %v", names, err)
	}
}
