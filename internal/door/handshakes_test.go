package door

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

type fakeVoter struct{ overloaded bool }

func (fakeVoter) InReadersTurn(_ context.Context, _ any, work func() error) error { return work() }

func (fakeVoter) KeepPassSecret([]byte) {}
func (v fakeVoter) Overloaded() bool    { return v.overloaded }

func TestHandshakesLeaveAnOverloadedVoterMostOfItsCores(t *testing.T) {
	const each, lasts = time.Millisecond, time.Second
	for overloaded, share := range map[bool]int{false: 1, true: 8} {
		synctest.Test(t, func(t *testing.T) {
			h, end := newHandshakes(Config{Voter: fakeVoter{overloaded}, Clock: clock.System{}}), time.Now().Add(lasts)
			var done atomic.Int64
			var crowd sync.WaitGroup
			for range 100 {
				crowd.Go(func() {
					for time.Now().Before(end) {
						began := h.begin()
						time.Sleep(each)
						if h.end(began); !time.Now().After(end) {
							done.Add(1)
						}
					}
				})
			}
			crowd.Wait()
			time.Sleep(longestRest)
			if want := int64(max(runtime.GOMAXPROCS(0)/2, 1) * int(lasts/each) / share); done.Load() != want {
				t.Errorf("overloaded %v: %d handshakes, want %d", overloaded, done.Load(), want)
			}
		})
	}
}

func (fakeVoter) Whole() error { return nil }
