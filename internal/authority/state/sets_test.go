package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// nodes gives each id the incarnation that it first reports.
func nodes(ids ...uint64) (all []*pb.SetMember) {
	for _, id := range ids {
		all = append(all, &pb.SetMember{Id: id, PeerAddr: fmt.Sprintf("host:%d", id), Incarnation: 10 * id})
	}
	return all
}

// report has the nodes report that they have everything, and commits what a leader makes of that.
func (r *rig) report(voters []*pb.SetMember, reporting []*pb.SetMember) {
	for range 4 {
		views, reports := r.m.Sets(), map[uint64]sets.Report{}
		for _, n := range reporting {
			report := &pb.NodeReport{Incarnation: n.Incarnation}
			for _, v := range views {
				set := &pb.SetReport{Set: uint32(v.ID), Complete: r.index}
				if len(v.Cuts) > 0 {
					set.Sealable, set.SealableDigest = v.Cuts[len(v.Cuts)-1].Index, v.Cuts[len(v.Cuts)-1].Digest
				}
				report.Sets = append(report.Sets, set)
			}
			reports[n.Id] = sets.Report{NodeReport: report, Asked: r.m.Incarnation(n.Id), AskedAt: r.index}
		}
		if steps := sets.Decide(views, voters, reports); steps != nil {
			r.must(steps)
		}
	}
}

func (r *rig) sealAll() {
	r.must(&pb.CutRequest{})
	r.report(nodes(1, 2, 3), nodes(1, 2, 3))
}

func startSets(t *testing.T) *fleet {
	f := startFleet(t, 4, 1024)
	f.report(nodes(1, 2, 3), nodes(1, 2, 3))
	f.twin = reload(t, snapshotOf(f.m))
	return f
}

func (f *fleet) nextAppend(id wire.ShardID) wire.Append {
	sh := f.m.shard(id)
	return wire.Append{Secret: f.m.writers[sh.holder].bound, Shard: id, Token: sh.token, Seq: sh.last + 1, Count: 1}
}

func (f *fleet) heads(set wire.SetID, window uint64, stored []*pb.SetMember, appends ...wire.Append) []wire.Status {
	var b wire.BundleBuilder
	for i := range appends {
		b.Add(&appends[i], nil)
	}
	h := wire.Heads{Set: set, Name: wire.BundleName{Window: window, Count: f.index}, EventBytes: 8 << 20, Receipts: sets.Receipts(stored), Bundle: b.AppendHeads(nil)}
	f.apply(h.AppendEntry(nil, 0))
	return f.out.Statuses
}

func (f *fleet) wantStatus(what string, want wire.Status, set wire.SetID, window uint64, stored []*pb.SetMember, id wire.ShardID) {
	f.tb.Helper()
	if got := f.heads(set, window, stored, f.nextAppend(id)); got[0] != want {
		f.tb.Fatalf("%s: %v, want %v", what, got[0], want)
	}
}

func TestOnlyABundleThatAPresentMajorityMustStillHaveGetsNumbers(t *testing.T) {
	f := startSets(t)
	f.wantStatus("one receipt", wire.Busy, 0, 0, nodes(1), 0)
	f.wantStatus("two", wire.Stored, 0, 0, nodes(1, 2), 0)
	f.wantStatus("a window to come", wire.Busy, 0, 1, nodes(1, 2), 0)
	f.wantStatus("no such set", wire.Busy, 1, 0, nodes(1, 2), 0)
	f.must(&pb.CutRequest{})
	f.wantStatus("the window before", wire.Stored, 0, 0, nodes(1, 2), 0)
	f.sealAll()
	f.wantStatus("two windows back", wire.Busy, 0, 0, nodes(1, 2), 0)

	f.must(&pb.SetSteps{Restarts: []*pb.SetSteps_Restart{{Node: 2, Old: 20, New: 21}, {Node: 2, Old: 20, New: 19}}})
	if v := f.m.Sets()[0]; v.Due < f.m.Latest(0).Index {
		t.Errorf("a restarted node would count as whole at index %d", v.Due)
	}
	f.wantStatus("a receipt from before a restart", wire.Busy, 0, 2, nodes(1, 2), 0)
	f.wantStatus("one from after", wire.Stored, 0, 2, append(nodes(1), &pb.SetMember{Id: 2, Incarnation: 21}), 0)
}

