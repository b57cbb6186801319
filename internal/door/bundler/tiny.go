package bundler

import "github.com/driftproof/driftproof/internal/net/wire"

// A long batch of tiny events is small on the wire and takes the servers milliseconds, for which all appends behind it wait.
// The budget would hold dozens of them. So a queue takes no more of them while maxTiny such events are unanswered.
const (
	longBatch = 1024
	maxTiny   = 1 << 16
)

// tinyEvents counts the events of a long batch that costs more for their number than for their bytes.
func (t *Tagged) tinyEvents() int {
	if count := t.Events(); count >= longBatch && len(t.Coded) < wire.Cost(0, count) {
		return count
	}
	return 0
}

// hasNoRoomForTiny reports whether the appends must wait for that.
func (b *budget) hasNoRoomForTiny(appends []Tagged) bool {
	for i := 0; b.tiny >= maxTiny && i < len(appends); i++ {
		if appends[i].tinyEvents() > 0 {
			return true
		}
	}
	return false
}
