package main

import (
	"testing"
	"time"
)

func TestARepeatIsDroppedAcrossASnapshotAndForgottenAfterTwoDays(t *testing.T) {
	state, loaded, arrived := &tracker{}, scan{Parcel: "p", Note: "loaded"}, scan{Parcel: "p", Note: "arrived"}
	for i, step := range []struct {
		scan    scan
		day     int
		repeats bool
	}{{loaded, 1, false}, {loaded, 1, true}, {arrived, 1, false}, {arrived, 2, true}, {scan{Parcel: "q"}, 3, false}, {arrived, 4, false}} {
		if got := state.repeats(step.scan, time.Date(2027, 1, step.day, 12, 0, 0, 0, time.UTC)); got != step.repeats {
			t.Errorf("scan %d repeats: %v", i, got)
		}
		snapshot, err := state.MarshalBinary()
		if state = new(tracker); err != nil || state.UnmarshalBinary(snapshot) != nil {
			t.Fatalf("the snapshot %s does not load: %v", snapshot, err)
		}
	}
}
