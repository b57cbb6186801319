package replica

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// savedEvery is how often a server looks whether its disk has a revoke as committed.
const savedEvery = 10 * time.Millisecond

// barredKeys are the keys that the machine refuses for good, and the rates of those that it limits.
type barredKeys struct {
	ids   []uint64
	rates []*pb.KeyRate
	// index is an entry by which all of them were barred, or 0 if a snapshot on the disk has that.
	index uint64
}

func (b *barredKeys) limits() []*pb.KeyRate {
	if b == nil {
		return nil
	}
	return b.rates
}

func (b *barredKeys) list() []uint64 {
	if b == nil {
		return nil
	}
	return b.ids
}

// settleKey gives a query the id of the key that it was really sent with. It catches up first if the state machine does
// not know that key. Clients take the refusal of a key as final, so it must never come from a server that is only behind.
func (a asked) settleKey(req *pb.Request) error {
	needsLeader := req.GetAuthenticate() == nil && req.GetMemberStatus() == nil && req.GetIncarnation() == nil && req.GetCheckAdmin() == nil &&
		req.GetScreen() == nil && req.GetConfirmEpoch() == 0 && !wire.IsVouch(req)
	settle := func(m *state.Machine) error {
		req.KeyId = m.KeyOf(req)
		return m.Authorize(req.GetKeyId(), pb.Role_ROLE_UNSPECIFIED, "")
	}
	if !needsLeader {
		_ = a.peek(settle) // each of these judges the key in its own way
		return nil
	}
	if _, err := a.view(settle); err == nil {
		return nil
	}
	if err := a.barred(); err != nil {
		return err
	}
	if err := a.barrier(a.ctx); err != nil {
		return err
	}
	if err := a.peek(settle); err != nil {
		return cmp.Or(a.readBarrier(a.ctx), err)
	}
	return nil
}

// peek runs f on the state machine, if there is one, even while that is not fit to answer from.
func (r *Replica) peek(f func(*state.Machine) error) error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.machine == nil {
		return nil
	}
	return f(r.machine)
}

// barred says why the key will never be good again.
func (a asked) barred() error {
	return a.peek(func(m *state.Machine) error { return m.Barred(a.key) })
}

// barredDurably is barred, but it gives a refusal only once a restart would replay the log past the revoke.
func (a asked) barredDurably() error {
	refusal := a.barred()
	if refusal == nil {
		return nil
	}
	ctx, cancel := clock.WithTimeout(a.ctx, a.cfg.Clock, catchUpTimeout)
	defer cancel()
	for index := a.barredKeys.Load().index; a.node.Status().SavedCommit < index; {
		if clock.Sleep(ctx, a.cfg.Clock, savedEvery) != nil {
			return a.unavailable("has not yet saved the revoke on its disk")
		}
	}
	return refusal
}

// hasEveryRevoke reports whether the state has got as far as a membership with this server in it. A revoke is confirmed
// once all members have it, so a server that is still copying the log from before it was added may lack some.
func (r *Replica) hasEveryRevoke(v consensus.View) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return v.MembersIndex != 0 && r.index >= v.MembersIndex && slices.ContainsFunc(v.Members, func(m *pb.Member) bool { return m.GetId() == r.cfg.ID })
}

var noSecret = sha256.Sum256(nil)

// authenticate answers from the present state if it can. With no leader a member accepts the keys that it knows, so that
// workers can connect then, and refuses only those that it knows to be revoked. To be shown anything takes confirmKey. A state with no keys
// may date from before the first key was made, so it must not treat a caller who shows a key as anonymous.
func (a asked) authenticate(req *pb.Request) (*pb.Response, error) {
	hash := req.GetAuthenticate().GetHash()
	if err := a.peek(func(m *state.Machine) error { return m.BarredSecret(hash) }); err != nil {
		return nil, err
	}
	admits := func(resp *pb.Response) bool {
		return resp.GetKey().GetId() != 0 || resp.GetKey() != nil && bytes.Equal(hash, noSecret[:])
	}
	if s := a.raft.Load(); s.Leader == 0 && a.hasEveryRevoke(s.View) && !a.node.Outdated() && !a.cfg.Net.Barred() {
		if resp, err := a.readers.LookUp(req); err != nil {
			return resp, err
		} else if a.key = resp.GetKey().GetId(); admits(resp) {
			if !req.GetAuthenticate().GetToWatch() || len(s.Members) == 1 || a.isOutageKey(a.key, false) {
				return resp, nil
			}
			// It may have been removed, and the key revoked since. If a leader has come meanwhile, the key is looked up again.
			if err := a.confirmKey(pb.Code_CODE_UNAVAILABLE, false); err != nil {
				return nil, err
			}
		}
	}
	if err := a.barrier(a.ctx); err != nil {
		return nil, err
	}
	resp, err := a.readers.LookUp(req)
	if err == nil && !admits(resp) { // the log may have lost the key
		err = a.readBarrier(a.ctx)
	}
	return resp, err
}