func TestAReadNeedsOnlyTheVerdictOfItsStreamsLastAppend(t *testing.T) {
	f := startSets(t)
	f.heads(0, 0, nodes(1, 2), f.nextAppend(0))
	first := f.m.Latest(0)
	f.heads(0, 0, nodes(1, 2), f.nextAppend(1))
	for index, want := range map[uint64]sets.Mark{0: {Index: Origin}, first.Index: first, first.Index + 1: f.m.Latest(0), f.index + 5: f.m.Latest(0)} {
		if got := f.m.Covering(0, index); got != want {
			t.Errorf("index %d is covered by %v, want %v", index, got, want)
		}
	}
}

func TestOnlyHeadsOfVersionTwoCountWithoutSecrets(t *testing.T) {
	const layoutAt, layoutSecrets, secretSize = 8, 0x40, 8
	for version, want := range map[uint8]wire.Status{2: wire.Stored, 3: wire.Fenced} {
		f := startSets(t)
		var b wire.BundleBuilder
		b.Add(new(f.nextAppend(0)), nil)
		heads := b.AppendHeads(nil)
		heads[layoutAt] &^= layoutSecrets
		h := wire.Heads{Receipts: sets.Receipts(nodes(1, 2)), Bundle: heads[:len(heads)-secretSize]}
		f.version = version
		if f.apply(h.AppendEntry(nil, 0)); f.out.Statuses[0] != want {
			t.Errorf("version %d: %v", version, f.out.Statuses[0])
		}
	}
}

func TestVerdictsStayUntilAMajorityHasSealedThem(t *testing.T) {
	f := startSets(t)
	a, fenced := f.nextAppend(0), f.nextAppend(1)
	fenced.Secret++
	f.heads(0, 0, nodes(1, 2), fenced, a)
	if got := f.heads(0, 0, nodes(1, 2), fenced, a); !slices.Equal(got, []wire.Status{wire.Fenced, wire.Repeated}) {
		t.Fatalf("sent again: %v", got)
	}
	if v := f.m.Verdicts(0, 0); len(v) != 1 || !slices.Equal(v[0].Skipped, []uint32{0}) {
		t.Fatalf("the verdicts are %v", v)
	}

	// With two nodes away, the ledger grows to its bound and no further. Both bundles above count toward that.
	stored := 0
	for ; f.heads(0, f.m.ledgers[0].window().Number, nodes(1, 2), f.nextAppend(0))[0] == wire.Stored; stored++ {
		f.report(nodes(1, 2, 3), nodes(1))
	}
	if want := unsealedWindows*defaultWindowWeight/(8<<20) - 2; stored != want || f.m.SetState(0).Sealed != Origin {
		t.Fatalf("%d bundles were taken, want %d; sealed through %d", stored, want, f.m.SetState(0).Sealed)
	}
	f.twin = reload(t, snapshotOf(f.m))
	f.report(nodes(1, 2, 3), nodes(1, 3))
	if s := f.m.SetState(0); s.SealedWindows != unsealedWindows || len(f.m.Verdicts(0, 0)) != 0 {
		t.Fatalf("after the reports: %v", s)
	}
	f.wantStatus("with room again", wire.Stored, 0, unsealedWindows, nodes(1, 3), 0)
}

func TestAFullSetAmongSeveralPushesBackOnlyItsOwnShards(t *testing.T) {
	f := startSets(t)
	fill := func(id wire.ShardID) wire.Status {
		for {
			if status := f.heads(0, f.m.ledgers[0].window().Number, nodes(1, 2), f.nextAppend(id))[0]; status != wire.Stored {
				return status
			}
		}
	}
	if got := fill(0); got != wire.Busy {
		t.Fatalf("the only set, when full: %v", got)
	}
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 1, Members: nodes(11, 12, 13)})
	f.report(nodes(1, 2, 3), nodes(11, 12))
	shardIn := map[wire.SetID]wire.ShardID{}
	for id := range wire.ShardID(1024) {
		shardIn[f.m.setOf(id)] = id
	}
	if got := fill(shardIn[0]); got != wire.SetStopped {
		t.Fatalf("one set of two, when full: %v", got)
	}
	f.wantStatus("in the other set", wire.Stored, 1, 0, nodes(11, 12), shardIn[1])
	f.wantStatus("with too few receipts in the other set", wire.Busy, 1, 0, nodes(11), shardIn[1])
	f.sealAll()
	f.wantStatus("with room again", wire.Stored, 0, f.m.ledgers[0].window().Number, nodes(1, 2), shardIn[0])
}

