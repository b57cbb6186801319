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

// lagging is a bucket that lists the object "note" only from some time on.
type lagging struct {
	archive.Bucket
	claim []string
	from  time.Time
}

func (*lagging) Get(context.Context, string, []byte, int64) error { return nil }

func (l *lagging) List(context.Context) ([]string, error) {
	if time.Now().Before(l.from) {
		return l.claim, nil
	}
	return append([]string{"note"}, l.claim...), nil
}

func TestTheWaitForALateListingGrowsWhileThePlaceIsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := &lagging{claim: []string{claimName(nil), openName(nil)}}
		at := place{Archive: archive.New(bucket, clock.System{})}
		listed := func() bool {
			bucket.from = time.Now().Add(5 * time.Minute)
			_, err := at.listWith(t.Context(), clock.System{}, "note")
			return err == nil
		}
		if tries := []bool{listed(), listed(), listed(), listed()}; !tries[2] || !tries[3] {
			t.Errorf("the tries gave %v", tries)
		}
		if bucket.claim = bucket.claim[:1]; listed() {
			t.Error("it waited as long for a place that is closed")
		}
	})
}
