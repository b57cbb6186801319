package archive

import (
	"context"
	"crypto/md5" //nolint:gosec // S3 asks for this checksum
	"encoding/base64"
	"io"

	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/middleware"

	"github.com/driftproof/driftproof/internal/sys/priority"
)

// The parts of an object go at once. If all were hashed at once too, they would take every core from the appends.
// See journal/into-the-archive.md.
const coresPerHasher, hashedAtOnce = 4, 128 << 10

// contentMD5 lets the store check an upload. A bucket with Object Lock takes none without it.
func (c *s3Client) contentMD5(ctx context.Context, data *io.SectionReader) (*string, error) {
	sum := md5.New() //nolint:gosec // it guards against damage only
	_, err := io.CopyBuffer(hasher{sum, c.hashing, priority.PacerOf(ctx)}, fromStart(data), make([]byte, min(data.Size()+1, hashedAtOnce)))
	return new(base64.StdEncoding.EncodeToString(sum.Sum(nil))), err
}

// hasher takes a turn for each piece, and holds none during a read, which may wait for another store.
type hasher struct {
	sum   io.Writer
	turns chan struct{}
	pacer *priority.Pacer
}

func (h hasher) Write(piece []byte) (int, error) {
	defer h.pacer.Worked(len(piece))
	h.turns <- struct{}{}
	defer func() { <-h.turns }()
	return h.sum.Write(piece)
}

// hashPartsOnce has the signature of a part cover its Content-MD5 and not a SHA-256 besides, as it does anyway over TLS.
func hashPartsOnce(stack *middleware.Stack) error {
	if stack.ID() != "UploadPart" {
		return nil
	}
	return signer.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware(stack)
}
