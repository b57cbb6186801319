package lanes

import (
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func add(l *Lanes, kind wire.Kind, size int) {
	l.Add(kind, append(wire.BeginEntry(nil, kind, 0), make([]byte, size-wire.EntryHeader)...))
}

func kinds(entries [][]byte) (out []wire.Kind) {
	for _, data := range entries {
		e, _ := wire.ParseEntry(data)
		out = append(out, e.Kind)
	}
	return out
}

func TestABacklogOfAppendsStarvesNoLane(t *testing.T) {
	var l Lanes
	l.Lead(1)
	l.ShortestLease = time.Second
	l.Next(0, false)
	for range 3 {
		add(&l, wire.KindAppends, mostDepth)
		add(&l, wire.KindCommands, 100)
	}
	add(&l, wire.KindRenewals, 100)
	want := []wire.Kind{wire.KindTick, wire.KindRenewals, wire.KindAppends, wire.KindCommands, wire.KindDeal}
	if got := kinds(l.Next(clock.Instant(TickEvery), true)); !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}

	for i := 1; i < maxDeals; i++ {
		l.Next(clock.Instant(TickEvery+time.Duration(i)*dealSpacing), true)
	}
	add(&l, wire.KindRenewals, 100)
	l.Applied(1, wire.KindCommands, 100)
	l.Applied(7, wire.KindAppends, mostDepth) // another term's entry opens nothing
	want = []wire.Kind{wire.KindRenewals, wire.KindCommands}
	if got := kinds(l.Next(clock.Instant(time.Second), true)); !slices.Equal(got, want) {
		t.Fatalf("with full windows: got %v, want %v", got, want)
	}
}

func TestAStepOfDealingFollowsEachTickOnlyWhileAppendsMakeCommitsSlow(t *testing.T) {
	var l Lanes
	l.Lead(1)
	l.ShortestLease = 10 * time.Second
	add(&l, wire.KindAppends, 100)
	l.Next(0, false)
	for i, want := range [][]wire.Kind{{wire.KindTick}, {wire.KindTick, wire.KindDeal}} {
		if got := kinds(l.Next(clock.Instant(i+1)*clock.Instant(rareTickEvery), false)); !slices.Equal(got, want) {
			t.Errorf("behind %d ticks: got %v, want %v", i, got, want)
		}
	}
}

func TestStepsOfDealingOverlapOnlyWhenCommitsAreSlow(t *testing.T) {
	var l Lanes
	l.Lead(1)
	for i, step := range []struct {
		now     time.Duration
		applied bool
		want    int
	}{
		{0, false, 1},
		{0, true, 1}, // at once after the last
		{dealSpacing - 1, false, 0},
		{dealSpacing, false, 1},
		{dealSpacing, false, 0},
		{2 * dealSpacing, false, 1},
		{9 * dealSpacing, false, 0}, // the window is full
		{9 * dealSpacing, true, 1},
	} {
		if step.applied {
			l.Applied(1, wire.KindDeal, wire.EntryHeader)
		}
		if got := len(l.Next(clock.Instant(step.now), true)); got != step.want {
			t.Errorf("step %d: %d entries, want %d", i, got, step.want)
		}
	}
}

func TestDealingIsQuickerWhileNobodyAppends(t *testing.T) {
	for idle, want := range map[time.Duration]int{quietAfter: 1, quietAfter + 1: quietDeals} {
		var l Lanes
		l.Lead(1)
		l.appended = clock.Instant(time.Hour)
		for range 2 * quietDeals {
			l.Next(l.appended.Add(idle), true)
		}
		if l.deals != want {
			t.Errorf("%v after an append, %d steps are in the log, and not %d", idle, l.deals, want)
		}
	}
}

func TestTicksCountOnlyCappedTimeAsLeader(t *testing.T) {
	var l Lanes
	for i, step := range []struct {
		term      uint64
		now, want time.Duration
	}{
		{1, time.Hour, 0},
		{1, time.Hour + 60*time.Millisecond, 60 * time.Millisecond},
		{1, 2 * time.Hour, wire.TickCap}, // a pause or a jump
		{1, time.Minute, 0},              // a jump back
		{1, time.Minute + 70*time.Millisecond, 70 * time.Millisecond},
		{3, 2 * time.Minute, 0}, // a new term measures afresh
		{0, 3 * time.Minute, 0},
	} {
		l.Lead(step.term)
		l.ShortestLease = time.Second
		var got time.Duration
		for _, data := range l.Next(clock.Instant(step.now), false) {
			got, _ = wire.ParseTick(data[wire.EntryHeader:])
			l.Applied(step.term, wire.KindTick, len(data))
		}
		if got != step.want {
			t.Errorf("step %d: ticked %v, want %v", i, got, step.want)
		}
	}
}

func TestOtherEntriesCannotTakeTheRoomOfRenewals(t *testing.T) {
	var l Lanes
	l.Lead(1)
	entry := make([]byte, 1<<20)
	for range (maxQueued + reserved) / len(entry) {
		l.Add(wire.KindCommands, entry)
	}
	if !l.Add(wire.KindRenewals, make([]byte, 1<<10)) {
		t.Error("a renewal was refused")
	}
}

func TestTicksAreRareWithoutSessionsAndLoseNoTime(t *testing.T) {
	var l Lanes
	l.Lead(1)
	l.Next(0, false)
	if got := l.Next(clock.Instant(rareTickEvery-1), false); len(got) != 0 {
		t.Fatalf("an idle leader proposed %v", kinds(got))
	}
	if got := l.Next(clock.Instant(rareTickEvery), false); len(got) != 1 || !slices.Equal(got[0], wire.TickEntry(rareTickEvery)) {
		t.Fatalf("the tick is %v", got)
	}
}

func TestGrantsAndCommandsDoNotWaitForRoundTripsToFarFollowers(t *testing.T) {
	for quickest, want := range map[time.Duration]struct{ deals, commands int }{time.Millisecond: {maxDeals, 1}, 60 * time.Millisecond: {maxDeals + 10, 11}} {
		var l Lanes
		var now clock.Instant
		l.Lead(1)
		l.Next(now, false)
		for _, took := range []time.Duration{quickest, 70 * time.Millisecond} { // a later commit that is slower has met a queue
			now = now.Add(time.Second)
			l.Next(now, false)
			l.Applied(1, wire.KindTick, 0)
			l.Next(now.Add(took), false)
		}
		logged := map[wire.Kind]int{}
		for range 40 {
			l.Add(wire.KindCommands, wire.BeginEntry(nil, wire.KindCommands, 0))
			now = now.Add(dealSpacing)
			l.appended = now // the other regions' workers go on
			for _, data := range l.Next(now, true) {
				e, _ := wire.ParseEntry(data)
				logged[e.Kind]++
			}
		}
		if logged[wire.KindDeal] != want.deals || logged[wire.KindCommands] != want.commands {
			t.Errorf("with commits of %v at best, these were logged: %v", quickest, logged)
		}
	}
}
