package storage

import (
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/remote"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// The nodes' layouts are made up, and stay so since nothing is applied.
func TestAPeerListsMoreRunsThanAFrameHolds(t *testing.T) {
	t.Parallel()
	nodes := three(t, newHistory(1, 1), small)
	nodes[0].settle()
	var runs catalog.Runs
	var names []string
	for i := range uint64(200_000) {
		info := run.Info{Extent: run.Extent{After: 1 + i, Through: 2 + i, Level: 2, AfterDigest: i + 1, Digest: i + 2}, Events: 256e6, Bytes: 18e9}
		runs, names = append(runs, catalog.Run{Info: info, Archived: true}), append(names, info.Name())
	}
	// The peer has merged two runs between which a stretch ends.
	runs[listedAtOnce-1].Extent = runs[listedAtOnce-1 : listedAtOnce+1].Joined(3)
	runs = slices.Delete(runs, listedAtOnce, listedAtOnce+1)
	eventually(t, "the whole list comes", func() bool {
		asker, peer := *nodes[0].layout.Load(), *nodes[1].layout.Load()
		asker.state = proto.CloneOf(asker.state)
		asker.state.Archived, peer.runs = names, runs
		nodes[0].layout.Store(&asker)
		nodes[1].layout.Store(&peer)
		view, _, err := nodes[0].ask(t.Context(), remote.Peer(nodes[1].member), &pb.ListRuns{Through: math.MaxUint64})
		return err == nil && view.After == 0 && slices.Equal(view.Runs, runs)
	})
}
