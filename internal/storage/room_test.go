package storage

import (
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A bundle compresses the copies of an event to one, and a run sorts them apart.
func TestAWindowClaimsAsMuchSpaceAsItsRunTakes(t *testing.T) {
	t.Parallel()
	const streams = 32
	n := newNode(t, newHistory(1, streams), newMem(1), Options{})
	n.history.windowWeight = 1 << 30
	for range 32 {
		notice, to := make([]byte, 8<<10), wire.ShardID(0)
		_, _ = rand.Read(notice)
		n.history.bundle(streams, func() (wire.ShardID, [][]byte) {
			to++
			return to - 1, [][]byte{notice}
		})
	}
	n.apply()
	n.until("the window is indexed", func() bool { return len(n.layout.Load().windows[0].Unindexed()) == 0 })
	claimed := n.report().GetUnsortedBytes()
	n.history.cut()
	n.seal()
	if taken := n.report().GetRunBytes(); claimed < taken*9/10 {
		t.Errorf("the window claimed %d KiB, and its run takes %d", claimed>>10, taken>>10)
	}
}

func TestAMergeWaitsForRoomForItsScratchFilesToo(t *testing.T) {
	t.Parallel()
	fs := crowdedFS{newMem(1), new(atomic.Uint64)}
	fs.free.Store(1 << 40)
	n := newNode(t, withParcels(newHistory(1, 1), 1<<20), fs, small)
	n.history.windowWeight = 1 << 30
	for range small.FanIn {
		n.history.bundle(1, func() (wire.ShardID, [][]byte) { return 0, make([][]byte, 1000) })
		n.history.cut()
	}
	n.seal()
	fs.free.Store(uint64(roomToMerge(n.runs().Bytes() + n.runs().Events())))
	if must(t, n.tidy(Trims{})); levelsOf(n.runs()) != "000" {
		t.Errorf("with a byte to spare for each event, the runs have the levels %s", levelsOf(n.runs()))
	}
	fs.free.Store(uint64(roomToMerge(n.runs().Bytes() + 16*n.runs().Events())))
	if must(t, n.tidy(Trims{})); levelsOf(n.runs()) != "1" {
		t.Errorf("with room, the runs have the levels %s", levelsOf(n.runs()))
	}
}

// behindAMerge returns a full node that has only the first part of its peers' merged run.
func behindAMerge(t *testing.T) *node {
	fs := crowdedFS{newMem(3), new(atomic.Uint64)}
	fs.free.Store(1 << 40)
	nodes := newSet(t, newHistory(1, 1), Options{FanIn: 3}, newMem(1), newMem(2), fs)
	n := nodes[2]
	n.history.windowWeight = 1 << 30
	n.sealLargeWindow()
	n.seal()
	fs.free.Store(logRoom - 1)
	n.until("the disk is measured", n.starved.Load)
	n.sealLargeWindow()
	n.sealLargeWindow()
	n.until("its peers have merged", func() bool {
		return !slices.ContainsFunc(nodes[:2], func(peer *node) bool { return peer.tidy(Trims{}) != nil }) &&
			levelsOf(nodes[0].runs())+levelsOf(nodes[1].runs()) == "11" && len(n.layout.Load().windows) == 1
	})
	return n
}

func TestAFullNodeThatRestartsStillFreesItsTrimmedRuns(t *testing.T) {
	t.Parallel()
	n := behindAMerge(t)
	n.shut()
	n.open()
	n.history.trim(0, 4)
	n.until("it has freed its run", func() bool {
		_ = n.tryReclaim(false) // it is refused until the node has caught up with the ledger
		return n.catalog.Runs().Bytes() < slightBytes/2
	})
}

func TestANodeThatLacksARunSendsRetentionToAnother(t *testing.T) {
	t.Parallel()
	n := behindAMerge(t)
	err := n.node.Set(0).Expire(t.Context(), n.latest(), Retention{Streams: 1, First: n.history.first, Limit: func(wire.ShardID) Limit { return Limit{Bytes: 1} }})
	if pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("the sweep ends with %v", err)
	}
}

func TestABackupKeepsTheIndexOfATrimmedRunOnDiskWithinBounds(t *testing.T) {
	t.Parallel()
	const streams, perBundle = 300_000, 10_000
	fs := crowdedFS{newMem(1), new(atomic.Uint64)}
	fs.free.Store(1 << 40)
	n, to := newNode(t, newHistory(1, streams), fs, Options{}), wire.ShardID(0)
	n.history.windowWeight = 1 << 30
	for range streams / perBundle {
		n.history.bundle(perBundle, func() (wire.ShardID, [][]byte) {
			to++
			return to - 1, [][]byte{{1}}
		})
	}
	n.history.cut()
	n.seal()
	n.history.trim(0, 2)
	export := func() error {
		return n.node.Set(0).Export(t.Context(), Tip{Index: 1}, n.latest(), n.history.first, func(write func(io.Writer) (run.Info, error)) error {
			_, err := write(io.Discard)
			return err
		})
	}
	fs.free.Store(Reserve - 1)
	must(t, export())
	fs.free.Store(logRoom)
	if err := export(); !strings.Contains(fmt.Sprint(err), "temporary file") {
		t.Errorf("with room only for the log, the backup gave %v", err)
	}
}
