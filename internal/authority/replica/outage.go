package replica

import (
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
)

// OutageKeys are the keys that a server trusts with more than a connection while it reaches no majority. It cannot know
// then whether a key has been revoked: it may have been removed while it was away, or be on an old disk.
// In the zero value, the oldest admin key with no prefix may vouch and see the status and the metrics, and no key may read.
type OutageKeys struct {
	// All is off, and IDs empty, because a revoke may never reach this server. Name the keys whose scrapes or stale reads must
	// go on in an outage. See journal/keys-in-an-outage.md.
	All bool
	IDs []uint64
	// NoAdmin takes the vouch from the oldest admin key. It is off because a vouch then takes a restart with another setting.
	NoAdmin bool
}

func (o OutageKeys) has(m *state.Machine, key uint64, toRead bool) bool {
	oldest, needsKeys := m.OldestAdmin()
	return !needsKeys || o.All || !toRead && key == oldest && !o.NoAdmin || slices.Contains(o.IDs, key)
}

func (r *Replica) isOutageKey(key uint64, toRead bool) (trusted bool) {
	_ = r.peek(func(m *state.Machine) error {
		trusted = r.cfg.OutageKeys.has(m, key, toRead)
		return nil
	})
	return trusted
}

// confirmKey returns once the state machine is as current as the key must be judged by, or else fails with this code.
func (a asked) confirmKey(code pb.Code, toRead bool) error {
	if a.isOutageKey(a.key, toRead) || a.barrier(a.ctx) == nil {
		return nil
	}
	return pb.Errorf(code, "server %d cannot confirm with a majority that key %d has not been revoked. Until it can, it takes this request "+
		"only with a key that the servers' --outage-keys names, or for the status, the metrics and a vouch with the oldest admin key", a.cfg.ID, a.key)
}
