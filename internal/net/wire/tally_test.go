package wire

import "testing"

func TestAStoredBundleCarriesTheTallyOfItsEvents(t *testing.T) {
	var b BundleBuilder
	b.Add(&Append{Shard: 7, Token: 3, Seq: 10, Count: 2}, AppendEvent(AppendEvent(nil, []byte("a")), nil))
	b.Add(&Append{Shard: 8, Token: 4, Seq: 1, Count: 1}, AppendEvent(nil, []byte("c")))
	tally := func(shard ShardID, token Token, seq Seq, data string) (all Tally) {
		all.Add(8, 4, 1, []byte("c"), 0)
		all.Add(7, 3, 11, nil, 0)
		all.Add(shard, token, seq, []byte(data), 0)
		return all
	}
	got, ok := TallyOf(b.AppendStored(nil))
	if want := tally(7, 3, 10, "a"); !ok || got != want {
		t.Fatalf("the tally is %v, %v, want %v", got, ok, want)
	}
	for i, other := range []Tally{tally(6, 3, 10, "a"), tally(7, 2, 10, "a"), tally(7, 3, 9, "a"), tally(7, 3, 10, "b"), tally(3, 7, 10, "a")} {
		if other == got {
			t.Errorf("change %d leaves the tally as it was", i)
		}
	}
	if _, ok := TallyOf(b.AppendHeads(nil)); ok {
		t.Error("heads alone have a tally")
	}
}
