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

// heldClock moves only when the test says so, and notes the timers that are set.
type heldClock struct {
	clock.System
	now    clock.Instant
	timers []time.Duration
}

func (c *heldClock) Now() clock.Instant { return c.now }

func (c *heldClock) AfterFunc(d time.Duration, f func()) clock.Timer {
	c.timers = append(c.timers, d)
	f()
	return nil
}

func TestHandshakesRestWhileTheProcessIsShortOfCPU(t *testing.T) {
	held := &heldClock{now: 1}
	h := &handshakes{clock: held, turns: make(chan struct{}, runtime.GOMAXPROCS(0))}
	restAfter := func(beats int, lateness time.Duration) (rest time.Duration) {
		for range beats {
			held.now = held.now.Add(beat + lateness)
			h.onBeat()
		}
		began := h.begin()
		held.now, held.timers = held.now.Add(time.Millisecond), nil
		h.end(began)
		for _, d := range held.timers {
			rest += d
		}
		return rest
	}
	if rest := restAfter(20, 0) + restAfter(1, time.Minute); rest != 0 {
		t.Errorf("a turn rests for %v in a calm process, or after one pause", rest)
	}
	if rest := restAfter(3, 2*lateBy); rest != (starvedShare-1)*time.Millisecond {
		t.Errorf("a turn of 1 ms rests for %v while beats come late", rest)
	}
	if rest := restAfter(20, 0); rest != 0 {
		t.Errorf("a turn still rests for %v", rest)
	}
}

func TestAHandshakeThatHasWaitedTooLongIsDropped(t *testing.T) {
	for wait, dropped := range map[time.Duration]bool{longestWait / 2: false, 2 * longestWait: true} {
		synctest.Test(t, func(t *testing.T) {
			h := &handshakes{clock: clock.System{}, turns: make(chan struct{}, 1)}
			began := h.begin()
			time.AfterFunc(wait, func() { h.end(began) })
			if err := (&pacedConn{handshakes: h}).awaitTurn(); (err != nil) != dropped || dropped && len(h.turns) > 0 {
				t.Errorf("after %v it got %v, and %d turns are held", wait, err, len(h.turns))
			}
		})
	}
}
