package run

import (
	"bytes"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// Release 0.2.0 committed such pieces for a grown pool, and its windows have to be sealed.
func TestATokensRangeMayComeInPieces(t *testing.T) {
	var ended []wire.Range
	for first := wire.Seq(1); first < 5000; first++ { // several pages
		ended = append(ended, wire.Range{Shard: 5, Token: 1, First: first, End: first + 1})
	}
	if _, got, err := read(write(t, nil, ended)); err != nil || !slices.Equal(got, ended) {
		t.Errorf("read %d of %d pieces: %v", len(got), len(ended), err)
	}
	for name, second := range map[string]wire.Range{"overlaps": {Shard: 5, Token: 2, First: 2, End: 4}, "has an earlier token": {Shard: 5, Token: 1, First: 3, End: 4}} {
		ranges := each([]wire.Range{{Shard: 5, Token: 2, First: 1, End: 3}, second})
		if _, err := Write(t.Context(), new(bytes.Buffer), Contents{Header: sampleHeader, Spans: &pieces{}, Ended: ranges}); err == nil {
			t.Errorf("a range that %s was written", name)
		}
	}
}
