package replica

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store"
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
	release := r.store.KeepTrimmed()
	at, snapshot := store.Checkpoint{Index: r.index, Archived: archivedRuns(r.machine)}, r.machine.BeginSnapshot()
	shards := r.machine.Shards()
	snapshot.OnShard = func(token wire.Token, first wire.Seq) {
		at.Streams = append(at.Streams, store.StreamState{Token: token, First: first})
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
		at.Streams = make([]store.StreamState, 0, shards)
		state := sha256.New()
		if _, v.err = r.stream(snapshot, state); v.err != nil {
			return
		}
		var d store.Digest
		if d, v.err = r.store.Digest(ctx, at); v.err == nil {
			v.digest = &pb.Digest{Index: at.Index, State: state.Sum(nil), Archived: d.Archived, Events: d.Events, Stretches: d.Stretches[:], EndedRanges: d.Ended}
		}
	})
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
