package archiver

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// resetting is a bucket that lists nothing, and cannot say whether an object exists.
type resetting struct{ archive.Bucket }

func (resetting) List(context.Context) ([]string, error)           { return nil, nil }
func (resetting) Get(context.Context, string, []byte, int64) error { return syscall.ECONNRESET }

// The node then treats the claim as one that does not exist, and replaces it.
func TestTheWaitForAClaimThatCannotBeReadEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, err := place{Archive: archive.New(resetting{}, clock.System{})}.listWith(t.Context(), clock.System{}, "claim")
		if waited := time.Since(began); err == nil || err.Error() != errNotListed("claim").Error() || waited < longestListingLag {
			t.Errorf("after %v it gave %v", waited, err)
		}
	})
}
