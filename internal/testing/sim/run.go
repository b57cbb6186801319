package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/consensus"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	faultsLast = 10 * time.Second
	// healLimit is how long a healed cluster may take over each thing that it must do.
	healLimit = 30 * time.Second
)

// setup is what stays the same during a run.
type setup struct {
	servers       int
	limits        consensus.Limits
	snapshotEvery uint64 // entries
	latency, sync time.Duration
	// wildClocks lets clocks leave the drift bound, which gives up promise 5 and no other.
	wildClocks bool
	// audit is the share of the commits at which promise 1 is checked on copies of the disks.
	audit float64
	// exactRoutes sends requests for changes only to the leader, as the real door does. Otherwise
	// they also stray to servers that are behind, which is safe but can cost a renewal's time.
	exactRoutes bool

	// stored is the share of the bundles that go to the storage nodes, and do not ride with their heads. With
	// no windowBytes, set 0 is never given members.
	stored      float64
	windowBytes uint64

	workEvery time.Duration
	// politeness is the chance that a worker heeds a recall at each step, and fickleness that it lets go unasked.
	politeness, fickleness float64
}

func (s setup) snapshotsAt(index uint64) bool { return index%s.snapshotEvery == 0 }

// Options say what a run reports as it goes.
type Options struct {
	// Trace, if not nil, gets the story of the run, and with Messages every message.
	Trace    io.Writer
	Messages bool
}

// Result is what came of one seed.
type Result struct {
	// Err is the first broken promise, panic or lack of progress.
	Err error
	// Fingerprint differs between runs that differ in any event.
	Fingerprint uint64
	// Counts says how often each fault and each notable thing happened.
	Counts map[string]int
}

// Run simulates one seed.
func Run(seed uint64, opts Options) Result {
	return simulate(seed, opts, func(w *world) {
		w.begin(w.randomSetup())
		w.employ()
		w.misbehave()
		w.heal()
		w.demandProgress()
	})
}

func simulate(seed uint64, opts Options, story func(*world)) (r Result) {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), trace: opts.Trace, traceMessages: opts.Messages, counts: map[string]int{}}
	defer func() {
		r.Fingerprint, r.Counts = w.fingerprint, w.counts
		switch p := recover().(type) {
		case nil:
		case violation:
			r.Err = fmt.Errorf("at %v: %s", w.now, p)
		default:
			r.Err = fmt.Errorf("at %v: panic: %v\n%s", w.now, p, debug.Stack())
		}
	}()
	story(w)
	return r
}

func (w *world) randomSetup() setup {
	return setup{
		servers: pick(w, 3, 3, 5),
		limits: consensus.Limits{
			TailBytes: pick[uint64](w, 1, 4<<10, 1<<20), KeepBytes: pick[uint64](w, 1, 8<<10, 1<<20),
			SegmentBytes: pick[int64](w, 8<<10, 32<<10),
		},
		snapshotEvery: pick[uint64](w, 20, 100, 400),
		latency:       pick(w, 200*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond),
		sync:          pick(w, 200*time.Microsecond, 3*time.Millisecond, 30*time.Millisecond),
		wildClocks:    w.chance(0.4),
		audit:         0.002,
		stored:        pick(w, 0, 0.5, 1, 1),
		windowBytes:   pick[uint64](w, 8<<10, 64<<10),
		workEvery:     pick(w, 50*time.Millisecond, 150*time.Millisecond),
		politeness:    pick(w, 0, 0.5, 1),
		fickleness:    pick(w, 0.1, 1),
	}
}

func (w *world) begin(s setup) {
	w.tracef("%+v", s)
	w.setup, w.ledger, w.net.arrival = s, newLedger(w), map[[2]*process]time.Duration{}
	w.addOperator()
	w.found()
}

func (w *world) employ() {
	w.admin.putPool(&pb.PoolSpec{Name: pool, Shards: pick[uint32](w, 2, 6), Block: pick[uint32](w, 1, 2), RebalanceDelayMs: 300})
	for range 2 + w.rand.IntN(3) {
		w.addWorker(pick(w, time.Second, 2*time.Second, 4*time.Second)).work()
	}
	for _, p := range w.processes() {
		p.setRate(w.clockRate())
	}
}

