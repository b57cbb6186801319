package storage

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/remote"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

func checkAll(nodes []*node) {
	for _, n := range nodes {
		if n.check(); n.problem() != "" {
			n.t.Errorf("node %d: %s", n.member.GetId(), n.problem())
		}
	}
}

func sameRuns(t *testing.T, nodes []*node) {
	t.Helper()
	for _, n := range nodes[1:] {
		if !slices.Equal(n.catalog.Runs(), nodes[0].catalog.Runs()) {
			t.Errorf("one node has %v and another %v", n.catalog.Runs(), nodes[0].catalog.Runs())
		}
	}
}

func TestASetEndsUpWithTheSameRunsAndDropsItsLogs(t *testing.T) {
	t.Parallel()
	h := newHistory(1, 100)
	nodes := three(t, h, small)
	for round := range 6 {
		for i, n := range nodes {
			n.deaf = i == round%4 // it gets its bundles from its peers
		}
		h.grow(150)
		nodes[0].apply()
		checkAll(nodes)
		nodes[0].settle()
	}
	sameRuns(t, nodes)
	for range 3 {
		h.cut()
	}
	nodes[0].settle()
	for _, n := range nodes {
		n.until("the log is empty", func() bool {
			return !slices.ContainsFunc(h.log, func(e entry) bool {
				written, _ := n.inLog(e.verdict)
				return e.stored != nil && written
			})
		})
	}
	checkAll(nodes)
}

func TestWipedAndLaggingNodesCatchUp(t *testing.T) {
	t.Parallel()
	h := newHistory(2, 100)
	nodes := newSet(t, h, small, newMem(1), newMem(2), newMem(3), newMem(4), newMem(5))
	v, lagging, wiped := nodes[0].voter, nodes[3], nodes[4]
	h.grow(130)
	v.apply()
	lagging.shut()
	wiped.shut()
	h.grow(400)
	v.settle()
	wiped.fs = newMem(6)
	lagging.open()
	wiped.open()
	v.settle()
	v.until("they are complete", func() bool { return min(lagging.report().GetComplete(), wiped.report().GetComplete()) == h.last() })
	sameRuns(t, nodes)
	for _, n := range nodes[:3] {
		n.shut()
	}
	checkAll(nodes[3:])
}

func TestAFullDiskAndAFailedSyncStopNoReadAndLoseNothing(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(7, 50), newMem(1)
	nodes := newSet(t, h, small, fs, newMem(2), newMem(3))
	n := nodes[0]
	fs.SetFull(true)
	n.frozen = true
	h.grow(60)
	n.apply()
	n.until("the full disk is reported", func() bool { return strings.Contains(n.problem(), "no space") })
	if n.check(); n.report().GetComplete() == h.last() {
		t.Error("a node that could store nothing is complete")
	}
	fs.SetFull(false)
	n.frozen = false
	n.settle()
	n.until("it is complete", func() bool { return n.report().GetComplete() == h.last() && n.problem() == "" })

	incarnation := n.node.incarnation.Load()
	h.windowWeight = 1 << 30
	fs.FailNextSync()
	h.grow(20)
	n.apply()
	n.until("it is complete again", func() bool { return n.report().GetComplete() == h.last() })
	if n.node.incarnation.Load() == incarnation {
		t.Error("a failed sync left the incarnation as it was")
	}
	for _, n := range nodes {
		n.shut()
	}
	fs.Crash()
	n.open()
	n.apply()
	n.check()
}

func TestADamagedBundleComesFromAPeer(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(8, 20), newMem(1)
	h.windowWeight = 1 << 30
	nodes := newSet(t, h, Options{}, fs, newMem(2), newMem(3))
	n := nodes[0]
	h.grow(100)
	n.apply()
	for offset := int64(60); offset < 20_000; offset += 1500 {
		must(t, fs.Corrupt(fs.Files()[0], offset, 1))
	}
	n.check()
	n.until("it is complete", func() bool { return n.report().GetComplete() == h.last() })
	n.shut()
	n.open() // some headers are damaged too
	n.until("it is complete again", func() bool { return n.report().GetComplete() == h.last() })
	nodes[1].shut()
	nodes[2].shut()
	n.check()
}

