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
		found := w.Find(0, 1, verdicts+1)
		if len(found) < seen || len(found) > 0 && found[0].First != 1 {
			t.Fatalf("found %d verdicts after %d, or not from the first event", len(found), seen)
		}
		for i, f := range found {
			if v := f.Verdict; v.GetIndex() != uint64(i+1) {
				t.Fatalf("event %d is in verdict %d", i+1, v.GetIndex())
			}
		}
		seen = len(found)
	}
}

// A bundle that was made again from a run has other batches than the one that its verdict counted.
func TestOnlyTheBundleThatWasCountedHasFingerprints(t *testing.T) {
	var builder wire.BundleBuilder
	builder.Add(&wire.Append{Token: 1, Seq: 1, Count: 1}, wire.AppendEvent(nil, []byte("scan")))
	body := builder.AppendStored(nil)
	for v, want := range map[*pb.Verdict]bool{
		{Sum: wire.BundleSum(body), Fingerprinted: true}:     true,
		{Sum: wire.BundleSum(body) + 1, Fingerprinted: true}: false,
		{Sum: wire.BundleSum(body)}:                          false,
	} {
		var u Unpacked
		var known []bool
		err := u.Unpack(v, func(*pb.Verdict, *[]byte) ([]byte, error) { return body, nil })
		for _, at := range u.Appends {
			known = append(known, at.batch.Known())
		}
		if err != nil || len(known) != 1 || known[0] != want {
			t.Errorf("with the verdict %v: %v and %v", v, known, err)
		}
	}
}
