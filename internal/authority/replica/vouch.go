package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// keyCheckTimeout is how long a vouch waits for another server to judge its key.
const keyCheckTimeout = time.Second

// vouch has the server trust its disk. That disk may be empty or old, and there is seldom a leader
// then, so the key is judged by whichever member that answers has applied the most. The operator's word
// is about the disk that this process started on, so a vouch that was meant for an earlier one is refused.
func (a asked) vouch(incarnation uint64, options *pb.VouchOptions) error {
	if incarnation != a.incarnation {
		return pb.Errorf(pb.Code_CODE_REFUSED, "server %d has restarted since the vouch was given: check its disk, and vouch again", a.cfg.ID)
	}
	if options.GetAbove() > uint64(state.HighestFloor) {
		return pb.Errorf(pb.Code_CODE_INVALID, "a token floor of %d leaves no room for tokens below 2^53", options.GetAbove())
	} else if err := wire.CheckLongestLease(time.Duration(options.GetLongestLeaseMs()) * time.Millisecond); err != nil {
		return pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
	}
	ctx, cancel := clock.WithTimeout(a.ctx, a.cfg.Clock, keyCheckTimeout)
	defer cancel()
	members := a.raft.Load().Members
	checks := make([]*pb.KeyVerdict, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		if m.GetId() != a.cfg.ID {
			asking.Go(func() { checks[i] = a.askKeyCheck(ctx, m) })
		}
	}
	asking.Wait()
	own, _ := a.checkKey(false)
	best := own.GetVerdict()
	for i, v := range checks {
		if v != nil && v.GetNewestVersion() < version.V5 {
			return pb.Errorf(pb.Code_CODE_REFUSED, "a recovery raises the cluster to version %d, which server %d does not support: upgrade that server first", version.V5, members[i].GetId())
		}
		if v.GetIndex() > best.GetIndex() {
			best = v
		}
	}
	switch {
	case best == nil:
		return a.unavailable("cannot check the key, since neither it nor a server that answers has loaded any data")
	case best.GetRefusal() != nil:
		return best.GetRefusal()
	}
	for _, id := range options.GetKeepKeys() {
		if !slices.Contains(best.GetValidKeys(), id) {
			return pb.Errorf(pb.Code_CODE_INVALID, "key %d cannot be kept, since the log has no such key, or has revoked it. The valid keys are %v", id, best.GetValidKeys())
		}
	}
	if err := a.node.Vouch(a.recoveryFor(options, checks)); err != nil {
		return err
	}
	return a.checkInTime(options)
}

// checkInTime fails if the cluster has a leader, whose recovery began without some of the options.
func (a asked) checkInTime(options *pb.VouchOptions) error {
	s := a.raft.Load()
	if s.Leader == 0 || options == nil {
		return nil
	} else if err := a.waitApplied(a.ctx, s.ServesFrom); err != nil {
		return err
	}
	had := a.epochs.recovered.Load()
	if had == nil || options.GetAbove() <= had.GetAbove() && (!options.GetKeepAllKeys() || had.GetKeepAllKeys()) && (!options.GetKeepRetention() || had.GetKeepRetention()) &&
		(options.LongestLeaseMs == nil || had.LongestLeaseMs != nil && options.GetLongestLeaseMs() <= had.GetLongestLeaseMs()) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_REFUSED, "the cluster has already recovered, and some of these options came too late to count: "+
		"check `driftproof key list`, `driftproof retention list` and your workers' tokens. `driftproof reopen` changes the wait for leases")
}

// recoveryFor returns what a vouch asks of the next epoch, given what the other servers remember.
func (a asked) recoveryFor(options *pb.VouchOptions, verdicts []*pb.KeyVerdict) *pb.Recovery {
	r := &pb.Recovery{KeepKeys: append(options.GetKeepKeys(), a.key), KeepAllKeys: options.GetKeepAllKeys(), KeepRetention: options.GetKeepRetention(),
		Above: options.GetAbove(), UnixMicro: uint64(backup.ClockToken(a.cfg.Clock.Wall()))}
	if options != nil {
		r.LongestLeaseMs = options.LongestLeaseMs
	}
	r = epoch.Merge(r, a.epochs.remembered.Load()) // it may have no state to give a verdict from
	for _, v := range verdicts {
		r = epoch.Merge(r, v.GetRemembered())
	}
	return r
}

// checkKey says whether the key is an admin's by this server's state, which for an outage key needs no leader.
func (a asked) checkKey(forProfile bool) (*pb.Response, error) {
	v, unconfirmed := new(pb.KeyVerdict), a.confirmKey(pb.Code_CODE_REFUSED, forProfile)
	index, err := a.viewReplayed(func(m *state.Machine) error {
		if err := cmp.Or(m.Authorize(a.key, pb.Role_ROLE_ADMIN, ""), unconfirmed); err != nil {
			v.Refusal = pb.Failure(err).GetError()
		}
		for _, k := range m.ValidKeys() {
			v.ValidKeys = append(v.ValidKeys, k.GetId())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	v.Index, v.Remembered, v.NewestVersion = index, a.epochs.remembered.Load(), uint32(a.versions().Program.Newest)
	return &pb.Response{Body: &pb.Response_Verdict{Verdict: v}}, nil
}

// askKeyCheck returns another server's answer, or nil if it gives none.
func (a asked) askKeyCheck(ctx context.Context, m *pb.Member) *pb.KeyVerdict {
	return a.askServer(ctx, m, &pb.Request{Body: &pb.Request_CheckAdmin{CheckAdmin: &pb.AdminCheck{}}}).GetVerdict()
}
