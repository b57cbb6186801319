package splice

import (
	"bytes"
	"slices"
	"testing"
)

func TestChangesAtBothEndsOfASortedListAreTwoSteps(t *testing.T) {
	steps, added := Diff([]byte("abcdefg"), []byte("cdefgh"))
	if !slices.Equal(steps, []uint32{0, 2, 0, 5, 0, 1}) || string(added) != "h" {
		t.Errorf("the steps are %v, and add %q", steps, added)
	}
}

func FuzzApplyUndoesDiff(f *testing.F) {
	f.Add([]byte("abc"), []byte("cba"))
	f.Add([]byte(""), []byte("aab"))
	f.Add([]byte("abd"), []byte("acd"))
	f.Fuzz(func(t *testing.T, from, to []byte) {
		steps, added := Diff(from, to)
		if got, err := Apply(from, steps, added); err != nil || !bytes.Equal(got, to) {
			t.Errorf("it gave %q, %v", got, err)
		}
		if _, err := Apply(append(slices.Clone(from), 0), steps, added); err == nil {
			t.Error("the steps also fit a longer list")
		}
		steps = steps[:0]
		for _, count := range to {
			steps = append(steps, uint32(int8(count)))
		}
		_, _ = Apply(from, steps, added) // any steps may come from the network
	})
}
