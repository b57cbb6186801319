// Package nodesim runs whole servers, storage nodes, gateways and clients in one program, under virtual time, with disks and a
// network in memory. A seed chooses the cluster, the load, the operator's acts and the faults.
//
// It drives the product only through server.Found, the server package's Start functions, the Go client and HTTP.
// Goroutines run in no fixed order, so a seed gives a similar run each time, and not the same one.
package nodesim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"time"
)

// setup is what a seed decides before the run begins.
type setup struct {
	Servers, Gateways, Workers int
	// Sets has the sizes of the sets of storage nodes that the cluster has before the load begins.
	Sets []int
	// Faults has the kinds that this run draws from. A few kinds at a time go deeper than all at once.
	Faults        []string
	FaultGap      time.Duration
	Length        time.Duration // of the time with faults
	Latency, Sync time.Duration
	RoundTrip     time.Duration // between zones; no seed draws it
	NamedZones    bool          // the nodes are told where they are
	// PathTrouble is the chance that a datagram of appends or answers fares as badly as every datagram of a renewal does.
	PathTrouble float64
	SocketBytes int
	Hiccups     float64
	// Twitchy is the chance that a node has a fault as it logs something.
	Twitchy float64
	// WildClocks lets clocks leave the drift bound, where promise 5 does not hold.
	WildClocks bool
	// Sheltered keeps faults to storage nodes, so that no lease may be lost: promise 8.
	Sheltered bool

	WindowBytes, FanIn, Cores   int
	SnapshotBytes, SegmentBytes int64
	ApplyBytes                  uint64
	Archive                     bool

	Lease, AppendGap time.Duration
	// LargeBytes is how much the run may append in large events.
	LargeBytes                         int
	Reshapes, Deletes, Keys, Restoring bool
	// FewestServers is how far reshaping shrinks the cluster.
	FewestServers int
	// TakesOver gives each worker an identity folder.
	TakesOver bool
	// LosesLog ends the run with the loss of the end of every server's log.
	LosesLog bool
	// LosesEvents ends it with the loss of some events from every disk.
	LosesEvents                     bool
	TLS, HTTP, Vouches, ChangesSets bool
	// Read is the longest that a read of a disk takes. Without it, no merge or sweep would overlap anything.
	Read time.Duration
	// Adopts has the pool of blocks adopt streams that exist, and grow later. Empties has an operator empty one disk after another.
	Adopts, Empties bool
	// Hardship follows the faults, if it is not empty. Restarts has all nodes restart once the load has ended.
	Hardship string
	Restarts bool
	// BacksUp has backups taken and checked during the faults, even if none will be restored.
	BacksUp bool
	// Upgrades has the nodes move between two releases during the faults, and the cluster's version raised.
	Upgrades bool
	// Moves has the streams go from set to set all the time, so that rules and trims meet histories that are in pieces.
	Moves bool
	// Chains adds faults that follow one another in the worst order.
	Chains bool
	// With AttachesArchive no node is told of the archive, and an operator attaches it. With MovesArchive one moves it about.
	AttachesArchive, MovesArchive bool
	// With Unrecorded the servers keep no record of the members, so only their witnesses and peers show that a disk is old.
	Unrecorded bool
	// Misleads adds shares that are not mounted, spoiled uploads, and a node that returns with the last copy of archived events.
	Misleads bool
	// Outgrows has slow new servers come to outnumber the old ones after the faults, if there are one or two.
	Outgrows bool
	// Overlaps has changes of the sets overlap after the faults, with slow copies, cancels and erasures among them.
	Overlaps bool
	// Relapses has the disks that know most go back after the faults, while one server lags.
	Relapses bool
	// FailsReads adds disks that fail some of their reads for a while. The seeds from 8,000,000 to 8,999,999 have it.
	FailsReads bool
	// Subjects gives most events one. Publishes adds an inbox and its producers.
	Subjects, Publishes bool
	// With Defaults the operators vouch with no longest lease, and trim with no mark until they are asked for one.
	Defaults bool
}

// forever is a time that no run reaches.
const forever = 1000 * time.Hour

// floodBytes is more than a door holds for a set that does not answer.
const floodBytes = 64 << 20

