package storage

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestSteadyTrimsMakeReclaimingReadNothingAgain(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(1, 40), &readsFS{FS: newMem(1)}
	n := newNode(t, h, fs, unmerged)
	for h.cuts < 5*oldestPerRound {
		h.grow(1)
	}
	n.seal()
	round := func() {
		h.trim(39, h.first(39)+1)
		must(t, n.tidy(Trims{First: h.first, Last: h.lastTrim()}, JobReclaim))
	}
	for range 5 {
		round()
	}
	if read := fs.during(round); read > 0 {
		t.Errorf("it read %d bytes after a small trim", read)
	}
	h.trimAll()
	for range 5 {
		round()
	}
	if n.countRuns(hasEvents) > 0 {
		t.Errorf("%d runs still have events", n.countRuns(hasEvents))
	}
}

func TestMergingGoesOnWhileAnotherJobIsStuck(t *testing.T) {
	t.Parallel()
	for _, job := range []Job{JobReclaim, JobErase, JobMergeRuns} {
		h := newHistory(2, 40)
		n := newNode(t, h, newMem(1), small)
		h.grow(100)
		n.beginErasure()
		h.grow(300)
		n.seal()
		must(t, n.tidy(Trims{}, JobMergeWindows))
		stuck, resume := make(chan struct{}), make(chan struct{})
		stall := sync.OnceFunc(func() { close(stuck); <-resume })
		sealed, done := h.at(n.sealed), make(chan error)
		go func() {
			done <- n.node.Set(0).Tidy(t.Context(), sealed, job, Trims{Last: 1, Erase: n.voter.erasure.GetIndex(), Streams: 40,
				First: func(id wire.ShardID) wire.Seq { stall(); return h.first(id) }})
		}()
		<-stuck
		h.grow(300)
		n.seal()
		must(t, n.tidy(Trims{}, JobMergeWindows))
		if left := n.countRuns(func(r catalog.Run) bool { return r.Level == 0 }); left >= small.FanIn {
			t.Errorf("beside job %d, %d windows are unmerged", job, left)
		}
		close(resume)
		must(t, <-done)
		n.check()
	}
}

func TestTrimsOfAnotherHistoryFreeNothing(t *testing.T) {
	t.Parallel()
	lost, kept := forked(100)
	fork := kept.at(kept.last())
	for _, h := range []*history{lost, kept} {
		h.grow(200)
		h.cut()
	}
	n := newNode(t, kept, newMem(1), unmerged)
	n.seal()
	trims, before := Trims{Last: 1, First: func(wire.ShardID) wire.Seq { return 1 << 40 }}, n.report().GetRunEvents()
	if err := n.call().Tidy(t.Context(), lost.at(lost.last()), JobReclaim, trims); err == nil || n.report().GetRunEvents() != before {
		t.Errorf("it gave %v, and left %d of %d events", err, n.report().GetRunEvents(), before)
	}
	must(t, n.call().Tidy(t.Context(), fork, JobReclaim, trims))
	if wrong := n.countRuns(func(r catalog.Run) bool { return r.After >= fork.Index && r.Events == 0 && r.Through < kept.last() }); wrong > 0 || n.runs()[0].Events > 0 {
		t.Errorf("with trims as of entry %d, the runs are %v", fork.Index, n.runs())
	}
}

func TestASweepReadsOnlyWhatHasExpiredSinceTheLast(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(3, 40), &readsFS{FS: newMem(1)}
	n := newNode(t, h, fs, unmerged)
	h.grow(3000)
	n.seal()
	const age = 10 * time.Second
	trims := 0
	sweep := func(since time.Duration) func() {
		return func() {
			must(t, n.call().Expire(t.Context(), n.latest(), Retention{Streams: 40, Now: h.now, Since: since, First: h.first,
				Limit: func(wire.ShardID) Limit { return Limit{Age: age} },
				Trim:  func(wire.ShardID, wire.Seq) error { trims++; return nil }}))
		}
	}
	whole := n.runs().Bytes()
	if read := fs.during(sweep(h.now - age/ageSteps)); read > whole/20 || trims == 0 {
		t.Errorf("one step read %d of %d bytes, for %d trims", read, whole, trims)
	}
	if read := fs.during(sweep(h.now)); read > 0 {
		t.Errorf("with nothing due it read %d bytes", read)
	}
	trims = 0
	if sweep(0)(); trims > 40 {
		t.Errorf("a first sweep made %d trims for 40 streams", trims)
	}
}

func TestANodeSaysWhenItsUpkeepIsBehind(t *testing.T) {
	t.Parallel()
	h := newHistory(4, 5)
	n := newNode(t, h, newMem(1), small)
	for range plan.MaxUnmerged + plan.BehindGroups*small.FanIn {
		h.cut()
	}
	if n.seal(); !strings.Contains(n.report().GetProblem(), "behind with merging") {
		t.Errorf("with %d runs it reports %q", len(n.runs()), n.report().GetProblem())
	}
	if n.settle(); n.report().GetProblem() != "" {
		t.Errorf("with %d runs it reports %q", len(n.runs()), n.report().GetProblem())
	}
	n.problems.noteBacklog(reclaiming, clock.System{}, true)
	now := n.cfg.Clock.Now()
	if soon, late := n.problems.backlogOver(behindAfter, now), n.problems.backlogOver(behindAfter, now.Add(behindAfter)); soon != "" || !strings.Contains(late, "free the space") {
		t.Errorf("it reports %q at first, and %q later", soon, late)
	}
}

func TestANodeAsksForFewerAppendsOnlyWhileItCanMerge(t *testing.T) {
	t.Parallel()
	h, mem := newHistory(4, 5), newMem(1)
	fs := &interrupted{FS: mem}
	n := newNode(t, h, fs, small)
	grow := func(runs int) (backlog uint32) {
		n.report()
		for range runs {
			h.cut()
		}
		n.seal()
		return n.report().GetMergeBacklog()
	}
	grow(plan.MaxUnmerged + plan.BehindGroups*small.FanIn)
	mem.SetFull(true)
	must(t, n.tidy(Trims{}, JobMergeWindows))
	if mem.SetFull(false); grow(10) > 0 {
		t.Error("a node that had no room to merge has a backlog")
	}
	// The call ends as its first merge is installed, which leaves the backlog.
	ctx, stop := context.WithCancel(t.Context())
	fs.atSync.Store(new(func() { stop() }))
	_ = n.set.tidy(ctx, h.at(n.sealed), JobMergeWindows, Trims{})
	if backlog := grow(20); backlog != 20 {
		t.Errorf("after 20 more runs, its backlog is %d", backlog)
	}
	if n.settle(); n.report().GetMergeBacklog() > 0 {
		t.Errorf("with %d runs, its backlog is %d", len(n.runs()), n.report().GetMergeBacklog())
	}
}

// Retention leaves each run a mark for every stream, and the events of any stream that has no rule.
func TestLargeRunsThatAreMostlyMarksAreDueForMerging(t *testing.T) {
	t.Parallel()
	h := newHistory(5, 400)
	n := newNode(t, h, newMem(1), unmerged)
	h.grow(200)
	n.seal()
	sparse := func() bool { return plan.IsSparse(n.runs(), n.indexBytes) }
	if sparse() {
		t.Error("runs that have lost nothing are sparse")
	}
	for id := range wire.ShardID(399) {
		h.trim(id+1, 1<<40)
	}
	n.apply()
	if n.reclaim(false); !sparse() || n.runs().Events() == 0 {
		t.Errorf("with %d events left in %d bytes, the runs are sparse: %v", n.runs().Events(), n.runs().Bytes(), sparse())
	}
}
