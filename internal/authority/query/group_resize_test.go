package query

import (
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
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

func TestWhatAShareInARoundHasPassed(t *testing.T) {
	p := position{From: mark{Index: 20}, To: mark{Index: 90}, Set: 1, At: place{After: 50, Through: 60, Shard: 3, Seq: 4}}
	for _, c := range []struct {
		set    wire.SetID
		id     wire.ShardID
		before wire.Seq
		last   uint64 // the last log index that it has passed
	}{{0, 9, 9, 90}, {2, 0, 1, 20}, {1, 2, 9, 60}, {1, 3, 4, 60}, {1, 3, 5, 50}, {1, 4, 2, 50}} {
		if !p.passed(c.set, c.id, c.before, c.last) || p.passed(c.set, c.id, c.before, c.last+1) {
			t.Errorf("%+v is not where it has come to", c)
		}
	}
}
