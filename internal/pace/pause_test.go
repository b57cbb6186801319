package pace

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A spell is a time in which a door answers a bundle in each millisecond. Its appends report these trips in turn.
type spell struct {
	lasts, held time.Duration
	trips       []time.Duration
}

type spells struct {
	Governor
	now     clock.Instant
	longest time.Duration // pause
}

func live(clients int, all ...spell) *spells {
	s := &spells{now: origin}
	for _, spell := range all {
		for i := range int(spell.lasts / ms) {
			s.now = s.now.Add(ms)
			s.Offered(&Use{}, wire.TripFor(spell.trips[i%len(spell.trips)]))
			s.Answered(spell.held, clients, s.now)
			s.longest = max(s.longest, s.Pause())
		}
	}
	return s
}

func trips(lasts time.Duration, trips ...time.Duration) spell { return spell{lasts, ms, trips} }
func holds(lasts, held time.Duration) spell                   { return spell{lasts, held, []time.Duration{ms}} }

func TestOnlyAQueueThatStandsBeforeOrBehindACrowdsDoorCausesPauses(t *testing.T) {
	calm := trips(time.Second, ms)
	for name, c := range map[string]struct {
		*spells
		paced bool
	}{
		"a queue on the way":      {live(Crowd, calm, trips(200*ms, 60*ms)), true},
		"a queue behind the door": {live(Crowd, calm, holds(time.Second, 400*ms)), true},
		"few clients":             {live(Crowd-1, calm, spell{time.Second, time.Second, []time.Duration{time.Second}}), false},
		"distance":                {live(Crowd, trips(time.Second, 80*ms, 83*ms, 90*ms)), false},
		"far clients that join":   {live(Crowd, calm, trips(time.Second, ms, 80*ms, 80*ms)), false},
		"single hiccups":          {live(Crowd, calm, trips(50*ms, 90*ms), trips(100*ms, ms), trips(50*ms, 90*ms), calm), false},
		"far servers":             {live(Crowd, holds(time.Second, 320*ms)), false},
		"a slow disk":             {live(Crowd, calm, holds(time.Second, 190*ms)), false},
		"the end of an election":  {live(Crowd, calm, holds(100*ms, time.Second), calm), false},
	} {
		if c.longest > 0 != c.paced {
			t.Errorf("with %s, the longest pause is %v", name, c.longest)
		}
	}
}

func TestPausesEnd(t *testing.T) {
	calm, queue := trips(time.Second, ms), trips(2*time.Second, 200*ms)
	for name, s := range map[string]*spells{
		"the queue on the way has gone": live(Crowd, calm, queue, trips(1500*ms, ms)),
		"the queue behind has gone":     live(Crowd, calm, holds(time.Second, time.Second), holds(ms, ms)),
		"the route is longer for good":  live(Crowd, calm, trips(15*time.Second, 80*ms)),
	} {
		if s.longest == 0 || s.Pause() != 0 {
			t.Errorf("%s, and the pause has gone from %v to %v", name, s.longest, s.Pause())
		}
	}
	for name, end := range map[string]func(*spells){
		"has left": func(s *spells) { s.Answered(ms, 1, s.now); s.Answered(ms, Crowd, s.now) },
		"has fallen idle": func(s *spells) {
			s.Answered(ms, Crowd, s.now.Add(time.Minute))
			s.Answered(ms, Crowd, s.now.Add(2*time.Minute))
		},
	} {
		s := live(Crowd, calm, queue)
		if end(s); s.Pause() != 0 {
			t.Errorf("the crowd %s, and the pause is %v", name, s.Pause())
		}
	}
}

func TestANewLeadersDistanceIsNoQueue(t *testing.T) {
	s := live(Crowd, trips(time.Second, ms))
	s.NewLeader()
	for range 1000 {
		s.now = s.now.Add(ms)
		if s.Answered(320*ms, Crowd, s.now); s.Pause() != 0 {
			t.Fatalf("the pause is %v", s.Pause())
		}
	}
}

func TestALongQueueIsNeverTakenForDistance(t *testing.T) {
	if s := live(Crowd, trips(time.Second, ms), trips(20*time.Second, 800*ms)); s.Pause() != wire.LongestPause {
		t.Errorf("behind a lasting queue on the way, the pause has fallen to %v", s.Pause())
	}
	s := live(Crowd, trips(time.Second, ms))
	s.NewLeader()
	for range 1000 {
		s.now = s.now.Add(ms)
		s.Answered(time.Second, Crowd, s.now)
	}
	if s.Pause() == 0 {
		t.Error("a queue that outlasts an election causes no pause")
	}
}