func newSetup(d dice) setup {
	const ms = time.Millisecond
	s := setup{
		Servers: pick(d, 1, 3, 3, 3, 3, 3, 3, 4, 4, 5), Gateways: pick(d, 0, 1, 1, 2), Workers: pick(d, 2, 3, 4),
		FaultGap: pick(d, 500*ms, 1500*ms, 4000*ms), Length: pick(d, 6, time.Duration(12), 20) * time.Second,
		Latency: pick(d, ms/5, ms, 8*ms), Sync: pick(d, ms/2, 3*ms, 20*ms), SocketBytes: pick(d, 64<<10, 4<<20),
		Hiccups: pick(d, 0, 0.002, 0.01), WildClocks: d.chance(0.25),
		WindowBytes: pick(d, 4<<10, 16<<10, 64<<10), FanIn: pick(d, 2, 3, 4), Cores: pick(d, 1, 8),
		SnapshotBytes: pick[int64](d, 16<<10, 256<<10, 4<<20), Archive: d.chance(0.4),
		Lease: pick(d, time.Second, 2*time.Second, 4*time.Second), AppendGap: pick(d, 100*ms, 400*ms), LargeBytes: pick(d, 0, 0, 0, 0, 1<<20, 5<<20),
		Reshapes: d.chance(0.4), Deletes: d.chance(0.6), Keys: d.chance(0.5), Restoring: d.chance(0.25),
	}
	s.SegmentBytes, s.ChangesSets = pick[int64](d, 8<<10, 64<<10), d.chance(0.5)
	for range pick(d, 0, 0, 1, 1, 1, 2) {
		s.Sets = append(s.Sets, d.setSize())
	}
	s.Twitchy, s.ApplyBytes, s.FewestServers = pick(d, 0, 0, 0.02, 0.1), pick[uint64](d, 1<<10, 4<<20), pick(d, 1, 2, 3, 3)
	s.LosesLog = !s.Reshapes && !s.ChangesSets && !s.Restoring && !s.Deletes && !s.Archive
	kinds := slices.Sorted(maps.Keys(faults))
	if s.Sheltered = len(s.Sets) > 0 && d.chance(0.2); s.Sheltered {
		kinds, s.WildClocks, s.Reshapes = faultsOfOneNode, false, false
		if d.chance(0.2) {
			s.LargeBytes, s.AppendGap = floodBytes, 10*ms
		}
	}
	share := pick(d, 0.15, 0.3, 1)
	for _, name := range kinds {
		if d.chance(share) {
			s.Faults = append(s.Faults, name)
		}
	}
	s.TLS, s.HTTP, s.Vouches = s.Keys && d.chance(0.3), d.chance(0.5), d.chance(0.3)
	s.LosesEvents = !s.LosesLog && !s.Restoring && !s.Sheltered && d.chance(0.3)
	s.Read, s.Adopts, s.Empties, s.Restarts = pick(d, 0, 0, ms, 10*ms), d.chance(0.3), d.chance(0.15), d.chance(0.3)
	if d.chance(0.25) {
		s.FanIn = 16
	}
	if name := pick(d, slices.Sorted(maps.Keys(hardships))...); d.chance(0.4) && s.LargeBytes != floodBytes && (name != "slow door" || !s.Sheltered) {
		s.Hardship = name
	}
	s.BacksUp = d.chance(0.3)
	s.Upgrades = d.chance(0.3) && !s.Sheltered
	s.Moves = len(s.Sets) > 0 && s.Deletes && !s.ChangesSets && d.chance(0.5)
	s.Chains = d.chance(0.3)
	s.Outgrows = s.Servers == 1 && !s.TLS && !s.LosesLog && !s.Sheltered
	s.Relapses = !s.Sheltered && d.chance(0.25)
	s.Misleads = s.Archive && d.chance(0.5) && (!s.Reshapes || s.FewestServers > 1)
	s.Overlaps = s.ChangesSets && !s.TLS && s.LargeBytes != floodBytes && d.chance(0.3)
	s.AttachesArchive, s.MovesArchive = s.Archive && d.chance(0.25), s.Archive && d.chance(0.5)
	s.Unrecorded = d.chance(0.5)
	s.Subjects, s.Publishes = d.chance(0.5), d.chance(0.5)
	s.TakesOver = slices.Contains(s.Faults, "worker crash") && d.chance(0.7)
	s.Defaults = d.chance(0.5)
	return s
}

