package health

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// wellPlaced returns sound followers, with ids from 2 on.
func wellPlaced(places ...Place) (all []Follower) {
	for i, p := range places {
		p.OldDoors = cmp.Or(p.OldDoors, p.Doors)
		all = append(all, Follower{ID: uint64(i + 2), Place: p, Fit: true, Tried: true, Match: 1, KeepsUp: true, Finds: Rating{Slow: true, Far: true}})
	}
	return all
}

// firstMove lets a term begin, and returns how and when it ends. It waits for an hour at most.
func (j *Judge) firstMove(l Leader, others []Follower, now time.Duration) (c Cause, to uint64, at time.Duration) {
	j.Begin(now)
	for at = now; at < now+time.Hour; at += 100 * ms {
		if c, to = j.Decide(l, others, at); c != None {
			j.Moved(c, at)
			break
		}
	}
	return c, to, at
}

func TestTheLeadGoesOnlyToABetterServer(t *testing.T) {
	lacking := func(sets ...wire.SetID) Place { return Place{Space: Roomy, Lacks: sets, Stops: sets, SaysReach: true} }
	full, tight, roomy := Place{Space: Full}, Place{Space: Tight}, Place{Space: Roomy}
	second, third, slow := Place{Rank: 1}, Place{Rank: 2}, Rating{Late: true, Slow: true}
	for name, c := range map[string]struct {
		leader Leader
		others []Follower
		cause  Cause
		to     uint64
	}{
		"one reaches more":            {Leader{Place: lacking(1, 3)}, wellPlaced(lacking(2, 3), lacking(1, 3), roomy, lacking(3)), CutOff, 5},
		"none reaches more":           {Leader{Place: lacking(3)}, wellPlaced(lacking(2, 3), lacking(1, 3), roomy, lacking(3)), None, 0},
		"its space is unknown":        {Leader{Place: lacking(1)}, wellPlaced(lacking(1), Place{SaysReach: true}), CutOff, 3},
		"one serves more doors":       {Leader{Place: Place{Doors: 3}}, wellPlaced(Place{Doors: 4}, Place{Doors: 5, Rank: 1}), CutOff, 3},
		"more doors, but fewer sets":  {Leader{Place: Place{Doors: 3}}, wellPlaced(Place{Doors: 4, Lacks: []wire.SetID{1}}, Place{Doors: 3}), None, 0},
		"the best zone lacks a door":  {Leader{Place: Place{Doors: 4, Rank: 1}}, wellPlaced(Place{Doors: 3}, third), None, 0},
		"an entry fills its link":     {Leader{Place: Place{Doors: 3}, Carrying: true}, wellPlaced(Place{Doors: 4}, Place{Doors: 4}), None, 0},
		"its further door is new":     {Leader{Place: Place{Doors: 3}}, wellPlaced(Place{Doors: 4, OldDoors: 3}, Place{Doors: 3}), None, 0},
		"one has room":                {Leader{Place: full}, wellPlaced(tight, roomy), NoSpace, 3},
		"most are full":               {Leader{Place: full}, wellPlaced(full, roomy), None, 0},
		"the best zone":               {Leader{Place: third}, wellPlaced(second, Place{}), Misplaced, 3},
		"the best zone is full":       {Leader{Place: second}, wellPlaced(full, third), None, 0},
		"the best zone is cut off":    {Leader{Place: second}, wellPlaced(lacking(1), third), None, 0},
		"slow at home":                {Leader{Rating: slow}, wellPlaced(third, second), Slow, 3},
		"only busy":                   {Leader{Rating: slow, Place: Place{Overloaded: true}}, wellPlaced(Place{}, Place{}), None, 0},
		"far":                         {Leader{Rating: Rating{Far: true}}, wellPlaced(Place{}, Place{}), Misplaced, 2},
		"far, as the operator wishes": {Leader{Rating: Rating{Far: true}}, wellPlaced(second, second), None, 0},
		"every disk hangs":            {Leader{Broken: true, Synced: 1}, wellPlaced(roomy, roomy), None, 0},
	} {
		if cause, to, _ := new(Judge).firstMove(c.leader, c.others, 0); cause != c.cause || to != c.to {
			t.Errorf("%s: the lead goes to %d, because %q", name, to, cause)
		}
	}
}

