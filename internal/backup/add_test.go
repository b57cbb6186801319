package backup

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

func TestARunGoesOnOnlyFromItsOwnCuts(t *testing.T) {
	var file bytes.Buffer
	info, err := run.Write(t.Context(), &file, run.Contents{Header: run.Header{Extent: run.Extent{After: 10, Through: 30, Level: 1, AfterDigest: 1, Digest: 3}},
		Cuts: []run.Cut{{Index: 20, Digest: 2}}, Spans: run.Merge(), Ended: func(func(wire.Range, error) bool) {}})
	if err != nil {
		t.Fatal(err)
	}
	for tip, want := range map[[2]uint64]bool{{10, 1}: true, {20, 2}: true, {10, 9}: false, {20, 9}: false, {5, 1}: false, {25, 2}: false, {30, 3}: false} {
		if goesOnFrom(run.Cut{Index: tip[0], Digest: tip[1]}, info, bytes.NewReader(file.Bytes())) != want {
			t.Errorf("for the index and digest %v, it is not %v", tip, want)
		}
	}
}
