package controller

import (
	"testing"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
)

func TestALostObjectCostsOnlyWhatADamagedCopyLacks(t *testing.T) {
	extent, spans := run.Extent{After: 1, Through: 9}, []run.Span{{Shard: 1, First: 1, End: 5}, {Shard: 2, First: 1, End: 3}, {Shard: 2, First: 3, End: 7}}
	var o surveyedObjects
	o.add(salvage.Holding{Extent: extent, Object: salvage.ObjectMissing, Spans: spans})
	o.add(salvage.Holding{Extent: extent, Object: salvage.CopyDamaged, Spans: []run.Span{spans[0], spans[2]}})
	if lost := o.lost().Spans; len(lost) != 1 || lost[0].Shard != 2 || lost[0].End != 3 {
		t.Errorf("it gives up %+v", lost)
	}
}

// A node of the earlier release reports the object of any index that it has.
func TestAMergedObjectsPartsAreNotLost(t *testing.T) {
	part, merged := run.Extent{After: 1, Through: 5}, run.Info{Extent: run.Extent{After: 1, Through: 9, Level: 2}, Sum: 7}
	spans := []run.Span{{Shard: 1, First: 1, End: 5}}
	for _, mergedIsRead := range []bool{false, true} {
		inv := inventory{read: map[runID]bool{}, unasked: map[runID][]uint64{}}
		if inv.note(1, salvage.Holding{Extent: part, Object: salvage.ObjectMissing, Spans: spans}); mergedIsRead {
			inv.note(2, salvage.Holding{Extent: merged.Extent, Sum: merged.Sum, Object: salvage.ObjectFound, Spans: spans})
		}
		inv.dropStale(catalog.Runs{{Info: merged}})
		if lost := inv.objects.lost().Spans; (len(lost) == 0) != mergedIsRead {
			t.Errorf("the merged run is read: %v, and it gives up %+v", mergedIsRead, lost)
		}
	}
}
