package query

import (
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAShareInARoundHasPassedOnlyItsStart(t *testing.T) {
	m, p := state.New(nil), newPosition("c", &pb.FeedRequest{})
	if err := m.Apply(100, nil, new(state.Outcome)); err != nil {
		t.Fatal(err)
	}
	p.Began, p.From, p.To, p.Set, p.At = 7, mark{20, 200}, mark{90, 900}, 1, place{After: 50, Milli: 500, Through: 60, Shard: 3, Seq: 4}
	if got, ok := passedBy(nil, p.encode(), p.Cluster, m.Log()); !ok || got.Began != 7 || got.At != (place{After: 20, Milli: 200}) {
		t.Errorf("it has passed %+v: %v", got, ok)
	}
	for _, cursor := range [][]byte{[]byte("junk"), state.Start{Index: 9, SinceUnixMilli: 5}.Encode()} {
		if _, ok := passedBy(nil, cursor, p.Cluster, m.Log()); ok {
			t.Errorf("%q has a place in the log", cursor)
		}
	}
}
