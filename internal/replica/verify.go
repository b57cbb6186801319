package replica

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// A verification that nobody has asked about for this long is dropped.
	verifyPatience = 30 * time.Second
	digestWait     = 500 * time.Millisecond
)

// verification is this server's digest at one log index, as it is being worked out.
type verification struct {
	index  uint64
	cancel context.CancelFunc
	expiry clock.Timer
	// wanted is closed at the first question. Reading the history waits for it, so that applying the
	// log again after a restart does not start that.
	wanted chan struct{}
	want   func()

	done   chan struct{}
	digest *pb.Digest // one of these is set before done is closed
	err    error
}

// beginVerification starts a digest at the entry just applied, in place of any earlier one. The caller holds r.mu.
func (r *Replica) beginVerification() {
	ctx, cancel := context.WithCancel(r.ctx)
	v := &verification{index: r.index, cancel: cancel, expiry: r.cfg.Clock.AfterFunc(verifyPatience, cancel),
		wanted: make(chan struct{}), done: make(chan struct{})}
	v.want = sync.OnceFunc(func() { close(v.wanted) })
	if old := r.verifying.Swap(v); old != nil {
		old.cancel()
	}
	release, snapshot, sources := r.holdTrimmed(), r.machine.BeginSnapshot(), allSources(r.machine)
	type streamState struct {
		token wire.Token
		first wire.Seq
	}
	var streams []streamState
	snapshot.OnShard = func(token wire.Token, first wire.Seq) { streams = append(streams, streamState{token, first}) }
	checkpoints := make([]storage.Checkpoint, len(sources))
	for i, src := range sources {
		checkpoints[i] = storage.Checkpoint{Index: v.index, Archived: archivedRuns(r.machine, src.set), Stream: func(id wire.ShardID) (wire.Token, wire.Seq) {
			if int(id) >= len(streams) {
				return 0, 0
			}
			return streams[id].token, streams[id].first
		}}
	}
	r.tasks.Go(func() {
		defer close(v.done)
		defer release()
		defer v.expiry.Stop()
		defer cancel()
		defer r.abort(snapshot)
		select {
		case <-v.wanted:
		case <-ctx.Done():
			v.err = ctx.Err()
			return
		}
		state := sha256.New()
		if _, v.err = r.stream(snapshot, state); v.err != nil {
			return
		}
		var d storage.Digest
		for i := 0; i < len(sources) && v.err == nil; i++ {
			v.err = r.addDigest(ctx, &d, sources[i], checkpoints[i])
		}
		if v.err == nil {
			v.digest = &pb.Digest{Index: v.index, State: state.Sum(nil), Archived: d.Archived, Events: d.Events, Stretches: d.Stretches[:], EndedRanges: d.Ended}
		}
	})
}

// addDigest adds a set's history to the sum. It reads this server's own copy. The copies of a set that is not
// on the servers are shared out among them, so that comparing the servers' sums compares every node.
func (r *Replica) addDigest(ctx context.Context, sum *storage.Digest, src source, at storage.Checkpoint) error {
	nodes := []*storageNode{r.nodes.own}
	if !holds(src.state, r.cfg.ID) {
		servers, members := r.standing.Load().Members, sets.Nodes(src.state)
		own := max(slices.IndexFunc(servers, func(m *pb.Member) bool { return m.GetId() == r.cfg.ID }), 0)
		nodes = nil
		for i := own % len(members); i < len(members); i += len(servers) {
			nodes = append(nodes, r.storageNode(members[i]))
		}
	}
	var first storage.Digest
	for i, n := range nodes {
		d, err := n.Set(src.set).Digest(ctx, src.at, at)
		switch {
		case err != nil && n != r.nodes.own:
			return fmt.Errorf("storage node %d: %w", n.id, err)
		case err != nil:
			return err
		case i > 0 && d != first:
			return fmt.Errorf("storage nodes %d and %d differ in the history of set %d", nodes[0].id, n.id, src.set)
		}
		first = d
	}
	if sum.Events, sum.Ended = sum.Events+first.Events, sum.Ended+first.Ended; src.set == 0 {
		sum.Archived = first.Archived
	}
	for i, stretch := range first.Stretches {
		sum.Stretches[i] += stretch
	}
	return nil
}

func (a asked) digest(index uint64) (*pb.Response, error) {
	if err := a.authorize(pb.Role_ROLE_ADMIN, ""); err != nil {
		return nil, err
	}
	if err := a.waitApplied(a.ctx, index); err != nil {
		return nil, err
	}
	v := a.verifying.Load()
	if v == nil || v.index != index {
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "it was restarted or caught up past log index %d, or another verification has begun: verify again", index)
	}
	v.want()
	v.expiry.Reset(verifyPatience)
	ctx, cancel := clock.WithTimeout(a.ctx, a.cfg.Clock, digestWait)
	defer cancel()
	select {
	case <-ctx.Done():
		return &pb.Response{Body: &pb.Response_Digest{Digest: &pb.Digest{Index: index, Pending: true}}}, nil
	case <-v.done:
	}
	if v.err != nil {
		// Whatever the cause, asking again would get the same answer.
		return nil, pb.Errorf(pb.Code_CODE_INTERNAL, "%v", v.err)
	}
	return &pb.Response{Body: &pb.Response_Digest{Digest: v.digest}}, nil
}
