package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Two rigs have one cluster id and different logs, as a cluster has before and after a vouch.
func TestAPositionOfAnotherHistoryIsRefused(t *testing.T) {
	var position []byte
	for _, events := range []int{3, 50} {
		t.Run(fmt.Sprint(events), func(t *testing.T) { // it waits for the rig, which runs in parallel
			t.Run("rig", func(t *testing.T) {
				r := startAlone(t)
				r.wallAhead.Add(int64(events) << 40)
				l, req := r.acquire("a"), new(pb.FeedRequest)
				r.fill(l, 1, events, 1)
				if position == nil {
					r.catchUp(req)
					position = req.GetPosition()
					return
				}
				var err error
				for seq := wire.Seq(events + 1); ; seq++ {
					if _, err = r.door.Call(r.ctx, r.root, feed(&pb.FeedRequest{Position: position})); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
						break
					}
					r.fill(l, seq, 1, 1)
				}
				if pb.CodeOf(err) != pb.Code_CODE_WRONG_CLUSTER {
					t.Errorf("the position got %v", err)
				}
			})
		})
	}
}

// A position from before version 4 has no lineage.
func TestAnEarlierPositionOfAnotherHistoryIsRefused(t *testing.T) {
	var position []byte
	t.Run("the lost history", func(t *testing.T) { // it waits for the rig, which runs in parallel
		t.Run("rig", func(t *testing.T) {
			r, req := startOld(t), new(pb.FeedRequest)
			r.fill(r.acquire("a"), 1, 400, 1)
			r.catchUp(req)
			position = req.GetPosition()
			r.raise()
			r.catchUp(req) // in its own history it stays good
		})
	})
	for _, upgraded := range []bool{false, true} { // the log has yet to reach the position, or has passed it in version 4
		t.Run(fmt.Sprint(upgraded), func(t *testing.T) {
			r := startAlone(t)
			if upgraded {
				r.fill(r.acquire("a"), 1, 1000, 1)
			}
			if _, err := r.door.Call(r.ctx, r.root, feed(&pb.FeedRequest{Position: position})); pb.CodeOf(err) != pb.Code_CODE_WRONG_CLUSTER {
				t.Errorf("the position got %v", err)
			}
		})
	}
}

func TestAGroupsHolderFromBeforeARecoveryIsNotToldToStartAgain(t *testing.T) {
	req := &pb.FeedRequest{Group: "g"}
	t.Run("the lost history", func(t *testing.T) { // it waits for the rig, which runs in parallel
		t.Run("rig", func(t *testing.T) {
			r := startAlone(t)
			must(0, r.putGroup("a"))
			r.fill(r.acquire("a"), 1, 3, 1)
			r.catchUp(req)
		})
	})
	t.Run("the recovered one", func(t *testing.T) {
		r := startAlone(t)
		must(0, r.putGroup("a"))
		_, err := r.door.Call(r.ctx, r.root, feed(req))
		if pb.CodeOf(err) != pb.Code_CODE_WRONG_CLUSTER || !strings.Contains(err.Error(), "the group goes on by itself") {
			t.Errorf("the position got %v", err)
		}
	})
}

func TestAPrefixWithAStarIsNotOneWithout(t *testing.T) {
	r := startAlone(t)
	req := &pb.FeedRequest{Prefix: "scans*"}
	r.catchUp(req)
	r.catchUp(req)
	if _, err := r.try(r.root, feed(&pb.FeedRequest{Prefix: "scans", Position: req.GetPosition()})); pb.CodeOf(err) != pb.Code_CODE_INVALID {
		t.Errorf("a position of scans* with scans: %v", err)
	}
}

