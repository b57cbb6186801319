package replica

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// keyCheckTimeout is how long a vouch waits for another server to judge its key.
const keyCheckTimeout = time.Second

// vouches puts a server's vouches in order.
type vouches struct {
	turn chan struct{} // a lock
	// first is random, and so tells this process from every other that has had the server's id.
	first uint64
	// changes counts the vouches that brought other options than the server had.
	changes atomic.Uint64
}

// stamp is what a new vouch must carry.
func (v *vouches) stamp() uint64 { return v.first + v.changes.Load() }

// vouch has the server trust its disk. It consents to one recovery, now, with its own options. The operator's word
// is about the disk that this process started on, so a vouch that was meant for an earlier one is refused.
func (a asked) vouch(stamp uint64, options *pb.VouchOptions) error {
	if stamp-a.vouches.first > a.vouches.changes.Load() {
		return pb.Errorf(pb.Code_CODE_REFUSED, "server %d has restarted since the vouch was given: check its disk, and vouch again", a.cfg.ID)
	}
	others := a.askKeyChecks()
	if err := a.checkVouch(options, others); err != nil {
		return err
	}
	wanted := a.recoveryFor(options, others)
	if err := a.checkNeeded(others); err != nil {
		return err
	} else if err := a.checkTokens(wanted); err != nil {
		return err
	} else if err := a.giveVouch(stamp, wanted, others); err != nil {
		return err
	}
	return a.checkInTime(wanted)
}

// checkVouch judges the key and the options. The disk may be empty or old, and there is seldom a leader
// then, so it goes by whichever member that answers has applied the most.
func (a asked) checkVouch(options *pb.VouchOptions, others []keyCheck) error {
	best := a.keyVerdict(false)
	for _, v := range others {
		if v.GetIndex() > best.GetIndex() {
			best = v.KeyVerdict
		}
	}
	switch {
	case best.GetIndex() == 0:
		return a.unavailable("cannot check the key, since neither it nor a server that answers has loaded any data")
	case best.GetRefusal() != nil:
		return best.GetRefusal()
	case options == nil:
		return pb.Errorf(pb.Code_CODE_INVALID, "the vouch does not say which keys and retention rules to keep, so it may come from a command that knows of no such choice: "+
			"use `driftproof member vouch` of release %s, or send its options even if they are empty", a.versions().Program.Release)
	case options.GetAbove() > uint64(state.HighestFloor):
		return pb.Errorf(pb.Code_CODE_INVALID, "a token floor of %d leaves no room for tokens below 2^53", options.GetAbove())
	}
	if err := wire.CheckLongestLease(time.Duration(options.GetLongestLeaseMs()) * time.Millisecond); err != nil {
		return pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
	}
	for _, id := range options.GetKeepKeys() {
		if !slices.Contains(best.GetValidKeys(), id) {
			return pb.Errorf(pb.Code_CODE_INVALID, "key %d cannot be kept, since the log has no such key, or has revoked it. The valid keys are %v", id, best.GetValidKeys())
		}
	}
	return nil
}

// checkNeeded fails if the others may be going on without this server. Its vouch would then wait for some later election.
func (a asked) checkNeeded(others []keyCheck) error {
	s := a.raft.Load()
	if s.Leader != 0 || s.Left || s.Sure {
		return nil
	}
	answered := map[uint64]bool{a.cfg.ID: true}
	for _, v := range others {
		if v.GetLeader() != 0 {
			return a.unavailable(fmt.Sprintf("needs no vouch, since server %d leads the others: check the network between the two", v.GetLeader()))
		}
		answered[v.member.GetId()] = v.answered
	}
	var voters, answers int
	for _, m := range s.Latest {
		if m.GetLearner() {
			continue
		} else if voters++; answered[m.GetId()] {
			answers++
		}
	}
	if 2*answers <= voters {
		return a.unavailable(fmt.Sprintf("reaches only %d of the %d voters that it knows, itself included, so the others may have a leader: "+
			"start a majority, on empty folders if their disks are gone, and vouch again", answers, voters))
	}
	return nil
}

// checkTokens fails if only a clock would put the new tokens above the lost ones. Servers that cannot tell the longest lease
// cannot tell the highest floor of tokens either, since they keep the two together.
func (a asked) checkTokens(wanted *pb.Recovery) error {
	s := a.raft.Load()
	hasNoEffect := s.Leader != 0 && s.Sure && !a.inquiry.followsReboot()
	if wanted.GetAbove() != 0 || wanted.GetKnownLeaseMs() < anyLease.GetKnownLeaseMs() || hasNoEffect {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_INVALID, "a server is down, has rebooted or has halted, so nothing proves how high the lost tokens were: "+
		"give the vouch --above with the highest token that your workers or databases have seen, or with 1 if nothing outside Driftproof keeps tokens")
}

// giveVouch refuses options that differ from those of another server's vouch. But it lets a server's own be replaced, so that a mistake can be corrected.
func (a asked) giveVouch(stamp uint64, wanted *pb.Recovery, others []keyCheck) error {
	select {
	case a.vouches.turn <- struct{}{}:
		defer func() { <-a.vouches.turn }()
	case <-a.ctx.Done():
		return a.ctx.Err()
	}
	own := a.node.Vouched()
	differs := func(r *pb.Recovery) bool { return r != nil && epoch.Options(r) != epoch.Options(wanted) }
	var conflict error
	if i := slices.IndexFunc(others, func(v keyCheck) bool { return differs(v.GetVouched()) }); i >= 0 {
		conflict = pb.Errorf(pb.Code_CODE_REFUSED, "server %d was vouched for with other options, namely `%s`: give the same, or vouch for server %[1]d again with the new ones",
			others[i].member.GetId(), epoch.Options(others[i].GetVouched()))
	}
	switch {
	case own == nil && conflict != nil:
		return conflict
	case differs(own) && stamp != a.vouches.stamp():
		return pb.Errorf(pb.Code_CODE_REFUSED, "a later vouch for server %d has taken the place of this one", a.cfg.ID)
	case differs(own):
		a.vouches.changes.Add(1)
	}
	return cmp.Or(a.node.Vouch(wanted), conflict)
}

