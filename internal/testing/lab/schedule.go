package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

// chooseAhead is how long before a fault hosts choose its target. If they chose at the moment
// itself, one might kill the leader before another had looked, and that one would kill the next.
const chooseAhead = 300 * time.Millisecond

const never = time.Duration(1<<63 - 1)

var targetRoles = map[scenario.TargetKind]role{
	scenario.Leader: serverRole, scenario.Follower: serverRole, scenario.Followers: serverRole, scenario.Servers: serverRole,
	scenario.StorageNode: storageRole, scenario.Set: storageRole,
	scenario.Gateway: gatewayRole, scenario.Gateways: gatewayRole, scenario.Machines: machineRole, scenario.HotOwner: machineRole,
}

// rolesOf returns the roles that a kind of target may choose from. No fault is aimed at the readers, whose record must be whole.
func rolesOf(kind scenario.TargetKind) []role {
	if kind == scenario.Zone {
		return append([]role{machineRole}, nodeRoles...)
	}
	return []role{targetRoles[kind]}
}

// occurrence is one start of a fault.
type occurrence struct {
	*scenario.Fault
	number int // its place in the run, the same on every host
	repeat int // how often its fault has started before
	// from and until are when it is due to start and be undone, in the timed part.
	from, until time.Duration

	targets []*process // on any host
	joining *process   // the node that it adds
	set     int        // of its first target
	shards  []uint32   // those that it revokes
}

func occurrences(s *scenario.Scenario) (all []*occurrence) {
	for i := range s.Faults {
		f := &s.Faults[i]
		for repeat, at := range f.Starts(s.Duration.Duration) {
			at += time.Duration(draw(s, "jitter", i, at).Float64() * float64(f.Jitter.Duration))
			o := &occurrence{Fault: f, repeat: repeat, from: at, until: never}
			if f.For.Duration > 0 {
				o.until = min(at+f.For.Duration, s.Duration.Duration)
			}
			all = append(all, o)
		}
	}
	slices.SortStableFunc(all, func(a, b *occurrence) int { return cmp.Compare(a.from, b.from) })
	for i, o := range all {
		o.number = i
	}
	return all
}

// scheduler takes a host through the scenario's faults.
type scheduler struct {
	*host
	added, replaced int // spare servers and storage nodes used so far
	running         sync.WaitGroup
	// watch runs a function that the end of the fleet ends, and that nothing waits for before that.
	watch func(func(context.Context))
}

// injectFaults returns at the end of the timed part, when faults with a `for` begin to be undone.
func (h *host) injectFaults(ctx context.Context, watch func(func(context.Context))) *scheduler {
	s := &scheduler{host: h, watch: watch}
	var ahead time.Duration
	if h.shared != nil {
		ahead = chooseAhead
	}
	for i, f := range h.scenario.Faults {
		if len(f.Starts(h.scenario.Duration.Duration)) == 0 {
			h.say("fault %d (%s) is left out: its `at` and `jitter` do not fit in the run", i, f.Do)
		}
	}
	for _, o := range occurrences(h.scenario) {
		due := h.start().Add(o.from)
		if !sleepUntil(ctx, due.Add(-ahead)) {
			return s
		}
		err := s.choose(o, draw(h.scenario, "target", o.number))
		if due.After(h.began) { // otherwise this host was down at the time
			s.running.Go(func() { s.play(ctx, o, err) })
		}
	}
	sleepUntil(ctx, h.end())
	return s
}

// lift waits for the faults that are being undone, and then undoes the rest, so that every copy can be read.
func (s *scheduler) lift(ctx context.Context) {
	s.running.Wait()
	for _, p := range s.own(serverRole, storageRole) {
		for _, o := range slices.Clone(p.faults) {
			if ctx.Err() != nil {
				return
			}
			if err := p.undo(o); err != nil {
				s.say("%s: %v", p.name, err)
			}
		}
	}
}

// choose sets whom an occurrence hits. It uses only the seed, the schedule and the observer.
func (s *scheduler) choose(o *occurrence, random *rand.Rand) error {
	if o.Do == scenario.Revoke {
		if o.Target.Kind == scenario.HotOwner {
			o.shards = []uint32{source.New(s.scenario).Hot(0, s.scenario.Warmup.Duration+o.from)}
		}
		for _, i := range sample(random, s.scenario.Fleet.Shards, o.Target.Count(s.scenario.Fleet.Shards)) {
			o.shards = append(o.shards, uint32(i))
		}
		return nil
	}
	kind := o.Target.Kind
	if o.Do == scenario.Transfer {
		kind = scenario.Follower // the one to lead next
	}
	if kind != "" {
		if o.targets = s.candidates(kind, o, random); len(o.targets) == 0 {
			return fmt.Errorf("there was no %s to hit", kind)
		}
		o.set = o.targets[0].set
	}
	for _, p := range o.targets {
		if o.For.Duration > 0 || o.Do != scenario.ClockStep && o.Do != scenario.Transfer {
			p.hitUntil = max(p.hitUntil, o.until)
		}
		p.member = p.member && o.Do != scenario.RemoveServer && o.Do != scenario.ReplaceServer && o.Do != scenario.ReplaceStorage
	}
	if o.Do == scenario.ReplaceStorage {
		o.joining = s.with(storageRole)[s.scenario.Cluster.StorageNodes()+s.replaced]
		s.replaced, o.joining.member, o.joining.set = s.replaced+1, true, o.set
	}
	if o.Do == scenario.AddServer || o.Do == scenario.ReplaceServer {
		o.joining = s.with(serverRole)[s.scenario.Cluster.Servers+s.added]
		// One that is to leave again is nobody's target.
		s.added, o.joining.member = s.added+1, o.until == never
	}
	return nil
}

