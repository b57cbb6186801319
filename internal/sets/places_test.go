package sets

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestPlacesMergeAlikeInAnyOrder(t *testing.T) {
	news := []*pb.ArchivePlace{{Address: "a", Claim: 9}, {Address: "a", Claim: 9, Aliases: []string{"y", "x"}}, {Address: "a", Claim: 9, Emptied: true},
		{Address: "b", Folder: 1, Claim: 5}, {Address: "lost", Folder: 1, Claim: 4}, {Address: "c", Folder: 2, Claim: 1}}
	want := MergePlaces(nil, news...)
	if left := LeftPlaces(want); CurrentPlace(want).GetAddress() != "c" || len(left) != 2 || left[1].GetAddress() != "b" || !LeadsTo("x", want.GetPlaces()[0]) {
		t.Fatalf("the places are %v", want)
	}
	for range 50 {
		rand.Shuffle(len(news), func(i, j int) { news[i], news[j] = news[j], news[i] })
		if got := MergePlaces(nil, slices.Concat(news, news)...); !proto.Equal(got, want) || MergePlaces(got, news...) != got {
			t.Fatalf("%v merge into %v", news, got)
		}
	}
}

func TestAnErasureWaitsForAMoveThatAnyNodeKnowsOf(t *testing.T) {
	e, views := &pb.ErasureState{Index: 7, Disks: 7}, []View{{ID: 1, SetState: &pb.SetState{Members: listed(1, 2, 3)}}}
	reports := completeThrough(10, 10, 10)
	before := MergePlaces(nil, &pb.ArchivePlace{Address: "a", Claim: 1})
	for _, r := range reports {
		r.Archive = before
	}
	if reports[1].Sets[0].ArchiveErased = 7; len(ErasureWaits(e, views, nil, reports)) > 0 {
		t.Fatal("it waits with no move")
	}
	reports[2].Archive = MergePlaces(before, &pb.ArchivePlace{Address: "b", Folder: 1, Claim: 2})
	if waits := ErasureWaits(e, views, nil, reports); len(waits) != 1 || !strings.Contains(waits[0], `moved away from "a"`) {
		t.Errorf("during the move it waits for %q", waits)
	}
	reports[2].Archive = MergePlaces(reports[2].Archive, &pb.ArchivePlace{Address: "a", Claim: 1, Emptied: true})
	if len(ErasureWaits(e, views, nil, reports)) == 0 {
		t.Error("its end at the old place counts for the new one")
	}
}
