package archive

import (
	"context"
	"fmt"
	"strings"

	"github.com/minio/minio-go/v7"
)

// DeleteVersions deletes for good the old versions of the objects whose names match, which a versioned bucket keeps of each
// one that was deleted or replaced. It leaves every current object.
func (a *Archive) DeleteVersions(ctx context.Context, match func(name string) bool) error {
	b, ok := a.bucket.(*s3)
	if !ok {
		return nil
	}
	return a.call(ctx, "deleting old versions", quickTries, 10*callTimeout, func(ctx context.Context) error { return b.deleteVersions(ctx, match) })
}

func (s *s3) deleteVersions(ctx context.Context, match func(name string) bool) error {
	var old []minio.ObjectInfo
	for v := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix, WithVersions: true}) {
		if v.Err != nil {
			return s.unlessUnversioned(ctx, v.Err)
		}
		// With no version's id, a request would delete the current object.
		if !v.IsLatest && !v.IsDeleteMarker && v.VersionID != "" && match(strings.TrimPrefix(v.Key, s.prefix)) {
			old = append(old, v)
		}
	}
	for _, v := range old {
		if err := s.client.RemoveObject(ctx, s.bucket, v.Key, minio.RemoveObjectOptions{VersionID: v.VersionID}); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// unlessUnversioned returns a failure to list versions, unless the bucket has none. Its keys need no right to list them then.
func (s *s3) unlessUnversioned(ctx context.Context, failure error) error {
	if code := minio.ToErrorResponse(failure).Code; code != minio.AccessDenied && code != minio.NotImplemented {
		return failure
	}
	names, err := s.List(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	info, err := s.client.StatObject(ctx, s.bucket, s.prefix+names[len(names)-1], minio.StatObjectOptions{})
	if err != nil || info.VersionID == "" || info.VersionID == "null" {
		return err
	}
	return fmt.Errorf("the bucket keeps old versions, so let the keys list and delete those: %w", failure)
}
