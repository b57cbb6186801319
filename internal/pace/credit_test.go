package pace

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const large = 8 << 10

// A flood is one client that always has more to send, on a way that passes a batch in each period.
type flood struct {
	client
	door    Governor
	now     clock.Instant
	period  time.Duration
	freeAt  clock.Instant
	flying  []*packet
	backAt  []clock.Instant
	clients int
	// distance is what a round trip takes besides. With atDoor, all of the time is spent behind the door.
	distance time.Duration
	atDoor   bool
}

// step lands one batch, and reports whether the way had idled before it.
func (f *flood) step() (idled bool) {
	f.Measured(f.distance)
	for f.now = max(f.now, origin); f.append(large, f.now, f.now); {
		continue
	}
	for p := f.send(1, f.now); p != nil; p = f.send(1, f.now) {
		idled = idled || f.freeAt < f.now
		f.freeAt = max(f.freeAt, f.now).Add(f.period)
		f.flying, f.backAt = append(f.flying, p), append(f.backAt, f.freeAt.Add(f.distance))
	}
	p, held := f.flying[0], time.Duration(0)
	if f.now, f.flying, f.backAt = f.backAt[0], f.flying[1:], f.backAt[1:]; f.atDoor {
		held = f.now.Sub(p.batches[0].sentAt)
	}
	f.door.answer(p, held, f.clients, f.now)
	p.land(f.now)
	return idled
}

func (f *flood) passed() time.Duration { return max(f.now.Sub(origin), 0) }

func TestTheCreditFollowsBandwidthTimesDelay(t *testing.T) {
	for distance, mostPending := range map[time.Duration]int{ms: 4 << 20, 160 * ms: 27 << 20, 320 * ms: wire.MaxCredit + large} {
		for _, atDoor := range []bool{false, true} {
			f := flood{period: ms / 6, distance: distance, atDoor: atDoor}
			for f.passed() < 8*time.Second {
				if idled := f.step(); idled && f.passed() > 4*time.Second || f.pending > mostPending {
					t.Fatalf("at %v, with a distance of %v: the way has idled, or %d bytes are pending", f.passed(), distance, f.pending)
				}
			}
		}
	}
}

func TestAFarClientGetsItsCreditInAFewRoundTrips(t *testing.T) {
	for distance, growth := range map[time.Duration]int{ms: 2, 160 * ms: 6, 500 * ms: 3} {
		f := flood{distance: distance}
		flights := map[time.Duration]int{}
		for f.passed() < 4*distance {
			f.step()
			flights[f.passed()/distance]++
		}
		if flights[3] <= (growth-1)*flights[2] || flights[3] > growth*flights[2]+1 {
			t.Errorf("with a distance of %v the flights are %v", distance, flights)
		}
	}
}

// A renewal, a release or a recalled lease's last append waits for as long as the appends before it do.
func TestASlowLinkGetsOnlyWhatItCarriesInAFewSeconds(t *testing.T) {
	for _, perSecond := range []int{4, 40, 1000} {
		f := flood{period: time.Second / time.Duration(perSecond)}
		for f.step(); f.passed() < 30*time.Second; {
			if f.step() || len(f.flying) >= 3*perSecond {
				t.Fatalf("at %v, a link for %d batches a second has idled, or holds %d", f.passed(), perSecond, len(f.flying))
			}
			if perSecond == 40 && f.passed() > 20*time.Second && f.pending >= 6*perSecond*large {
				t.Fatalf("%d batches are pending", f.pending/large)
			}
		}
	}
}

func TestAHotShardInACrowdHasItsRateWithinAFewRoundTrips(t *testing.T) {
	f := flood{period: ms / 6, distance: 3 * ms, clients: 40_000, atDoor: true}
	for f.passed() < time.Second {
		if f.step() && f.passed() > 25*ms {
			t.Fatalf("the way has idled at %v", f.passed())
		}
	}
}

func TestAHotShardKeepsItsRateBehindTheQueueOfACrowd(t *testing.T) {
	for name, c := range map[string]struct{ trip, held time.Duration }{"in the sockets": {500 * ms, 0}, "behind the door": {0, 500 * ms}} {
		const rate = 12 << 20
		door, use, now := Governor{}, Use{}, origin
		door.Answered(ms, Crowd, now)
		var terms Terms
		for range 1000 {
			now = now.Add(5 * ms)
			door.Answered(c.held+ms, Crowd, now)
			door.ahead.pause = wire.LongestPause
			terms = door.Grant(&use, rate/200, wire.TripFor(c.trip), c.held, now)
		}
		if terms.Pause != 0 || terms.Credit < int(rate*(c.trip+c.held).Seconds()) {
			t.Errorf("with a queue %s it gets %+v", name, terms)
		}
	}
}

func TestAFloodsQueueBehindTheDoorIsKeptUnderTheHorizon(t *testing.T) {
	f := flood{period: 2 * ms, distance: ms, atDoor: true}
	for f.passed() < 10*time.Second {
		if idled := f.step(); f.passed() > 3*time.Second && (idled || len(f.flying) > 350) {
			t.Fatalf("at %v the service has idled, or has %d ms of work", f.passed(), 2*len(f.flying))
		}
	}
}

func TestAClientThatIsTurnedBackTriesEverMoreSeldom(t *testing.T) {
	for status, want := range map[wire.Status][2]int{wire.Busy: {6, 14}, wire.SetStopped: {6, 12}} {
		door, use, tries := Governor{}, Use{}, 0
		for now := origin; now.Sub(origin) < 3*time.Second; tries++ {
			terms := door.Refuse(&use, status, now)
			if now = now.Add(terms.Pause + ms); terms.Credit != 0 {
				t.Fatalf("a refusal allows %d bytes", terms.Credit)
			}
		}
		if tries < want[0] || tries > want[1] {
			t.Errorf("a client that is told %v tries %d times in 3 s", status, tries)
		}
	}
}
