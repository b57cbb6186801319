package epoch

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

// A mark that has lost its end must not pass for another.
func FuzzMark(f *testing.F) {
	f.Add(FormatMark(&pb.LogMark{Epoch: 1 << 63, Index: 1234, Lineage: 7}))
	f.Fuzz(func(t *testing.T, text string) {
		if _, ok := ParseMark(text); !ok {
			return
		}
		for end := range len(text) {
			if m, ok := ParseMark(text[:end]); ok {
				t.Fatalf("a part of %q was read as %v", text, m)
			}
		}
	})
}

func TestOnlyAnotherFirstEpochIsAnotherFounding(t *testing.T) {
	founded, vouched := Chain{{Id: 1}, recovery(2, 10)}, Chain{recovery(3, 10)}
	if !founded.FoundedAfter(9) || founded.FoundedAfter(1) || founded.FoundedAfter(0) || vouched.FoundedAfter(1) || (Chain{}).FoundedAfter(1) {
		t.Error("FoundedAfter is wrong")
	}
}
