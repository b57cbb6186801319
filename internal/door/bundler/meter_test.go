package bundler

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestAKeyGetsItsRateAndSavesNoneUpWhileIdle(t *testing.T) {
	const rate, size = 1_000_000, 5000
	var all meters
	var now clock.Instant
	all.setRates([]*pb.KeyRate{{Binding: 1, BytesPerSecond: rate}}, now)
	limited, other := all.of(1), all.of(2)
	now = now.Add(time.Hour)
	for range 10_000 {
		now = now.Add(time.Millisecond)
		for _, m := range []*meter{limited, other} {
			if !m.isAhead(now) {
				m.charge(size, now)
			}
		}
	}
	if got := limited.taken.Load(); got < 10*rate || got > 10*rate+rate/4+size || other.refused.Load() != 0 {
		t.Errorf("in 10 s a key wrote %d bytes, and one with no limit was refused %d times", got, other.refused.Load())
	}
}
