package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// A guard finds the readers that a trim or a rule would stop. It counts those that the key does not reach, too.
type guard struct {
	Call
	Needs
	passed []Reader
	reads  int
}

// A guard names at most namedReaders. It reads at most guardReads events to learn that a group is past them.
const namedReaders, guardReads = 8, 20_000

// readersAtOnce ends a step of a trial early, since appends wait for each step and a stream may have a thousand readers.
const readersAtOnce = 16 * namesAtOnce

var errTooManyReads = pb.Errorf(pb.Code_CODE_INVALID, "more than %d streams are past the limit and have events that a group has yet to read, which is too many to check: "+
	"set the rule for narrower prefixes first, or force it", guardReads)

// guardOf returns one for the streams under the prefixes that are wanted.
func (a Call) guardOf(wanted func(streams prefix.Prefix) bool) (*guard, error) {
	g := &guard{Call: a}
	return g, a.InTurn(responseRead, func(ctx context.Context) (err error) {
		if g.Needs, err = NeedsOf(ctx, a.server.View, func(name string) bool { return wanted(prefix.Parse(name + "/")) }); err != nil {
			return err
		}
		return g.addGroups(a.server.View, func(group *state.Group) bool { return !group.SkipsEveryTrim() && wanted(prefix.Parse(group.Prefix)) })
	})
}

// counter says whether a stream's trim is to be judged by what a reader needs.
type counter func(*state.Machine, wire.ShardID, Reader) bool

// behind returns the readers, not yet found, that need one of a stream's events below a number. None of those lies past a log index.
func (g *guard) behind(m *state.Machine, id wire.ShardID, before wire.Seq, index uint64, counts counter) (readers []Reader) {
	if first, next := m.Bounds(id); first < min(before, next) {
		for _, set := range m.Holders(id) {
			readers = append(readers, g.of(m, Stretch{id, min(before, next), set, index}, func(r Reader) bool {
				return r.Kind != NoPool && len(readers) < namedReaders && !slices.Contains(readers, r) && !slices.Contains(g.passed, r) && counts(m, id, r)
			})...)
		}
	}
	return readers
}

// judge notes the readers that a trim would pass.
func (g *guard) judge(id wire.ShardID, before wire.Seq, counts counter) error {
	var s stream
	var readers []Reader
	g.server.Peek(func(m *state.Machine) {
		s, readers = streamOf(m, id), g.behind(m, id, before, m.LastAppend(id), counts)
	})
	if before < s.end && slices.ContainsFunc(readers, func(r Reader) bool { return r.Kind == AGroup }) {
		if g.reads++; g.reads > guardReads {
			return errTooManyReads
		}
		g.nodes.AwaitOwn(g.ctx, s.sources[0])
		if err := g.admittedTo(s.sources).InTurn(responseRead, func(ctx context.Context) error {
			last, found, err := g.firstHeld(ctx, s, before-1, before)
			if found {
				g.server.Peek(func(m *state.Machine) { readers = g.behind(m, id, before, last.Index, counts) })
			}
			return err
		}); err != nil {
			return err
		}
	}
	g.passed = append(g.passed, readers[:min(len(readers), namedReaders-len(g.passed))]...)
	return nil
}

// describe names a reader only to a key that reaches it.
func (g *guard) describe(readers []Reader, ending string) (described []string) {
	g.server.Peek(func(m *state.Machine) {
		for _, r := range readers {
			text := "a reader that this key does not reach"
			if reachOf(g.key)(m, r.Name) {
				text = r.String()
			}
			described = append(described, text+ending)
		}
	})
	return slices.Compact(described)
}

// unreadBy describes the readers that would stop if a stream were trimmed below a number.
func (a Call) unreadBy(info *pb.ShardInfo, before wire.Seq) ([]string, error) {
	if min(uint64(before), info.GetNext()) <= info.GetFirst() {
		return nil, nil
	}
	g, err := a.guardOf(func(streams prefix.Prefix) bool { return prefix.Covers(streams, info.GetShard()) })
	if err == nil {
		err = g.judge(wire.ShardID(info.GetShardId()), before, func(*state.Machine, wire.ShardID, Reader) bool { return true })
	}
	return g.describe(g.passed, ""), err
}

// A Trial is a sweep that deletes nothing.
type Trial struct {
	Rules  []*pb.RetentionRule
	BySize bool
	// Now is the service time for the age limits, which get no margin for the drift.
	Now time.Duration
	// Streams says, by id, which to look at, and Sets which hold those.
	Streams []bool
	Sets    map[wire.SetID]bool
}

