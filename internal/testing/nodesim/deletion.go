package nodesim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

// forceIfRefused has a command meet the door's guard first. The storm's group reads every stream, and is often behind.
func forceIfRefused(c *driftproof.Client, command func(driftproof.Admin) error) error {
	err := command(c.Admin())
	if errors.Is(err, driftproof.ErrRefused) && strings.Contains(err.Error(), "set `force`") {
		return command(c.Admin().Forced())
	}
	return err
}

func (o operator) trim() {
	info := o.describe(pick(o.dice, allShards...))
	o.trimBelow(info.Shard, info.First+seq(o.Uint64N(uint64(info.Next-info.First)+1)))
}

// trimMost empties most streams, one after another. That has the nodes rewrite their runs, each as of the trims that it has heard of.
func (o operator) trimMost() {
	for _, i := range o.Perm(len(allShards))[o.IntN(4):] {
		o.trimBelow(allShards[i], o.describe(allShards[i]).Next)
		if !o.p.rest(o.w.stormy, o.upTo(10*time.Millisecond, 500*time.Millisecond)) {
			return
		}
	}
}

func (o operator) trimBelow(shard string, before seq) {
	o.w.ledger.with(shard, func(s *stream) { s.asked, s.trimmed = max(s.asked, before), max(s.trimmed, before) })
	if o.try(fmt.Sprintf("trim %s below %d", shard, before), func(ctx context.Context) error {
		return o.w.trim(ctx, o.c, shard, before)
	}, driftproof.ErrNotFound) {
		o.w.ledger.with(shard, func(s *stream) { s.gone = max(s.gone, before) })
	}
}

// rulePrefixes are all that retention rules are set for.
var rulePrefixes = []string{"named/", pool + "/", blockPool + "/"}

// keepRules has one operator set rules for single streams and prefixes, or else one for each prefix.
func (w *world) keepRules() {
	if !w.setup.Moves {
		w.operate("keeper of rules", func(o operator) {
			o.retain(pick(o.dice, driftproof.Retention{Name: pick(o.dice, allShards...)}, driftproof.Retention{Name: pick(o.dice, rulePrefixes...), IsPrefix: true}),
				o.upTo(50*time.Millisecond, 3*time.Second, 15*time.Second))
		})
		return
	}
	for _, prefix := range rulePrefixes {
		w.operate("keeper of the rule for "+prefix, func(o operator) {
			o.retain(driftproof.Retention{Name: prefix, IsPrefix: true}, o.upTo(30*time.Second))
		})
	}
}

// retain sets a rule for a while. It may delete only what is past its limit, and afterward nothing more.
func (o operator) retain(none driftproof.Retention, lasts time.Duration) {
	l := o.w.ledger
	shards := slices.DeleteFunc(slices.Clone(allShards), func(name string) bool { return !strings.HasPrefix(name, none.Name) })
	rule := none
	if o.chance(0.4) {
		rule.MaxAge = pick(o.dice, time.Second, 3*time.Second, 5*time.Second)
	} else {
		rule.MaxBytes = pick[uint64](o.dice, 100, 3000, 6000, 12000)
	}
	for _, shard := range shards {
		l.with(shard, func(s *stream) {
			s.ruled, s.maxAge, s.maxBytes = rule.MaxAge > 0, rule.MaxAge, int(rule.MaxBytes)
			s.applyMaxBytes()
		})
	}
	o.try(fmt.Sprintf("put %+v", rule), func(ctx context.Context) error {
		return forceIfRefused(o.c, func(a driftproof.Admin) error { return a.PutRetention(ctx, rule) })
	})
	end := o.w.now() + lasts
	for o.p.rest(o.w.stormy, min(end-o.w.now(), 250*time.Millisecond)) && o.w.now() < end {
		o.w.list(o.w.stormy, o.p.host.name, o.c, none.Name)
	}
	var stallReplay func()
	o.w.locked(func() { stallReplay = storm{o.w, o.dice}.markLogs() })
	o.insist("remove the rule", func(ctx context.Context) error { return o.c.Admin().Forced().PutRetention(ctx, none) })
	for _, shard := range shards {
		first := o.describe(shard).First
		l.with(shard, func(s *stream) {
			s.ruled, s.maxBytes, s.asked, s.gone = false, 0, max(s.trimmed, first), max(s.gone, first)
		})
	}
	rules, err := o.c.Admin().Retention(context.Background())
	if o.w.must(err, "listing the rules"); slices.ContainsFunc(rules, func(r driftproof.Retention) bool { return r.Name == none.Name || !o.w.setup.Moves }) {
		o.w.failf("the rules are %+v, after that for %s was removed", rules, none.Name)
	}
	if o.w.setup.Chains && o.chance(0.4) {
		o.p.rest(o.w.stormy, o.upTo(time.Second))
		o.w.locked(stallReplay)
	}
}

// checkAge requires that the last event that an age limit has deleted was old enough.
func (l *ledger) checkAge(who, shard string, s *stream, first seq) {
	if !s.ruled || first <= s.asked || l.w.setup.WildClocks {
		return
	}
	if age := l.w.now() - s.offers[first-2].at; age < s.maxAge {
		l.w.failf("%s found number %d of %s deleted, which is at most %v old, under a limit of %v", who, first-1, shard, age, s.maxAge)
	}
}

// appendSeldom gives a stream long silences, in which no new event makes up for one that was deleted too early.
func (o operator) appendSeldom() {
	l, err := o.c.Acquire(o.w.stormy, pick(o.dice, probeShard, busyShard))
	if !o.w.expect(o.w.stormy, err, "acquiring a quiet shard", driftproof.ErrSessionEnded) {
		return
	}
	o.w.ledger.granted(l, record.At(epoch))()
	_ = o.w.appendSome(o.dice, l)       // the ledger has the answers
	_ = l.Release(context.Background()) // it may have been revoked
}

// An offer sums up the events that were sent with one number: when the first was sent, and the size of the largest.
type offer struct {
	at    time.Duration
	bytes int
}

func (s *stream) noteOffer(n seq, o offer) {
	for seq(len(s.offers)) < n {
		s.offers = append(s.offers, offer{at: o.at})
	}
	s.offers[n-1].bytes = max(s.offers[n-1].bytes, o.bytes)
	s.applyMaxBytes()
}

// applyMaxBytes counts as asked for what would not fit under the rule, if all that was sent were stored.
func (s *stream) applyMaxBytes() {
	for n, total := seq(len(s.offers)), 0; s.maxBytes > 0 && n >= s.asked; n-- {
		if total += s.offers[n-1].bytes; total > s.maxBytes {
			s.asked = n + 1
		}
	}
}
