package archive

import (
	"context"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

type hungBucket struct {
	Bucket
	asked chan struct{}
}

func (b hungBucket) Get(ctx context.Context, _ string, _ []byte, _ int64) error {
	b.asked <- struct{}{}
	<-ctx.Done()
	return ctx.Err()
}

func TestAReadFromAHungBucketHoldsUpNoOtherRead(t *testing.T) {
	clk, bucket := new(clock.Manual), hungBucket{asked: make(chan struct{})}
	readers := turns.New[string](clk, 1)
	go readers.Do(t.Context(), "old", func(ctx context.Context) error { //nolint:errcheck // it ends with the test
		_, err := New(bucket, clk).Reader(ctx, "object", 1, false).Read(make([]byte, 1))
		return err
	})
	<-bucket.asked
	if err := readers.Do(t.Context(), "new", func(context.Context) error { return nil }); err != nil {
		t.Error(err)
	}
}
