package archiver

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// onlyLedger is a set that has archived all of its runs.
type onlyLedger struct {
	Set
	state *pb.SetState
}

func (s onlyLedger) Ledger() (*pb.SetState, bool) { return s.state, true }
func (s onlyLedger) Runs() catalog.Runs           { return nil }
func (s onlyLedger) Settled() catalog.Runs        { return nil }

func nameOf(number, events uint64) string {
	return run.Info{Extent: run.Extent{After: 1 + 10*number, Through: 11 + 10*number, Level: 1}, Events: events, Bytes: 9}.Name()
}

func TestTheCollectorListsWhatHasChangedAndTheRestByTurns(t *testing.T) {
	const runs = 5 * sweptAtOnce
	state := new(pb.SetState)
	for i := range uint64(runs) {
		state.Archived = append(state.Archived, nameOf(i, 9))
	}
	ar, unlisted := New(Config{Set: onlyLedger{state: state}, ID: 2}), slices.Clone(state.GetArchived())
	for turn := range uint64(6) {
		changed := 700 * turn
		state.Archived = slices.Sorted(slices.Values(append(slices.Clone(state.GetArchived()), nameOf(changed, 3))))
		ranges := ar.toList(ar.ledger.of(state))
		ar.collector.seen = state.GetArchived()
		listed := func(name string) bool {
			return slices.ContainsFunc(ranges, func(r archive.Range) bool { return r.After < "set2-"+name && "set2-"+name < r.Before })
		}
		if !listed(nameOf(changed, 9)) || !listed(nameOf(runs+5, 9)) {
			t.Errorf("turn %d leaves out a superseded object, or an upload past the newest", turn)
		}
		if others := slices.DeleteFunc(slices.Clone(state.GetArchived()), listed); len(others) < runs-sweptAtOnce-20 {
			t.Errorf("turn %d lists all but %d objects", turn, len(others))
		}
		unlisted = slices.DeleteFunc(unlisted, listed)
	}
	if len(unlisted) > 0 {
		t.Errorf("%d objects were never listed", len(unlisted))
	}
}
