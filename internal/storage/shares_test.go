package storage

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func shareOf(t *testing.T, id wire.ShardID, shares uint32) (share uint32) {
	t.Helper()
	owners := 0
	for s := range shares {
		if (Share{Number: s, Of: shares}).Has(id) {
			share, owners = s, owners+1
		}
	}
	if owners != 1 {
		t.Fatalf("stream %d is in %d of %d shares", id, owners, shares)
	}
	return share
}

func TestSharesAreEven(t *testing.T) {
	for _, shares := range []uint32{2, 3, 4, 7, 16} {
		for _, step := range []wire.ShardID{1, 2, 3, 4, 7, 16, 100, 987, 4096} {
			const each = 1024
			counts := make([]int, shares)
			for i := range wire.ShardID(each * shares) {
				counts[shareOf(t, 5+i*step, shares)]++
			}
			slack := each / 8
			if step == 1 {
				slack = 1
			}
			if slices.Min(counts) < each-slack || slices.Max(counts) > each+slack {
				t.Errorf("ids at steps of %d were split into %v", step, counts)
			}
		}
	}
}

// Saved positions would skip streams if the split changed.
func TestTheSplitOfVersion2IsFixed(t *testing.T) {
	var got []byte
	for id := range wire.ShardID(30) {
		got = append(got, '0'+byte(shareOf(t, id*1001, 5)))
	}
	if want := "023013420304322301131031004322"; string(got) != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