// withWrongRun starts a set whose first node has a run with sound checksums and a wrong event, as faulty memory would make.
func withWrongRun(t *testing.T, wrap func(disk.FS) disk.FS) (_ *voter, wrong catalog.Run) {
	h, other := newHistory(9, 10), newHistory(9, 10)
	for _, h := range []*history{h, other} {
		h.windowWeight = 1 << 30
		h.grow(20)
	}
	h.bundle(1, func() (wire.ShardID, [][]byte) { return 1, [][]byte{[]byte("this")} })
	other.bundle(1, func() (wire.ShardID, [][]byte) { return 1, [][]byte{[]byte("that")} })
	h.cut()
	other.cut()
	fs := newMem(1)
	faulty := newNode(t, other, fs, small)
	faulty.seal()
	wrong = faulty.runs()[0]
	faulty.shut()
	for _, name := range fs.Files() {
		if name != fileOf(wrong) {
			must(t, fs.Remove(name))
		}
	}

	v := &voter{t: t, history: h, sealed: catalog.Origin}
	v.applied.Store(catalog.Origin)
	for _, fs := range []disk.FS{wrap(fs), newMem(2), newMem(3)} {
		v.add(fs, small)
	}
	v.nodes[0].deaf = true // so that it leaves the window to its run, and must go back for the bundles
	v.send()
	return v, wrong
}

func TestAWrongRunIsNeverSealed(t *testing.T) {
	t.Parallel()
	v, wrong := withWrongRun(t, func(fs disk.FS) disk.FS { return fs })
	v.seal()
	v.until("the wrong run is gone", func() bool { return !v.nodes[0].catalog.Has(wrong) })
	v.seal()
	sameRuns(t, v.nodes)
	checkAll(v.nodes)
	if aside := v.nodes[0].setAside(); !slices.Equal(aside, []string{wrong.File() + ".wrong"}) {
		t.Errorf("it has set aside %v, and not %s", aside, wrong.File())
	}
}

func TestReleasedRunsAreServedAsTheyAreAndMergeWithNewOnes(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(10, 50), newMem(1)
	h.released = 1 << 40
	n := newNode(t, h, fs, small)
	h.grow(430)
	h.cut()
	n.settle()
	old := n.runs()
	n.shut()
	// The replay starts from a snapshot inside a merged run.
	_, n.sealed = h.cutsThrough(100)
	n.applied.Store(n.sealed)
	h.released, n.member.Incarnation = h.last(), 0
	n.open()
	for index := n.sealed + 1; index <= h.last(); index++ {
		n.feedThrough(index)
		n.applied.Store(index)
	}
	n.seal()
	if n.check(); !slices.Equal(n.runs(), old) || old[0].Digest != 0 || old[0].Through <= 100 {
		t.Fatalf("the runs were %v, and are %v", old, n.runs())
	}
	h.grow(400)
	n.settle()
	n.check()
}

// forked returns two histories that share their first entries.
func forked(shared int) (lost, kept *history) {
	lost, kept = newHistory(11, 30), newHistory(11, 30)
	lost.grow(shared)
	kept.grow(shared)
	lost.cut()
	kept.cut()
	kept.rand.Uint64()
	return lost, kept
}

func TestRunsOfAHistoryThatWasGivenUpAreSetAside(t *testing.T) {
	t.Parallel()
	for _, shared := range []int{0, 35, 100, 215, 290} {
		for _, restart := range []bool{true, false} {
			lost, kept := forked(shared)
			fork, fs := lost.last(), newMem(1)
			n := newNode(t, lost, fs, small)
			lost.grow(300)
			n.settle()
			if n.sent = 0; restart {
				n.shut()
			}
			if n.goBack(kept, fork); restart {
				n.open()
			}
			n.poll()
			kept.grow(400)
			n.settle()
			n.check()
			fresh := newNode(t, kept, newMem(2), small)
			fresh.settle()
			if !slices.EqualFunc(n.runs(), fresh.runs(), func(a, b catalog.Run) bool { return a.Extent == b.Extent && a.Events == b.Events }) {
				t.Errorf("after %d shared entries it has %v, and a new node %v", shared, n.runs(), fresh.runs())
			}
			if names, _ := fs.List(catalog.AbandonedDir); len(names) == 0 {
				t.Error("no run was set aside")
			}
		}
	}
}

