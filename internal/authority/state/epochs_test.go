package state

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func newRigWithEpoch(t *testing.T) *rig {
	r := newRig(t)
	r.must(&pb.ClusterVersion{Version: version.V5})
	r.must(&pb.History{Epochs: []*pb.Epoch{{Id: 1}}})
	return r
}

// recover begins an epoch as a leader does after a vouch. A machine that is loaded from a snapshot must then do the same as this one.
func (r *rig) recover(with *pb.Recovery) {
	next := &pb.Epoch{Id: r.m.Epochs().ID() + 1, Fork: r.index, Vouches: []uint64{9}}
	r.apply(nil)
	r.must(&pb.History{Epochs: r.m.Epochs().With(next), BegunWith: with})
	r.twin = reload(r.tb, snapshotOf(r.m))
}

// untilOpen returns the service time that passes until a session can be opened, and that session.
func (r *rig) untilOpen(secret uint64) (time.Duration, *pb.Session) {
	began := r.m.ServiceTime()
	for {
		resp := r.do(request(&pb.OpenSessionRequest{Secret: secret, LeaseMs: 1000}))[0]
		if resp.GetError() == nil {
			return r.m.ServiceTime() - began, resp.GetUpdate().GetSession()
		} else if resp.GetError().GetCode() != pb.Code_CODE_UNAVAILABLE || resp.GetError().GetRetryAfterMs() == 0 {
			r.tb.Fatal(resp.GetError())
		}
		r.apply(wire.TickEntry(wire.TickCap))
		r.deal()
	}
}

func TestARecoveryEndsEverySessionAndOutwaitsItsLease(t *testing.T) {
	for name, c := range map[string]struct {
		kept  uint32
		asked *pb.Recovery
		lease time.Duration
	}{
		"the usual lease":            {1000, nil, usualLease},
		"one that the log has":       {30_000, &pb.Recovery{KnownLeaseMs: 20_000}, 30 * time.Second},
		"one that only a server has": {1000, &pb.Recovery{KnownLeaseMs: 40_000}, 40 * time.Second},
		"the operator's word":        {30_000, &pb.Recovery{LongestLeaseMs: new(uint32(2000))}, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigWithEpoch(t)
			r.must(&pb.CloseSessionRequest{Session: r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: c.kept}).GetUpdate().GetSession()})
			r.deal()
			holder := r.must(&pb.OpenSessionRequest{Secret: 2, LeaseMs: 1000}).GetUpdate().GetSession()
			r.must(&pb.AcquireRequest{Session: holder, Counter: 1, Shards: []string{"a"}})
			r.recover(c.asked)
			if code := r.as(0, nil, &pb.RenewRequest{Session: holder, Number: 1}); code != pb.Code_CODE_SESSION_ENDED || r.m.IsLive(0, 1) {
				t.Errorf("a renewal gave %v", code)
			}
			if waited, _ := r.untilOpen(3); waited < c.lease*11/10+wire.TickCap || waited > c.lease*11/10+2*wire.TickCap {
				t.Errorf("a session opened after %v", waited)
			}
		})
	}
}

func TestARecoveryRaisesTokensWhateverTheClockSays(t *testing.T) {
	r := newRigWithEpoch(t)
	grant := func(with *pb.Recovery) wire.Token {
		with.LongestLeaseMs = new(uint32(0))
		r.recover(with)
		_, s := r.untilOpen(r.index)
		r.must(&pb.AcquireRequest{Session: s, Counter: 1, Shards: []string{"a"}})
		return r.m.Token(0)
	}
	const now, second, year = 1 << 50, 1_000_000, 365 * 24 * 3600 * 1_000_000
	first := grant(&pb.Recovery{UnixMicro: now + year})
	if first >= now {
		t.Errorf("with a clock that is a year ahead the token is %d, which a restore at %d would not pass", first, now)
	}
	later := grant(&pb.Recovery{UnixMicro: now + year + second})
	if later < first+second/4 {
		t.Errorf("a second after token %d comes token %d, which a lost grant may have had", first, later)
	}
	if token := grant(&pb.Recovery{UnixMicro: now, TokenFloor: uint64(later) + year}); token <= later+year+unknownGrants {
		t.Errorf("with a clock that is behind the token is %d", token)
	}
	if token := grant(&pb.Recovery{Above: now}); token != now+1 {
		t.Errorf("above %d the token is %d", now, token)
	}
}

