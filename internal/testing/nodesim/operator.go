package nodesim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// An operator gives administrative commands, one after another, for as long as there are faults.
type operator struct {
	w *world
	p *process
	c *driftproof.Client
	dice
	// readGap is the longest pause between its reads of an HTTP answer.
	readGap time.Duration
}

func (w *world) newOperator(name string) operator {
	o := operator{w: w, dice: newDice(w.seed, name+" acts")}
	o.p, o.c = w.newClient(name)
	if slices.Contains(w.setup.Faults, "lag") {
		w.locked(func() { o.p.host.lag = 0.1 })
	}
	return o
}

func (w *world) operate(name string, acts ...func(operator)) {
	w.spawn(name+" to finish", func() {
		o := w.newOperator(name)
		for o.p.rest(w.stormy, o.upTo(2*time.Second)) {
			pick(o.dice, acts...)(o)
		}
	})
}

// try gives a command, and may give up waiting for it.
func (o operator) try(what string, command func(context.Context) error, allowed ...error) bool {
	ctx, cancel := clock.WithTimeout(context.Background(), o.p, pick(o.dice, 20*time.Millisecond, time.Second, time.Minute, time.Minute))
	defer cancel()
	o.w.notef("%v: %s", o.p.host, what)
	o.tempt()
	err := command(ctx)
	o.w.notef("%v: %s: %v", o.p.host, what, err)
	o.tempt()
	if errors.Is(err, driftproof.ErrRefused) && strings.Contains(err.Error(), "recovered since this command was given") && o.w.recoveries.count() > 0 {
		return false // as after a timeout
	}
	return o.w.expect(ctx, err, what, allowed...)
}

// tempt may bring on a fault in the next moments.
func (o operator) tempt() {
	if o.chance(0.15) {
		o.w.observer.AfterFunc(o.upTo(time.Millisecond, 10*o.w.setup.Latency+4*o.w.setup.Sync), o.w.jolt)
	}
}

// insist gives a command until it succeeds.
func (o operator) insist(what string, command func(context.Context) error, allowed ...error) {
	for !o.try(what, command, allowed...) {
		o.p.rest(context.Background(), 200*time.Millisecond)
	}
}

func (o operator) describe(shard string) driftproof.ShardInfo {
	return o.w.describe(context.Background(), o.p.host.name, o.c, shard)
}

func (o operator) revoke() {
	info, began := o.describe(pick(o.dice, allShards...)), o.w.ledger.now()
	o.w.ledger.with(info.Shard, func(s *stream) { s.revoking = max(s.revoking, info.Token) })
	if info.Token != 0 && o.try(fmt.Sprintf("revoke token %d of %s", info.Token, info.Shard), func(ctx context.Context) error {
		return o.c.Admin().Revoke(ctx, info.Shard, info.Token)
	}) {
		o.w.ledger.revoked(info.Shard, info.Token, began)
	}
}

func (o operator) transfer() {
	to := pick(o.dice, o.w.cluster.serversNow()...)
	if o.w.setup.NamedZones && o.chance(0.5) {
		o.try("prefer the zone of "+to.name, func(ctx context.Context) error { return o.c.Admin().PreferZones(ctx, to.zoneName()) },
			driftproof.ErrNotFound, driftproof.ErrUnavailable)
		return
	}
	o.try("hand over to "+to.name, func(ctx context.Context) error { return o.c.Admin().TransferLeadership(ctx, to.id) },
		driftproof.ErrRefused, driftproof.ErrNotFound, driftproof.ErrInvalid)
}

// keepAll is for a vouch that loses no revoke and no change of a rule. Its operator knows no token, so the servers must get them right.
var keepAll = driftproof.VouchOptions{Above: 1, KeepAllKeys: true, KeepRetention: true}

// knowingVouch is keepAll from an operator who knows the workers' leases.
func (w *world) knowingVouch() driftproof.VouchOptions { return w.vouchFor(w.longestKnownLease()) }

// vouchFor leaves the lease for reopenIfAsked, if the operators take the defaults.
func (w *world) vouchFor(longest time.Duration) driftproof.VouchOptions {
	o := keepAll
	if !w.setup.Defaults {
		o.LongestLease = &longest
	}
	return o
}

func (w *world) longestKnownLease() (longest time.Duration) {
	w.locked(func() { longest = max(w.longestLease, w.setup.Lease) })
	return longest
}

func (w *world) newSession(c *driftproof.Client, config driftproof.SessionConfig) (*driftproof.Session, error) {
	w.locked(func() { w.longestLease = max(w.longestLease, config.Lease) })
	return c.NewSession(context.Background(), config)
}

// vouch gives the operator's word for a disk, and only when it is true.
func (o operator) vouch() {
	n := pick(o.dice, o.w.cluster.serversNow()...)
	if o.w.locked(func() { n.vouching = !n.isHarmed() }); n.vouching {
		ctx, cancel := clock.WithTimeout(context.Background(), o.p, 2*time.Second)
		defer cancel()
		o.w.notef("%v: vouch for %v: %v", o.p.host, n, o.c.Admin().VouchWith(ctx, n.id, o.w.knowingVouch()))
		o.w.locked(func() { n.vouching = false })
	}
}

