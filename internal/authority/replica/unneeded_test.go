package replica

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// loseASet stores an event of a stream in each of two sets, and stops the second.
func (r *rig) loseASet() (names [2]string, leases [2]lease) {
	nodes := r.addSet()
	for i := 0; names[0] == "" || names[1] == ""; i++ {
		name := fmt.Sprintf("s/%03d", i)
		l := r.acquire(name)
		r.until("an event is stored", func() bool { return r.append(l, 1, "x") == wire.Stored })
		must(r.view(func(m *state.Machine) error {
			set := m.Holders(wire.ShardID(l.grant.GetShardId()))[0]
			names[set], leases[set] = name, l
			return nil
		}))
	}
	for _, n := range nodes {
		n.stop()
	}
	return names, leases
}

func TestAGroupsSeekToATimeWaitsOnlyForASetThatHasHadItsStreams(t *testing.T) {
	for lost := range 2 {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			r := startAlone(t)
			names, leases := r.loseASet()
			must(0, r.putGroup(names[lost]))
			r.wallAhead.Add(int64(time.Hour))
			r.append(leases[0], 2, "y")
			req := r.seekGroup(r.call(read(names[0])).GetRead().GetEvents()[1].GetTimeUnixMs())
			r.forceTrim(names[0], 2) // so that the search looks for marks too
			if lost == 1 {
				if _, err := r.door.Call(r.ctx, r.root, feed(req)); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
					t.Errorf("the group passed a set that has its events: %v", err)
				}
			} else if got, missed := r.catchUp(req); !slices.Equal(got, []uint64{2}) || missed {
				t.Errorf("the group got %v, and that it missed events is %v", got, missed)
			}
		})
	}
}

func TestAFeedWaitsOnlyForASetThatHasHadItsStreams(t *testing.T) {
	r := startAlone(t)
	names, leases := r.loseASet()
	r.append(leases[0], 2, "y")
	if got, _ := r.catchUp(&pb.FeedRequest{Prefix: names[0]}); !slices.Equal(got, []uint64{1, 2}) {
		t.Errorf("the feed gave %v", got)
	}
	for _, prefix := range []string{names[1], "s/", ""} {
		for req := (&pb.FeedRequest{Prefix: prefix}); ; {
			resp, err := r.door.Call(r.ctx, r.root, feed(req))
			if pb.CodeOf(err) == pb.Code_CODE_UNAVAILABLE {
				break
			} else if req.Position = resp.GetFeed().GetPosition(); err != nil || resp.GetFeed().GetCaughtUp() {
				t.Fatalf("the feed of %q passed a set that has its events: %v", prefix, err)
			}
		}
	}
}

func TestAReadDoesNotAskASetThatItsStreamCameToLater(t *testing.T) {
	r := startAlone(t)
	r.append(r.acquire("a"), 1, "x")
	r.addSet()
	r.changeSets(&pb.ChangeSetsRequest{Action: pb.ChangeSetsRequest_ACTION_DRAIN, Set: new(uint32)})
	var asked atomic.Int32
	r.bent.Store(&bentHistory{beforeRead: func(context.Context, wire.Seq) error {
		asked.Add(1)
		return nil
	}})
	if got := r.call(read("a")).GetRead().GetEvents(); len(got) != 1 || asked.Load() != 1 {
		t.Errorf("the read asked %d nodes for %d events", asked.Load(), len(got))
	}
}