func TestALogThatEndsInsideASealedWindowKeepsThatWindowsEvents(t *testing.T) {
	lost, kept := forked(100)
	cut := lost.last()
	for _, h := range []*history{lost, kept} {
		h.rand = rand.New(rand.NewPCG(1, 1))
		h.grow(8)
	}
	nodes := three(t, lost, small)
	v, fork := nodes[0].voter, lost.last()
	lost.grow(300)
	v.settle()
	for _, n := range nodes {
		n.until("the bundles are dropped", func() bool { return n.log.Drop(lost.cuts-3, false) == nil })
		n.shut()
	}
	nodes[2].fs = newMem(9) // it never had the run
	v.goBack(kept, cut)
	v.applied.Store(fork)
	for _, n := range nodes {
		n.open()
	}
	kept.rand.Uint64() // from here on the histories differ
	kept.now += time.Hour
	kept.grow(100)
	v.settle()
	for _, n := range nodes {
		n.check()
	}
}

func TestCrashWhileAbandoningRuns(t *testing.T) {
	t.Parallel()
	for step, finished := 0, false; !finished; step++ {
		lost, kept := forked(100)
		fork, fs := lost.last(), newMem(uint64(step))
		n := newNode(t, lost, fs, small)
		lost.grow(200)
		n.settle()
		n.shut()
		n.goBack(kept, fork)
		n.open()
		fs.StopAfter(step)
		finished = n.recover() == nil
		n.shut()
		fs.Restart()
		fs.Crash()
		n.open()
		kept.grow(50)
		n.seal()
		n.check()
		n.shut()
	}
}

func TestANodeThatSleptThroughAVouchTakesThePeersRuns(t *testing.T) {
	t.Parallel()
	lost, kept := forked(100)
	fork := lost.last()
	nodes := three(t, lost, small)
	v, sleeper := nodes[0].voter, nodes[2]
	lost.grow(200)
	v.settle()
	for _, n := range nodes {
		n.shut()
	}
	v.goBack(kept, fork)
	nodes[0].open()
	nodes[1].open()
	kept.grow(600)
	v.settle()
	sleeper.open()
	v.until("it has caught up", func() bool {
		if err := sleeper.readAll(); err != nil && pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
			t.Fatal(err)
		}
		return v.allSealed()
	})
	v.settle()
	checkAll(nodes)
}

func TestAStreamMayBeElsewhereForAWhile(t *testing.T) {
	t.Parallel()
	h := newHistory(12, 2)
	n := newNode(t, h, newMem(1), small)
	var away [2]wire.Seq
	for round := range 2 {
		h.grow(150)
		if s := &h.streams[0]; round == 0 {
			away = [2]wire.Seq{s.next(), s.next() + 10}
			s.events = append(s.events, slices.Repeat([]Event{{Index: h.last()}}, 10)...)
		}
	}
	for _, step := range []func(){n.apply, n.settle} {
		step()
		_, next := h.bounds(0)
		for _, c := range [][2]wire.Seq{{1, away[0]}, {away[0], away[0]}, {away[1] - 1, away[1] - 1}, {away[1], next}} {
			at := c[0]
			must(t, n.call().Read(t.Context(), n.latest(), 0, c[0], next, h.last(), func(e Event) bool {
				at++
				return sameEvent(e, h.streams[0].events[at-2])
			}))
			if at != c[1] {
				t.Errorf("a read from %d ended at %d, not %d", c[0], at, c[1])
			}
		}
	}
}

func TestExportGivesTheKeptEventsThroughACutEvenInsideAMergedRun(t *testing.T) {
	t.Parallel()
	h := newHistory(13, 30)
	n := newNode(t, h, newMem(1), small)
	h.grow(170)
	h.trimSome()
	h.cut()
	n.settle()
	at, want := n.latest(), uint64(0)
	for _, s := range h.streams {
		want += uint64(s.next() - s.first)
	}
	h.grow(400)
	n.settle()
	for range 2 {
		reach, got := At{Index: catalog.Origin}, uint64(0)
		must(t, n.call().Export(t.Context(), Tip{Index: 1}, at, h.first, func(write func(io.Writer) (run.Info, error)) error {
			var file bytes.Buffer
			info, err := write(&file)
			must(t, err)
			r, err := run.Open(info, bytes.NewReader(file.Bytes()))
			if must(t, err); reach != (At{info.After, info.AfterDigest}) {
				t.Errorf("%s follows %v", info.Name(), reach)
			}
			reach, got = At{info.Through, info.Digest}, got+info.Events
			return r.Verify(t.Context(), bytes.NewReader(file.Bytes()))
		}))
		if reach != at || got != want {
			t.Errorf("got %d events through %v, and want %d through %v", got, reach, want, at)
		}
	}
}

