package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// s3 is a Bucket behind the S3 API.
type s3 struct {
	*s3Client
	bucket, prefix string
	// versioned says that the bucket was found to have had versioning, which cannot be undone.
	versioned atomic.Bool
	// hidesVersions says that it has listed its objects, and has refused to list their versions.
	hidesVersions atomic.Bool
	// covered has, as keys, the names that a deletion has covered with a marker, until a listing lacks them.
	covered sync.Map
	// large says that one request has not been enough to list it.
	large atomic.Bool
	// pageSize is nil until a listing has been cut short.
	pageSize atomic.Pointer[int32]
	// does is the most that the store has done for PutLike.
	does atomic.Int32
}

func openS3(address s3Address, cluster string) *s3 {
	return &s3{s3Client: newS3Client(address), bucket: address.bucket, prefix: strings.TrimPrefix(path.Join(address.prefix, cluster)+"/", "/")}
}

func (s *s3) key(name string) *string { return new(s.prefix + name) }

func (s *s3) Put(ctx context.Context, name string, data *io.SectionReader) error {
	sum, err := s.contentMD5(ctx, data)
	if err != nil {
		return err
	}
	return storing(ctx, func(ifNoneMatch *string) error {
		_, err := request(ctx, s.s3Client, s.PutObject, &sdk.PutObjectInput{Bucket: &s.bucket, Key: s.key(name), Body: fromStart(data), ContentMD5: sum, IfNoneMatch: ifNoneMatch})
		return err
	})
}

func fromStart(data *io.SectionReader) *io.SectionReader {
	return io.NewSectionReader(data, 0, data.Size())
}

// storing makes the request that gives an object its name. For PutNew it is conditional, where the store can do that.
func storing(ctx context.Context, request func(ifNoneMatch *string) error) error {
	if keepsExisting(ctx) {
		switch err := request(new("*")); {
		case refusalIn(err).status == http.StatusPreconditionFailed:
			return fs.ErrExist
		case !refusalIn(err).unsupported():
			return err
		}
	}
	return request(nil)
}

func (s *s3) beginParts(ctx context.Context, name string) (string, error) {
	begun, err := request(ctx, s.s3Client, s.CreateMultipartUpload, &sdk.CreateMultipartUploadInput{Bucket: &s.bucket, Key: s.key(name)})
	return aws.ToString(begun.UploadId), err
}

func (s *s3) source(object string) *string {
	return new(strings.ReplaceAll((&url.URL{Path: s.bucket + "/" + s.prefix + object}).EscapedPath(), "+", "%2B"))
}

// Stores differ in how they say that they cannot copy, and in how they say that the object is missing. So any refusal gives false.
func (s *s3) copyIntoUpload(ctx context.Context, name, upload, object string) (bool, error) {
	copied, err := request(ctx, s.s3Client, s.UploadPartCopy, &sdk.UploadPartCopyInput{Bucket: &s.bucket, Key: s.key(name), UploadId: &upload,
		PartNumber: new(int32(1)), CopySource: s.source(object)})
	if r := refusalIn(err); err != nil && !errors.Is(err, errWrongReply) && (r.status == 0 || r.passes()) {
		return false, err
	}
	return copied.CopyPartResult != nil && aws.ToString(copied.CopyPartResult.ETag) != "", ctx.Err()
}

func (s *s3) putPart(ctx context.Context, name, upload string, number int, data *io.SectionReader) (string, error) {
	return s.putSummedPart(ctx, name, upload, number, data, nil)
}

func (s *s3) putSummedPart(ctx context.Context, name, upload string, number int, data *io.SectionReader, crc32c *string) (string, error) {
	sum, err := s.contentMD5(ctx, data)
	if err != nil {
		return "", err
	}
	part, err := request(ctx, s.s3Client, s.UploadPart, &sdk.UploadPartInput{Bucket: &s.bucket, Key: s.key(name), UploadId: &upload,
		PartNumber: new(int32(number)), Body: fromStart(data), ContentMD5: sum, ChecksumCRC32C: crc32c})
	return aws.ToString(part.ETag), err
}

func (s *s3) joinParts(ctx context.Context, name, upload string, tags []string) error {
	return s.join(ctx, name, upload, completed(tags))
}

func completed(tags []string) (parts []types.CompletedPart) {
	for i, tag := range tags {
		parts = append(parts, types.CompletedPart{PartNumber: new(int32(i + 1)), ETag: &tag})
	}
	return parts
}

func (s *s3) join(ctx context.Context, name, upload string, parts []types.CompletedPart) error {
	err := storing(ctx, func(ifNoneMatch *string) error {
		_, err := request(ctx, s.s3Client, s.CompleteMultipartUpload, &sdk.CompleteMultipartUploadInput{Bucket: &s.bucket, Key: s.key(name), UploadId: &upload,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}, IfNoneMatch: ifNoneMatch})
		return err
	})
	if refusalIn(err).code == noSuchUpload {
		return fmt.Errorf("%w: %w", fs.ErrNotExist, err)
	}
	return err
}