type world struct {
	scheduler
	seed  uint64
	dir   string // a real folder, for certificates and identities
	setup setup
	net   network
	// observer is a process that no fault touches. Its clock tells the true time.
	observer   *process
	ledger     *ledger
	cluster    *cluster
	archive    *drive
	misleading archiveFaults
	stranger   *cluster // another cluster, which wrong addresses may lead to
	clients    []*host
	workers    []*worker
	group      *group
	inbox      published
	recoveries recoveries
	// adopted is where the streams of the first block stood when the pool adopted them.
	adopted position
	// stormy ends when the faults do, and loaded when the load does.
	stormy, loaded context.Context
	calmAt         time.Duration // when the last fault will have been undone
	followed       sync.Map      // the next number that the follower of each stream waits for
	deadLabels     sync.Map      // of the goroutines of processes that have ended
	backups        []saved
	repository     *repository // nil unless backups are taken during the faults
	// historyChanged says that log entries or events have been lost on purpose.
	historyChanged bool
	// longestLease is that of any session which was not opened with the setup's.
	longestLease time.Duration
	// cancelled has the runs folders of sets whose removal was called off. An erasure may empty those of the servers.
	cancelled []string
	// slowCopies keep hosts from copying sets.
	slowCopies []slowCopy
	// readingBack has reads of the disks take no time, since a whole history in small runs could not be read back within patience.
	readingBack bool
	oldLogs     *oldLogs
	// raising says that the cluster may have the version of nextRelease.
	raising bool
	// dividedUntil holds other chains back, which would spoil the one that has struck a change of a set's members.
	dividedUntil time.Duration
	// pathDatagrams counts those of appends, their answers and their probes.
	pathDatagrams int
	// jolts asks for a fault at once.
	jolts chan struct{}

	story struct {
		sync.Mutex
		out     io.Writer
		failure error
		awaited map[string]bool
	}
}

// Run plays one seed, and returns the first promise that was broken. The story gets the setup, every fault and
// command, and all that the nodes log.
//
// It takes over the Go runtime and leaves goroutines behind, so give each seed a process of its own.
func Run(seed uint64, roundTrip time.Duration, dir string, story io.Writer) error {
	s := newSetup(newDice(seed, "setup"))
	s.PathTrouble = []float64{0, 0.02, 0.1, 1}[seed/2%4]
	s.FailsReads = seed/1_000_000 == 8
	s.RoundTrip, s.NamedZones = roundTrip, roundTrip > 0 && seed%2 == 0
	return simulate(seed, s, dir, story, (*world).play)
}

func simulate(seed uint64, s setup, dir string, story io.Writer, play func(*world)) error {
	w := &world{seed: seed, dir: dir, setup: s, jolts: make(chan struct{}, 1),
		net: network{listeners: map[string]*listener{}, cuts: map[[2]*host]int{}, detours: map[detour]*host{}}}
	w.story.out, w.story.awaited = story, map[string]bool{}
	w.ledger = newLedger(w)
	w.inbox.confirmed, w.inbox.places, w.inbox.payloads = map[string]uint64{}, map[string]place{}, map[place]string{}
	w.observer = w.newProcess(w.newHost("observer"))
	w.observer.rate = 1
	w.notef("seed %d: %+v", seed, w.setup)
	w.locked(w.keepTime)
	go func() {
		play(w)
		w.stopped.Store(true)
	}()
	w.panicIfStill(w.now())
	w.run()

	w.notef("%d events were confirmed", w.ledger.confirmedEvents.Load())
	w.story.Lock()
	defer w.story.Unlock()
	return w.story.failure
}

// keepTime keeps the queue of events from running dry, and ends a run that does not end by itself.
func (w *world) keepTime() {
	if w.after(10*time.Millisecond, w.keepTime); w.now() > time.Hour {
		w.failf("the run has not ended after an hour")
	}
}

