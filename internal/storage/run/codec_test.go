package run

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// textGroup returns one block's events, which have a subject and a little text each.
func textGroup(t *testing.T) (g *endedGroup, events []Event) {
	random, w := rand.New(rand.NewPCG(1, 2)), newWriter(t.Context(), io.Discard, windowOf(0, nil))
	t.Cleanup(w.recycle)
	for len(w.heads)+len(w.payloads) < blockTarget-200 {
		events = append(events, Event{Seq: wire.Seq(len(events) + 1), Token: 1, Index: 2 + random.Uint64N(4000), Batch: wire.Fingerprint{Sum: 2 + random.Uint32()>>5},
			SubjectLen: 12, Data: fmt.Appendf(nil, `HL%010d{"scan":"%016x","hub":"depot %d","grams":%d}`, random.Uint64N(1e10), random.Uint64(), random.IntN(12), random.IntN(90000))})
		w.addEvent(1, &events[len(events)-1])
	}
	w.endGroup()
	return w.filled, events
}

func TestTextIsSmallerInAFrameOfItsOwn(t *testing.T) {
	g, _ := textGroup(t)
	two, one := compress(nil, g.raw, codecFingerprinted), newZstdEncoder().EncodeAll(g.raw, nil)
	if raw, err := zstdDecoder().DecodeAll(two[1:], nil); err != nil || !bytes.Equal(raw, g.raw) || len(two) >= len(one) {
		t.Errorf("two frames take %d bytes and one %d, or they hold other ones: %v", len(two), len(one), err)
	}
}

func TestABlockWithAColumnShrinksWhenItIsPackedTightly(t *testing.T) {
	g, events := textGroup(t)
	g.pack(codecFingerprinted, compress)
	usual := len(g.packed)
	g.pack(codecFingerprinted, compressTightly)
	c := FileCursor{packed: g.packed}
	if err := c.unpack(); err != nil || g.packed[0]&withColumn == 0 || len(g.packed) >= usual {
		t.Fatalf("it has the codec %#x, and %d bytes where it had %d: %v", g.packed[0], len(g.packed), usual, err)
	}
	if !slices.EqualFunc(c.events, events, func(a, b Event) bool { return bytes.Equal(a.Data, b.Data) && a.Index == b.Index && a.Batch == b.Batch }) {
		t.Error("it holds other events")
	}
}