const noSuchUpload = "NoSuchUpload"

func (s *s3) abortParts(ctx context.Context, name, upload string) error {
	_, err := request(ctx, s.s3Client, s.AbortMultipartUpload, &sdk.AbortMultipartUploadInput{Bucket: &s.bucket, Key: s.key(name), UploadId: &upload})
	return err
}

func (s *s3) firstUploads(ctx context.Context, prefix string) (uploads []string, _ error) {
	page, err := request(ctx, s.s3Client, s.ListMultipartUploads, &sdk.ListMultipartUploadsInput{Bucket: &s.bucket, Prefix: s.key(prefix)})
	for _, upload := range page.Uploads {
		uploads = append(uploads, aws.ToString(upload.UploadId))
	}
	return uploads, err
}

func (s *s3) abortUploads(ctx context.Context, prefix string, match func(name string) bool) error {
	for query := (&sdk.ListMultipartUploadsInput{Bucket: &s.bucket, Prefix: s.key(prefix)}); ; {
		page, err := request(ctx, s.s3Client, s.ListMultipartUploads, query)
		if refusalIn(err).code == noSuchUpload { // some stores say that of an empty list
			return nil
		}
		for _, upload := range page.Uploads {
			if name := strings.TrimPrefix(aws.ToString(upload.Key), s.prefix); err == nil && match(name) {
				err = s.abortParts(ctx, name, aws.ToString(upload.UploadId))
			}
		}
		if more, err := hasNextPage(page.IsTruncated, page.NextKeyMarker, err); !more {
			return err
		}
		query.KeyMarker, query.UploadIdMarker = page.NextKeyMarker, page.NextUploadIdMarker
	}
}

// hasNextPage does not let a listing that was cut short pass for a whole one.
func hasNextPage(truncated *bool, next *string, err error) (bool, error) {
	if err == nil && aws.ToBool(truncated) && aws.ToString(next) == "" {
		return false, errors.New("the store has cut a listing short, and does not say where it goes on")
	}
	return err == nil && aws.ToBool(truncated), err
}

func (s *s3) Get(ctx context.Context, name string, b []byte, offset int64) error {
	got, err := request(ctx, s.s3Client, s.GetObject, &sdk.GetObjectInput{Bucket: &s.bucket, Key: s.key(name), Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(b))-1))})
	if r := refusalIn(err); r.noObject() {
		return fs.ErrNotExist
	} else if r.status == http.StatusRequestedRangeNotSatisfiable {
		return ErrShort
	} else if err != nil {
		return err
	}
	defer got.Body.Close()
	if err := checkRange(aws.ToString(got.ContentRange), offset, len(b)); err != nil {
		return err
	}
	_, err = io.ReadFull(received{ctx, got.Body}, b)
	return notTheEnd(err)
}

func (s *s3) List(ctx context.Context) ([]string, error) {
	names, _, err := s.list(ctx, s.prefix)
	if err != nil {
		return nil, err
	}
	s.large.Store(len(names) > int(usualPage))
	return s.corrected(ctx, names, "")
}

// list returns the objects under a prefix, without the prefix, and the whole paths of the folders there.
func (s *s3) list(ctx context.Context, prefix string) (names, folders []string, _ error) {
	for query := (&sdk.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &prefix, Delimiter: new("/"), MaxKeys: s.pageSize.Load()}); ; {
		page, err := request(ctx, s.s3Client, s.ListObjectsV2, query)
		if query.MaxKeys != nil && refusalIn(err).status == http.StatusBadRequest {
			s.pageSize.Store(new(usualPage)) // for the next try
		}
		for _, object := range page.Contents {
			if key := aws.ToString(object.Key); !strings.HasSuffix(key, "/") { // a console makes such an object for a folder
				names = append(names, strings.TrimPrefix(key, prefix))
			}
		}
		for _, folder := range page.CommonPrefixes {
			folders = append(folders, strings.TrimSuffix(aws.ToString(folder.Prefix), "/"))
		}
		if more, err := hasNextPage(page.IsTruncated, page.NextContinuationToken, err); err != nil {
			return nil, nil, err
		} else if !more {
			return names, folders, nil
		}
		query.ContinuationToken = page.NextContinuationToken
	}
}

func (s *s3) Delete(ctx context.Context, name string) error {
	deleted, err := request(ctx, s.s3Client, s.DeleteObject, &sdk.DeleteObjectInput{Bucket: &s.bucket, Key: s.key(name)})
	if aws.ToBool(deleted.DeleteMarker) {
		s.covered.Store(name, nil)
	}
	if refusalIn(err).noObject() { // Amazon's store reports success instead
		return nil
	}
	return err
}
