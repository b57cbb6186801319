package replica

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A gateway has no disk that could go back with the servers'. So the leader tells it how far the log has come, ahead of each
// result, and it shows that to every server that it dials. See journal/epochs-for-doors.md.

// reached is how far the machine has come. It never changes.
type reached struct {
	epochs epoch.Chain
	mark   *pb.LogMark
}

// sighting is what a server knows of the commits that a gateway has seen.
type sighting struct {
	// seen is from its hello, and nil once this server has led and found that in its log.
	seen atomic.Pointer[pb.LogMark]
	told atomic.Pointer[reached]
}

// noteReached follows each change of the machine, and reports whether that has a new epoch. It needs r.mu.
func (r *Replica) noteReached() (newEpoch bool) {
	now := &reached{r.machine.Epochs(), r.machine.Mark()}
	return r.doors.reached.Swap(now).chain().ID() != now.epochs.ID()
}

// AppliedEpochs returns the machine's epochs.
func (r *Replica) AppliedEpochs() epoch.Chain { return r.doors.reached.Load().chain() }

func (at *reached) chain() epoch.Chain {
	if at == nil {
		return nil
	}
	return at.epochs
}

// isAhead reports whether this server leads, and a gateway has seen a commit that its log lacks. It then hangs up, so that
// the gateway serves nothing from that log while the cluster halts.
func (r *Replica) isAhead(l *doorLink) (ahead bool) {
	seen, s := l.seen.Load(), r.raft.Load()
	if seen == nil || !s.Leading {
		return false
	}
	if _, err := r.viewAs(s, func(m *state.Machine) error {
		ahead = m.Halted() == nil && m.Lacks(seen) // once it has halted, a vouch must get through
		return nil
	}); ahead {
		r.NoteSeen("the gateway "+l.gateway, seen)
		go l.conn.Close() // closing TLS may block, and the reader reports the end
	} else if err == nil {
		l.seen.Store(nil)
	}
	return ahead
}

// checkGateways runs when a leader has applied its first entry, and at each beat.
func (r *Replica) checkGateways() {
	r.doors.mu.RLock()
	links := slices.Collect(maps.Values(r.doors.links))
	r.doors.mu.RUnlock()
	for _, l := range links {
		if !r.isAhead(l) && r.raft.Load().Leading {
			r.stageReached(l) // it goes with the answer to the next probe
		}
	}
}

// stageReached tells a gateway how far the log has come, with the next frame that it is sent.
func (r *Replica) stageReached(l *doorLink) {
	at := r.doors.reached.Load()
	if l.gateway == "" || at.chain().ID() == 0 || r.inquiry.unproven.Load() || l.seen.Load() != nil || l.told.Swap(at) == at {
		return
	}
	l.out.Stage(wire.TypeCommitted, func(b []byte) []byte { return wire.AppendMessage(b, at.mark) })
}

// confirmEpoch shows that an epoch has a majority now.
func (a asked) confirmEpoch(id uint64) (*pb.Response, error) {
	if err := cmp.Or(a.barrier(a.ctx), a.checkVersion()); err != nil {
		return nil, err
	}
	_, err := a.view(func(m *state.Machine) error {
		if m.Epochs().ID() != id {
			return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "server %d is of another epoch", a.cfg.ID)
		}
		return nil
	})
	return &pb.Response{}, err
}
