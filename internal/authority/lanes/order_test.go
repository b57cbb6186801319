package lanes

import (
	"bytes"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestOnlyAFewAppendsGoBeforeTheRenewalsOfTheirRound(t *testing.T) {
	for size, wantFirst := range map[int]bool{mostAhead: true, mostAhead + 1: false} {
		var l Lanes
		l.Lead(1)
		renewals, appends := wire.BeginEntry(nil, wire.KindRenewals, 1), make([]byte, size)
		l.Add(wire.KindRenewals, renewals)
		l.Add(wire.KindAppends, appends)
		round := l.Next(0, false)
		placeOf := func(entry []byte) int {
			return slices.IndexFunc(round, func(e []byte) bool { return bytes.Equal(e, entry) })
		}
		if a, r := placeOf(appends), placeOf(renewals); a < 0 || r < 0 || a < r != wantFirst {
			t.Errorf("%d bytes of appends have place %d, and the renewals %d", size, a, r)
		}
	}
}
