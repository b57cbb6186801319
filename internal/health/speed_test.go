package health

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestADoorIsSlowOnlyBesideItsPeers(t *testing.T) {
	type delays = []time.Duration // of doors a, b and so on, in milliseconds
	for _, c := range []struct {
		name        string
		before, now delays
		beats       int
		want        string
	}{
		{"a clear case", nil, delays{1, 50, 2}, 6, "b"},
		{"a near case, at first", nil, delays{1, 15, 2}, 15, ""},
		{"a near case", nil, delays{1, 15, 2}, 16, "b"},
		{"one of two", nil, delays{25, 1}, 10, "a"},
		{"the only one", nil, delays{900}, 100, ""},
		{"all alike", nil, delays{300, 500, 400}, 100, ""},
		{"all are busy, and one more so", delays{1, 900, 1}, delays{100, 900, 120}, 10, ""},
		{"a few milliseconds", nil, delays{1, 9, 1}, 100, ""},
		{"a passing stall", delays{1, 1, 1}, delays{1, 400, 1}, 5, ""},
		{"most are slow, and the rest can take the clients of only one", nil, delays{1, 90, 100}, 100, "c"},
		{"half are slow", nil, delays{1, 90, 100, 2}, 6, "bc"},
		{"a little better", delays{1, 50, 1}, delays{1, 9, 1}, 100, "b"},
		{"recovered", delays{1, 50, 1}, delays{1, 1, 1}, 6, ""},
	} {
		var group []*Meter
		for range c.now {
			group = append(group, new(Meter))
		}
		run := func(each delays, beats int) {
			for range beats {
				for i, d := range each {
					group[i].Add(d * ms)
				}
				Compare(group)
				Compare(group) // a measurement counts once
			}
		}
		run(c.before, 100)
		run(c.now, c.beats)
		var slow string
		for i, m := range group {
			if m.Slow() {
				slow += string(rune('a' + i))
			}
		}
		if slow != c.want {
			t.Errorf("%s: the slow doors are %q, want %q", c.name, slow, c.want)
		}
	}
}

func TestDistanceIsTheDelayThatWasAlwaysThere(t *testing.T) {
	var d Distance
	var now time.Duration
	expect := func(want time.Duration, trips ...time.Duration) {
		t.Helper()
		for _, trip := range trips {
			d.Note(trip*ms, now)
		}
		if d.RoundTrip() != want*ms {
			t.Fatalf("after %v at %v, the distance is %v", trips, now, d.RoundTrip())
		}
	}
	expect(0)
	expect(80, 300, 80, 81)
	expect(80, 0, 0, -5, 3, 82, 81) // the clock stood still
	expect(80, 200, 200, 200)
	now += distanceMemory
	expect(80, 200, 200, 200)
	now += distanceMemory
	expect(200, 200)
	expect(80, 80, 80)
	if far, ill := Delay(90*ms, 80*ms), Delay(90*ms, ms); far > ms || ill < 88*ms {
		t.Errorf("the delays are %v and %v", far, ill)
	}
}

// follower judges a leader beside one other server.
type follower struct {
	leader, peer Meter
	overhead     Overhead
}

func (f *follower) findsSlow(beats int, leader, peer time.Duration, rate float64) bool {
	for range beats {
		f.leader.Add(leader)
		f.peer.Add(peer)
		Voters{Others: []*Meter{&f.leader, &f.peer}, Leader: &f.leader, LeaderID: 1, Own: new(Meter), Rate: rate}.Compare(&f.overhead)
	}
	return f.leader.Slow()
}

func TestADelayThatBeganInASurgeIsNotExcusedOnceTheLoadHasGone(t *testing.T) {
	const peers, calm, surge = 20 * ms, 100_000, 5_000_000
	var f follower
	f.findsSlow(800, peers, peers, calm)
	if f.findsSlow(24, 9*peers, peers, surge) {
		t.Error("the delay is not excused in the surge")
	}
	if loaded := f; loaded.findsSlow(100, 9*peers, peers, surge/4) {
		t.Error("the delay is not excused while there is load")
	}
	if !f.findsSlow(20, 9*peers, peers, calm) {
		t.Error("the delay is excused after the surge")
	}
}

func TestALightLoadExcusesNoDelay(t *testing.T) {
	const peers, before, after = 15 * ms, 500, 16_000
	var f follower
	f.findsSlow(800, peers, peers, before)
	if !f.findsSlow(8, 9*peers, peers, after) { // a few more appends look like a surge
		t.Error("the delay is excused")
	}
}