func TestARecoveryKeepsOnlyTheKeysAndRulesThatItIsAskedTo(t *testing.T) {
	for name, c := range map[string]struct {
		asked       *pb.Recovery
		keys, rules int
	}{
		"the caller's key":   {&pb.Recovery{KeepKeys: []uint64{2}}, 1, 0},
		"no admin key":       {&pb.Recovery{KeepKeys: []uint64{3}}, 2, 0},
		"all keys and rules": {&pb.Recovery{KeepAllKeys: true, KeepRetention: true}, 3, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r, root := newRigWithEpoch(t), adminKey("root", "")
			r.must(&pb.RetentionRule{Name: "a", MaxAgeMs: 1000})
			r.must(root)
			r.as(1, root, adminKey("second", ""))
			r.as(1, root, adminKey("scoped", "a"))
			_, before := r.m.Rules()
			r.recover(c.asked)
			if rules, after := r.m.Rules(); len(r.m.ValidKeys()) != c.keys || len(rules) != c.rules || after == before || !r.m.HasAdmin() {
				t.Errorf("it has kept the keys %v and the rules %v", r.m.ValidKeys(), rules)
			}
		})
	}
}

func TestAHaltStopsWritesUntilARecoveryThatForksWhereTheLogsParted(t *testing.T) {
	r := newRigWithEpoch(t)
	holder := r.open(1)
	parted, seen := r.index, r.m.Mark()
	if r.m.Lacks(seen) {
		t.Fatal("the log lacks its own end")
	}
	seen.Index += 2 // in the history that is lost, the same leader went on
	if !r.m.Lacks(seen) {
		t.Error("the log does not lack what lies past its end")
	}
	for range 5 {
		r.apply(nil)
	}
	if !r.m.Lacks(seen) || !r.m.Lacks(&pb.LogMark{Epoch: 7}) {
		t.Error("the log does not lack another leader's entry at an index that it has passed, or another founding's")
	}
	r.must(&pb.Halt{SeenBy: "storage node 11", Seen: seen})
	r.twin = reload(t, snapshotOf(r.m))
	if r.as(0, nil, &pb.RenewRequest{Session: holder, Number: 1}) == 0 || r.as(0, nil, &pb.OpenSessionRequest{Secret: 2, LeaseMs: 1000}) == 0 {
		t.Error("a halted cluster has sessions")
	}
	r.recover(nil)
	if end, _ := r.m.Epochs().End(1); end != parted || r.m.Halted() != nil || r.m.Lacks(seen) || r.m.Keeps(seen) {
		t.Errorf("the logs parted after %d, and the epochs are %v", parted, r.m.Epochs())
	}
	if r.m.Lacks(&pb.LogMark{Epoch: 7, Ancestors: []uint64{1}}) || !r.m.Lacks(&pb.LogMark{Epoch: 7, Ancestors: []uint64{1, 2}}) {
		t.Error("an epoch that was given up is not told from one that came later")
	}
	if later := (&pb.LogMark{Epoch: 7, Ancestors: []uint64{1}, TokenFloor: r.m.Mark().GetTokenFloor() + 1}); !r.m.Lacks(later) {
		t.Error("the log does not lack a later recovery that gave its own epoch up")
	}
}

func TestAnOperatorShortensTheWaitFromWhenItBegan(t *testing.T) {
	r := newRigWithEpoch(t)
	r.recover(&pb.Recovery{KnownLeaseMs: 3_600_000})
	for range 20 {
		r.apply(wire.TickEntry(wire.TickCap))
	}
	r.must(&pb.Reopen{LongestLeaseMs: 10_000})
	if waited, _ := r.untilOpen(1); waited != 11*time.Second-19*wire.TickCap {
		t.Errorf("a session opened after a further %v", waited)
	}
	if code := r.as(0, nil, &pb.Reopen{LongestLeaseMs: 60_000}); code != pb.Code_CODE_REFUSED {
		t.Errorf("after the wait it gave %v", code)
	}
}

func TestReadsNeedMarksAfterARecoveryOrARestore(t *testing.T) {
	for _, v := range []uint8{version.V5, version.V6} {
		for _, event := range []string{"founding", "recovery", "restore"} {
			r := newRig(t)
			r.m.BeginAt(v)
			if event == "restore" {
				if err := r.m.Restore().Begin(1000); err != nil {
					t.Fatal(err)
				}
			}
			if r.must(&pb.History{Epochs: []*pb.Epoch{{Id: 1}}}); event == "recovery" {
				r.recover(nil)
			}
			fork, bounded := r.m.Log().UnmarkedEnd()
			if bounded != (v == version.V6 && event != "founding") || bounded && fork != r.m.Epochs().Last().GetFork() {
				t.Errorf("after a %s at version %d, the bound is %d, %v", event, v, fork, bounded)
			}
			r.must(&pb.ClusterVersion{Version: version.V6})
			if fork, bounded = r.m.Log().UnmarkedEnd(); bounded != (event != "founding") || bounded && fork != r.m.Epochs().Last().GetFork() {
				t.Errorf("after a %s at version %d and the upgrade, the bound is %d, %v", event, v, fork, bounded)
			}
		}
	}
}
