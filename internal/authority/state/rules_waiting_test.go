package state

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestRulesOfAnEarlierVersionStayStrict(t *testing.T) {
	for name, raise := range map[string]func(*rig){
		"upgrade": func(r *rig) { r.m.setVersion(&pb.ClusterVersion{Version: version.V7}) },
		"restore": func(r *rig) { r.m.BeginAt(version.V7) },
	} {
		r := newRig(t)
		r.m.BeginAt(version.V6)
		r.must(&pb.RetentionRule{Name: "a", IsPrefix: true, MaxAgeMs: 1000})
		before, _ := r.m.Rules()
		if r.m.WaitsForPools(before[0]) {
			t.Errorf("%s: a rule waits at version 6", name)
		}
		if listed, _ := r.m.listRetention(0); !listed.GetRetention().GetRules()[0].GetStrict() {
			t.Errorf("%s: at version 6 the rule is listed as %v", name, listed)
		}
		raise(r)
		r.must(&pb.RetentionRule{Name: "b", IsPrefix: true, MaxAgeMs: 1000})
		r.m = reload(t, snapshotOf(r.m))
		if rules, _ := r.m.Rules(); r.m.WaitsForPools(rules[0]) || !r.m.WaitsForPools(rules[1]) || before[0].GetStrict() {
			t.Errorf("%s: the rules are %v, and an earlier copy has become %v", name, rules, before)
		}
	}
}

func TestARuleWaitsOnlyForAGroupThatExistsAndReadsItsStreams(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V7)
	r.must(&pb.PoolSpec{Name: "g", Shards: 2, Group: &pb.GroupSpec{Prefix: "scans/"}})
	r.must(&pb.PoolSpec{Name: "scans", Shards: 2})
	rule := func(name string, age uint64, groups ...string) *pb.Request {
		return request(&pb.RetentionRule{Name: name, IsPrefix: true, MaxAgeMs: age, MaxBytes: 1, WaitFor: groups})
	}
	deletion := func() *pb.Request { return request(&pb.DeletePoolRequest{Name: "g", Group: true}) }
	for i, step := range []struct {
		command *pb.Request
		want    pb.Code
	}{
		{rule("scans", 1, "typo"), pb.Code_CODE_NOT_FOUND},
		{rule("scans", 1, "scans"), pb.Code_CODE_NOT_FOUND},
		{rule("other", 1, "g"), pb.Code_CODE_INVALID},
		{rule("scans", 0, "g"), pb.Code_CODE_INVALID},
		{rule("", 1), 0},
		{rule("scans*", 1, "g", "g"), 0},
		{rule("scans", 1, "g"), pb.Code_CODE_REFUSED}, // "scans-hr/1" would fall under the rule that does not wait
		{deletion(), pb.Code_CODE_REFUSED},
		{rule("scans*", 1), 0},
		{deletion(), 0},
	} {
		step.command.Stamp = r.must(&pb.StampRequest{}).GetStamp().GetStamp()
		if failure := r.do(step.command)[0].GetError(); failure.GetCode() != step.want {
			t.Errorf("step %d, %v, gave %v", i, step.command, failure)
		}
	}
}

func TestASeekOutdatesTheTrimsOnTheirWayIfARuleWaits(t *testing.T) {
	for _, rule := range []*pb.RetentionRule{{Strict: true}, {}, {Strict: true, WaitFor: []string{"g"}}} {
		r := newRig(t)
		r.m.BeginAt(version.V7)
		r.must(&pb.PoolSpec{Name: "g", Shards: 1, Group: &pb.GroupSpec{Prefix: "scans/"}})
		rule.Name, rule.MaxAgeMs = "scans/1", 1
		r.must(rule)
		trims := &pb.TrimMany{RulesVersion: new(r.m.RulesVersion())}
		r.must(&pb.SeekRequest{Name: "g", To: &pb.SeekRequest_Start{Start: &pb.Done{}}})
		if failure := r.do(request(trims))[0].GetError(); (failure.GetCode() == pb.Code_CODE_SUPERSEDED) != (!rule.Strict || rule.WaitFor != nil) {
			t.Errorf("under %v, trims from before a seek gave %v", rule, failure)
		}
	}
}

