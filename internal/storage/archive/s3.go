package archive

import (
	"context"
	"crypto/md5" //nolint:gosec // S3 asks for this checksum
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// s3 is a Bucket behind the S3 API.
type s3 struct {
	client         minio.Core
	signer         *storeTime
	bucket, prefix string
	// versioned says that the bucket was found to have had versioning, which cannot be undone.
	versioned atomic.Bool
}

func openS3(address s3Address, cluster string) (Bucket, error) {
	endpoint := address.endpoint
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	signer := &storeTime{RoundTripper: transport, keys: credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  signer.keys,
		Secure: endpoint.Scheme == "https", Region: address.region, Transport: checkedReplies{versionSigns{signer}},
		MaxRetries: 1, // our callers try again, by our own clock
	})
	if err != nil {
		return nil, fmt.Errorf("the archive's endpoint: %w", err)
	}
	return &s3{client: minio.Core{Client: client}, signer: signer, bucket: address.bucket, prefix: strings.TrimPrefix(path.Join(address.prefix, cluster)+"/", "/")}, nil
}

func (s *s3) Put(ctx context.Context, name string, data *io.SectionReader) error {
	sum, err := contentMD5(data)
	if err != nil {
		return err
	}
	return storing(ctx, func(options minio.PutObjectOptions) error {
		// With a streaming signature, the client sends an empty object with no length, which some stores refuse.
		options.DisableContentSha256 = s.signer.signsAgain() || data.Size() == 0
		_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, io.NewSectionReader(data, 0, data.Size()), data.Size(), sum, "", options)
		return err
	})
}

// contentMD5 lets the store check an upload. A bucket with Object Lock takes none without it.
func contentMD5(data *io.SectionReader) (string, error) {
	sum := md5.New() //nolint:gosec // it guards against damage only
	_, err := io.Copy(sum, io.NewSectionReader(data, 0, data.Size()))
	return base64.StdEncoding.EncodeToString(sum.Sum(nil)), err
}

// storing makes the request that gives an object its name. For PutNew it is conditional, where the store can do that.
func storing(ctx context.Context, request func(minio.PutObjectOptions) error) error {
	if keepsExisting(ctx) {
		var ifAbsent minio.PutObjectOptions
		ifAbsent.SetMatchETagExcept("*")
		switch err := request(ifAbsent); minio.ToErrorResponse(err).StatusCode {
		case http.StatusPreconditionFailed:
			return fs.ErrExist
		case http.StatusNotImplemented:
		default:
			return err
		}
	}
	return request(minio.PutObjectOptions{})
}

func (s *s3) beginParts(ctx context.Context, name string) (string, error) {
	return s.client.NewMultipartUpload(ctx, s.bucket, s.prefix+name, minio.PutObjectOptions{})
}

// Stores differ in how they say that they cannot copy, and in how they say that the object is missing. So any refusal gives false.
func (s *s3) copyIntoUpload(ctx context.Context, name, upload, object string) (bool, error) {
	part, err := s.client.CopyObjectPart(ctx, s.bucket, s.prefix+object, s.bucket, s.prefix+name, upload, 1, 0, -1, nil)
	_, unanswered := errors.AsType[*url.Error](err)
	if status := minio.ToErrorResponse(err).StatusCode; unanswered && !errors.Is(err, errWrongReply) || status == http.StatusTooManyRequests ||
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented {
		return false, err
	}
	return err == nil && part.ETag != "", ctx.Err()
}

func (s *s3) firstUploads(ctx context.Context, prefix string) (uploads []string, _ error) {
	page, err := s.client.ListMultipartUploads(ctx, s.bucket, s.prefix+prefix, "", "", "", 1000)
	for _, upload := range page.Uploads {
		uploads = append(uploads, upload.UploadID)
	}
	return uploads, err
}

func (s *s3) putPart(ctx context.Context, name, upload string, number int, data *io.SectionReader) (string, error) {
	sum, err := contentMD5(data)
	if err != nil {
		return "", err
	}
	part, err := s.client.PutObjectPart(ctx, s.bucket, s.prefix+name, upload, number, data, data.Size(), minio.PutObjectPartOptions{Md5Base64: sum, DisableContentSha256: s.signer.signsAgain()})
	return part.ETag, err
}

func (s *s3) joinParts(ctx context.Context, name, upload string, tags []string) error {
	var parts []minio.CompletePart
	for i, tag := range tags {
		parts = append(parts, minio.CompletePart{PartNumber: i + 1, ETag: tag})
	}
	err := storing(ctx, func(options minio.PutObjectOptions) error {
		_, err := s.client.CompleteMultipartUpload(ctx, s.bucket, s.prefix+name, upload, parts, options)
		return err
	})
	if minio.ToErrorResponse(err).Code == minio.NoSuchUpload {
		return fmt.Errorf("%w: %w", fs.ErrNotExist, err)
	}
	return err
}

func (s *s3) abortParts(ctx context.Context, name, upload string) error {
	return s.client.AbortMultipartUpload(ctx, s.bucket, s.prefix+name, upload)
}

func (s *s3) abortUploads(ctx context.Context, prefix string, match func(name string) bool) error {
	for page := (minio.ListMultipartUploadsResult{IsTruncated: true}); page.IsTruncated; {
		var err error
		page, err = s.client.ListMultipartUploads(ctx, s.bucket, s.prefix+prefix, page.NextKeyMarker, page.NextUploadIDMarker, "", 1000)
		for _, upload := range page.Uploads {
			if name := strings.TrimPrefix(upload.Key, s.prefix); err == nil && match(name) {
				err = s.abortParts(ctx, name, upload.UploadID)
			}
		}
		if err != nil && (len(page.Uploads) > 0 || minio.ToErrorResponse(err).Code != minio.NoSuchUpload) { // some stores say that of an empty list
			return err
		}
	}
	return nil
}

func (s *s3) Get(ctx context.Context, name string, b []byte, offset int64) error {
	var opts minio.GetObjectOptions
	if err := opts.SetRange(offset, offset+int64(len(b))-1); err != nil {
		return err
	}
	body, _, header, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, opts)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return fs.ErrNotExist
	} else if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return ErrShort
	} else if err != nil {
		return err
	}
	defer body.Close()
	if err := checkRange(header, offset, len(b)); err != nil {
		return err
	}
	if _, err := io.ReadFull(received{ctx, body}, b); err != nil {
		return fmt.Errorf("the reply was cut short: %v", err) //nolint:errorlint // an EOF would pass for the object's end
	}
	return nil
}

func (s *s3) List(ctx context.Context) (names []string, _ error) {
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		if !strings.HasSuffix(object.Key, "/") { // a subfolder is listed too
			names = append(names, strings.TrimPrefix(object.Key, s.prefix))
		}
	}
	return names, ctx.Err()
}

func (s *s3) Delete(ctx context.Context, name string) error {
	return s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
}