func TestAGroupIsNotCreatedAgainWithAnotherReach(t *testing.T) {
	for _, c := range []struct {
		first, second  string
		older, refused bool
	}{{"scans", "scans*", false, true}, {"scans*", "scans", false, true}, {"scans", "scans*", true, true}, {"scans*", "scans", true, false}, {"scans/", "scans/*", false, false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			r := startOld(t)
			if !c.older {
				r.raise()
			}
			must(0, r.putGroup(c.first))
			r.raise()
			if err := r.putGroup(c.second); (pb.CodeOf(err) == pb.Code_CODE_ALREADY_EXISTS) != c.refused {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAnEarlyPageIsNotConfirmedAfterASkip(t *testing.T) {
	r := startAlone(t)
	must(0, r.putGroup("a"))
	r.append(r.acquire("a"), 1, "good", "bad")
	early := func() *pb.Request {
		id := r.call(&pb.Request{Body: feed(&pb.FeedRequest{Group: "g"}).Body, Packed: true, Early: true}).GetPacked().GetEarlyId()
		return &pb.Request{Body: &pb.Request_ConfirmPage{ConfirmPage: id}}
	}
	confirm := early()
	r.call(r.stamped(&pb.Request{Body: &pb.Request_Skip{Skip: &pb.SkipRequest{Group: "g", What: &pb.SkipRequest_Event_{Event: &pb.SkipRequest_Event{Shard: "a", Seq: 2}}}}}))
	if _, err := r.try(r.root, confirm); err == nil {
		t.Error("a page with a skipped event was confirmed")
	}
	r.until("a later page is confirmed", func() bool { _, err := r.try(r.root, early()); return err == nil })
}

// The snapshot is the server's own, but for the name of one stream.
func TestAFeedForgetsTheNamesOfAReplacedState(t *testing.T) {
	r := startAlone(t)
	r.append(r.acquire("old/1"), 1, "x")
	r.append(r.acquire("new/2"), 1, "x")
	r.catchUp(&pb.FeedRequest{Prefix: "new/"})
	r.catchUp(&pb.FeedRequest{Prefix: "old/"})
	r.betweenBatches(func() {
		var coded []byte
		for snapshot, done := r.machine.BeginSnapshot(), false; !done; {
			var chunk []byte
			chunk, done = snapshot.Next(nil)
			coded = append(coded, chunk...)
		}
		const head = len("DPSTATE") + 1
		body := bytes.ReplaceAll(coded[head+8:], []byte("old/1"), []byte("new/1"))
		coded = append(binary.LittleEndian.AppendUint32(coded[:head+4], crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli))), body...)
		r.machine = must(state.Load(bytes.NewReader(coded)))
	})
	if got, _ := r.catchUp(&pb.FeedRequest{Prefix: "new/"}); len(got) != 2 {
		t.Errorf("the feed has %d events, not 2", len(got))
	}
}

func TestALargePageOfLongNamesCanBeUnpacked(t *testing.T) {
	const streams, rounds = 1000, 70
	r := startWithASet(t)
	var names []string
	for i := range streams {
		names = append(names, fmt.Sprintf("%s%05d", strings.Repeat("n", wire.MaxNameBytes-5), i))
	}
	var leases []lease
	for some := range slices.Chunk(names, 100) {
		l := r.acquire(fmt.Sprint("session/", r.secrets))
		update := r.call(&pb.Request{Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{Session: l.session, Counter: 2, Shards: some}}}).GetUpdate()
		for _, grant := range update.GetChanges() {
			if grant.GetShardId() != l.grant.GetShardId() {
				leases = append(leases, lease{l.session, grant})
			}
		}
	}
	var writers sync.WaitGroup
	for _, l := range leases {
		writers.Go(func() {
			for seq := wire.Seq(1); seq <= rounds && r.ctx.Err() == nil; {
				if r.append(l, seq, "x") == wire.Stored {
					seq++
				}
			}
		})
	}
	writers.Wait()
	events := 0
	for req, done := new(pb.FeedRequest), false; !done; {
		reply := r.call(&pb.Request{Body: feed(req).Body, Packed: true, PayloadRefs: true})
		if packed := reply.GetPacked(); packed != nil {
			if _, err := wire.Unpack(nil, packed.GetHeads()); err != nil {
				t.Fatalf("a page of %d events: %v", packed.GetCount(), err)
			}
			events += int(packed.GetCount())
		}
		req.Position, done = reply.GetFeed().GetPosition(), reply.GetFeed().GetCaughtUp()
	}
	if events != streams*rounds+1 { // the set began with one
		t.Errorf("the feed has %d events", events)
	}
}
