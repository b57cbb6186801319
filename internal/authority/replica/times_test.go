package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// inBothVersions runs a test in a cluster whose state notes the time labels, and in one that begins to at the test's word.
// That one may also wait until the leader has surveyed the earlier labels.
func inBothVersions(t *testing.T, test func(r *rig, upgrade func())) {
	for name, start := range map[string]func(*testing.T) *rig{"new": startAlone, "upgraded": startOld, "surveyed": startOld} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			test(r, func() {
				if r.raise(); name == "surveyed" {
					r.awaitSurvey()
				}
			})
		})
	}
}

func (r *rig) awaitSurvey() {
	r.until("the earlier labels are surveyed", func() (done bool) {
		must(r.view(func(m *state.Machine) error {
			after, through := m.Unsurveyed()
			done = after >= through
			return nil
		}))
		return done
	})
}

func (r *rig) putGroup(prefix string) error {
	_, err := r.try(r.root, r.stamped(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "g", Shards: 1, Group: &pb.GroupSpec{Prefix: prefix}}}}))
	return err
}

func (r *rig) share() *pb.ShardInfo {
	return r.call(&pb.Request{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{Shard: "g/0"}}}).GetShard()
}

func (r *rig) seekTo(unixMilli int64) *pb.Request {
	return r.stamped(&pb.Request{Body: &pb.Request_Seek{Seek: &pb.SeekRequest{Name: "g", To: &pb.SeekRequest_SinceUnixMs{SinceUnixMs: unixMilli}}}})
}

// seekGroup moves the group to a time. It returns the request for the first page.
func (r *rig) seekGroup(unixMilli int64) *pb.FeedRequest {
	r.call(r.seekTo(unixMilli))
	return &pb.FeedRequest{Group: "g", Position: r.share().GetCursor()}
}

// catchUp moves a request on to the present. It returns the numbers of the events on the way, and whether any were missed.
func (r *rig) catchUp(req *pb.FeedRequest) (got []uint64, missed bool) {
	for {
		page := r.call(feed(req)).GetFeed()
		for _, s := range page.GetStreams() {
			got = append(got, numbers(s.GetEvents())...)
		}
		if missed, req.Position = missed || len(page.GetMissed()) > 0, page.GetPosition(); page.GetCaughtUp() {
			return got, missed
		}
	}
}

func numbers(events []*pb.Event) (all []uint64) {
	for _, e := range events {
		all = append(all, e.GetSeq())
	}
	return all
}

func TestAStartFromATimeSkipsNothingWhateverTheClockDid(t *testing.T) {
	const small = 300 * time.Millisecond
	steps := []time.Duration{0, time.Second, time.Minute, -2 * time.Minute, small, small, -small, small, time.Hour, -small, -time.Hour,
		small, time.Second, 2 * time.Hour, small, -2 * small, small, time.Second, -24 * time.Hour, time.Second, time.Second, time.Second}
	inBothVersions(t, func(r *rig, upgrade func()) {
		must(0, r.putGroup("a"))
		l := r.acquire("a")
		for i, step := range steps {
			r.wallAhead.Add(int64(step))
			switch r.append(l, wire.Seq(1+2*i), "x", "y"); i {
			case 7:
				upgrade()
			case 15:
				r.sealWith(32)
			}
		}
		events := r.call(read("a")).GetRead().GetEvents()
		for i := 0; i < len(events); i += 2 {
			for _, since := range []int64{events[i].GetTimeUnixMs(), events[i].GetTimeUnixMs() + 1} {
				var want []uint64
				if first := slices.IndexFunc(events, func(e *pb.Event) bool { return e.GetTimeUnixMs() >= since }); first >= 0 {
					want = numbers(events[first:])
				}
				page := r.call(&pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{Shard: "a", SinceUnixMs: since}}}).GetRead()
				if group, _ := r.catchUp(r.seekGroup(since)); !slices.Equal(numbers(page.GetEvents()), want) || !slices.Equal(group, want) {
					r.t.Fatalf("from the time of event %d a read gives %v and a group %v, not %v", i+1, numbers(page.GetEvents()), group, want)
				}
			}
		}
	})
}

func TestAClockStepDuringWhichNothingWasStoredMovesNoGroup(t *testing.T) {
	r := startAlone(t)
	must(0, r.putGroup("a"))
	l := r.acquire("a")
	r.append(l, 1, "early")
	r.wallAhead.Add(int64(24 * time.Hour))
	r.append(l, 9, "out of order")
	r.wallAhead.Add(int64(-23 * time.Hour))
	r.append(l, 2, "early")
	r.wallAhead.Add(int64(time.Minute))
	r.append(l, 3, "wanted")
	if got, _ := r.catchUp(r.seekGroup(r.call(read("a")).GetRead().GetEvents()[2].GetTimeUnixMs())); !slices.Equal(got, []uint64{3}) {
		t.Errorf("the group got %v", got)
	}
}

func TestAGroupThatWasMovedToATimeIsToldOfFreedEvents(t *testing.T) {
	for _, before := range []uint64{4, 7} { // some of the events that it wants, and all
		t.Run(fmt.Sprint(before), func(t *testing.T) {
			inBothVersions(t, func(r *rig, upgrade func()) {
				must(0, r.putGroup("a"))
				l := r.acquire("a")
				for seq := range wire.Seq(6) {
					r.wallAhead.Add(int64(time.Minute))
					r.fill(l, seq+1, 1, 100_000)
				}
				r.sealWith(6)
				upgrade()
				req := r.seekGroup(r.call(read("a")).GetRead().GetEvents()[1].GetTimeUnixMs())
				r.trimAndFree(7-before, before, "a")
				if got, missed := r.catchUp(req); !missed {
					r.t.Errorf("the group got %v, and was told of no missed events", got)
				}
			})
		})
	}
}

