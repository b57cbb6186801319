package turns

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestWaitsForTheDiskOverlapUpToABoundAndNoneIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, disk := New[int](clock.System{}, 1), make(chan struct{})
		var readers sync.WaitGroup
		waiting := make(chan struct{}, 2*MaxAside)
		for flow := range 2 * MaxAside {
			readers.Go(func() {
				if err := s.Do(t.Context(), flow, func(ctx context.Context) error {
					return ForDisk(ctx, func() error {
						waiting <- struct{}{}
						<-disk
						return nil
					})
				}); err != nil {
					t.Error(err)
				}
			})
		}
		if time.Sleep(time.Second); len(waiting) != maxOnDisk+1 {
			t.Errorf("%d readers wait for the disk at once", len(waiting))
		}
		close(disk)
		readers.Wait()
	})
}
