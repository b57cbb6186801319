package archive

import (
	"context"
	"errors"
	"io/fs"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
)

// Size returns that of an object behind the S3 API. A bucket that is missing looks like an object that is.
func (a *Archive) Size(ctx context.Context, name string) (size int64, _ error) {
	s, isS3 := a.bucket.(*s3)
	if !isS3 {
		return 0, errors.ErrUnsupported
	}
	err := a.call(ctx, "looking for "+name, patientTries, callTimeout, func(ctx context.Context) error {
		head, err := request(ctx, s.s3Client, s.HeadObject, &sdk.HeadObjectInput{Bucket: &s.bucket, Key: s.key(name)})
		if size = aws.ToInt64(head.ContentLength); refusalIn(err).status == http.StatusNotFound {
			return fs.ErrNotExist
		}
		return err
	})
	return size, err
}