// One judge stands for all the servers, since they pass the rests on.
func TestTheLeadReturnsEverMoreSeldomToAHomeThatCannotBearIt(t *testing.T) {
	var j Judge
	var stays []time.Duration
	for now := time.Duration(0); len(stays) < 8; {
		_, _, left := j.firstMove(Leader{Rating: Rating{Late: true, Slow: true}}, wellPlaced(Place{Rank: 1}, Place{Rank: 1}), now)
		if left-now > 3*time.Second {
			t.Fatalf("it was slow at home for %v", left-now)
		}
		j.tries = Rest{}
		_, _, now = j.firstMove(Leader{Place: Place{Rank: 1}}, wellPlaced(Place{}, Place{Rank: 1}), left)
		stays, j.tries = append(stays, (now-left)/time.Second), Rest{}
	}
	if !slices.Equal(stays, []time.Duration{8, 16, 32, 64, 128, 256, 512, 600}) {
		t.Errorf("it stayed away for %d seconds", stays)
	}
}

func TestAnEntryThatIsAsSlowUnderTheNextLeaderMayOutlastAnyRest(t *testing.T) {
	var j Judge
	onSlowLink, others := Leader{Stalled: true, Carrying: true}, wellPlaced(Place{}, Place{})
	first, _, at := j.firstMove(onSlowLink, others, time.Hour)
	if second, _, _ := j.firstMove(onSlowLink, others, at+time.Second); first != Stalled || second != None {
		t.Errorf("the first leader gave way for %q, and the second for %q", first, second)
	}
}

// A door whose own link loses large packets sticks at whichever server leads.
func TestADoorThatNoLeaderCanServeSeldomMovesTheLeadAndHoldsUpNoSet(t *testing.T) {
	var j Judge
	leader, others := Leader{Place: Place{Doors: 3}}, wellPlaced(Place{Doors: 4, SaysReach: true}, Place{Doors: 4, SaysReach: true})
	var now time.Duration
	for range 8 {
		_, _, now = j.firstMove(leader, others, now)
	}
	if now < 30*time.Minute {
		t.Errorf("the lead moved 8 times in %v", now)
	}
	leader.Lacks, leader.Stops = []wire.SetID{1}, []wire.SetID{1}
	if _, _, at := j.firstMove(leader, others, now); at-now > lasting {
		t.Errorf("a set waited for %v", at-now)
	}
}

func TestTheLeadGoesLastToAServerThatHasFailedAsTheLeader(t *testing.T) {
	others := wellPlaced(Place{Doors: 4}, Place{Doors: 4, Rank: 1})
	others[0].GaveWayAt = time.Second
	if _, to, _ := new(Judge).firstMove(Leader{Place: Place{Doors: 3}}, others, time.Minute); to != others[1].ID {
		t.Errorf("it went to server %d", to)
	}
}

// moveAfter returns how long a leader that is as given at each time goes on, up to a minute.
func (j *Judge) moveAfter(from time.Duration, others []Follower, leader func(since time.Duration) Leader) (since time.Duration) {
	for j.Begin(from); since < time.Minute; since += 100 * ms {
		if cause, _ := j.Decide(leader(since), others, from+since); cause != None {
			break
		}
	}
	return since
}

func TestALeaderThatLacksADoorGivesWayBetweenTwoLargeEntries(t *testing.T) {
	took := new(Judge).moveAfter(0, wellPlaced(Place{Doors: 4}, Place{Doors: 4}), func(since time.Duration) Leader {
		return Leader{Place: Place{Doors: 3}, Carrying: since/time.Second%2 == 1}
	})
	if took != 4*time.Second {
		t.Errorf("it led on for %v", took)
	}
}

func TestMovesThatWereInVainDoNotHoldUpOneForANewFault(t *testing.T) {
	const faultAt = 15 * time.Second
	for name, doors := range map[string][2]int{"the old fault is over": {6, 5}, "it lasts": {5, 3}} {
		var j Judge
		var now time.Duration
		others := wellPlaced(Place{Doors: 6}, Place{Doors: 6})
		for range 4 {
			_, _, now = j.firstMove(Leader{Place: Place{Doors: 5}}, others, now)
		}
		took := j.moveAfter(now, others, func(since time.Duration) Leader { return Leader{Place: Place{Doors: doors[oneIf(since > faultAt)]}} })
		if took != faultAt+lasting {
			t.Errorf("%s: it led on for %v", name, took-faultAt)
		}
	}
}
