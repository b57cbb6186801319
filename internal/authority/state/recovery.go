package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A recovery and a restore both go on from a log that may have lost its end. Neither can know what that end granted,
// revoked or lifted, so both end every session and wait out the leases that workers may still believe in.

// usualLease is the clients' default, which a lost session may have had even if the log knows of none so long.
const usualLease = 10 * time.Second

// leaseWait keeps new holders from overlapping those of a history that was left.
type leaseWait struct {
	longestLease time.Duration
	// No session is opened from the service time closedAt until opensAt.
	closedAt, opensAt time.Duration
}

// LongestLease returns that of any session since version 5, or since an operator last said what it is.
func (w *leaseWait) LongestLease() time.Duration { return w.longestLease }

// noteLeases takes those of the sessions that were opened before version 5.
func (m *Machine) noteLeases() {
	for _, s := range m.sessions {
		if s != nil {
			m.longestLease = max(m.longestLease, s.lease)
		}
	}
}

// OpensIn returns how much service time must pass before a session can be opened.
func (m *Machine) OpensIn() time.Duration { return max(m.opensAt-m.clock.now, 0) }

// AwaitLeases refuses sessions until a lease that was renewed just now would have ended. stated is the operator's word on
// the longest lease, or nil to go by what is known.
func (m *Machine) AwaitLeases(known time.Duration, stated *time.Duration) {
	m.noteLeases()
	m.longestLease = min(max(known, m.longestLease), wire.MaxLease)
	wait := max(m.longestLease, usualLease)
	if stated != nil {
		wait = min(*stated, wire.MaxLease)
		m.longestLease = wait
	}
	m.closedAt = m.clock.now
	m.waitFor(wait)
}

func (m *Machine) waitFor(lease time.Duration) {
	if m.opensAt = 0; lease > 0 {
		m.opensAt = m.deadline(&session{renewed: m.closedAt, lease: lease})
	}
}

// reopen changes the length of a wait that is under way.
func (m *Machine) reopen(key uint64, r *pb.Reopen) error {
	lease := time.Duration(r.GetLongestLeaseMs()) * time.Millisecond
	if err := m.Authorize(key, pb.Role_ROLE_ADMIN, ""); err != nil {
		return err
	} else if err := wire.CheckLongestLease(lease); err != nil {
		return invalid("%v", err)
	} else if m.OpensIn() == 0 {
		return pb.Errorf(pb.Code_CODE_REFUSED, "the cluster is not waiting for leases to run out")
	}
	if m.waitFor(lease); m.has(reopenedLeases) {
		if m.longestLease == wire.MaxLease { // it stood for a lease that nobody knew
			m.longestLease = 0
		}
		m.longestLease = max(m.longestLease, lease)
	}
	return nil
}

// DescribeWait says in words what OpensIn has returned.
func DescribeWait(wait time.Duration) string {
	text := fmt.Sprintf("the cluster has been recovered or restored, and opens no session for another %v, until every earlier lease has run out",
		(wait + time.Second - 1).Truncate(time.Second))
	if wait > 2*usualLease {
		text += ". If no worker has so long a lease, shorten the wait with `driftproof reopen --longest-lease DURATION`"
	}
	return text
}

// mayOpenSessions says why no session can be opened yet.
func (m *Machine) mayOpenSessions() error {
	if m.halt != nil {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s", HaltReason(m.halt))
	}
	if wait := m.OpensIn(); wait > 0 {
		return &pb.Error{Code: pb.Code_CODE_UNAVAILABLE, RetryAfterMs: uint32(wait.Milliseconds() + 1), Message: DescribeWait(wait)}
	}
	return m.setsRecovered()
}

// RecoveryFloor is below every token since the latest vouch, or 0.
func (n *logNotes) RecoveryFloor() wire.Token { return n.recoveryFloor }

// HighestFloor leaves room for a cluster's tokens.
const HighestFloor wire.Token = tokenLimit - tokenSpan

// unknownGrants is how often one shard is taken to have been granted in a lost history, if no clock tells: 12 days of 1,000 a second.
const unknownGrants = 1 << 30

// raiseTokens puts every later token above those that were lost, and leaves room below the next restore's floor, which is the
// time in microseconds. So the floor is halfway from the last restore's to the time. That still rises faster than any shard is
// granted. If it is not even above the tokens that are known, the clock is behind, and a margin must do. See journal/epochs.md.
func (m *Machine) raiseTokens(r *pb.Recovery) {
	highest, now := m.HighestToken(), max(wire.Token(r.GetUnixMicro()), m.floor)
	known, floor := max(highest, wire.Token(max(r.GetTokenFloor(), m.halt.GetSeen().GetTokenFloor()))), m.floor+(now-m.floor)/2
	if floor <= known {
		floor = known + unknownGrants
	}
	m.recoveryFloor = max(min(max(floor, wire.Token(r.GetAbove())), HighestFloor), highest)
}

func (m *Machine) beginRecovery(r *pb.Recovery) {
	var stated *time.Duration
	if r != nil && r.LongestLeaseMs != nil {
		stated = new(time.Duration(r.GetLongestLeaseMs()) * time.Millisecond)
	}
	m.AwaitLeases(time.Duration(r.GetKnownLeaseMs())*time.Millisecond, stated)
	m.endSessions()
	// The floor is the time, so it is also above every stamp that was lost. No command from before can count any more.
	issued := max(m.stamps.issued, uint64(m.recoveryFloor))
	m.stamps = stampBook{issued: issued, forgotten: issued}
	if !r.GetKeepAllKeys() {
		m.keepOnlyKeys(r.GetKeepKeys())
	}
	if !r.GetKeepRetention() {
		m.out.DroppedRules = m.rules
		m.DropRules()
	}
	m.rulesVersion++
	m.lastGap, m.out.Sets, m.out.Recovered = m.index, true, r
	m.cutAll()
	m.recoverSets()
}

// keepOnlyKeys revokes the others, but never the last key that may do everything.
func (m *Machine) keepOnlyKeys(kept []uint64) {
	valid := m.ValidKeys()
	if !slices.ContainsFunc(valid, func(k *pb.Key) bool { return isRoot(k) && slices.Contains(kept, k.GetId()) }) {
		if i := slices.IndexFunc(valid, isRoot); i >= 0 {
			kept = append(slices.Clone(kept), valid[i].GetId())
		}
	}
	m.RevokeKeysExcept(slices.Sorted(slices.Values(kept)))
	m.out.Barred = len(valid) > 0
}

func (m *Machine) endSessions() {
	for _, s := range m.sessions {
		if s != nil && !s.ended {
			m.endSession(s)
		}
	}
}
