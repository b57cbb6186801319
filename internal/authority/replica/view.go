package replica

import (
	"context"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// view runs f on the state machine, and returns the index that it was at. Whatever answers from the state
// or acts on it comes this way, so that nothing sees a state that the cluster has left behind: halfway through a replay
// of the log, removed rules would still apply and revoked keys would still work.
//
// A leader acts for the cluster, so it must also have applied all that earlier leaders committed.
func (r *Replica) view(f func(*state.Machine) error) (uint64, error) {
	return r.viewAs(r.raft.Load(), f)
}

// viewAs is view for a caller who goes on to act with the view of Raft that it has loaded.
func (r *Replica) viewAs(s *controller.RaftView, f func(*state.Machine) error) (uint64, error) {
	if s.Leading && !r.commits.HasApplied(s.Term) {
		return 0, r.unavailable("has just become the leader, and is still applying the log")
	} else if err := r.checkVersion(); s.Leading && err != nil {
		return 0, err
	}
	if s.Left {
		return 0, r.unavailable("holds a history that the other servers have left: see `driftproof status`")
	}
	return r.viewReplayed(func(m *state.Machine) error {
		if s.Leader != 0 && r.index < s.ServesFrom {
			return r.unavailable("has yet to apply the recovery that the cluster has begun")
		}
		return f(m)
	})
}

// viewReplayed is view for figures about this server, which should not vanish at each election.
func (r *Replica) viewReplayed(f func(*state.Machine) error) (uint64, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	switch {
	case r.machine == nil:
		return 0, r.unavailable("has no data yet, and is waiting to copy it from the leader")
	case r.index < r.replayed.Load() && r.raft.Load().Unreadable != "":
		return 0, r.unavailable("cannot replay its log, since " + r.raft.Load().Unreadable)
	case r.index < r.replayed.Load():
		return 0, r.unavailable("is still replaying its log")
	}
	return r.index, f(r.machine)
}

func (r *Replica) viewSets(s *controller.RaftView) (views []sets.View, err error) {
	_, err = r.viewAs(s, func(m *state.Machine) error {
		views = m.Sets()
		return nil
	})
	return views, err
}

// barrier returns once the state machine has everything that was confirmed before the call.
func (r *Replica) barrier(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, cancel := clock.WithTimeout(ctx, r.cfg.Clock, catchUpTimeout)
	defer cancel()
	began, beganAt := r.beats.Load(), r.cfg.Clock.Boot()
	index, err := r.node.ReadIndex(ctx)
	if err != nil {
		return r.unavailable("cannot confirm with a majority that it is up to date: see `driftproof status`")
	}
	if err = r.waitApplied(ctx, index); err == nil {
		r.lastBarrier.note(began, beganAt)
	}
	return err
}

// keepingUp reports whether a barrier has passed lately.
func (r *Replica) keepingUp() bool {
	return r.raft.Load().Serving() && r.lastBarrier.isFresh(r.beats.Load(), r.cfg.Clock)
}

func (r *Replica) waitApplied(ctx context.Context, index uint64) error {
	return r.waitUntil(ctx, "is still catching up", func() bool { return r.index >= index })
}

// waitUntil tests a condition under r.mu, and again after each apply.
func (r *Replica) waitUntil(ctx context.Context, orElse string, holds func() bool) error {
	reached := func() bool {
		r.mu.RLock()
		defer r.mu.RUnlock()
		return holds()
	}
	if reached() {
		return nil
	}
	ctx, cancel := clock.WithTimeout(ctx, r.cfg.Clock, catchUpTimeout)
	defer cancel()
	for {
		rose := r.applied.Wait()
		if reached() {
			return nil
		}
		select {
		case <-rose:
		case <-ctx.Done():
			return r.unavailable(orElse)
		}
	}
}