func TestACursorIsFoundWhileItsBundleIsHeld(t *testing.T) {
	t.Parallel()
	h := newHistory(14, 3)
	n := newNode(t, h, newMem(1), small)
	h.grow(5)
	h.bundle(1, func() (wire.ShardID, [][]byte) { return 1, [][]byte{nil, nil} })
	n.apply()
	index, end := h.last(), h.streams[1].next()
	for range 2 {
		if cursor, found, err := n.call().Cursor(t.Context(), n.latest(), index, 1, end-2, end); err != nil || !found || !bytes.Equal(cursor, cursorOf(end)) {
			t.Errorf("got %q, %v, %v", cursor, found, err)
		}
		if _, found, err := n.node.Set(0).Cursor(t.Context(), n.latest(), index, 1, end-2, end-1); pb.CodeOf(err) != pb.Code_CODE_CONFLICT || found {
			t.Errorf("asking inside an append gave %v, %v", found, err)
		}
	}
}

func TestADoorAndALeaderReachANodeOverTheNetwork(t *testing.T) {
	t.Parallel()
	h := newHistory(15, 20)
	n := newNode(t, h, newMem(1), small)
	h.windowWeight = 1 << 30
	h.grow(50)
	receipts, up := make(chan wire.Receipt, 100), make(chan struct{}, 1)
	link := remote.NewLink(n.net, clock.System{}, n.member, remote.LinkEvents{Up: wake.Bell(up).Ring, Receipt: func(_ wire.BundleName, r wire.Receipt) { receipts <- r }})
	defer link.Close()
	<-up
	// The node takes on a second set, in a folder of its own.
	state := &pb.SetState{Members: []*pb.SetMember{n.member}, Sealed: catalog.Origin}
	eventually(t, "the node hosts the set", func() bool {
		n.remote.UpdateLedger(&pb.LedgerUpdate{Set: 7, State: state, After: catalog.Origin, Through: catalog.Origin})
		_, err := n.node.set(7)
		return err == nil
	})
	u := &pb.LedgerUpdate{Set: 7, After: catalog.Origin, Through: h.last()}
	for _, e := range h.log {
		if e.stored != nil {
			if link.Send(7, nameOf(e.verdict), e.stored); <-receipts != (wire.Receipt{Node: 1, Incarnation: n.member.GetIncarnation()}) {
				t.Fatal("a receipt names another node or incarnation")
			}
		}
		if e.verdict != nil {
			u.Verdicts = append(u.Verdicts, e.verdict)
		}
	}
	n.remote.UpdateLedger(u)
	n.voter.id = 7
	n.applied.Store(h.last())
	eventually(t, "it reports the set complete", func() bool {
		report, err := n.remote.Report(t.Context())
		return err == nil && report.GetSets()[1].GetComplete() == h.last()
	})
	n.check()

	// A state that does not list the node may be a former leader's.
	n.node.UpdateLedger(&pb.LedgerUpdate{Set: 7, State: &pb.SetState{Sealed: catalog.Origin}, After: catalog.Origin, Through: catalog.Origin})
	if n.check(); n.node.incarnation.Load() != n.member.GetIncarnation() {
		t.Error("the node drew a new incarnation")
	}
}

func TestADoorsWrongTallyStopsNoSeal(t *testing.T) {
	t.Parallel()
	h := newHistory(11, 10)
	h.windowWeight = 1 << 30
	h.grow(20)
	for _, e := range h.log {
		if e.stored != nil {
			e.stored[len(e.stored)-1]++
			e.verdict.Sum = wire.BundleSum(e.stored)
		}
	}
	h.cut()
	n := newNode(t, h, newMem(1), small)
	n.seal()
	w := n.layout.Load().windows[0]
	j := job{set: n.set, ctx: t.Context(), window: w, progressed: func() {}}
	told, err := j.tallyWindow(true)
	must(t, err)
	if found, err := j.tallyWindow(false); err != nil || found == told {
		t.Fatalf("the doors' tallies are not wrong, or were not used: %v", err)
	}
	must(t, j.recheck(n.runs()[0]))
}