// forceTrim passes any group. Before version 8 every trim does.
func (r *rig) forceTrim(name string, before uint64) {
	req := trim(name, before)
	req.GetTrim().Force = r.version.Load() >= version.V8
	r.call(req)
}

// trimAndFree trims streams, and waits until runs hold only so many events.
func (r *rig) trimAndFree(left, before uint64, streams ...string) {
	for _, name := range streams {
		r.forceTrim(name, before)
	}
	r.call(&pb.Request{Body: &pb.Request_Erase{Erase: &pb.EraseRequest{}}})
	r.until("the space is freed", func() bool { return r.stored().Events == left })
}

// The first event that is late enough lies before one that is too early, and its label goes with it.
func TestAGroupIsToldOfAFreedEventFromBeforeTheClockSteppedBack(t *testing.T) {
	for _, step := range []time.Duration{900 * time.Millisecond, time.Hour} {
		for _, trimmedFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(step, " ", trimmedFirst), func(t *testing.T) {
				inBothVersions(t, func(r *rig, upgrade func()) {
					must(0, r.putGroup("s/"))
					a, b := r.acquire("s/a"), r.acquire("s/b")
					since := r.cfg.Clock.Wall().Add(2 * time.Hour)
					for i, label := range []time.Time{since.Add(-2 * time.Hour), since, since.Add(-step), since.Add(time.Minute)} {
						r.wallAhead.Add(int64(label.Sub(r.cfg.Clock.Wall())))
						if i == 1 {
							r.fill(a, 1, 1, 100_000)
						} else {
							r.fill(b, wire.Seq(max(i, 1)), 1, 10)
						}
					}
					r.sealWith(4)
					if trimmedFirst {
						r.trimAndFree(3, 2, "s/a")
						upgrade()
					}
					req := r.seekGroup(since.UnixMilli())
					if !trimmedFirst {
						r.trimAndFree(3, 2, "s/a")
						upgrade()
					}
					if got, missed := r.catchUp(req); missed == trimmedFirst || !slices.Contains(got, 3) || slices.Contains(got, 1) {
						r.t.Errorf("the group got %v, and that it was told of missed events is %v", got, missed)
					}
				})
			})
		}
	}
}

func TestAGroupIsToldOfMoreFreedEventsThanAPageCanName(t *testing.T) {
	r := startOld(t) // where nothing shows that an event was late enough
	must(0, r.putGroup("s/"))
	kept, since := r.acquire("s/kept"), r.cfg.Clock.Wall().UnixMilli()
	var streams []string
	for i := range 10 {
		streams = append(streams, fmt.Sprint("s/", i))
		r.fill(r.acquire(streams[i]), 1, 1, 100_000)
	}
	r.wallAhead.Add(int64(-time.Hour))
	r.fill(kept, 1, 1, 10)
	r.sealWith(11)
	req := r.seekGroup(since)
	r.trimAndFree(1, 2, streams...)
	for _, when := range []string{"while it waits for its time", "when it begins"} {
		var named []string
		pages := 0
		for caughtUp := false; !caughtUp; pages++ {
			page := r.call(&pb.Request{Body: feed(req).Body, PageBytes: 1000}).GetFeed()
			for _, m := range page.GetMissed() {
				named = append(named, m.GetShard())
			}
			req.Position, caughtUp = page.GetPosition(), page.GetCaughtUp()
		}
		if !slices.Equal(named, streams) || pages < 2 {
			t.Errorf("%s, %d pages name %v", when, pages, named)
		}
		r.wallAhead.Add(int64(2 * time.Hour))
		r.fill(kept, 2, 1, 10)
	}
}

func TestAReadersClockDoesNotSayThatAGroupsTimeHasCome(t *testing.T) {
	inBothVersions(t, func(r *rig, upgrade func()) {
		must(0, r.putGroup("a"))
		l := r.acquire("a")
		r.append(l, 1, "old")
		upgrade()
		req := r.seekGroup(r.cfg.Clock.Wall().Add(time.Hour).UnixMilli())
		r.wallAhead.Add(int64(2 * time.Hour))
		r.catchUp(req)
		r.wallAhead.Add(int64(-2 * time.Hour))
		r.append(l, 2, "too early")
		if got, _ := r.catchUp(req); got != nil {
			r.t.Errorf("the group got %v before its time", got)
		}
	})
}

func TestAGroupWaitsForATimeThatIsStillToCome(t *testing.T) {
	inBothVersions(t, func(r *rig, upgrade func()) {
		must(0, r.putGroup("a"))
		l := r.acquire("a")
		r.append(l, 1, "old")
		req := r.seekGroup(r.cfg.Clock.Wall().Add(time.Hour).UnixMilli())
		for seq := wire.Seq(2); seq < 4; seq++ {
			if got, _ := r.catchUp(req); got != nil {
				r.t.Fatalf("the group got %v before its time", got)
			}
			upgrade()
			r.append(l, seq, "too early")
		}
		r.wallAhead.Add(int64(2 * time.Hour))
		r.append(l, 4, "wanted")
		if got, _ := r.catchUp(req); !slices.Equal(got, []uint64{4}) {
			r.t.Errorf("the group got %v", got)
		}
	})
}

func TestAGroupThatHasReadNothingHasNotCaughtUp(t *testing.T) {
	r := startAlone(t)
	r.append(r.acquire("a"), 1, "x")
	must(0, r.putGroup("a"))
	fresh := r.share().GetLagMs()
	if r.seekGroup(1); fresh < 3000 || r.share().GetLagMs() < 3000 {
		t.Errorf("the lag is %d ms at first, and %d ms after a rewind", fresh, r.share().GetLagMs())
	}
}