func TestAPoolStillReadsItsInboxAfterASeek(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V7)
	r.must(&pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}})
	r.must(&pb.PoolSpec{Name: "p", Shards: 1, Partitions: 1})
	for _, step := range []struct{ cursor, reads string }{{"5", ""}, {"5" + inbox.SuffixOf("in"), "in"}, {"3+", "in"}, {"2", "in"}} {
		r.must(&pb.SeekRequest{Name: "p/block/0", To: &pb.SeekRequest_Cursor{Cursor: []byte(step.cursor)}})
		if r.m = reload(t, snapshotOf(r.m)); r.m.InboxReadBy("p") != step.reads {
			t.Errorf("at the cursor %q, the pool reads %q", step.cursor, r.m.InboxReadBy("p"))
		}
	}
}

func TestAPositionsTimeIsTrustedOnlyPastTheUpgrade(t *testing.T) {
	for name, raise := range map[string]func(*rig){
		"upgrade": func(r *rig) { r.m.setVersion(&pb.ClusterVersion{Version: version.V7}) },
		"restore": func(r *rig) { r.m.BeginAt(version.V7) },
	} {
		r := newRig(t)
		r.m.BeginAt(version.V6)
		r.apply(wire.TickEntry(wire.TickCap))
		raised := r.m.ServiceTime()
		raise(r)
		r.apply(wire.TickEntry(wire.TickCap))
		r.m = reload(t, snapshotOf(r.m))
		if raised == 0 || r.m.PositionTimesTrustedAfter() != raised {
			t.Errorf("%s at %v: the times after %v are trusted", name, raised, r.m.waitingSince)
		}
	}
}

func TestAListedRuleNamesOnlyTheGroupsThatTheKeyReaches(t *testing.T) {
	r := lockedRig(t)
	r.m.BeginAt(version.V7)
	for _, body := range []proto.Message{
		numberedKey(2, pb.Role_ROLE_READ, "acme/"),
		&pb.PoolSpec{Name: "acme/sink", Shards: 1, Group: &pb.GroupSpec{Prefix: "acme/"}},
		&pb.PoolSpec{Name: "secret/billing", Shards: 1, Group: &pb.GroupSpec{Prefix: "secret/"}},
		&pb.RetentionRule{IsPrefix: true, MaxAgeMs: 1, WaitFor: []string{"acme/sink", "secret/billing"}},
	} {
		if failure := r.doAs(1, body).GetError(); failure != nil {
			t.Fatal(failure)
		}
	}
	named := func(key uint64) string {
		list, _ := r.m.listRetention(key)
		return strings.Join(list.GetRetention().GetRules()[0].GetWaitFor(), " ")
	}
	if tenant, admin := named(2), named(1); tenant != "acme/sink" || admin != "acme/sink secret/billing" {
		t.Errorf("the tenant sees %q, and the admin %q", tenant, admin)
	}
}

func TestACursorFromBeforeItsInboxIsNoSnapshot(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V7)
	r.must(&pb.PoolSpec{Name: "tenant/x", Shards: 1})
	r.must(&pb.SeekRequest{Name: "tenant/x/0", To: &pb.SeekRequest_Cursor{Cursor: []byte("1 1 0" + inbox.SuffixOf("payroll"))}})
	r.must(&pb.PoolSpec{Name: "payroll", Shards: 1, Inbox: &pb.InboxSpec{}})
	if len(r.m.SnapshotStreams("payroll"))+len(reload(t, snapshotOf(r.m)).SnapshotStreams("payroll")) > 0 {
		t.Error("a cursor whose writer was never checked holds the inbox's age limit back")
	}
}

// cursorOfVersion6 has a pool whose cursor names the inbox "payroll", and nothing says which key stored it.
func cursorOfVersion6(t *testing.T) *rig {
	r := newRig(t)
	r.m.BeginAt(version.V6)
	r.must(&pb.PoolSpec{Name: "payroll", Shards: 1, Inbox: &pb.InboxSpec{}})
	r.must(&pb.PoolSpec{Name: "tenant/p", Shards: 1, Partitions: 1})
	r.must(&pb.SeekRequest{Name: "tenant/p/block/0", To: &pb.SeekRequest_Cursor{Cursor: []byte("9" + inbox.SuffixOf("payroll"))}})
	r.apply(wire.TickEntry(wire.TickCap))
	r.m.BeginAt(version.V7)
	return r
}

