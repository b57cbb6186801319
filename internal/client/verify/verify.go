// Package verify compares the digests that servers and storage nodes have taken at one log index.
package verify

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
)

// Server is one server's answer: a digest, or why it gave none.
type Server struct {
	ID     uint64
	Digest *pb.Digest
	Err    error
}

// Copy names a node that should hold a set.
type Copy struct {
	Set  int
	Node uint64
}

// Result is as the client's Verification describes it.
type Result struct {
	Events                uint64
	Servers, StorageNodes []uint64
	Problems              []string
}

// Compare names each node that differs from the others, or could not be compared.
func Compare(servers []Server, expected []Copy) (v Result) {
	var states []*pb.CopyDigest
	copies := map[uint32][]*pb.CopyDigest{}
	answered, silent := map[Copy]bool{}, map[uint64]bool{}
	for _, m := range servers {
		if silent[m.ID] = m.Err != nil; m.Err != nil {
			v.Problems = append(v.Problems, fmt.Sprintf("server %d could not be compared: %v", m.ID, m.Err))
			continue
		}
		v.Servers, states = append(v.Servers, m.ID), append(states, &pb.CopyDigest{Node: m.ID, Digest: &pb.Digest{State: m.Digest.GetState()}})
		for _, c := range m.Digest.GetCopies() {
			if answered[Copy{int(c.GetSet()), c.GetNode()}] = true; c.GetProblem() != "" {
				v.Problems = append(v.Problems, fmt.Sprintf("storage node %d of set %d could not be compared: %s", c.GetNode(), c.GetSet(), c.GetProblem()))
				continue
			}
			if copies[c.GetSet()] = append(copies[c.GetSet()], c); c.GetNode() != m.ID {
				v.StorageNodes = append(v.StorageNodes, c.GetNode())
			}
		}
	}
	slices.Sort(v.StorageNodes)
	v.StorageNodes = slices.Compact(v.StorageNodes)
	v.findOutliers(states)
	for _, c := range expected {
		if !answered[c] && !silent[c.Node] {
			v.Problems = append(v.Problems, fmt.Sprintf("storage node %d of set %d could not be compared: no server read it", c.Node, c.Set))
		}
	}
	for _, set := range slices.Sorted(maps.Keys(copies)) {
		v.Events += v.findOutliers(copies[set]).GetEvents()
	}
	return v
}

// findOutliers names the copies that differ from the most common one, and returns that one.
func (v *Result) findOutliers(copies []*pb.CopyDigest) (common *pb.Digest) {
	var most []uint64
	for _, c := range copies {
		var same []uint64
		for _, other := range copies {
			if len(differences(c.GetDigest(), other.GetDigest())) == 0 {
				same = append(same, other.GetNode())
			}
		}
		if len(same) > len(most) {
			most, common = same, c.GetDigest()
		}
	}
	slices.Sort(most)
	for _, c := range copies {
		name := fmt.Sprintf("server %d", c.GetNode())
		if slices.Contains(v.StorageNodes, c.GetNode()) {
			name = fmt.Sprintf("storage node %d of set %d", c.GetNode(), c.GetSet())
		}
		for _, what := range differences(c.GetDigest(), common) {
			v.Problems = append(v.Problems, fmt.Sprintf("%s differs from %v in %s", name, most, what))
		}
	}
	return common
}

func differences(a, b *pb.Digest) (found []string) {
	if !bytes.Equal(a.GetState(), b.GetState()) {
		found = append(found, "its state")
	}
	if a.GetEndedRanges() != b.GetEndedRanges() {
		found = append(found, "the ranges of ended tokens")
	}
	if x, y := a.GetStretches(), b.GetStretches(); !slices.Equal(x, y) {
		same := 0
		for same < min(len(x), len(y)) && x[same] == y[same] {
			same++
		}
		after := a.GetArchived() + (a.GetIndex()-a.GetArchived())*uint64(same)/uint64(max(len(x), 1))
		found = append(found, fmt.Sprintf("its events (%d against %d), first soon after log index %d", a.GetEvents(), b.GetEvents(), after))
	}
	return found
}
