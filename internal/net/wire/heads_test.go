package wire

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
)

func fillBundle(b *BundleBuilder, n int) (appends []Append, events []byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range n {
		a := Append{Secret: Secret(random.Uint64()), Shard: ShardID(random.IntN(2_000_000)), Token: 1<<41 + Token(random.IntN(9)), Seq: Seq(1 + random.IntN(9000)), Count: 1}
		if i == 3 {
			a.Shard, a.Token, a.Seq, a.Cursor = math.MaxUint32, math.MaxUint64, math.MaxUint64, []byte("at 7")
		}
		event := AppendEvent(nil, fmt.Appendf(nil, `{"order":%d,"state":"shipped","weight":%d}`, random.Uint64(), random.Uint32()))
		b.Add(&a, event)
		appends, events = append(appends, a), append(events, event...)
	}
	return appends, events
}

func TestABundleSplitsIntoWhatVotersAndStorageNodesNeed(t *testing.T) {
	for n, codec := range map[int]byte{4: codecNone, 40: codecMinLZ, 400: codecHuffman, 20000: codecHuffman} {
		var builder BundleBuilder
		want, wantEvents := fillBundle(&builder, n)
		stored := builder.AppendStored(nil)
		sent := Heads{Set: 2, Name: BundleName{3, 4, 5}, Sum: BundleSum(stored), EventBytes: builder.EventBytes(),
			Receipts: []Receipt{{6, 7}, {8, math.MaxUint64}}, Bundle: builder.AppendHeads(nil)}
		entry := sent.AppendEntry(nil, 9)

		var h Heads
		var voters, storage Bundle
		if h.Parse(entry[EntryHeader:]) != nil || !reflect.DeepEqual(h, sent) || voters.Parse(h.Bundle) != nil || storage.Parse(stored) != nil {
			t.Fatalf("%d appends: the heads or the bundle do not parse", n)
		}
		if events, err := storage.Events(nil); err != nil || !bytes.Equal(events, wantEvents) || stored[layoutAt]&layoutCodec != codec {
			t.Fatalf("%d appends: wrong events in codec %d: %v", n, stored[layoutAt]&layoutCodec, err)
		}
		for i, a := range want {
			head, kept := a, a
			head.Size, kept.Secret = 0, 0
			if !reflect.DeepEqual(voters.Appends[i], head) || !reflect.DeepEqual(storage.Appends[i], kept) {
				t.Fatalf("append %d is %+v for voters and %+v for storage, want %+v", i, voters.Appends[i], storage.Appends[i], a)
			}
		}
		if n >= 400 && len(entry) > (7+secretSize)*n {
			t.Errorf("%d heads take %d bytes", n, len(entry))
		}
	}
}

func FuzzHeads(f *testing.F) {
	var b BundleBuilder
	fillBundle(&b, 400)
	f.Add((&Heads{Receipts: []Receipt{{1, 2}}, Bundle: b.AppendStored(nil)}).AppendEntry(nil, 1)[EntryHeader:])
	f.Fuzz(func(t *testing.T, body []byte) {
		var h Heads
		var b Bundle
		if h.Parse(body) != nil || b.Parse(h.Bundle) != nil {
			return
		}
		if events, err := b.Events(nil); err == nil && len(events) != b.EventBytes() {
			t.Fatalf("%d bytes of events, want %d", len(events), b.EventBytes())
		}
	})
}
