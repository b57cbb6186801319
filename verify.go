package driftproof

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// digestPatience is how long Verify waits for a sign of life from a server.
const digestPatience = 10 * time.Second

// Verification compares the servers and the storage nodes at one log position.
type Verification struct {
	Index uint64
	// Events is how many events one copy of every set has. Those in object storage are not among them.
	Events uint64
	// Servers and StorageNodes are the ids of those that were compared.
	Servers, StorageNodes []uint64
	// Problems names each node that differs from the others, or could not be compared. With none, all agree.
	Problems []string
}

// Verify has every server read its state, and every node all the history on its disk, and compares the
// results. Appends go on meanwhile. It takes about a second for each two million events.
func (a Admin) Verify(ctx context.Context) (Verification, error) {
	status, err := a.Status(ctx)
	if err != nil {
		return Verification{}, err
	}
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_Verify{Verify: &pb.VerifyRequest{}}}, 0)
	if err != nil {
		return Verification{}, err
	}
	v := Verification{Index: reply.GetDigest().GetIndex()}
	digests, failures := make([]*pb.Digest, len(status.Members)), make([]error, len(status.Members))
	var asking sync.WaitGroup
	for i, m := range status.Members {
		asking.Go(func() { digests[i], failures[i] = a.digest(ctx, m.ID, v.Index) })
	}
	asking.Wait()
	if ctx.Err() != nil {
		return Verification{}, context.Cause(ctx)
	}
	v.compare(status, digests, failures)
	return v, nil
}

// compare takes a digest or a failure for each of the status's members.
func (v *Verification) compare(status Status, digests []*pb.Digest, failures []error) {
	var states []*pb.CopyDigest
	copies := map[uint32][]*pb.CopyDigest{}
	answered := map[uint64]bool{}
	for i, m := range status.Members {
		if answered[m.ID] = true; failures[i] != nil {
			v.Problems = append(v.Problems, fmt.Sprintf("server %d could not be compared: %v", m.ID, failures[i]))
			continue
		}
		v.Servers, states = append(v.Servers, m.ID), append(states, &pb.CopyDigest{Node: m.ID, Digest: &pb.Digest{State: digests[i].GetState()}})
		for _, c := range digests[i].GetCopies() {
			if answered[c.GetNode()] = true; c.GetProblem() != "" {
				v.Problems = append(v.Problems, fmt.Sprintf("storage node %d of set %d could not be compared: %s", c.GetNode(), c.GetSet(), c.GetProblem()))
				continue
			}
			if copies[c.GetSet()] = append(copies[c.GetSet()], c); c.GetNode() != m.ID {
				v.StorageNodes = append(v.StorageNodes, c.GetNode())
			}
		}
	}
	slices.Sort(v.StorageNodes)
	v.findOutliers(states)
	for _, set := range status.Sets {
		for _, n := range set.Nodes {
			if !answered[n.ID] {
				v.Problems = append(v.Problems, fmt.Sprintf("storage node %d of set %d could not be compared: no server read it", n.ID, set.ID))
			}
		}
	}
	for _, set := range slices.Sorted(maps.Keys(copies)) {
		v.Events += v.findOutliers(copies[set]).GetEvents()
	}
}

// findOutliers names the copies that differ from the most common one, and returns that one.
func (v *Verification) findOutliers(copies []*pb.CopyDigest) (common *pb.Digest) {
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

func (a Admin) digest(ctx context.Context, server, index uint64) (*pb.Digest, error) {
	for {
		asking, cancel := clock.WithTimeout(ctx, a.client.clock, digestPatience)
		reply, err := a.client.call(asking, &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{Server: server, Index: index}}}, 1000)
		cancel()
		if err != nil || !reply.GetDigest().GetPending() {
			return reply.GetDigest(), err
		}
	}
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
