package replica

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/state"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestApplyIsSwampedOnlyWhileItHardlyRests(t *testing.T) {
	var s applyLoad
	var now clock.Instant
	for _, c := range []struct {
		rest, work time.Duration
		swamped    bool
	}{
		{time.Millisecond, time.Millisecond, false},
		{10 * time.Microsecond, time.Millisecond, true},
		{100 * time.Millisecond, 100 * time.Millisecond, false}, // large batches alone say nothing
		{0, 100 * time.Millisecond, true},
		{time.Second, time.Microsecond, false},
	} {
		for range 50 {
			s.begin(now.Add(c.rest))
			now = now.Add(c.rest + c.work)
			s.end(now)
		}
		if s.swamped.Load() != c.swamped {
			t.Errorf("resting %v for each %v of work: swamped is %v", c.rest, c.work, !c.swamped)
		}
	}
}

func TestTheLeaderLeavesSecretsInTheLogOnlyWhileApplyIsSwampedAndBehind(t *testing.T) {
	r := startAlone(t)
	held := r.acquire("dock")
	right := wire.Secret(held.session.Secret).Bound(wire.BindingOf(r.root))
	for _, c := range []struct {
		swamped bool
		waiting int
		secret  wire.Secret
		kept    bool
	}{
		{false, 1, right, false},
		{false, vouchBelow, right, false}, // the bytes wait for the followers
		{true, vouchBelow - 1, right, false},
		{true, vouchBelow, right, true},
		{false, 1, right + 1, true},
	} {
		var builder wire.BundleBuilder
		builder.Add(&wire.Append{Secret: c.secret, Shard: wire.ShardID(held.grant.ShardId), Token: wire.Token(held.grant.Token), Seq: 1, Count: 1}, nil)
		heads := wire.Heads{Bundle: builder.AppendHeads(nil)}
		// Nothing empties this leader's lanes.
		leading := &Replica{cfg: r.cfg}
		leading.leader.lanes.Lead(1)
		leading.leader.lanes.Add(wire.KindHeads, make([]byte, c.waiting))
		leading.applyLoad.swamped.Store(c.swamped)
		must(r.view(func(m *state.Machine) error {
			leading.machine = m
			return leading.enqueue(0, 1, heads.AppendEntry(nil, 1))
		}))
		var logged wire.Bundle
		must(0, heads.Parse(must(wire.ParseEntry(leading.leader.lanes.Next(0, false)[1])).Body))
		if must(0, logged.Parse(heads.Bundle)); logged.HasSecrets() != c.kept || c.kept && logged.Appends[0].Secret != c.secret {
			t.Errorf("%+v: the log has %+v", c, logged.Appends)
		}
	}
}
