package bundler

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestADoorWhoseBundlesAlwaysComeTooLateCountsAsBlocked(t *testing.T) {
	s, _ := start(t)
	q := s.newQueue(1)
	q.setView(&pb.Layout_Set{Window: 100, Slack: 24}, false)
	var stored uint64
	// Each try is stored by a majority, takes a second, and is followed by a pause.
	try := func(window uint64, status wire.Status) (beats int) {
		stored++
		for range beatsPerSecond {
			q.blockage.onBeat(stored, false, true, true)
		}
		q.noteAnswer(&bundle{heads: wire.Heads{Name: wire.BundleName{Window: window, Count: 1}}}, []byte{byte(status)})
		return q.blockage.onBeat(stored, false, false, true)
	}
	if try(90, wire.Busy)+try(90, wire.Busy) != 0 {
		t.Error("a door whose bundles come in time is blocked")
	}
	var beats int
	for range 4 {
		beats = try(70, wire.Busy)
	}
	if beats < wire.BlockedBeats {
		t.Errorf("after four late bundles, the door has been blocked for %d beats", beats)
	}
	if try(90, wire.Stored) != 0 {
		t.Error("the door is still blocked after a bundle has counted")
	}
	try(70, wire.Busy)
	try(70, wire.Busy)
	for range 2 * beatsPerSecond {
		beats = q.blockage.onBeat(stored, false, false, true)
	}
	if beats != 0 {
		t.Error("the door is still blocked after its clients have left")
	}
}

func TestABacklogThatMovesIsNoBlockage(t *testing.T) {
	var b blockage
	for beat := range 100 {
		if got := b.onBeat(uint64(beat/10), true, true, true); got >= wire.BlockedBeats {
			t.Fatalf("it is blocked at beat %d", beat)
		}
	}
}

func TestABundleThatIsStillArrivingIsNoBlockage(t *testing.T) {
	var b blockage
	for beat := range 200 {
		arriving := b.isArriving(uint64(1 + min(beat, 100)/10)) // the node says so once a second, and then no more
		if blocked := b.onBeat(0, !arriving, true, true) >= wire.BlockedBeats; blocked && beat < 120 || !blocked && beat > 160 {
			t.Fatalf("at beat %d, blocked is %v", beat, blocked)
		}
	}
}
