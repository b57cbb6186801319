package replica

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const (
	// A verification that nobody has asked about for this long is dropped.
	verifyTimeout = 30 * time.Second
	// One that nobody has asked about at all gives way to an erasure after this long.
	unwantedTimeout = 2 * time.Second
	digestWait      = 500 * time.Millisecond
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
func (r *Replica) beginVerification(ages *pb.AgeRange) {
	ctx, cancel := context.WithCancel(r.ctx)
	v := &verification{index: r.index, cancel: cancel, expiry: r.cfg.Clock.AfterFunc(verifyTimeout, cancel),
		wanted: make(chan struct{}), done: make(chan struct{})}
	v.want = sync.OnceFunc(func() { close(v.wanted) })
	if old := r.verifying.Swap(v); old != nil {
		old.cancel()
	}
	release, snapshot, sources := r.controller.HoldTrimmed(), r.machine.BeginSnapshot(), query.AllSources(r.machine)
	streams, tooEarly := new(state.StreamTable), r.machine.KeepsVersion1()
	snapshot.OnShard = streams.Add
	checkpoints := make([]storage.Checkpoint, len(sources))
	for i, src := range sources {
		checkpoints[i] = storage.Checkpoint{Index: v.index, Archived: controller.ArchivedRuns(r.machine, src.Set), Stream: streams.Of}
		if now := r.machine.ServiceTime().Milliseconds(); ages != nil {
			checkpoints[i].Within = []int64{now - max(ages.GetOldestMs(), 0), now - max(ages.GetYoungestMs(), 0), r.cfg.Clock.Wall().UnixMilli() - ages.GetYoungestMs()}
		}
	}
	context.AfterFunc(ctx, release) // even if the task hangs on the disk
	r.tasks.Go(func() {
		defer close(v.done)
		defer v.expiry.Stop()
		defer cancel()
		defer r.abort(snapshot)
		if v.err = v.awaitQuestion(ctx, r.cfg.Clock, r.erasure); v.err != nil {
			return
		} else if tooEarly {
			v.err = errors.New("it was still taking over the data of cluster version 1: verify again")
			return
		}
		sum := sha256.New()
		if _, v.err = r.stream(snapshot, sum); v.err != nil {
			return
		}
		v.digest = &pb.Digest{Index: v.index, State: sum.Sum(nil)}
		v.err = r.digestCopies(ctx, v.digest, sources, checkpoints)
	})
}

// awaitQuestion waits until somebody asks about a verification. Nobody will if its entry is an old one that a restarted
// or lagging server has only now applied, so the trimmed events that it keeps must not hold up an erasure.
func (v *verification) awaitQuestion(ctx context.Context, c clock.Clock, erasure func() *pb.ErasureState) error {
	for {
		timeout, cancel := clock.WithTimeout(ctx, c, unwantedTimeout)
		select {
		case <-v.wanted:
		case <-timeout.Done():
		}
		cancel()
		if wake.Fired(v.wanted) || ctx.Err() != nil {
			return ctx.Err()
		}
		if e := erasure(); e.GetIndex() > v.index || e.GetDone() != e.GetIndex() {
			return errors.New("it was asked too late, and had given way to an erasure: verify again")
		}
	}
}

// digestCopies reads this server's own copies, and at the same time its share of the storage nodes'.
func (r *Replica) digestCopies(ctx context.Context, sum *pb.Digest, sources []query.Source, checkpoints []storage.Checkpoint) error {
	read := func(id uint64, n *controller.Node, src query.Source) *pb.CopyDigest {
		d, err := n.Set(src.Set).Digest(ctx, src.At, checkpoints[src.Set])
		if err != nil {
			return &pb.CopyDigest{Set: uint32(src.Set), Node: id, Problem: strings.ToValidUTF8(err.Error(), "?")}
		}
		return &pb.CopyDigest{Set: uint32(src.Set), Node: id,
			Digest: &pb.Digest{Index: sum.Index, Archived: d.Archived, Events: d.Events, Stretches: d.Stretches[:], EndedRanges: d.Ended}}
	}
	servers := r.raft.Load().Members
	own := slices.IndexFunc(servers, func(m *pb.Member) bool { return m.GetId() == r.cfg.ID })
	var reading sync.WaitGroup
	var remote []**pb.CopyDigest
	for _, src := range sources {
		for i, m := range sets.Nodes(src.State) {
			if own >= 0 && i%len(servers) == own && !sets.Holds(sources[0].State, m.GetId()) {
				result := new(*pb.CopyDigest)
				remote = append(remote, result)
				reading.Go(func() { *result = read(m.GetId(), r.controller.Nodes.Of(m), src) })
			}
		}
	}
	defer func() {
		reading.Wait()
		for _, result := range remote {
			sum.Copies = append(sum.Copies, *result)
		}
	}()
	sum.Stretches = make([]uint64, len(storage.Digest{}.Stretches))
	for _, src := range sources {
		if !sets.Holds(src.State, r.cfg.ID) {
			continue
		}
		c := read(r.cfg.ID, r.controller.Nodes.Own(), src)
		if c.Problem != "" {
			return errors.New(c.Problem)
		}
		sum.Copies, sum.Archived = append(sum.Copies, c), cmp.Or(sum.Archived, c.Digest.Archived)
		sum.Events, sum.EndedRanges = sum.Events+c.Digest.Events, sum.EndedRanges+c.Digest.EndedRanges
		for i, stretch := range c.Digest.Stretches {
			sum.Stretches[i] += stretch
		}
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
	v.expiry.Reset(verifyTimeout)
	ctx, cancel := clock.WithTimeout(a.ctx, a.cfg.Clock, digestWait)
	defer cancel()
	select {
	case <-ctx.Done():
		if a.storage.HungForLong() {
			v.cancel()
			return nil, pb.Errorf(pb.Code_CODE_INTERNAL, "%s", sets.DiskHangs)
		}
		return &pb.Response{Body: &pb.Response_Digest{Digest: &pb.Digest{Index: index, Pending: true}}}, nil
	case <-v.done:
	}
	if v.err != nil {
		// Whatever the cause, asking again would get the same answer.
		return nil, pb.Errorf(pb.Code_CODE_INTERNAL, "%v", v.err)
	}
	return &pb.Response{Body: &pb.Response_Digest{Digest: v.digest}}, nil
}