func TestAChangeOfMembersNeedsBothMajoritiesUntilTheNewOneHasCopied(t *testing.T) {
	f := startSets(t)
	f.report(nodes(3, 4, 5), nodes(1, 2, 4))
	if f.must(&pb.SetSteps{Restarts: []*pb.SetSteps_Restart{{Node: 5, New: 50, AskedAt: 2}}}); f.m.Incarnation(5) != 0 {
		t.Error("a report from before a node was listed gave it an incarnation")
	}
	f.wantStatus("the old alone", wire.Busy, 0, 0, nodes(1, 2), 0)
	f.wantStatus("the new alone", wire.Busy, 0, 0, nodes(3, 4), 0)
	f.wantStatus("both", wire.Stored, 0, 0, nodes(2, 3, 4), 0)
	f.must(&pb.SetSteps{Copied: []*pb.SetSteps_Reached{{Index: 1, Nodes: nodes(3, 4)}}})
	f.wantStatus("after a report on another change", wire.Busy, 0, 0, nodes(3, 4), 0)
	f.report(nodes(3, 4, 5), nodes(3, 4))
	f.wantStatus("once they have copied", wire.Stored, 0, 0, nodes(3, 4), 0)
}

func TestSlotsMoveWithTheSets(t *testing.T) {
	f := startSets(t)
	for range 2 {
		f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 1, Members: nodes(11, 12, 13)})
	}
	f.report(nodes(1, 2, 3), nodes(11, 12))
	var moved []wire.ShardID
	placement := sets.PlacementOf(f.m.Layout())
	for id := range wire.ShardID(1024) {
		if placement.SetOf(id) != f.m.setOf(id) {
			t.Fatalf("doors and apply differ on shard %d", id)
		} else if f.m.setOf(id) == 1 {
			moved = append(moved, id)
		}
	}
	if len(moved) != 512 || !slices.Equal(f.m.Holders(moved[0]), []wire.SetID{1, 0}) {
		t.Fatalf("%d shards moved, and the first is in %v", len(moved), f.m.Holders(moved[0]))
	}
	f.wantStatus("in its former set", wire.Busy, 0, 0, nodes(1, 2), moved[0])
	f.wantStatus("in its own", wire.Stored, 1, 0, nodes(11, 12), moved[0])

	for _, wrong := range []*pb.SetRequest{
		{Action: pb.SetRequest_ACTION_ADD, Set: 2, Members: nodes(21, 22)}, {Action: pb.SetRequest_ACTION_ADD, Set: 2, Members: nodes(1, 21, 22)},
		{Action: pb.SetRequest_ACTION_REPLACE, Members: nodes(21, 22, 23)}, {Action: pb.SetRequest_ACTION_REMOVE, Set: 1},
	} {
		if got := f.do(request(wrong))[0].GetError(); got.GetCode() != pb.Code_CODE_INVALID {
			t.Errorf("%v: %v", wrong, got)
		}
	}
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_DRAIN, Set: 1})
	f.wantStatus("in a drained set", wire.Busy, 1, 0, nodes(11, 12), moved[0])
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_REMOVE, Set: 1})
	if f.report(nodes(1, 2, 3), nodes(1, 2)); !f.m.Sets()[1].Removing {
		t.Error("the removal has ended, and a server has not copied the set")
	}
	f.report(nodes(1, 2, 3), nodes(1, 2, 3))
	if s := f.m.SetState(1); !sets.SameNodes(s.Members, nodes(1, 2, 3)) || len(s.Next) > 0 || !slices.Equal(f.m.Holders(moved[0]), []wire.SetID{0, 1}) {
		t.Errorf("after the removal: %v, and the shard is in %v", s, f.m.Holders(moved[0]))
	}
	reload(t, snapshotOf(f.m))
}