// checkInTime fails if the cluster has a leader, whose recovery began with other options, or who may yet halt.
func (a asked) checkInTime(wanted *pb.Recovery) error {
	s := a.raft.Load()
	if s.Leader == 0 {
		return nil
	} else if err := a.tellLeader(s); err != nil {
		return err
	} else if err := a.waitApplied(a.ctx, s.ServesFrom); err != nil {
		return err
	} else if err := a.waitProven(a.ctx); err != nil {
		return err
	}
	if had := a.epochs.recovered.Load(); had != nil && epoch.Options(had) != epoch.Options(wanted) {
		return pb.Errorf(pb.Code_CODE_REFUSED, "the cluster has already recovered with `%s`, and other options come too late to count: "+
			"check `driftproof key list`, `driftproof retention list` and your workers' tokens. `driftproof reopen` changes the wait for leases", epoch.Options(had))
	}
	return nil
}

// tellLeader has the leader run giveUpInquiry. One of release 0.6.0 refuses the request, and ends its inquiry by itself.
func (a asked) tellLeader(s *controller.RaftView) error {
	i := slices.IndexFunc(s.Members, func(m *pb.Member) bool { return m.GetId() == s.Leader })
	if s.Leading || i < 0 {
		return a.giveUpInquiry()
	}
	ctx, cancel := clock.WithTimeout(a.ctx, a.cfg.Clock, keyCheckTimeout)
	defer cancel()
	if err := a.askServer(ctx, s.Members[i], &pb.Request{Body: &pb.Request_Halt{Halt: new(pb.Halt)}}).GetError(); err.GetCode() == pb.Code_CODE_UNAVAILABLE {
		return err
	}
	return nil
}

// recoveryFor returns what a vouch asks of the next epoch, given what the other servers remember.
func (a asked) recoveryFor(options *pb.VouchOptions, others []keyCheck) *pb.Recovery {
	r := epoch.Merge(a.recalledForVouch(), &pb.Recovery{KeepKeys: append(options.GetKeepKeys(), a.key), KeepAllKeys: options.GetKeepAllKeys(),
		KeepRetention: options.GetKeepRetention(), LongestLeaseMs: options.LongestLeaseMs, Above: options.GetAbove(), UnixMicro: uint64(backup.ClockToken(a.cfg.Clock.Wall()))})
	for _, v := range others {
		if r = epoch.Merge(r, v.GetRemembered()); !v.member.GetLearner() && !v.answered {
			r = epoch.Merge(r, anyLease)
		}
	}
	return r
}

func (a asked) checkKey(forProfile bool) (*pb.Response, error) {
	v := a.keyVerdict(forProfile)
	if forProfile && v.GetIndex() == 0 { // the door then asks another server
		return nil, a.unavailable("has no data to check the key with")
	}
	return &pb.Response{Body: &pb.Response_Verdict{Verdict: v}}, nil
}

// keyVerdict says whether the key is an admin's by this server's state, which for an outage key needs no leader.
// A server with no state refuses the key as of index 0, and still tells the rest.
func (a asked) keyVerdict(forProfile bool) *pb.KeyVerdict {
	v, unconfirmed := new(pb.KeyVerdict), a.confirmKey(pb.Code_CODE_REFUSED, forProfile)
	index, err := a.viewReplayed(func(m *state.Machine) error {
		for _, k := range m.ValidKeys() {
			v.ValidKeys = append(v.ValidKeys, k.GetId())
		}
		return cmp.Or(m.Authorize(a.key, pb.Role_ROLE_ADMIN, ""), unconfirmed)
	})
	if err != nil {
		v.Refusal = pb.Failure(err).GetError()
	}
	v.Index, v.Remembered, v.NewestVersion = index, a.recalledForVouch(), uint32(a.versions().Program.Newest)
	v.Vouched, v.Leader = a.node.Vouched(), a.raft.Load().Leader
	return v
}

// keyCheck is another member's answer about a vouch. Its verdict is nil if it gave none.
type keyCheck struct {
	*pb.KeyVerdict
	member   *pb.Member
	answered bool
}

func (a asked) askKeyChecks() (checks []keyCheck) {
	ctx, cancel := clock.WithTimeout(a.ctx, a.cfg.Clock, keyCheckTimeout)
	defer cancel()
	s := a.raft.Load()
	for _, m := range slices.Concat(s.Latest, s.Members) {
		if m.GetId() != a.cfg.ID && !slices.ContainsFunc(checks, func(v keyCheck) bool { return v.member.GetId() == m.GetId() }) {
			checks = append(checks, keyCheck{member: m})
		}
	}
	var asking sync.WaitGroup
	for i := range checks {
		asking.Go(func() {
			resp := a.askServer(ctx, checks[i].member, &pb.Request{Body: &pb.Request_CheckAdmin{CheckAdmin: &pb.AdminCheck{}}})
			checks[i].KeyVerdict, checks[i].answered = resp.GetVerdict(), resp.GetVerdict() != nil
		})
	}
	asking.Wait()
	return checks
}
