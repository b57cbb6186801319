package wire

import (
	"testing"
	"time"
)

func TestATripIsRoundedDownAndKeepsToItsBits(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{
		-time.Second: 0, 0: 0, 1200 * time.Microsecond: time.Millisecond, 82 * time.Millisecond: 81 * time.Millisecond, time.Hour: 930250 * time.Microsecond,
	} {
		trip := TripFor(took)
		if got := TripOf(trip.Tag() | ^uint32(TripBits)); got != trip || trip == 0 || trip == UnknownTrip || trip.Duration() != want || trip.Tag()&WindowSlotBits != 0 {
			t.Errorf("%v is coded as %d, and read as %d, or %v", took, trip, got, got.Duration())
		}
	}
}

func TestACreditKeepsItsPauseWithOrWithoutAMark(t *testing.T) {
	for _, c := range []Credit{{Set: 2, Bytes: 9}, {Bytes: 9, Mark: 5}, {Bytes: 9, Pause: time.Millisecond}, {Mark: 5, Pause: LongestPause}} {
		if got, err := ParseCredit(c.AppendTo(nil)); got != c || err != nil {
			t.Errorf("%+v was read as %+v: %v", c, got, err)
		}
	}
}
