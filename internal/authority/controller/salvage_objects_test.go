package controller

import (
	"testing"

	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/run"
)

func TestALostObjectCostsOnlyWhatADamagedCopyLacks(t *testing.T) {
	extent, spans := run.Extent{After: 1, Through: 9}, []run.Span{{Shard: 1, First: 1, End: 5}, {Shard: 2, First: 1, End: 3}, {Shard: 2, First: 3, End: 7}}
	var o surveyedObjects
	o.add(storage.Holding{Extent: extent, Object: storage.ObjectMissing, Spans: spans})
	o.add(storage.Holding{Extent: extent, Object: storage.CopyDamaged, Spans: []run.Span{spans[0], spans[2]}})
	if lost := o.lost().Spans; len(lost) != 1 || lost[0].Shard != 2 || lost[0].End != 3 {
		t.Errorf("it gives up %+v", lost)
	}
}
