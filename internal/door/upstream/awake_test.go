package upstream

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestADoorDistrustsItsLinksAfterALongPause(t *testing.T) {
	clk := new(clock.Manual)
	u := New(t.Context(), Config{Clock: clk})
	u.OnBeat(0)
	if clk.Advance(wire.Beat); u.JustWoke() {
		t.Fatal("one beat counts as a pause")
	}
	clk.Advance(longPause)
	for beat := range int64(settleBeats + 1) {
		if !u.JustWoke() {
			t.Fatalf("the links are trusted %d beats after a pause", beat)
		}
		u.OnBeat(beat + 1)
		clk.Advance(wire.Beat)
	}
	if u.JustWoke() {
		t.Fatal("the pause is never forgotten")
	}
}
