package sets

import (
	"fmt"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func receipt(node, incarnation uint64) wire.Receipt {
	return wire.Receipt{Node: node, Incarnation: incarnation}
}

func members(ids ...uint64) (all []wire.Receipt) {
	for _, id := range ids {
		all = append(all, receipt(id, 10*id))
	}
	return all
}

func TestAQuorumCountsOnlyPresentIncarnationsOfBothLists(t *testing.T) {
	three, joint := Quorum{Members: members(1, 2, 3)}, Quorum{Members: members(1, 2, 3), Next: members(2, 3, 4)}
	for name, c := range map[string]struct {
		q        Quorum
		receipts []wire.Receipt
		want     bool
	}{
		"two of three":        {three, members(1, 3), true},
		"one twice":           {three, members(1, 1), false},
		"a stranger":          {three, members(1, 4), false},
		"an old incarnation":  {three, append(members(1), receipt(2, 7)), false},
		"no incarnations yet": {Quorum{Members: []wire.Receipt{receipt(1, 0)}}, []wire.Receipt{receipt(1, 0)}, false},
		"no members":          {Quorum{}, nil, false},
		"only the old":        {joint, members(1, 2), false},
		"only the new":        {joint, members(3, 4), false},
		"both":                {joint, members(2, 3), true},
	} {
		if got := c.q.Met(c.receipts); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

type outlet struct{ did []string }

func (o *outlet) Store(node uint64, name wire.BundleName, b string) {
	o.did = append(o.did, fmt.Sprintf("%s/%d.%d>%d", b, name.Window, name.Count, node))
}

func (o *outlet) Submit(_ wire.BundleName, receipts []wire.Receipt, b string) {
	o.did = append(o.did, fmt.Sprintf("submit %s/%d", b, len(receipts)))
}

func TestAPipelineSubmitsInOrderAndStoresAgainWhatMayBeLost(t *testing.T) {
	o := new(outlet)
	p := NewPipeline[string](9, o)
	want := func(did ...string) {
		t.Helper()
		if !slices.Equal(o.did, did) {
			t.Fatalf("got %q, want %q", o.did, did)
		}
		o.did = nil
	}
	name := func(window, count uint64) wire.BundleName {
		return wire.BundleName{Window: window, Door: 9, Count: count}
	}

	p.Add("a")
	want()
	p.SetView(Window{Number: 1}, Quorum{Members: members(1, 2, 3)})
	want("a/1.1>1", "a/1.1>2", "a/1.1>3")
	p.Add("b")
	want("b/1.2>1", "b/1.2>2", "b/1.2>3")
	p.Receive(name(1, 2), receipt(1, 10))
	p.Receive(name(1, 2), receipt(2, 20))
	p.Receive(name(1, 1), receipt(1, 10))
	want()
	p.Connected(1)
	p.Connected(2)
	want("a/1.1>2")

	// Node 2 restarts, which voids its receipt for b.
	restarted := Quorum{Members: []wire.Receipt{receipt(1, 10), receipt(2, 21), receipt(3, 30)}}
	p.SetView(Window{Number: 3, Slack: 1}, restarted)
	want("a/1.1>2", "b/1.2>2")
	p.Receive(name(1, 1), receipt(2, 21))
	want("submit a/2")
	p.Receive(name(1, 2), receipt(2, 21))
	want("submit b/3")
}

// Its events may have been stored through another door since, and trimmed, and erased.
func TestABundleThatIsTooOldIsNeverStoredAgain(t *testing.T) {
	o := new(outlet)
	p := NewPipeline[string](9, o)
	p.SetView(Window{Number: 1}, Quorum{Members: members(1, 2, 3)})
	p.Add("a")
	o.did = nil
	p.SetView(Window{Number: 3}, Quorum{Members: members(1, 2, 4)})
	p.Connected(1)
	if want := []string{"submit a/0"}; !slices.Equal(o.did, want) {
		t.Errorf("got %q, want %q", o.did, want)
	}
}

func TestBalanceIsEvenAndMovesOnlyWhatItMust(t *testing.T) {
	var owners []wire.SetID
	for _, among := range [][]wire.SetID{{0}, {0, 1}, {0, 1, 2}, {0, 1, 2, 3}, {1, 2, 3}, {1, 3}} {
		next := Balance(owners, among)
		counts, gained, lost := map[wire.SetID]int{}, map[wire.SetID]bool{}, map[wire.SetID]bool{}
		for slot, set := range next {
			if counts[set]++; len(owners) > 0 && owners[slot] != set {
				gained[set], lost[owners[slot]] = true, true
			}
		}
		for _, set := range among {
			if n := counts[set]; n < Slots/len(among) || n > Slots/len(among)+1 || gained[set] && lost[set] {
				t.Fatalf("among %v, set %d has %d slots; gained %v, lost %v", among, set, n, gained, lost)
			}
		}
		owners = next
	}
}

func TestABlockHasOneSlotAcrossExtents(t *testing.T) {
	p := Placement{Extents: []Extent{{First: 5, Count: 6, Pool: 3, ShardsABlock: 4}, {First: 100, Count: 6, Index: 6, Pool: 3, ShardsABlock: 4}}}
	for id, want := range map[wire.ShardID]int{4: 4, 5: 3, 8: 3, 9: 4, 10: 4, 11: 11, 100: 4, 101: 4, 102: 5, 106: 106} {
		if got, _ := p.Slot(id); got != want {
			t.Errorf("shard %d is in slot %d, want %d", id, got, want)
		}
	}
}
