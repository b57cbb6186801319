package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func seekTo(name, cursor string) *pb.SeekRequest {
	return &pb.SeekRequest{Name: name, To: &pb.SeekRequest_Cursor{Cursor: []byte(cursor)}}
}

func TestAnInboxListsALimitedNumberOfSnapshots(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V8)
	r.must(&pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}})
	r.must(&pb.PoolSpec{Name: "s", Shards: maxSnapshotStreams + 1})
	snapshot := func(i int) *pb.Request { return request(seekTo(fmt.Sprint("s/", i), "1 1 0"+inbox.SuffixOf("in"))) }
	for i := range maxSnapshotStreams {
		r.do(snapshot(i))
	}
	r.apply(wire.TickEntry(tickEvery))
	r.m = reload(t, snapshotOf(r.m))
	if answers := r.do(snapshot(0), snapshot(maxSnapshotStreams)); answers[0].GetError() != nil || answers[1].GetError().GetCode() != pb.Code_CODE_REFUSED {
		t.Fatalf("at the limit, a listed stream and another get %v", answers)
	}
	r.must(seekTo("s/0", "none"))
	r.apply(wire.TickEntry(tickEvery))
	if answer := r.do(snapshot(maxSnapshotStreams))[0]; answer.GetError() != nil || len(r.m.SnapshotStreams("in")) != maxSnapshotStreams {
		t.Errorf("with one stream cleared, another gets %v", answer)
	}
}

func TestNoTwoInboxesHaveOneChecksum(t *testing.T) {
	const one, other = "one", "other"
	r := newRig(t)
	r.m.BeginAt(version.V8)
	r.must(&pb.PoolSpec{Name: one, Shards: 1, Inbox: &pb.InboxSpec{}})
	r.m.poolsBy[one].inbox.sum = inbox.SumOf(other)
	if answer := r.do(request(&pb.PoolSpec{Name: other, Shards: 1, Inbox: &pb.InboxSpec{}}))[0]; answer.GetError().GetCode() != pb.Code_CODE_ALREADY_EXISTS {
		t.Errorf("the second inbox gets %v", answer)
	}
}

func TestVersion8DropsTheCursorsThatAnotherTenantMayHaveStored(t *testing.T) {
	r := lockedRig(t)
	r.m.BeginAt(version.V6)
	do := func(bodies ...proto.Message) {
		for _, body := range bodies {
			if failure := r.doAs(1, body).GetError(); failure != nil {
				t.Fatal(body, failure)
			}
		}
	}
	do(numberedKey(2, pb.Role_ROLE_WRITE, "tenant/"), &pb.PoolSpec{Name: "payroll", Shards: 1, Inbox: &pb.InboxSpec{}})
	for _, owner := range []string{"tenant", "real"} {
		do(&pb.PoolSpec{Name: owner + "/p", Shards: 1, Partitions: 1}, seekTo(owner+"/p/block/0", "0"+inbox.SuffixOf("payroll")),
			&pb.PoolSpec{Name: owner + "/state", Shards: 1}, seekTo(owner+"/state/0", "1 1 0"+inbox.SuffixOf("payroll")))
	}
	r.apply(wire.TickEntry(wire.TickCap))
	r.m.BeginAt(version.V7)
	if err := r.m.CheckDoubtfulCursors(); err != nil {
		t.Errorf("with no rule that waits, the upgrade is refused: %v", err)
	}
	do(&pb.RetentionRule{Name: "payroll/0", MaxAgeMs: 1})
	if err := r.m.CheckDoubtfulCursors(); err == nil || !strings.Contains(err.Error(), "tenant/state/0") {
		t.Errorf("the upgrade would pass a reader that may be real, and gives %v", err)
	}
	for _, m := range []*Machine{reload(t, snapshotOf(r.m)), r.m} {
		m.BeginAt(version.V8)
		m = reload(t, snapshotOf(m))
		kept, _ := m.Lookup("real/state/0")
		if m.InboxReadBy("tenant/p") != "" || m.InboxReadBy("real/p") != "payroll" || !slices.Equal(m.SnapshotStreams("payroll"), []wire.ShardID{kept}) {
			t.Errorf("the pools read %q and %q, and the snapshots are %v", m.InboxReadBy("tenant/p"), m.InboxReadBy("real/p"), m.SnapshotStreams("payroll"))
		}
	}
	do(seekTo("tenant/p/block/0", "0"+inbox.SuffixOf("payroll")))
	if r.m.InboxReadBy("tenant/p") != "payroll" {
		t.Error("a cursor that is stored again does not count")
	}
}

func TestASnapshotThatALossHasTakenAPartOfIncludesNothing(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V8)
	r.must(&pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}})
	r.must(&pb.PoolSpec{Name: "state", Shards: 1})
	id, _ := r.m.Lookup("state/0")
	r.m.editShard(id).last = 9
	want := func(when string, includes uint64) {
		t.Helper()
		if r.m = reload(t, snapshotOf(r.m)); r.m.SnapshotIncludes(id) != includes {
			t.Errorf("%s it includes %d events, want %d", when, r.m.SnapshotIncludes(id), includes)
		}
	}
	lose := func(wholeFrom uint64) {
		r.must(&pb.TrimMany{ShardIds: []uint32{uint32(id)}, Before: []uint64{0}, WholeFrom: []uint64{wholeFrom}, LeavesGaps: true})
	}
	r.must(seekTo("state/0", "4 6 70"+inbox.SuffixOf("in")))
	lose(4)
	want("after the loss of an earlier one", 70)
	lose(5)
	want("after the loss of its first part", 0)
	r.must(seekTo("state/0", "4 6 70"+inbox.SuffixOf("in")))
	want("with the same cursor again", 0)
	r.must(seekTo("state/0", "7 9 80"+inbox.SuffixOf("in")))
	want("as a later one", 80)
	r.m.Restore().NoteSnapshotsGap(id, 9)
	want("after a restore with a gap", 0)
}