// changePool checks that the last setting stays, whatever earlier commands are still on their way.
func (o operator) changePool() {
	want := driftproof.Pool{Name: pool, Shards: poolShards, RebalanceDelay: time.Duration(100+o.IntN(900)) * time.Millisecond}
	o.insist(fmt.Sprintf("put %+v", want), func(ctx context.Context) error { return o.c.Admin().PutPool(ctx, want) })
	o.p.rest(o.w.stormy, o.upTo(time.Second))
	got, err := o.c.Admin().Pool(context.Background(), pool)
	if o.w.must(err, "describing the pool"); got.RebalanceDelay != want.RebalanceDelay {
		o.w.failf("the pool is %+v, after %+v was confirmed", got.Pool, want)
	}
}

// revokeKey makes a key, connects with it and revokes it. That client must get nothing done from then on.
func (o operator) revokeKey() {
	w := o.w
	var key driftproof.Key
	var secret string
	if !o.try("create a key", func(ctx context.Context) (err error) {
		key, secret, err = o.c.Admin().CreateKey(ctx, driftproof.Key{Name: fmt.Sprint("key", o.Uint32()), Role: driftproof.RoleAdmin})
		return err
	}) {
		return
	}
	c := w.cluster.connect(w.stormy, o.p, driftproof.Config{Key: secret})
	var revokedAt atomic.Int64
	if c != nil {
		go o.eavesdrop(c, pick(o.dice, allShards...), &revokedAt)
		o.p.rest(w.stormy, o.upTo(300*time.Millisecond))
	}
	o.insist("revoke the key", func(ctx context.Context) error { return o.c.Admin().RevokeKey(ctx, key.ID) })
	revokedAt.Store(int64(w.ledger.now()))
	keys, err := o.c.Admin().Keys(context.Background())
	if w.must(err, "listing the keys"); slices.Contains(keys, key) {
		w.failf("key %d is listed after it was revoked", key.ID)
	}
	if c == nil {
		return
	}
	defer c.Close()
	for i := 0; i < 3 && o.p.rest(w.stormy, o.outage()/4); i++ {
		ctx, cancel := clock.WithTimeout(w.stormy, o.p, 3*time.Second)
		switch o.IntN(3) {
		case 0:
			_, err = c.Describe(ctx, allShards[0])
		case 1:
			err = nil
			for _, err = range c.Read(ctx, allShards[0], driftproof.ReadOptions{Last: 1, Stale: true}) {
				break
			}
		default:
			err = c.Admin().TransferLeadership(ctx, pick(o.dice, w.cluster.serversNow()...).id)
		}
		if w.expect(ctx, err, "using a revoked key", driftproof.ErrUnauthenticated, driftproof.ErrDenied) {
			w.failf("key %d still works after it was revoked", key.ID)
		}
		cancel()
	}
}

// eavesdrop follows a stream with a key, and must get nothing that was sent after the key was revoked.
func (o operator) eavesdrop(c *driftproof.Client, shard string, revokedAt *atomic.Int64) {
	for e, err := range c.Read(context.Background(), shard, driftproof.ReadOptions{Last: 1, Follow: true}) {
		if err != nil {
			return
		}
		o.w.ledger.with(shard, func(s *stream) {
			if b, at := s.sent[place{e.Token, e.Seq}], revokedAt.Load(); b != nil && at != 0 && int64(b.call.Began) > at {
				o.w.failf("a revoked key read %v", b)
			}
		})
	}
}

// reshape adds a server or removes one. A removed server is turned off as soon as that is confirmed.
func (o operator) reshape() {
	c, admin := o.w.cluster, o.c.Admin()
	servers := c.serversNow()
	if len(servers) <= o.w.setup.FewestServers || len(servers) <= 4 && o.chance(0.3) {
		if c.lastID >= uint64(o.w.setup.Servers)+2 {
			return // a client that was cut off must still know the address of some member
		}
		n := c.newServer()
		n.launch()
		o.insist("add "+n.name, func(ctx context.Context) error {
			return admin.AnyZone().AddMember(ctx, driftproof.Member{ID: n.id, PeerAddr: n.addr(peerPort), DoorAddr: n.addr(doorPort)})
		}, driftproof.ErrRefused)
		o.awaitStatus(func(s driftproof.Status) bool {
			return slices.ContainsFunc(s.Members, func(m driftproof.MemberStatus) bool { return m.ID == n.id && !m.Learner })
		})
		return
	}
	var n *node
	o.w.locked(func() {
		n = storm{o.w, o.dice}.favourLeader(servers)
		n.mayExit = true
	})
	if o.w.setup.Servers-int(c.lastID)+len(servers) <= 1 && n.id <= uint64(o.w.setup.Servers) {
		return
	}
	o.w.locked(func() { n.leaving = true })
	o.insist("remove "+n.name, func(ctx context.Context) error { return admin.AnyZone().RemoveMember(ctx, n.id) }, driftproof.ErrRefused)
	n.retire()
	o.aftershock()
}

// aftershock may make a fault at once, since members are often changed for a reason that has not passed.
func (o operator) aftershock() {
	o.w.locked(func() {
		if s := (storm{o.w, o.dice}); s.stormy.Err() == nil && len(s.victims()) > 0 && o.chance(0.6) {
			faults[pick(o.dice, "kill", "power cut", "blackout", "set outage")](s)
		}
	})
}
