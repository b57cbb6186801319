package dial

import (
	"errors"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// widePadding fills at least one packet, even where frames are jumbo.
	widePadding = 9 << 10
	// A door that falls silent this soon after the last casts doubt on the network.
	doubtWithin = time.Minute
)

var errNarrow = errors.New("it answers a small message but not a large one: check the network's MTU")

// doubt suspects a network that drops only full packets. A greeting and a renewal pass there, so a client that
// stores nothing could keep its leases by going from door to door. While in doubt, a greeting includes a large probe.
type doubt struct {
	is      bool
	fleeing bool          // a door has fallen silent since the last move
	fledAt  clock.Instant // of the last move that followed that
}

func (f *Finder) noteSilence() {
	f.mu.Lock()
	defer f.mu.Unlock()
	d := &f.doubt
	d.is, d.fleeing = d.is || d.fledAt != 0 && f.config.Clock.Now().Sub(d.fledAt) < doubtWithin, true
}

func (d *doubt) moved(now clock.Instant) {
	if d.fleeing {
		*d = doubt{fledAt: now}
	}
}

func (f *Finder) inDoubt() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.doubt.is
}

func appendWideProbe(b []byte) []byte { return append(b, make([]byte, widePadding)...) }