// Servers begin the replay of a released log at different snapshots.
func TestAReleasedLogIsCutAsItWasAndLeavesTheSameLedger(t *testing.T) {
	f := startFleet(t, 1, 8)
	early := reload(t, snapshotOf(f.m))
	released := func(m *Machine) {
		m.ledgers[0], m.released = m.ledgers[0].sealedAt(sets.Mark{Index: m.index}), new(pb.SetsRecord_ReleasedWindow)
	}
	released(early)
	var cuts []uint64
	var late *Machine
	for f.m = early; len(cuts) < 2; {
		var b wire.BundleBuilder
		a := f.nextAppend(0)
		a.Secret = early.writers[early.shard(0).holder].secret
		b.Add(&a, make([]byte, 4<<20-eventWeight))
		entry := b.Finish(nil, 0)
		entry[0] = wire.FirstEntryVersion
		if f.apply(entry); len(early.Sets()[0].Cuts) > len(cuts) {
			cuts = append(cuts, f.index)
			late = reload(t, snapshotOf(early))
		}
	}
	if cuts[1]-cuts[0] != 16 {
		t.Fatalf("64 MiB of 4 MiB entries were cut at %v", cuts)
	}
	released(late)
	f.twin = late
	f.apply(wire.TickEntry(0))
	f.report(nodes(1, 2, 3), nodes(1, 2))
	if s := early.SetState(0); s.Sealed != cuts[1]+1 || s.SealedDigest != 0 || !slices.Equal(snapshotOf(early), snapshotOf(late)) {
		t.Errorf("the servers have %v and %v", s, late.SetState(0))
	}
}

// fillWindow has a fast door fill set 0's open window, and seals it.
func (f *fleet) fillWindow() {
	l := f.m.ledgers[0]
	for open := l.window().Number; l.window().Number == open; {
		f.wantStatus("a fast door", wire.Stored, 0, open, nodes(1, 2), 0)
	}
	f.report(nodes(1, 2, 3), nodes(1, 2, 3))
}

func TestASlowDoorsBundleCountsOnceTheSetHasSeenOneComeLate(t *testing.T) {
	f := startSets(t)
	l, oldest := f.m.ledgers[0], uint64(0)
	sendSlowly := func(what string, want wire.Status) uint64 {
		named := l.window().Number
		for range 5 {
			if f.fillWindow(); l.window().Oldest() < oldest || l.State.SealedSlack != l.window().Slack {
				t.Fatalf("window %v follows one that refused names below %d, and nodes are told a slack of %d", l.window(), oldest, l.State.SealedSlack)
			}
			oldest = l.window().Oldest()
		}
		f.wantStatus(what, want, 0, named, nodes(1, 2), 1)
		return named
	}
	first := sendSlowly("the first try", wire.Busy)
	f.twin = reload(t, snapshotOf(f.m))
	sendSlowly("the second try", wire.Stored)
	f.wantStatus("a bundle that nodes may have dropped", wire.Busy, 0, first, nodes(1, 2), 1)

	before := l.window().Number
	f.must(&pb.EraseRequest{})
	f.run(2 * secondCutAfter)
	f.wantStatus("a bundle from before an erasure", wire.Busy, 0, before, nodes(1, 2), 1)

	f.m.clock.now, f.twin = f.m.clock.now+slackLasts, nil
	if got := f.m.nextSlack(l, f.m.index); got != 0 {
		t.Errorf("with no slow door left, the next window gets a slack of %d", got)
	}
}

// Every server would otherwise keep all that the other sets log in the next ten minutes.
func TestTheLastEventsOfADrainedSetZeroDoNotHoldTheLog(t *testing.T) {
	f := startSets(t)
	f.apply(bundleEntry(f.nextAppend(0)))
	logged := f.index
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 1, Members: nodes(11, 12, 13)})
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_DRAIN})
	if f.m.LogNeededAfter() != logged-1 {
		t.Fatalf("the event in entry %d holds the log after entry %d", logged, f.m.LogNeededAfter())
	}
	for began := f.m.ServiceTime(); f.m.ServiceTime() < began+windowPause+time.Second; {
		f.apply(wire.TickEntry(wire.TickCap))
	}
	if f.report(nodes(1, 2, 3), nodes(1, 2, 3)); f.m.LogNeededAfter() < logged {
		t.Errorf("the log is still held after entry %d", f.m.LogNeededAfter())
	}
}

func TestAddingASetNeedsAStampOnlyOnceOneIsBeingRetired(t *testing.T) {
	f := startSets(t)
	unstamped := func(set uint32) *pb.Error {
		first := uint64(10 * set)
		r := request(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: set, Members: nodes(first+1, first+2, first+3)})
		r.Stamp, r.StampedByDoor = f.must(&pb.StampRequest{}).GetStamp().GetStamp(), true
		return f.do(r)[0].GetError()
	}
	for set := range uint32(2) {
		if refusal := unstamped(set + 1); refusal != nil {
			t.Fatal(refusal)
		}
	}
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_DRAIN, Set: 1})
	if refusal := unstamped(3); refusal.GetCode() != pb.Code_CODE_REFUSED {
		t.Errorf("with a drained set, it gave %v", refusal)
	}
}
