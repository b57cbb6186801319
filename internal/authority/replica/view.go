package replica

import "github.com/driftproof/driftproof/internal/authority/state"

// view runs f on the state machine, and returns the index that it was at. Whatever answers from the state
// or acts on it comes this way, so that nothing sees a state that the cluster has left behind: halfway through
// the log, rules that were removed are in force, and keys that were revoked are good.
//
// A leader acts for the cluster, so it must also have applied all that earlier leaders committed.
func (r *Replica) view(f func(*state.Machine) error) (uint64, error) {
	return r.viewAs(r.standing.Load(), f)
}

// viewAs is view for a caller who goes on to act with the standing that it has loaded.
func (r *Replica) viewAs(s *standing, f func(*state.Machine) error) (uint64, error) {
	if s.Leading && r.leader.appliedTerm.Load() < s.Term {
		return 0, r.unavailable("has just become the leader, and is still applying the log")
	}
	return r.viewReplayed(f)
}

// viewReplayed is view for figures about this server, which should not vanish at each election.
func (r *Replica) viewReplayed(f func(*state.Machine) error) (uint64, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	switch {
	case r.machine == nil:
		return 0, r.unavailable("has no data yet, and is waiting to copy it from the leader")
	case r.index < r.replayed.Load():
		return 0, r.unavailable("is still replaying its log")
	}
	return r.index, f(r.machine)
}