// TryRule says which readers a retention rule would pass if it were set, or removed. sweep returns each stream's trim, by id.
func (a Call) TryRule(rule *pb.RetentionRule, sweep func(context.Context, Trial) ([]wire.Seq, error)) (*pb.Response, error) {
	var t Trial
	var shards int
	if _, err := a.server.View(func(m *state.Machine) (err error) {
		t.Now, shards = m.ServiceTime()+wire.TickCap, m.Shards() // an event of this very tick has an age, too
		t.Rules, rule, err = m.RulesWith(a.key, rule)
		return err
	}); err != nil {
		return nil, err
	}
	g, err := a.guardOf(func(streams prefix.Prefix) bool { // a rule for "scans" replaces that of "scans-hr/1" too, if it was for "scans*"
		return overlaps(rule, streams) || rule.GetIsPrefix() && streams.Overlaps(prefix.Prefix{Stem: prefix.Parse(rule.GetName()).Stem})
	})
	for _, t.BySize = range []bool{false, true} {
		if err == nil {
			err = g.try(t, shards, sweep)
		}
	}
	would := g.describe(g.passed, " still needs events that are past the limit")
	return &pb.Response{Body: &pb.Response_Retention{Retention: &pb.ListRetentionResponse{WouldPass: would, MayPass: g.mayPass(rule)}}}, err
}

// try sweeps only the streams that the new rules would keep less of, and that a reader for which they do not wait has not come to the end of.
func (g *guard) try(t Trial, shards int, sweep func(context.Context, Trial) ([]wire.Seq, error)) error {
	reached := make(map[string]time.Duration, len(g.groups))
	for _, group := range g.groups {
		reached[group.name] = group.reached
	}
	var rule *pb.RetentionRule
	ruleOf := -1 // the stream that was asked about last
	counts := func(m *state.Machine, id wire.ShardID, r Reader) bool {
		if int(id) != ruleOf {
			rule, ruleOf = m.RetentionAmong(t.Rules, id), int(id)
		}
		return !r.awaitedBy(m, rule, t.BySize) && (t.BySize || r.Kind != AGroup || reached[r.Name] <= t.Now-rule.MaxAge())
	}
	t.Streams, t.Sets = make([]bool, shards), map[wire.SetID]bool{}
	var work int // of the present step, in readers that a stream was held against
	look := func(m *state.Machine, id wire.ShardID) {
		first, next := m.Bounds(id)
		if first == next || !m.DeletesMoreOf(id, t.Rules, t.BySize) {
			return
		}
		inbox, _ := m.InboxOf(id)
		work += len(g.groups) + len(g.OfInbox[inbox])
		if readers := g.behind(m, id, next, m.LastAppend(id), counts); len(readers) == 0 {
			return
		} else if readers[0].Kind == ASnapshot && !m.Retention(id).GetStrict() && len(g.passed) == 0 {
			g.passed = readers[:1] // nothing replaces the snapshot of a quiet block before its time comes
		}
		for _, set := range m.Holders(id) {
			t.Streams[id], t.Sets[set] = true, true
		}
	}
	err := g.InTurn(responseRead, func(ctx context.Context) (err error) {
		for id := 0; id < shards && err == nil; err = cmp.Or(ctx.Err(), turns.Yield(ctx)) {
			g.server.Peek(func(m *state.Machine) {
				work = 0
				for end := min(id+namesAtOnce, shards); id < end && work < readersAtOnce; id++ {
					look(m, wire.ShardID(id))
				}
			})
		}
		return err
	})
	if err != nil || len(t.Sets) == 0 {
		return err
	}
	trims, err := sweep(g.ctx, t)
	for id := 0; id < len(trims) && err == nil && len(g.passed) < namedReaders; id++ {
		if trims[id] > 0 {
			err = g.judge(wire.ShardID(id), trims[id], counts)
		}
	}
	return err
}

func overlaps(rule *pb.RetentionRule, streams prefix.Prefix) bool {
	return rule.GetIsPrefix() && prefix.Parse(rule.GetName()).Overlaps(streams) || prefix.Covers(streams, rule.GetName())
}

// mayPass describes the readers that one of a rule's limits does not wait for.
func (g *guard) mayPass(rule *pb.RetentionRule) []string {
	var byAge, bySize []Reader
	g.server.Peek(func(m *state.Machine) {
		add := func(r Reader, streams string) {
			if r.Kind == NoPool || !overlaps(rule, prefix.Parse(streams)) {
				return
			} else if rule.GetMaxAgeMs() > 0 && !r.awaitedBy(m, rule, false) {
				byAge = append(byAge, r)
			} else if rule.GetMaxBytes() > 0 {
				bySize = append(bySize, r)
			}
		}
		for _, group := range g.groups {
			add(Reader{AGroup, group.name}, group.Prefix)
		}
		for _, name := range m.Inboxes() {
			for _, need := range g.OfInbox[name][:min(len(g.OfInbox[name]), namedReaders)] {
				add(need.Reader, name+"/")
			}
		}
	})
	const stops = " reads these streams, and stops if it falls behind the "
	return append(g.describe(byAge, stops+"age limit"), g.describe(bySize, stops+"size limit")...)
}