// Write adds a line to the story.
func (w *world) Write(line []byte) (int, error) {
	w.story.Lock()
	defer w.story.Unlock()
	if w.story.failure == nil {
		w.printing.Store(true)
		defer w.printing.Store(false)
		fmt.Fprintf(w.story.out, "%9.4f %s", w.now().Seconds(), line)
	}
	return len(line), nil
}

func (w *world) notef(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }

// logger calls logged after each line.
func (w *world) logger(h *host, logged func(line []byte)) *slog.Logger {
	plain := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return a
	}
	return slog.New(slog.NewTextHandler(labelled{w, h, logged}, &slog.HandlerOptions{ReplaceAttr: plain}))
}

type labelled struct {
	w      *world
	host   *host
	logged func(line []byte)
}

func (l labelled) Write(line []byte) (int, error) {
	l.w.notef("    %v: %s", l.host, bytes.TrimSuffix(bytes.TrimPrefix(line, []byte("msg=")), []byte("\n")))
	l.w.recoveries.noteLogged(line)
	l.logged(line)
	return len(line), nil
}

// failf ends the run, though its caller goes on for a moment.
func (w *world) failf(format string, args ...any) {
	w.story.Lock()
	defer w.story.Unlock()
	if w.story.failure == nil {
		w.story.failure = fmt.Errorf("at %.4f s: %s", w.now().Seconds(), fmt.Sprintf(format, args...))
	}
	w.stopped.Store(true)
}

// must ends the run and the calling goroutine if err is not nil.
func (w *world) must(err error, doing string) {
	if err != nil {
		w.failf("%s: %v", doing, err)
		select {}
	}
}

// expect fails the run unless err is nil, comes from the end of ctx, or is one of the allowed errors. It reports whether err is nil.
func (w *world) expect(ctx context.Context, err error, doing string, allowed ...error) bool {
	if err != nil && ctx.Err() == nil && !slices.ContainsFunc(allowed, func(a error) bool { return errors.Is(err, a) }) {
		w.failf("%s: %v", doing, err)
	}
	return err == nil
}

// await names something that must happen once the faults have ended. Call the result when it has.
func (w *world) await(what string) (happened func()) {
	w.story.Lock()
	defer w.story.Unlock()
	w.story.awaited[what] = true
	return func() {
		w.story.Lock()
		defer w.story.Unlock()
		delete(w.story.awaited, what)
	}
}

// spawn runs something that must return.
func (w *world) spawn(what string, f func()) {
	done := w.await(what)
	go func() {
		f()
		done()
	}()
}

// patience bounds each step of the recovery. It covers a dead connection's keep-alive and the longest pause between retries.
const patience = 75 * time.Second

// settle waits for all that is awaited.
func (w *world) settle() {
	for deadline := w.now() + patience; ; w.sleep(50 * time.Millisecond) {
		w.story.Lock()
		left := slices.Sorted(maps.Keys(w.story.awaited))
		w.story.Unlock()
		if len(left) == 0 {
			return
		} else if w.now() > deadline {
			w.cluster.noteFiles()
			w.noteGoroutines()
			w.must(fmt.Errorf("%s. The last status: %s", strings.Join(left, "; "), w.cluster.lastStatus()), "no progress with no fault, waiting for")
		}
	}
}

// noteGoroutines adds the stacks of the processes that still run to the story.
func (w *world) noteGoroutines() {
	var profile strings.Builder
	w.must(pprof.Lookup("goroutine").WriteTo(&profile, 1), "listing the goroutines")
	for stack := range strings.SplitSeq(profile.String(), "\n\n") {
		var calls []string
		for line := range strings.Lines(stack) {
			if words := strings.Fields(line); len(words) == 4 && strings.Contains(words[2], "driftproof") {
				calls = append(calls, path.Base(path.Dir(words[3]))+"/"+path.Base(words[3]))
			} else if label, ok := strings.CutPrefix(line, "# labels: "); ok {
				calls = append(calls, strings.TrimSpace(label))
			}
		}
		if _, dead := w.deadLabels.Load(strings.Join(calls[:min(len(calls), 1)], "")); !dead {
			w.notef("a goroutine waits at %s", strings.Join(calls, " "))
		}
	}
}

// within runs one step, which must end in time.
func (w *world) within(what string, f func()) {
	w.spawn(what, f)
	w.settle()
}
