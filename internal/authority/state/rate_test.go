package state

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// A true clock renews every two seconds, around a stall of three that begins at each possible moment.
func TestAStallMakesNoTrueClockLookOdd(t *testing.T) {
	const step, renewEvery, stall = 50 * time.Millisecond, 2 * time.Second, 3 * time.Second
	// A paused leader takes the waiting renewals after the tick that reports the stall. One whose disk
	// is stuck logs them as they come, before that tick.
	for _, paused := range []bool{true, false} {
		for begins := step; begins < 25*time.Second; begins += step {
			var c serviceClock
			var r rateMeter
			var waiting []uint64
			for now := step; now < 45*time.Second; now += step {
				stalled := now > begins && now < begins+stall
				if now == begins+stall {
					c.tick(wire.TickCap, false)
				} else if !stalled {
					c.tick(step, false)
				}
				renews := now%renewEvery == 0
				if renews {
					waiting = append(waiting, uint64(now.Milliseconds()))
				}
				for ; len(waiting) > 0 && (!stalled || !paused); waiting = waiting[1:] {
					r.observe(reading{waiting[0], renewEvery}, 3*renewEvery, &c, defaultDriftPPM)
				}
				if renews && !stalled && r.odd(defaultDriftPPM) {
					t.Fatalf("with a stall at %v (paused: %v), the rate at %v is %d ppm", begins, paused, now, r.ppm)
				}
			}
			// A meter that has stopped measuring says a million too.
			if age := c.now - r.at; r.ppm != million || age > ratePeriod+renewEvery {
				t.Fatalf("with a stall at %v (paused: %v), the last rate is %d ppm, and %v old", begins, paused, r.ppm, age)
			}
		}
	}
}

// renewLate runs one worker whose clock has a rate, and whose renewals each take a delay to arrive. It
// sends every third of a lease by that clock, and if it is patient not before the last is answered.
// After each tick it calls look, until that is false or the time is up.
func renewLate(t *testing.T, rate float64, patient bool, d time.Duration, delay func(now time.Duration) time.Duration, look func(time.Duration, []ClockRate) bool) {
	r := newRig(t)
	id := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: uint32(fleetLease.Milliseconds())}).GetUpdate().Session
	var flying []*pb.RenewRequest
	var arrivals []time.Duration
	var number, heard uint64
	var sentAt time.Duration
	for now := tickEvery; now < d; now += tickEvery {
		r.apply(wire.TickEntry(tickEvery))
		if float64(now-sentAt)*rate >= float64(fleetLease/3) && (!patient || len(flying) == 0) {
			number, sentAt = number+1, now
			flying = append(flying, &pb.RenewRequest{Session: id, Number: number, Heard: heard, ClockMs: uint64(float64(now.Milliseconds()) * rate)})
			arrivals = append(arrivals, now+delay(now))
		}
		for ; len(flying) > 0 && arrivals[0] <= now; flying, arrivals = flying[1:], arrivals[1:] {
			r.must(flying[0])
			heard = flying[0].Number
		}
		if !look(now, r.clockRates()) {
			return
		}
	}
}

// The delays are as long as the session survives, and no tick is late.
func TestDelayMakesNoTrueClockLookOdd(t *testing.T) {
	const most = 7 * time.Second
	random := rand.New(rand.NewPCG(1, 2))
	for name, delay := range map[string]func(now time.Duration) time.Duration{
		"bursts":            func(now time.Duration) time.Duration { return now / (17 * time.Second) % 2 * 1500 * time.Millisecond },
		"long overloads":    func(now time.Duration) time.Duration { return now / (2 * time.Minute) % 2 * most },
		"from the start":    func(now time.Duration) time.Duration { return (1 - now/time.Minute%2) * most },
		"a growing backlog": func(now time.Duration) time.Duration { return now / 10 % most },
		"a creeping one":    func(now time.Duration) time.Duration { return now / 20 % most },
		"a shrinking one":   func(now time.Duration) time.Duration { return most - now/10%most },
		"at random":         func(time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) },
	} {
		for _, patient := range []bool{false, true} {
			renewLate(t, 1, patient, 10*time.Minute, delay, func(now time.Duration, rates []ClockRate) bool {
				odd := len(rates) > 0 && rates[0].Odd
				if odd {
					t.Errorf("%s (patient: %v): at %v a true clock runs at %v", name, patient, now, rates[0].Rate)
				}
				return !odd
			})
		}
	}
}

func TestOddClocksAreFoundInSpiteOfDelay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	delay := func(time.Duration) time.Duration { return time.Duration(random.Int64N(int64(200 * time.Millisecond))) }
	for _, rate := range []float64{0.4, 0.8, 0.91, 1.09, 1.2, 3} {
		found := false
		renewLate(t, rate, false, 75*time.Second, delay, func(_ time.Duration, rates []ClockRate) bool {
			found = len(rates) > 0 && rates[0].Odd && math.Abs(rates[0].Rate/rate-1) < 0.03
			return !found
		})
		if !found {
			t.Errorf("a clock of rate %v was not found", rate)
		}
	}
}

// The Java and TypeScript clients add the longest lease to their clock when the wall clock jumps.
func TestALeapOfAClockIsNoRate(t *testing.T) {
	for _, lease := range []time.Duration{10 * time.Second, 6 * time.Minute, wire.MaxLease} {
		r := newRigWithEpoch(t)
		r.must(&pb.ClusterVersion{Version: version.V6})
		id := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: uint32(lease.Milliseconds())}).GetUpdate().Session
		var clock time.Duration
		for number := uint64(1); number <= 12; number++ {
			for end := clock + lease/3; clock < end; clock += tickEvery {
				r.apply(wire.TickEntry(tickEvery))
			}
			if number == 7 {
				clock += wire.MaxLease
			}
			r.must(&pb.RenewRequest{Session: id, Number: number, Heard: number - 1, ClockMs: uint64(clock.Milliseconds())})
			if rates := r.clockRates(); len(rates) > 0 && rates[0].Odd {
				t.Fatalf("with a lease of %v, the rate after renewal %d is %v", lease, number, rates[0].Rate)
			}
		}
	}
}

func (r *rig) clockRates() (rates []ClockRate) {
	for from, more := 0, true; more; from += 7 {
		rates, more = r.m.ClockRates(rates, from, 7)
	}
	return rates
}
