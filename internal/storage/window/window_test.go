package window

import (
	"sync"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// indexEvent adds a verdict that gives each of so many streams its event with the verdict's number.
func indexEvent(t *testing.T, w *Window, number uint64, streams wire.ShardID) {
	var builder wire.BundleBuilder
	for shard := range streams {
		builder.Add(&wire.Append{Shard: shard, Token: 1, Seq: wire.Seq(number), Count: 1}, wire.AppendEvent(nil, []byte("scan")))
	}
	var b wire.Bundle
	body := builder.AppendStored(nil)
	if err := b.Parse(body); err != nil {
		t.Error(err)
	}
	w.Add(&pb.Verdict{Index: number, Body: body})
	w.Index(&b, len(body))
}

// Apply adds verdicts, and indexing a large bundle takes long. If it had to wait for that, this test would never end.
func TestAVerdictIsAddedWhileTheIndexIsLocked(t *testing.T) {
	var w Window
	indexEvent(t, &w, 1, 1)
	w.streams.mu.Lock()
	defer w.streams.mu.Unlock()
	if w.Add(&pb.Verdict{Index: 2}); w.Header().Through != 2 || len(w.Unindexed()) != 1 {
		t.Errorf("the window ends at %d, with %d verdicts to index", w.Header().Through, len(w.Unindexed()))
	}
}

func TestAReaderFindsAStreamWholeWhileTheIndexGrows(t *testing.T) {
	const verdicts = 300
	var w Window
	var indexing sync.WaitGroup
	defer indexing.Wait()
	indexing.Go(func() {
		for number := uint64(1); number <= verdicts; number++ {
			indexEvent(t, &w, number, wire.ShardID(8*number)) // more streams each time, so the tables grow
		}
	})
	for seen := 0; seen < verdicts; {
		found, first := w.Find(0, 1, verdicts+1)
		if len(found) < seen || len(found) > 0 && first != 1 {
			t.Fatalf("found %d verdicts from event %d, after %d", len(found), first, seen)
		}
		for i, v := range found {
			if v.GetIndex() != uint64(i+1) {
				t.Fatalf("event %d is in verdict %d", i+1, v.GetIndex())
			}
		}
		seen = len(found)
	}
}
