package holder

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestItemsKeepTheirBytesUntilReleased(t *testing.T) {
	type item struct {
		chunk      *chunk
		kept, want []byte
	}
	var a arena
	var items []item
	random := rand.New(rand.NewPCG(1, 1))
	for step := 0; step < 50_000 || len(items) > 0; step++ {
		if step < 50_000 && random.IntN(400) >= len(items) {
			want := bytes.Repeat([]byte{byte(step)}, 1+random.IntN(1<<random.IntN(17)))
			ch := a.reserve(len(want))
			ch.bytes = append(ch.bytes, want...)
			items = append(items, item{ch, ch.bytes[len(ch.bytes)-len(want):], want})
			continue
		}
		i := random.IntN(len(items))
		if !bytes.Equal(items[i].kept, items[i].want) {
			t.Fatalf("at step %d an item has changed", step)
		}
		a.release(items[i].chunk)
		items = slices.Delete(items, i, i+1)
	}
	if a.used != 0 {
		t.Fatalf("with no items, %d bytes count as used", a.used)
	}
}
