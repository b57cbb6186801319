package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
)

// This file is for writers that have only the store's conditions to keep them apart. It needs a bucket behind the S3 API.

// ErrCondition says that an object is not as a writer expected it. An earlier try of the same write may be the cause.
var ErrCondition = fmt.Errorf("another write came first: %w", fs.ErrExist)

// MaxHead is how many of an object's bytes Stat returns.
const MaxHead = 16 << 10

// Info describes an object as one request has found it.
type Info struct {
	Size int64
	Tag  string
	Head []byte
}

// Stat gives fs.ErrNotExist only if the store itself says so. The reply to a HEAD could not tell it from a proxy with no route.
func (a *Archive) Stat(ctx context.Context, name string) (info Info, _ error) {
	s, isS3 := a.bucket.(*s3)
	if !isS3 {
		return info, errors.ErrUnsupported
	}
	err := a.call(ctx, "looking for "+name, patientTries, callTimeout, func(ctx context.Context) error {
		got, err := request(ctx, s.s3Client, s.GetObject, &sdk.GetObjectInput{Bucket: &s.bucket, Key: s.key(name), Range: new(fmt.Sprint("bytes=0-", MaxHead-1))})
		if refusalIn(err).noObject() {
			return fs.ErrNotExist
		} else if err != nil {
			return err
		}
		defer got.Body.Close()
		info = Info{Size: aws.ToInt64(got.ContentLength), Tag: aws.ToString(got.ETag)}
		if _, total, ranged := strings.Cut(aws.ToString(got.ContentRange), "/"); ranged {
			info.Size, err = strconv.ParseInt(total, 10, 64)
		}
		if err != nil || info.Size <= 0 {
			return errWrongReply
		}
		info.Head = make([]byte, min(info.Size, MaxHead))
		_, err = io.ReadFull(got.Body, info.Head)
		return err
	})
	return info, err
}

// PutIf replaces the object that has a tag, or with no tag creates one. It never goes in parts, since some stores
// ignore the condition of those, and it never drops the condition. Amazon takes up to 5 GiB in this way.
func (a *Archive) PutIf(ctx context.Context, name, tag string, data *io.SectionReader) error {
	s, isS3 := a.bucket.(*s3)
	if !isS3 {
		return errors.ErrUnsupported
	}
	sum, err := s.contentMD5(ctx, data)
	if err != nil {
		return err
	}
	put := func(ifMatch, ifNoneMatch *string) error {
		return a.call(ctx, "writing "+name, quickTries, uploadTimeout(data.Size()), func(ctx context.Context) error {
			_, err := request(ctx, s.s3Client, s.PutObject, &sdk.PutObjectInput{Bucket: &s.bucket, Key: s.key(name),
				Body: sending(ctx, data, 0, data.Size()), ContentMD5: sum, IfMatch: ifMatch, IfNoneMatch: ifNoneMatch})
			if refusalIn(err).status == http.StatusPreconditionFailed {
				return ErrCondition
			}
			return err
		})
	}
	if tag == "" {
		return put(nil, new("*"))
	} else if err := put(&tag, nil); !errors.Is(err, ErrCondition) {
		return err
	}
	return put(new(strings.Trim(tag, `"`)), nil) // Ceph 16 takes a tag only without its quotes
}
