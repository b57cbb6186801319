package storage

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// damagedEverywhere returns a set of three, each of whose nodes has one damaged block in the same run.
func damagedEverywhere(t *testing.T, sameBlock bool) (nodes []*node, r catalog.Run) {
	h := newHistory(3, 400)
	h.grow(2000)
	nodes = three(t, h, small)
	nodes[0].settle()
	r = slices.MaxFunc(nodes[0].runs(), func(a, b catalog.Run) int { return int(a.Bytes - b.Bytes) })
	for i, n := range nodes {
		handle, err := n.catalog.Hold(r)
		must(t, err)
		offset := int64(i) * (handle.IndexOffset() - 1) / 2
		if handle.Release(); sameBlock {
			offset = 0
		}
		must(t, n.fs.(*disk.Mem).Corrupt(fileOf(r), offset, 1))
	}
	for _, n := range nodes {
		n.repairer.Suspect(&run.Error{Run: r.Info})
	}
	return nodes, r
}

func TestARunThatIsDamagedInAnotherPlaceOnEachNodeIsRepaired(t *testing.T) {
	t.Parallel()
	nodes, _ := damagedEverywhere(t, false)
	for _, n := range nodes {
		n.until("the run is repaired", n.sound)
		n.check()
	}
}

func TestABlockThatIsDamagedOnEveryNodeCostsOnlyItsOwnEvents(t *testing.T) {
	t.Parallel()
	nodes, r := damagedEverywhere(t, true)
	n := nodes[0]
	held, unread := map[run.Span]bool{}, map[run.Span]bool{}
	must(t, n.remote.Survey(t.Context(), 0, At{}, func(h salvage.Holding) {
		for _, span := range h.Spans {
			held[span] = held[span] || h.Extent == r.Extent && h.Object != salvage.CopyUnread
			unread[span] = unread[span] || h.Object == salvage.CopyUnread
		}
	}))
	spans, err := n.seek(t.Context(), r, 0, 0)
	must(t, err)
	defer spans.Close()
	lost := map[wire.ShardID]wire.Seq{}
	for spans.Next() {
		s := spans.Span()
		_, err := spans.Events()
		bare := run.Span{Shard: s.Shard, First: s.First, End: s.End}
		if listed := held[bare]; listed != (err == nil) || unread[bare] == listed {
			t.Fatalf("the survey has %+v: %v, and reading it gives %v", s, listed, err)
		} else if !listed {
			lost[s.Shard] = s.End
		}
	}
	if len(lost) == 0 || len(lost) > len(n.history.streams)/2 {
		t.Fatalf("%d streams have lost events", len(lost))
	}
	for id, end := range lost {
		n.history.streams[id].first = end
	}
	for _, n := range nodes {
		n.until("the run is written again without the block", func() bool {
			_ = n.tidy(Trims{First: n.history.first, Last: 1}, JobReclaim) // it may meet the damage itself
			return n.sound()
		})
		n.check()
	}
}

func TestANodeFindsTheDamageThatKeepsItsPeersFromCopyingARun(t *testing.T) {
	t.Parallel()
	h := newHistory(3, 40)
	h.grow(300)
	n := newNode(t, h, newMem(1), small)
	n.settle()
	r := n.runs()[0]
	must(t, n.fs.(*disk.Mem).Corrupt(fileOf(r), 0, 1))
	n.voter.add(newMem(2), small)
	n.voter.add(newMem(3), small)
	n.until("it reports the damage", func() bool { return strings.Contains(n.problem(), r.Name()) })
	damaged := false
	must(t, n.remote.Survey(t.Context(), 0, At{}, func(h salvage.Holding) { damaged = damaged || h.Object == salvage.CopyDamaged }))
	if !damaged {
		t.Error("a survey misses it")
	}
}

// flipping is a cursor in a faulty memory, which changes the first payload that it is asked for.
type flipping struct {
	run.Cursor
	flipped *bool
}

func (f flipping) Events() ([]Event, error) {
	events, err := f.Cursor.Events()
	if !*f.flipped && err == nil && len(events[0].Data) > 0 {
		events[0].Data[0] ^= 1
		*f.flipped = true
	}
	return events, err
}

func withAFlip(parts catalog.Runs) rewriting {
	flipped := false
	return rewriting{parts: parts, level: parts[0].Level + 1, through: func(c run.Cursor) run.Cursor { return flipping{c, &flipped} }}
}

func TestAMergeThatChangesAnEventDoesNotReplaceItsParts(t *testing.T) {
	t.Parallel()
	h := newHistory(4, 20)
	h.grow(200)
	n := newNode(t, h, newMem(1), small)
	n.seal()
	if _, err := n.rewriteAs(t.Context(), withAFlip(n.runs()[:3])); !errors.Is(err, run.ErrDiffers) {
		t.Errorf("the merge gave %v", err)
	}
	n.check()
}

func TestAPeersMergeThatChangedAnEventIsNotCopied(t *testing.T) {
	t.Parallel()
	h := newHistory(4, 20)
	h.grow(200)
	nodes := newSet(t, h, small, newMem(1), newMem(2))
	n, faulty := nodes[0], nodes[1]
	n.seal()
	must(t, faulty.withContents(t.Context(), withAFlip(faulty.runs()[:3]), func(c run.Contents) error {
		draft, err := faulty.write(t.Context(), c, func() {})
		must(t, err)
		return faulty.install(draft)
	}))
	n.until("the first runs are merged", func() bool {
		must(t, faulty.tidy(Trims{}, JobMergeWindows))
		must(t, n.tidy(Trims{}, JobMergeWindows))
		return n.runs()[0].Level > 0
	})
	n.check()
}