func (s *scheduler) candidates(kind scenario.TargetKind, o *occurrence, random *rand.Rand) (chosen []*process) {
	all := s.with(rolesOf(kind)...)
	leader, hot := s.view.leader(), s.view.hotOwner()
	if kind == scenario.Machines || kind == scenario.Gateways {
		count := o.Target.Count(len(all))
		for n, i := range sample(random, len(all), count) {
			if o.InTurn {
				i = (o.repeat*count + n) % len(all)
			}
			chosen = append(chosen, all[i])
		}
		return chosen
	}
	chosen = slices.DeleteFunc(all, func(p *process) bool {
		switch kind {
		case scenario.Leader:
			return p.id() != leader
		case scenario.Follower, scenario.Followers:
			return !p.member || p.id() == leader
		case scenario.Servers, scenario.StorageNode, scenario.Set:
			return !p.member
		case scenario.HotOwner:
			return p.index != hot
		case scenario.Zone:
			return leader == 0 || p.zone != zoneOf(s.scenario.Cluster, serverRole, int(leader)-1) || p.role.hasDisk() && !p.member
		}
		return false
	})
	if len(chosen) == 0 || !slices.Contains([]scenario.TargetKind{scenario.Follower, scenario.Gateway, scenario.StorageNode, scenario.Set}, kind) {
		return chosen
	}
	if kind == scenario.Set {
		set := 1 + random.IntN(s.scenario.Cluster.StorageSets)
		return slices.DeleteFunc(chosen, func(p *process) bool { return p.set != set })
	}
	if calm := slices.DeleteFunc(slices.Clone(chosen), func(p *process) bool { return p.hitUntil > o.from }); len(calm) > 0 {
		chosen = calm
	}
	return []*process{chosen[random.IntN(len(chosen))]}
}

// sample returns k different numbers below n, in order.
func sample(random *rand.Rand, n, k int) []int {
	picked := make([]int, 0, k)
	for i := 0; len(picked) < k; i++ {
		if random.IntN(n-i) < k-len(picked) {
			picked = append(picked, i)
		}
	}
	return picked
}

// play does this host's share of an occurrence, and writes it in the journal before and after.
func (s *scheduler) play(ctx context.Context, o *occurrence, unchosen error) {
	mine := slices.DeleteFunc(slices.Clone(o.targets), func(p *process) bool { return !p.here() })
	var involved bool
	switch {
	case unchosen != nil:
		involved = len(s.own(rolesOf(o.Target.Kind)...)) > 0
	case o.Do == scenario.TakeCores:
		involved = true
	case o.Do == scenario.Revoke:
		involved = len(s.own(readersRole)) > 0
	default:
		involved = len(mine) > 0 || o.joining != nil && o.joining.here()
	}
	if !involved || !sleepUntil(ctx, s.start().Add(o.from)) {
		return
	}
	blow := blow{Number: o.number, Fault: *o.Fault, Shards: o.shards, Start: time.Now()}
	for _, p := range append(mine, o.joining) {
		if p != nil && p.here() {
			blow.Hit = append(blow.Hit, p.name)
		}
	}
	s.journal.add(entry{Blow: &blow})
	s.say("%s %s", o.Do, cmp.Or(summarize(blow.Hit), o.Target.String()))

	err, lasts := unchosen, o.Do != scenario.ClockStep
	operate, isOperation := operations[o.Do]
	switch {
	case err != nil:
	case isOperation:
		err = operate(s.host, ctx, o)
	default:
		if o.From == "zones" { // each end of a link heeds the cut
			mine = slices.DeleteFunc(s.own(allRoles...), func(p *process) bool { return p.life.Load() == nil })
		}
		err = each(mine, func(p *process) error { return p.apply(o) })
		if o.until != never && sleepUntil(ctx, s.start().Add(o.until)) {
			s.say("undo %s %s", o.Do, summarize(blow.Hit))
			err, lasts = errors.Join(err, each(mine, func(p *process) error { return p.undo(o) })), false
			for _, p := range mine {
				if o.Do == scenario.Wipe && err == nil && p.role == serverRole {
					s.watch(func(ctx context.Context) { s.timeRebuild(ctx, p) })
				}
			}
		}
	}
	if !lasts || isOperation || unchosen != nil {
		blow.End = time.Now()
	}
	if err != nil && ctx.Err() == nil {
		blow.Problem = err.Error()
		s.say("%s: %v", o.Do, err)
	}
	s.journal.add(entry{Blow: &blow})
}

func each(processes []*process, do func(*process) error) error {
	errs := make([]error, len(processes))
	var all sync.WaitGroup
	for i, p := range processes {
		all.Go(func() {
			if err := do(p); err != nil {
				errs[i] = fmt.Errorf("%s: %w", p.name, err)
			}
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

func summarize(names []string) string {
	if len(names) > 5 {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:3], ", "), len(names)-3)
	}
	return strings.Join(names, ", ")
}
