package door

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestHandshakesGetTheirShareOfAnyNumberOfCores(t *testing.T) {
	const each, lasts = time.Millisecond, 4 * time.Second
	for _, cores := range []int{1, 2, 3, 4, 6, 32} {
		synctest.Test(t, func(t *testing.T) {
			h, end := newHandshakes(clock.System{}, cores), time.Now().Add(lasts)
			var done atomic.Int64
			var crowd sync.WaitGroup
			for range 100 {
				crowd.Go(func() {
					for time.Now().Before(end) {
						began := h.begin(func() {})
						time.Sleep(each)
						if h.end(began); !time.Now().After(end) {
							done.Add(1)
						}
					}
				})
			}
			crowd.Wait()
			time.Sleep(time.Second)
			if want := int64(cores) * int64(lasts/each) / 4; done.Load() < want || done.Load() > want*102/100 {
				t.Errorf("%d cores make %d handshakes, want %d", cores, done.Load(), want)
			}
		})
	}
}

func TestAFewHandshakesNeverRestAndAPauseStopsNone(t *testing.T) {
	share, now := HandshakeShare{Cores: 1}, clock.Instant(time.Hour)
	for range 10 {
		if rest := share.Rest(time.Millisecond, now); rest != 0 {
			t.Fatalf("a turn rests for %v", rest)
		}
	}
	if rest := share.Rest(time.Minute, now.Add(time.Minute)); rest > handshakeShare*handshakeBurst {
		t.Errorf("a turn rests for %v after a pause of the process", rest)
	}
}

func TestAHandshakeThatWaitsSaysSoAndIsDroppedInTime(t *testing.T) {
	const answer = "\x16 and the rest"
	for wait, want := range map[time.Duration]string{wire.LongestHandshakeWait / 2: answer, 2 * wire.LongestHandshakeWait: answer[:1]} {
		synctest.Test(t, func(t *testing.T) {
			h := newHandshakes(clock.System{}, 1)
			began, start := h.begin(nil), time.Now()
			time.AfterFunc(wait, func() { h.end(began) })
			near, far := net.Pipe()
			go func() {
				if c := (&pacedConn{Conn: far, handshakes: h}); c.awaitTurn() == nil {
					must(io.WriteString(c, answer))
					_ = c.Close()
				}
			}()
			first := must(io.ReadAll(io.LimitReader(near, 1)))
			if took := time.Since(start); took > 0 {
				t.Errorf("the first byte came after %v", took)
			}
			got := string(first) + string(must(io.ReadAll(near)))
			if time.Sleep(time.Second); got != want || len(h.turns) > 0 {
				t.Errorf("after %v the client got %q, and %d turns are held", wait, got, len(h.turns))
			}
		})
	}
}
