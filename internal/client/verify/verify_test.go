package verify

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestVerifyNamesTheCopyThatDiffersFromMost(t *testing.T) {
	var servers []Server
	var digests []*pb.Digest
	for id := uint64(1); id <= 3; id++ {
		digests = append(digests, &pb.Digest{Copies: []*pb.CopyDigest{
			{Node: id, Digest: &pb.Digest{Index: 9, Events: 5, Stretches: []uint64{1}}},
			{Set: 1, Node: 10 + id, Digest: &pb.Digest{Index: 9, Events: 7, Stretches: []uint64{2}}},
		}})
		servers = append(servers, Server{ID: id, Digest: digests[id-1]})
	}
	digests[0].Copies[1].Digest = &pb.Digest{Index: 9, Events: 6, Stretches: []uint64{3}}
	digests[1].State = []byte("other")
	v := Compare(servers, []Copy{{Set: 1, Node: 14}})
	want := []string{
		"server 2 differs from [1 3] in its state",
		"storage node 14 of set 1 could not be compared: no server read it",
		"storage node 11 of set 1 differs from [12 13] in its events (6 against 7), first soon after log index 0",
	}
	if !slices.Equal(v.Problems, want) || v.Events != 12 {
		t.Errorf("got %d events and %q", v.Events, v.Problems)
	}
}

func TestANodeThatHoldsTwoSetsIsListedOnce(t *testing.T) {
	digest := &pb.Digest{Copies: []*pb.CopyDigest{{Node: 1}, {Set: 1, Node: 11}, {Set: 2, Node: 11}}}
	if v := Compare([]Server{{ID: 1, Digest: digest}}, nil); !slices.Equal(v.StorageNodes, []uint64{11}) {
		t.Errorf("the storage nodes are %v", v.StorageNodes)
	}
}

func TestAnAnswerForOneSetDoesNotStandForAnother(t *testing.T) {
	digest := &pb.Digest{Copies: []*pb.CopyDigest{{Node: 1}, {Set: 1, Node: 11}}}
	v := Compare([]Server{{ID: 1, Digest: digest}}, []Copy{{Node: 1}, {Set: 1, Node: 11}, {Set: 2, Node: 11}})
	if !slices.Equal(v.Problems, []string{"storage node 11 of set 2 could not be compared: no server read it"}) {
		t.Errorf("the problems are %q", v.Problems)
	}
}
