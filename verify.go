package driftproof

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
)

// digestPatience is how long Verify waits for a sign of life from a server.
const digestPatience = 10 * time.Second

// Verification compares the servers at one log position.
type Verification struct {
	Index uint64
	// Events is how many events each server read. Those in object storage are not among them.
	Events uint64
	// Servers are the ids of those that were compared.
	Servers []uint64
	// Problems names each difference, and each server that could not be compared. With none, all agree.
	Problems []string
}

// Verify has every server read its state and all the history on its disk, and compares the results.
// Appends go on meanwhile. It takes about a second for each two million events.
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
	var first *pb.Digest
	for i, m := range status.Members {
		if failures[i] != nil {
			v.Problems = append(v.Problems, fmt.Sprintf("server %d could not be compared: %v", m.ID, failures[i]))
			continue
		}
		if v.Servers = append(v.Servers, m.ID); first == nil {
			first, v.Events = digests[i], digests[i].GetEvents()
		}
		for _, what := range differences(first, digests[i]) {
			v.Problems = append(v.Problems, fmt.Sprintf("servers %d and %d differ in %s", v.Servers[0], m.ID, what))
		}
	}
	return v, nil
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
		found = append(found, "their state")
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
		found = append(found, fmt.Sprintf("their events (%d and %d of them), first soon after log index %d", a.GetEvents(), b.GetEvents(), after))
	}
	return found
}