func TestACursorFromBeforeTheUpgradeDoesNotShowThatAnInboxHasAReader(t *testing.T) {
	r := cursorOfVersion6(t)
	if r.m.InboxReadBy("tenant/p") != "payroll" || r.m.SurelyReads("tenant/p", "payroll") {
		t.Error("the cursor must hold a deletion back, and must allow none")
	}
	r.must(&pb.SeekRequest{Name: "tenant/p/block/0", To: &pb.SeekRequest_Cursor{Cursor: []byte("9")}})
	if !reload(t, snapshotOf(r.m)).SurelyReads("tenant/p", "payroll") {
		t.Error("a cursor that a key of the whole cluster has stored is not trusted")
	}
}

func TestANarrowerRuleEndsAWaitOnlyByForce(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V8)
	r.must(&pb.PoolSpec{Name: "g", Shards: 1, Group: &pb.GroupSpec{Prefix: "scans/eu/"}})
	r.must(&pb.RetentionRule{Name: "scans/", IsPrefix: true, MaxAgeMs: 1000, WaitFor: []string{"g"}})
	for _, step := range []struct {
		rule *pb.RetentionRule
		want pb.Code
	}{
		{&pb.RetentionRule{Name: "scans/eu/", IsPrefix: true, MaxAgeMs: 2000}, pb.Code_CODE_REFUSED},
		{&pb.RetentionRule{Name: "scans/eu/1", MaxAgeMs: 2000}, pb.Code_CODE_REFUSED},
		{&pb.RetentionRule{Name: "scans/eu/1"}, 0}, // which removes nothing
		{&pb.RetentionRule{Name: "scans/eu/2", MaxAgeMs: 2000, Force: true}, 0},
		{&pb.RetentionRule{Name: "scans/eu/3", MaxAgeMs: 2000, WaitFor: []string{"g"}}, 0},
		{&pb.RetentionRule{Name: "scans/eu/4", MaxBytes: 2000}, 0},
		{&pb.RetentionRule{Name: "scans/eu/4", MaxBytes: 2000, MaxAgeMs: 2000}, pb.Code_CODE_REFUSED},
		{&pb.RetentionRule{Name: "scans/eu/5/", IsPrefix: true, MaxBytes: 2000}, 0},
		{&pb.RetentionRule{Name: "scans/eu/5/a", MaxAgeMs: 2000}, pb.Code_CODE_REFUSED},
		{&pb.RetentionRule{Name: "scans/eu/4"}, 0},
		{&pb.RetentionRule{Name: "scans/us/", IsPrefix: true, MaxAgeMs: 2000}, 0},
		{&pb.RetentionRule{Name: "scans/e", IsPrefix: true, MaxAgeMs: 2000}, 0},
		{&pb.RetentionRule{Name: "scans/e*", IsPrefix: true, MaxAgeMs: 2000}, pb.Code_CODE_REFUSED},
	} {
		command := request(step.rule)
		command.Stamp = r.must(&pb.StampRequest{}).GetStamp().GetStamp()
		if failure := r.do(command)[0].GetError(); failure.GetCode() != step.want {
			t.Errorf("%v gave %v", step.rule, failure)
		}
	}
}

func TestAnAmbiguousRuleThatIsSetAgainEndsAWaitOnlyByForce(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V8)
	r.must(&pb.PoolSpec{Name: "g", Shards: 1, Group: &pb.GroupSpec{Prefix: "scans-pay/"}})
	r.must(&pb.RetentionRule{IsPrefix: true, MaxAgeMs: 1000, WaitFor: []string{"g"}})
	r.m.rules = append(r.m.rules, &pb.RetentionRule{Name: "scans*", IsPrefix: true, MaxAgeMs: 2000, Ambiguous: true})
	for _, step := range []struct {
		force bool
		want  pb.Code
	}{{false, pb.Code_CODE_REFUSED}, {true, 0}} {
		command := request(&pb.RetentionRule{Name: "scans*", IsPrefix: true, MaxAgeMs: 2000, Force: step.force})
		command.Stamp = r.must(&pb.StampRequest{}).GetStamp().GetStamp()
		if failure := r.do(command)[0].GetError(); failure.GetCode() != step.want {
			t.Errorf("with force=%v it gave %v", step.force, failure)
		}
	}
}
