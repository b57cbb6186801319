package archive

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net/http"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// Original is an object that has most of another's bytes, at the same offsets.
type Original struct {
	Name string
	Has  func(offset, size int64) bool
}

// What a store does for such an upload, the most first.
const (
	copiesAndSums = iota
	copiesOnly
	doesNeither
)

// copiesAtOnce is more than partsAtOnce, since a copy takes nothing of the node's memory or network.
const copiesAtOnce = 64

// PutLike is PutRevocable, but a store that can do so copies the parts that an original has, and works out the object's Checksum.
// Nothing has checked those bytes, so it gives fs.ErrExist if a bucket has the object once the upload has begun. Some stores ignore the
// condition that would keep it from replacing a later one, so whoever is to rely on the object calls AbortUploadsOf before reading it back.
// Before each copy it reads no bytes of data, which may refuse.
func (a *Archive) PutLike(ctx context.Context, name string, data *io.SectionReader, like Original, beside string, listed func(written string) error) error {
	ctx = context.WithValue(ctx, keepExisting{}, true)
	store, ok := a.bucket.(*s3)
	if !ok {
		return a.PutRevocable(ctx, name, data, beside, listed)
	}
	for does := store.does.Load(); ; does++ {
		err := a.putTied(ctx, &copying{s3: store, name: name, like: like, does: does, buffers: make(chan struct{}, partsAtOnce)}, name, data, beside, listed)
		if err == nil || errors.Is(err, fs.ErrExist) {
			store.does.Store(does)
			return err
		} else if does == doesNeither || !mayAskTooMuch(err) {
			return err
		}
	}
}

// MinIO copies nothing into an upload that has a checksum, and so cannot tie it to the bucket.
func mayAskTooMuch(err error) bool {
	return refusalIn(err).status == http.StatusBadRequest || refusalIn(err).unsupported() || errors.Is(err, errWrongReply) || errors.Is(err, errUntied)
}

// copying is a store, for the upload of one name.
type copying struct {
	*s3
	name string
	like Original
	does int32
	// buffers has an element for each part that is in memory.
	buffers chan struct{}
	// sums has each part's checksum, by its number.
	sums sync.Map
}

func (c *copying) beginParts(ctx context.Context, name string) (string, error) {
	if name != c.name || c.does != copiesAndSums {
		return c.s3.beginParts(ctx, name)
	}
	begun, err := request(ctx, c.s3Client, c.CreateMultipartUpload, &sdk.CreateMultipartUploadInput{Bucket: &c.bucket, Key: c.key(name),
		ChecksumAlgorithm: types.ChecksumAlgorithmCrc32c, ChecksumType: types.ChecksumTypeFullObject})
	return aws.ToString(begun.UploadId), err
}

func (c *copying) putPart(ctx context.Context, name, upload string, number int, data *io.SectionReader) (string, error) {
	if name != c.name {
		return c.s3.putPart(ctx, name, upload, number, data)
	} else if _, offset, size := data.Outer(); c.does != doesNeither && c.like.Has(offset, size) {
		if _, err := data.ReadAt(nil, 0); err != nil {
			return "", err
		}
		return c.copyPart(ctx, upload, number, offset, size)
	}
	select {
	case c.buffers <- struct{}{}:
		defer func() { <-c.buffers }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	part := make([]byte, data.Size()) // or else the original would be asked for each few KB, and twice
	if _, err := io.ReadFull(data, part); err != nil {
		return "", err
	}
	var sum *string
	if c.does == copiesAndSums {
		sum = new(base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.Checksum(part, crc32.MakeTable(crc32.Castagnoli)))))
		c.sums.Store(number, sum)
	}
	return c.putSummedPart(ctx, name, upload, number, sending(ctx, bytes.NewReader(part), 0, data.Size()), sum)
}

func (c *copying) copyPart(ctx context.Context, upload string, number int, offset, size int64) (string, error) {
	copied, err := request(ctx, c.s3Client, c.UploadPartCopy, &sdk.UploadPartCopyInput{Bucket: &c.bucket, Key: c.key(c.name), UploadId: &upload,
		PartNumber: new(int32(number)), CopySource: c.source(c.like.Name), CopySourceRange: new(fmt.Sprintf("bytes=%d-%d", offset, offset+size-1))})
	if err != nil {
		return "", err
	} else if copied.CopyPartResult == nil || aws.ToString(copied.CopyPartResult.ETag) == "" {
		return "", errWrongReply
	} else if c.does == copiesAndSums {
		c.sums.Store(number, copied.CopyPartResult.ChecksumCRC32C)
	}
	return *copied.CopyPartResult.ETag, nil
}

// joinParts does not say which checksum the whole should have, since a store might only repeat that. See models/patch.pml.
func (c *copying) joinParts(ctx context.Context, name, upload string, tags []string) error {
	parts := completed(tags)
	for i := range parts {
		if sum, ok := c.sums.Load(i + 1); ok && name == c.name {
			parts[i].ChecksumCRC32C = sum.(*string)
		}
	}
	return c.join(ctx, name, upload, parts)
}

// Checksum returns the CRC-32C of the bytes that the store has put together for PutLike, if it says that.
func (a *Archive) Checksum(ctx context.Context, name string) (sum uint32, known bool) {
	store, ok := a.bucket.(*s3)
	if !ok {
		return 0, false
	}
	var said []byte
	err := a.call(ctx, "asking for the checksum of "+name, quickTries, callTimeout, func(ctx context.Context) error {
		head, err := request(ctx, store.s3Client, store.HeadObject, &sdk.HeadObjectInput{Bucket: &store.bucket, Key: store.key(name), ChecksumMode: types.ChecksumModeEnabled})
		said, _ = base64.StdEncoding.DecodeString(aws.ToString(head.ChecksumCRC32C)) // any other is not the right one
		return err
	})
	if err != nil || len(said) != crc32.Size {
		return 0, false
	}
	return binary.BigEndian.Uint32(said), true
}
