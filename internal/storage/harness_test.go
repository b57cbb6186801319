package storage

import (
	"bytes"
	"cmp"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"path"
	"slices"
	"sort"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/recovery"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

// small makes a fully merged run of every nine windows.
var small = Options{FanIn: 3, SegmentBytes: 4 << 10}

// voter does for one set what the state machine, the leader and a door do.
type voter struct {
	t       testing.TB
	history *history
	id      wire.SetID
	nodes   []*node
	members []*node
	applied atomic.Uint64
	sealed  uint64
	// frozen keeps the ledger from being sealed further.
	frozen bool
	// leader is the node that the ledger spares, or 0.
	leader uint64
	// changing has the ledger show a change of members.
	changing bool
	// later is added to the service time of each poll.
	later    time.Duration
	archived []string
	places   *pb.ArchivePlaces
	// earlier keeps the archive from being attached, as at version 4.
	earlier bool
	erasure *pb.ErasureState
	// These are of the latest recovery. A node whose folder is of an earlier epoch enters this one at a poll.
	epochs     epoch.Chain
	forkEnds   []recovery.Stream
	forkWindow uint64
}

// node is a storage node with one set.
type node struct {
	*set
	*voter
	fs      disk.FS
	options Options
	clock   clock.Clock // or nil
	member  *pb.SetMember
	net     *transport.Network
	remote  *Remote
	// down says that it is closed, and deaf that no door reaches it.
	down, deaf bool
	sent       uint64
	sentState  *pb.SetState
	calls      atomic.Uint64
	claimer    archiver.Claimer
}

func newMem(seed uint64) *disk.Mem { return disk.NewMem(rand.New(rand.NewPCG(seed, 1))) }

// newNode starts a set of one.
func newNode(t testing.TB, h *history, fs disk.FS, options Options) *node {
	return newSet(t, h, options, fs)[0]
}

func newVoter(t testing.TB, h *history) *voter {
	v := &voter{t: t, history: h, sealed: catalog.Origin}
	v.applied.Store(catalog.Origin)
	return v
}

func newSet(t testing.TB, h *history, options Options, disks ...disk.FS) []*node {
	v := newVoter(t, h)
	for _, fs := range disks {
		v.add(fs, options)
	}
	v.poll()
	return v.nodes
}

func three(t testing.TB, h *history, options Options) []*node {
	return newSet(t, h, options, newMem(1), newMem(2), newMem(3))
}

// add starts another member.
func (v *voter) add(fs disk.FS, options Options) *node {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(v.t, err)
	n := &node{voter: v, fs: fs, options: options, member: &pb.SetMember{Id: uint64(len(v.nodes) + 1), PeerAddr: l.Addr().String()}}
	n.net = transport.New(transport.Config{Cluster: "test", Self: n.member.GetId(), SelfAddr: n.member.GetPeerAddr()})
	must(v.t, n.net.Versions().Learn(cmp.Or(v.history.version, version.Newest), ""))
	n.remote, v.nodes, v.members = Dial(n.net, clock.System{}, n.member), append(v.nodes, n), append(v.members, n)
	n.open()
	n.net.Serve(l)
	v.t.Cleanup(func() {
		n.shut()
		n.remote.Close()
		n.net.Close()
	})
	return n
}

func (n *node) open() {
	n.t.Helper()
	opened, err := Open(Config{ID: n.member.GetId(), FS: n.fs, Clock: cmp.Or[clock.Clock](n.clock, clock.System{}), Logger: slog.New(slog.DiscardHandler), Net: n.net, Cores: 16,
		Options: n.options})
	must(n.t, err)
	n.down, n.sent = false, 0
	n.feedTo(opened)
	n.set, err = opened.set(n.voter.id)
	must(n.t, err)
}

func (n *node) shut() {
	if !n.down {
		n.down = true
		must(n.t, n.node.Close())
	}
}

func (v *voter) up() []*node {
	return slices.DeleteFunc(slices.Clone(v.members), func(n *node) bool { return n.down })
}

func (v *voter) setState() *pb.SetState {
	s := &pb.SetState{Sealed: v.sealed, SealedDigest: v.history.at(v.sealed).Digest, Archived: slices.Clone(v.archived), Erasure: v.erasure, Archive: v.places, Epochs: v.epochs, Spared: v.leader}
	s.SealedWindows, _ = v.history.cutsThrough(v.sealed)
	for _, n := range v.members {
		s.Members = append(s.Members, proto.CloneOf(n.member))
	}
	if v.changing {
		s.Next = s.Members
	}
	return s
}

func (n *node) feedTo(host Host) {
	u := &pb.LedgerUpdate{Set: uint32(n.voter.id), After: max(n.sent, n.sealed), Through: n.applied.Load(), Epoch: n.epochs.ID()}
	u.ServiceMs = 10*int64(u.GetThrough()-catalog.Origin) + n.later.Milliseconds()
	if state := n.setState(); n.sent == 0 || !proto.Equal(state, n.sentState) {
		u.State, n.sentState = state, state
	}
	for _, e := range n.history.entries(u.GetAfter(), u.GetThrough()) {
		if e.verdict != nil {
			u.Verdicts = append(u.Verdicts, e.verdict)
		}
	}
	if n.sent = u.GetThrough(); host.UpdateLedger(u) {
		return
	} else if n.sent = 0; len(n.epochs) == 0 {
		n.t.Fatalf("node %d refused the update from %d through %d", n.member.GetId(), u.GetAfter(), u.GetThrough())
	}
}

// poll commits what follows from the nodes' reports, and sends them the ledger.
func (v *voter) poll() {
	for _, n := range v.up() {
		_ = n.recover() // or else the next poll tries again
	}
	var sealable []uint64
	for _, n := range v.up() {
		n.member.Incarnation = n.node.incarnation.Load()
		sealable = append(sealable, n.report().GetSealable())
	}
	if slices.Sort(sealable); len(sealable) > len(v.members)/2 && !v.frozen {
		v.sealed = max(v.sealed, sealable[len(sealable)-1-len(v.members)/2])
	}
	for _, n := range v.up() {
		n.feedTo(n.node)
	}
}

// send applies the log for as long as a majority stores its bundles, and reports whether that was all of it.
func (v *voter) send() bool {
	if len(v.epochs) > 0 {
		v.until("the nodes have entered the epoch", func() bool { return !slices.ContainsFunc(v.up(), func(n *node) bool { return n.sent == 0 }) })
	}
	defer v.poll()
	for _, e := range v.history.entries(v.applied.Load(), v.history.last()) {
		receipts := 0
		for _, n := range v.up() {
			if stored := make(chan error, 1); e.stored != nil && !n.deaf {
				if n.log.Append(nameOf(e.verdict), e.verdict.GetSum(), e.stored, func(err error) { stored <- err }); <-stored == nil {
					receipts++
				}
			}
		}
		if e.stored != nil && receipts <= len(v.members)/2 {
			return false
		}
		for _, n := range v.up() {
			n.feedThrough(v.applied.Load() + 1)
		}
		if v.applied.Add(1); e.verdict.GetCut() {
			v.poll()
		}
	}
	return true
}

// feedThrough feeds one entry, before readers may ask for it.
func (n *node) feedThrough(index uint64) {
	u := &pb.LedgerUpdate{Set: uint32(n.voter.id), After: n.sent, Through: index, Epoch: n.epochs.ID(), ServiceMs: 10 * int64(index-catalog.Origin)}
	if v := n.history.entries(index-1, index)[0].verdict; v != nil {
		u.Verdicts = append(u.Verdicts, v)
	}
	if n.sent = index; !n.node.UpdateLedger(u) {
		n.t.Fatalf("node %d refused entry %d", n.member.GetId(), index)
	}
}

func (v *voter) latest() At { return v.history.at(v.applied.Load()) }

func (v *voter) until(what string, done func() bool) {
	v.t.Helper()
	eventually(v.t, what, func() bool {
		v.poll()
		return done()
	})
}

// apply applies the rest of the log, and waits until every node that is up can read it.
func (v *voter) apply() {
	v.t.Helper()
	if !v.send() {
		v.t.Fatal("no majority stored a bundle")
	}
	v.until("every node has the log", func() bool {
		return !slices.ContainsFunc(v.up(), func(n *node) bool {
			complete, _ := n.completeThrough()
			return !n.sees(v.latest()) || complete < v.sealed
		})
	})
}

// seal also waits until every node has runs through the last cut.
func (v *voter) seal() {
	v.t.Helper()
	v.apply()
	v.until("the last cut is sealed", v.allSealed)
}

func (v *voter) allSealed() bool {
	_, cut := v.history.cutsThrough(v.applied.Load())
	return v.sealed == cut && !slices.ContainsFunc(v.up(), func(n *node) bool { return n.settled().Reach(catalog.Origin) < cut })
}

// settle also waits until nothing is left to merge.
func (v *voter) settle() {
	v.t.Helper()
	v.seal()
	v.until("merging ends", func() (done bool) {
		done = true
		for _, n := range v.up() {
			must(v.t, n.tidy(Trims{First: v.history.first}))
			done = done && n.merged()
		}
		return done
	})
}

func (n *node) merged() bool {
	for group := range n.runs().Groups(n.cfg.FanIn) {
		if group[0].Level < topLevel && (!n.node.archive.Any() || group[0].Level < archiver.Level) {
			return false
		}
	}
	return true
}

// call asks the node in its own process and over a connection by turns.
func (n *node) call() History {
	if n.calls.Add(1)%2 == 0 {
		return n.remote.Set(n.voter.id)
	}
	return n.node.Set(n.voter.id)
}

func (n *node) problem() string { return cmp.Or(n.problems.first(), n.node.archive.Problem()) }

// tidy does a round of some jobs, or of all.
func (n *node) tidy(trims Trims, jobs ...Job) (err error) {
	if trims.Streams = len(n.history.streams); jobs == nil {
		jobs = []Job{JobErase, JobMergeWindows, JobMergeRuns, JobReclaim}
	}
	for _, job := range jobs {
		if failed := n.call().Tidy(n.t.Context(), n.history.at(n.sealed), job, trims); err == nil {
			err = failed
		}
	}
	return err
}

func (n *node) tryReclaim(lead bool) error {
	return n.tidy(Trims{First: n.history.first, Last: n.history.lastTrim(), Lead: lead})
}

// reclaim tidies until that changes nothing.
func (n *node) reclaim(lead bool) {
	n.t.Helper()
	for before := (catalog.Runs{}); !slices.Equal(before, n.catalog.Runs()); {
		before = n.catalog.Runs()
		must(n.t, n.tryReclaim(lead))
	}
}

func runFiles(fs *disk.Mem) []string {
	return slices.DeleteFunc(fs.Files(), func(name string) bool { return path.Dir(name) != catalog.Dir })
}

func sameEvent(a, b Event) bool {
	return a.Seq == b.Seq && a.Token == b.Token && a.UnixMilli == b.UnixMilli && a.Index == b.Index &&
		a.ServiceMilli == b.ServiceMilli && a.SubjectLen == b.SubjectLen && bytes.Equal(a.Data, b.Data)
}

// read compares one read with the model.
func (n *node) read(id wire.ShardID, from, end wire.Seq) error {
	events, wrong := n.history.stream(id).events, false
	err := n.call().Read(n.t.Context(), n.latest(), id, from, end, math.MaxUint64, func(e Event) bool {
		if wrong = from == end || !sameEvent(e, events[from-1]); wrong {
			n.t.Errorf("stream %d: got %+v where event %d of those below %d was due", id, e, from, end)
		}
		from++
		return !wrong
	})
	if err == nil && !wrong && from < end {
		n.t.Errorf("stream %d: the read stopped at %d, before %d, with no error", id, from, end)
	}
	return err
}

// bounds returns a stream's first kept and next number, as far as the log has been applied.
func (v *voter) bounds(id wire.ShardID) (first, next wire.Seq) {
	s, applied := v.history.stream(id), v.applied.Load()
	return s.first, wire.Seq(sort.Search(len(s.events), func(i int) bool { return s.events[i].Index > applied }) + 1)
}

func (n *node) readAll() error {
	for id := range wire.ShardID(len(n.history.streams)) {
		first, next := n.bounds(id)
		if err := n.read(id, first, next); err != nil {
			return err
		}
	}
	return nil
}

// check compares all that the node can be asked with the model.
func (n *node) check() {
	n.t.Helper()
	must(n.t, n.readAll())
	for id := range wire.ShardID(len(n.history.streams)) {
		s := n.history.stream(id)
		if s.first < s.next() {
			from := s.first + wire.Seq(n.history.rand.Uint64N(uint64(s.next()-s.first)))
			must(n.t, n.read(id, from, min(from+3, s.next())))
		}
		for token, want := range s.ended {
			if got, err := n.ended(id, token); err != nil || got != want {
				n.t.Fatalf("Ended(%d, %d) = %d, %v; want %d", id, token, got, err, want)
			}
		}
	}
	c := newConsumer(n.history)
	c.drain(n)
	c.checkDone(n.t)
}

// ended returns one past the last number that a token stored, or 0.
func (n *node) ended(id wire.ShardID, token wire.Token) (wire.Seq, error) {
	r, err := n.call().Ended(n.t.Context(), n.latest(), id, token)
	if r.Token != token {
		return 0, err
	}
	return r.End, err
}

// consumer checks a feed against the model.
type consumer struct {
	t       testing.TB
	history *history
	match   func(wire.ShardID) bool
	place   *pb.FeedPlace
	next    []wire.Seq // by stream
	size    int
}

func newConsumer(h *history) *consumer {
	return &consumer{history: h, next: slices.Repeat([]wire.Seq{1}, len(h.streams))}
}

func (c *consumer) Event(id wire.ShardID, e Event) {
	if e.Seq != c.next[id] || !sameEvent(e, c.history.stream(id).events[e.Seq-1]) || c.match != nil && !c.match(id) {
		c.t.Errorf("the feed gave stream %d the event %+v where %d was due", id, e, c.next[id])
	}
	c.next[id], c.size = e.Seq+1, c.size+len(e.Data)+eventCost
}

func (*consumer) Stretch(uint64, uint64, int64) {}

func (c *consumer) Gone(id wire.ShardID, before wire.Seq, _ uint64) {
	if before > c.history.first(id) {
		c.t.Errorf("the feed passed over events of stream %d below %d, which are kept", id, before)
	}
	c.next[id] = max(c.next[id], before)
}

func (c *consumer) page(n *node) (caughtUp bool, _ error) {
	c.t, c.size = n.t, 0
	goal := n.applied.Load()
	place, err := n.call().Page(n.t.Context(), n.history.at(goal), PageQuery{From: c.place, Goal: goal, Match: c.match}, c)
	if err != nil {
		return false, err
	}
	if c.place = place; c.size > 2*pageBytes+wire.MaxEventBytes {
		n.t.Errorf("a page has %d bytes", c.size)
	}
	return place.GetAfter() == goal && place.GetThrough() == 0, nil
}

func (c *consumer) drain(n *node) {
	n.t.Helper()
	for caughtUp := false; !caughtUp; {
		var err error
		caughtUp, err = c.page(n)
		must(n.t, err)
	}
}

func (c *consumer) checkDone(t testing.TB) {
	t.Helper()
	for i, next := range c.next {
		id := wire.ShardID(i)
		if _, want := c.history.bounds(id); next != want && (c.match == nil || c.match(id)) {
			t.Fatalf("the feed left stream %d at %d, not %d", id, next, want)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

const timeout = time.Minute
