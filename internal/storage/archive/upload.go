package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	partSize = 16 << 20
	// S3 takes no more parts than this, so those of a huge object are larger.
	maxParts    = 10_000
	partsAtOnce = 2
)

// multipart is a Bucket that takes a large object in parts, each of which can be sent again by itself.
type multipart interface {
	beginParts(ctx context.Context, name string) (upload string, _ error)
	// putPart stores the part with this number, which counts from 1.
	putPart(ctx context.Context, name, upload string, number int, data *io.SectionReader) (tag string, _ error)
	// joinParts gives an error that matches fs.ErrNotExist if the upload has ended already.
	joinParts(ctx context.Context, name, upload string, tags []string) error
	abortParts(ctx context.Context, name, upload string) error
}

// AbortUploads discards the parts of the unfinished uploads whose names match, which no listing of objects shows.
func (a *Archive) AbortUploads(ctx context.Context, match func(name string) bool) error {
	b, ok := a.bucket.(*s3)
	if !ok {
		return nil
	}
	return a.call(ctx, "aborting unfinished uploads", quickTries, 10*callTimeout, func(ctx context.Context) error { return b.abortUploads(ctx, match) })
}

func uploadTimeout(bytes int64) time.Duration {
	return callTimeout + time.Duration(bytes/slowestUpload)*time.Second
}

// Put uploads an object.
func (a *Archive) Put(ctx context.Context, name string, data *io.SectionReader) error {
	defer a.Forget()
	b, inParts := a.bucket.(multipart)
	if inParts && data.Size() > partSize {
		return a.putInParts(ctx, b, name, data)
	}
	return a.call(ctx, "writing "+name, quickTries, uploadTimeout(data.Size()), func(ctx context.Context) error {
		return a.bucket.Put(ctx, name, io.NewSectionReader(data, 0, data.Size()))
	})
}

func (a *Archive) putInParts(ctx context.Context, b multipart, name string, data *io.SectionReader) error {
	var upload string
	err := a.call(ctx, "beginning to write "+name, patientTries, callTimeout, func(ctx context.Context) (err error) {
		upload, err = b.beginParts(ctx, name)
		return err
	})
	if err != nil {
		return err
	}
	tags, err := a.sendParts(ctx, b, name, upload, data)
	if err == nil {
		err = a.call(ctx, "joining the parts of "+name, patientTries, uploadTimeout(data.Size()), func(ctx context.Context) error {
			err := b.joinParts(ctx, name, upload, tags)
			// An earlier try may have worked, and lost only its reply.
			if errors.Is(err, fs.ErrNotExist) && a.get(ctx, name, patientTries, make([]byte, 1), data.Size()-1) == nil {
				return nil
			}
			return err
		})
	}
	if err != nil {
		// If this fails too, the parts are left to the bucket's lifecycle rule.
		_ = a.call(ctx, "giving up "+name, quickTries, callTimeout, func(ctx context.Context) error { return b.abortParts(ctx, name, upload) })
	}
	return err
}

func (a *Archive) sendParts(ctx context.Context, b multipart, name, upload string, data *io.SectionReader) (tags []string, _ error) {
	size := max(partSize, data.Size()/maxParts+1)
	tags = make([]string, (data.Size()+size-1)/size)
	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(partsAtOnce)
	for i := range tags {
		offset := int64(i) * size
		senders.Go(func() error {
			return a.call(ctx, fmt.Sprintf("writing part %d of %s", i+1, name), patientTries, uploadTimeout(size), func(ctx context.Context) (err error) {
				tags[i], err = b.putPart(ctx, name, upload, i+1, io.NewSectionReader(data, offset, min(size, data.Size()-offset)))
				return err
			})
		})
	}
	return tags, senders.Wait()
}