// misbehave draws a few kinds of fault for each seed, so that rare combinations come up often.
func (w *world) misbehave() {
	share, gap := pick(w, 0.15, 0.4, 1), pick(w, 200*time.Millisecond, 700*time.Millisecond, 2*time.Second)
	chosen := []fault{pick(w, faults...)}
	for _, f := range faults {
		if w.chance(share) || f.name == "clock" && w.setup.wildClocks {
			chosen = append(chosen, f)
		}
	}
	if w.chance(0.5) {
		w.net.lose, w.net.delay, w.net.repeat = 0.005, 0.01, 0.01
	}
	for w.now < faultsLast {
		for _, s := range w.servers {
			if len(s.backups) == 0 || w.chance(0.05) {
				s.backUp()
			}
		}
		w.run(w.between(0, gap))
		for more := true; more; more = w.chance(0.3) {
			f := pick(w, chosen...)
			w.note(f.name, "fault")
			f.do(w)
			w.run(w.skewed(20 * time.Millisecond))
		}
	}
}

// heal ends the faults. Hung disks and slow applications recover by themselves, and delayed messages still arrive.
func (w *world) heal() {
	w.tracef("healing")
	w.healed = true
	w.net = network{arrival: w.net.arrival}
	for _, p := range w.processes() {
		p.setRate(w.clockRate())
		p.pausedUntil, p.deafUntil, p.muteUntil = 0, 0, 0
	}
	for _, s := range w.servers {
		s.disk.SetFull(false)
		s.start()
	}
	for _, k := range w.workers {
		k.start()
	}
}

func (w *world) demandProgress() {
	w.after(healLimit/2, w.admin.breakImpasse)
	w.await(func() string {
		if w.admin.replacing {
			return "the replacement of a server does not finish"
		}
		return w.laggard(w.ledger.last() - min(w.ledger.last(), 20))
	})

	// Every shard of the pool must be dealt, and take one more append.
	for i := range w.admin.pool.GetShards() {
		s := w.ledger.stream(fmt.Sprint(pool, "/", i))
		before := s.confirmed
		w.await(func() string {
			if s.confirmed > before {
				return ""
			}
			for _, k := range w.workers {
				if j := slices.IndexFunc(k.leases, func(l *lease) bool { return l.Shard == s.name }); j >= 0 && !k.leases[j].Pending() {
					l := k.leases[j]
					k.do(func() { k.step(func() { k.append(l, 1) }) })
				}
			}
			return s.name + " takes no append"
		})
	}

	w.quiet = true
	w.await(func() string {
		for _, k := range w.workers {
			if k.pending > 0 {
				return fmt.Sprintf("promise 6: %v has %d appends with no answer", k, k.pending)
			}
		}
		return ""
	})
	last := w.ledger.last()
	w.await(func() string { return w.laggard(last + 1) })
	w.await(w.unsealed)
}

// unsealed says what set 0 has yet to do.
func (w *world) unsealed() string {
	v, leader := w.ledger.reference.Sets()[0], w.leader()
	if leader == nil || len(v.GetNext()) > 0 || len(v.GetMembers()) != len(leader.view.Members) || len(v.Cuts) > 0 {
		return "set 0 does not follow the voters, or does not seal"
	}
	for _, m := range v.GetMembers() {
		if s := w.servers[m.GetId()-1]; !s.isWholeThrough(w.ledger.last()) {
			return s.name + " lacks events"
		}
	}
	return ""
}

// laggard names a member that is not a sure, undamaged voter that has applied an entry.
func (w *world) laggard(index uint64) string {
	leader := w.leader()
	if leader == nil {
		return "there is no leader"
	}
	for _, m := range leader.view.Members {
		if s := w.servers[m.GetId()-1]; !s.up || !s.view.Sure || m.GetLearner() || s.applied < index || len(s.jobs.Damage()) > 0 {
			return s.name + " does not catch up"
		}
	}
	return ""
}
