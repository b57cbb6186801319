package query

import (
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
)

func TestPagesGrowToAThirdOfTheLease(t *testing.T) {
	share := state.Share{Token: 7, Lease: 9 * time.Second}
	for each, want := range map[time.Duration][]int{
		0:                    {1, 4, 16, 64, 256, 1024, 4096, 16384, 65535, 65535},
		5 * time.Millisecond: {1, 4, 16, 64, 256, 600, 600},
		time.Second:          {1, 3, 3},
		8 * time.Second:      {1, 1},
	} {
		var p pace
		var got []int
		for now := int64(1<<32 - 2000); len(got) < len(want); { // the low bits of the time wrap
			limit := p.next(share, now)
			got, p = append(got, limit), pace{7, uint32(now), uint16(limit), uint16(limit)}
			now += (time.Duration(limit) * each).Milliseconds()
		}
		if !slices.Equal(got, want) {
			t.Errorf("at %v an event, the pages have %v events, not %v", each, got, want)
		}
	}
	for p, want := range map[pace]int{
		{Token: 6, Milli: 5990, Events: 900, Limit: 900}: 1,   // of another holder
		{Token: 7, Milli: 0, Events: 900, Limit: 900}:    450, // the handler has slowed down
		{Token: 7, Milli: 0, Events: 0, Limit: 900}:      900, // an empty page says nothing
		{Token: 7, Milli: 4000, Events: 1, Limit: 1}:     2,   // there was time to spare, though not twice as much
		{Token: 7, Milli: 6050, Events: 90, Limit: 900}:  900, // from a server that was a tick ahead
	} {
		if got := p.next(share, 6000); got != want {
			t.Errorf("after %+v a page has %d events, not %d", p, got, want)
		}
	}
}

func TestAPageDoesNotGrowAcrossAStallOfServiceTime(t *testing.T) {
	p := pace{Token: 7, Milli: 5000, Events: 160, Limit: 160}
	for stall, want := range map[time.Duration]int{4 * time.Second: 640, 5050 * time.Millisecond: 160} {
		if got := p.next(state.Share{Token: 7, Lease: 9 * time.Second, Stall: stall}, 5100); got != want {
			t.Errorf("with a stall at %v the next page has %d events, not %d", stall, got, want)
		}
	}
}

func TestAFewFailuresLeaveThePositionBeforeTheEventAtFault(t *testing.T) {
	for _, bound := range []int{0, 100, 5000} {
		for _, poison := range []int{2, 77, 20_000, 200_003} {
			var saved position
			next, share := 1, state.Share{Lease: 9 * time.Second}
			for range 4 {
				for share.Token++; ; {
					p := saved
					events := p.plan(share, 0, bound)
					if bound > 0 && events > bound {
						t.Fatalf("a page has %d events, with a bound of %d", events, bound)
					} else if next+events > poison {
						break
					}
					p.Pace.Events = uint16(events)
					saved, next = p, next+events
				}
				share.Failed = true
			}
			if next != poison {
				t.Errorf("with a bound of %d, the share rests at event %d and fails on %d", bound, next, poison)
			}
		}
	}
}
