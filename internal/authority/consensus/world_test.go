package consensus

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

// A world runs Cores in one goroutine, a millisecond of made-up time at a step. It fails the test
// as soon as two servers apply different histories, two lead in one term, or a read is stale.
type world struct {
	t       *testing.T
	rand    *rand.Rand
	now     time.Duration
	limits  Limits
	seeds   []*pb.Member
	servers []*server // by id, from 1
	flight  []packet
	log     bytes.Buffer

	// route, if set, says which machine a message reaches. With nil it is lost.
	route func(from *server, m *Message) *server

	loss          float64 // the share of messages dropped, and of those repeated
	jitter        time.Duration
	load          int           // entries proposed in each step
	loadEvery     time.Duration // if set, the other steps have no load
	entryBytes    int
	snapshotEvery uint64
	settings      Settings // with a drift bound, servers tell each other how far they have applied
	upgrading     bool     // servers start as at version 3
	version       uint8
	haltAt        uint64 // the entry that halts the cluster, or 0

	history   map[uint64]uint32 // the digest of the log through each index
	committed uint64
	leaders   map[uint64]uint64 // by term
	// longestGap is the longest time between two commits since it was last reset.
	longestGap, committedAt time.Duration
}

type packet struct {
	due  time.Duration
	to   uint64
	from uint64
	data []byte // nil: the connection closes
}

type server struct {
	w           *world
	id          uint64
	fs, witness *disk.Mem
	record      disk.FS // nil for none
	core        *Core   // nil while it is down
	disk        *Disk
	err         error

	cut, mute, paused, frozen bool
	syncFails                 bool // one was set to, so one start may fail
	ownHistory                bool // what it applies was given up, and is not compared
	delay, syncTime           time.Duration
	distance                  time.Duration // like delay, but it was always there
	fetchTime, applyTime      time.Duration
	drift                     time.Duration // what the clock gains in a step
	clock                     clock.Instant

	write                     *Write
	fetch                     *Fetch
	apply                     *Apply // waits for applyTime
	writeAt, fetchAt, applyAt time.Duration
	applied, snapshot         uint64
	settled                   uint64
	digest                    uint32
	wanted                    int
	epochs                    epoch.Chain // what the application says of them
	halt                      string
	reads                     map[uint64]uint64 // by round: what was committed when it was last joined
	lastRead                  ReadResult
	firstNeeded               uint64 // 0 if the application reads nothing from the log
}

func member(id uint64) *pb.Member { return &pb.Member{Id: id, PeerAddr: fmt.Sprint("peer-", id)} }

// newWorld founds a cluster, starts it and waits until all is well.
func newWorld(t *testing.T, size int, seed uint64) *world {
	t.Helper()
	w := foundWorld(t, size, seed)
	w.settle()
	return w
}

// foundWorld starts the servers, and lets no time pass.
func foundWorld(t *testing.T, size int, seed uint64) *world {
	t.Helper()
	w := &world{
		t: t, rand: rand.New(rand.NewPCG(seed, 0)), servers: []*server{nil}, load: 1, entryBytes: 100, version: version.Newest,
		limits:  Limits{TailBytes: 8 << 10, KeepBytes: 64 << 10, SegmentBytes: 64 << 10},
		history: map[uint64]uint32{1: 0}, leaders: map[uint64]uint64{},
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("seed %d at %v\n%s%s", seed, w.now, w.log.Bytes()[max(0, w.log.Len()-6000):], w)
		}
	})
	for id := range uint64(size) {
		w.seeds = append(w.seeds, member(id+1))
	}
	for range size {
		s := w.newServer()
		w.must(Found(s.fs, s.witness, w.seeds, 1, s.save))
		s.start()
	}
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) newServer() *server {
	s := &server{w: w, id: uint64(len(w.servers)), fs: disk.NewMem(w.rand), witness: disk.NewMem(w.rand), syncTime: time.Millisecond}
	w.servers = append(w.servers, s)
	return s
}

func (w *world) String() (text string) {
	for _, s := range w.all() {
		if s.core == nil {
			text += fmt.Sprintf("%d: down (%v)\n", s.id, s.err)
		} else {
			st := s.core.Status()
			text += fmt.Sprintf("%d: %s of %d in term %d, log %d-%d, commit %d, applied %d: %s\n",
				s.id, st.Role, st.Leader, st.Term, s.core.log.base.index, st.Last, st.Commit, st.Applied, st.Problem)
		}
	}
	return text
}

func (w *world) all() []*server { return w.servers[1:] }

func (w *world) leader() (leader *server) {
	for _, s := range w.all() {
		if s.core != nil && s.core.leading() && (leader == nil || s.core.state.Term > leader.core.state.Term) {
			leader = s
		}
	}
	return leader
}

func (w *world) followers() []*server {
	leader := w.leader()
	return slices.DeleteFunc(slices.Clone(w.all()), func(s *server) bool { return s == leader })
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.step()
	}
}

func (w *world) until(what string, holds func() bool) {
	w.t.Helper()
	for end := w.now + 20*time.Second; !holds(); w.step() {
		if w.now > end {
			w.t.Fatalf("waited in vain until %s", what)
		}
	}
}

// settle waits until every running member has applied something new and has no problem.
func (w *world) settle() {
	w.t.Helper()
	before := w.committed
	w.until("all is well", func() bool {
		leader := w.leader()
		return leader != nil && leader.core.established() && !slices.ContainsFunc(leader.core.members.Members, func(m *pb.Member) bool {
			s := w.servers[m.Id]
			return s.core != nil && !s.ownHistory && (s.applied <= before && w.load > 0 || s.applied < before || s.core.problem() != "" || m.Learner)
		})
	})
}

// gapOf returns the longest time without a commit during f and the second after it.
func (w *world) gapOf(f func()) time.Duration {
	w.longestGap, w.committedAt = 0, w.now
	f()
	w.run(time.Second)
	return max(w.longestGap, w.now-w.committedAt)
}

func (w *world) step() {
	w.now += time.Millisecond
	flight := w.flight
	w.flight = nil
	for _, p := range flight {
		switch s := w.servers[p.to]; {
		case s.core == nil || s.cut:
		case p.due > w.now || s.paused:
			w.flight = append(w.flight, p)
		case p.data == nil:
			s.core.Disconnected(p.from)
		default:
			m, err := decoder{bufio.NewReaderSize(bytes.NewReader(p.data), 16)}.decode(func(Kind, int) {})
			w.must(err)
			m.From = p.from
			s.core.Step(m, s.now())
		}
	}
	for _, s := range w.all() {
		if !s.frozen {
			s.clock += clock.Instant(time.Millisecond + s.drift)
		}
		if s.core != nil && !s.paused {
			s.step()
		}
	}
}

func (s *server) now() clock.Instant {
	if !s.frozen {
		s.clock++
	}
	return s.clock
}

func (s *server) step() {
	w := s.w
	if !s.frozen && (w.now/time.Millisecond+time.Duration(3*s.id))%10 == 0 {
		for _, m := range s.core.members.GetMembers() {
			if m.Id != s.id && m.Id < uint64(len(w.servers)) {
				s.core.SetDistance(m.Id, 2*max(s.distance+w.servers[m.Id].distance, time.Millisecond))
			}
		}
		s.core.Tick(s.now())
	}
	if job := s.write; job != nil && w.now >= s.writeAt+s.syncTime {
		s.write = nil
		s.core.Written(job, s.disk.Write(job))
		_ = s.disk.Maintain()
	}
	if job := s.fetch; job != nil && w.now >= s.fetchAt {
		s.stepFetch(job)
	}
	if job := s.apply; job != nil && w.now >= s.applyAt+s.applyTime {
		s.finishApply(job)
	}
	if s.wanted = 0; w.loadEvery == 0 || w.now%w.loadEvery == 0 {
		s.wanted = w.load
	}
	s.core.Wake()
	s.advance()
}

func (s *server) stepFetch(job *Fetch) {
	err := io.ErrUnexpectedEOF
	if job.received != nil { // and now its history too
		err = nil
	} else if from := s.w.servers[job.From.Id]; from.core != nil && !from.cut && !s.cut {
		var file bytes.Buffer
		if err = from.disk.sendSnapshot(&file, job.AtLeast); err != nil {
			from.core.Damaged(from.disk.Damage())
		} else if err = s.disk.ReceiveSnapshot(job, &file); err == nil {
			s.fetchAt = s.w.now + s.fetchTime
			return
		}
	}
	s.fetch = nil
	s.core.Fetched(job, err)
}

func (s *server) advance() {
	w := s.w
	out := s.core.Advance(s.now())
	if out.Err != nil {
		s.err = out.Err
		s.kill()
		return
	}
	unreadable := false
	for _, m := range out.Messages {
		if s.disk.Load(&m) != nil {
			unreadable = true
		} else {
			s.transmit(&m)
		}
	}
	for _, r := range out.Reads {
		for round, committed := range s.reads {
			if round <= r.Round && r.Err == nil && r.Index < committed {
				w.t.Fatalf("server %d read at %d after %d was committed", s.id, r.Index, committed)
			} else if round <= r.Round {
				delete(s.reads, round)
			}
		}
		s.lastRead = r
	}
	if out.Write != nil {
		s.write, s.writeAt = out.Write, w.now
	}
	if out.Fetch != nil {
		s.fetch, s.fetchAt = out.Fetch, w.now
	}
	if unreadable {
		s.core.Damaged(s.disk.Damage())
	}
	if out.Apply != nil {
		if s.apply, s.applyAt = out.Apply, w.now; s.applyTime == 0 {
			s.finishApply(out.Apply)
			s.advance()
		}
	}
}

func (s *server) finishApply(job *Apply) {
	s.apply = nil
	s.core.Applied(job, s.disk.Apply(job, s))
	if every := s.w.snapshotEvery; every > 0 && s.applied >= s.snapshot+every+s.id {
		s.takeSnapshot()
	}
}

func (s *server) transmit(m *Message) {
	w := s.w
	if s.cut || s.mute || m.To >= uint64(len(w.servers)) || w.rand.Float64() < w.loss {
		return
	}
	to := m.To
	if w.route != nil {
		i := slices.Index(w.servers, w.route(s, m))
		if to = uint64(i); i <= 0 {
			return
		}
	}
	var data bytes.Buffer
	e := encoder{Writer: bufio.NewWriterSize(&data, 16)}
	e.encode(m)
	w.must(e.Flush())
	for again := true; again; again = w.rand.Float64() < w.loss {
		due := w.now + s.delay + s.distance + w.servers[m.To].delay + w.servers[m.To].distance + time.Duration(w.rand.Int64N(int64(w.jitter)+1))
		w.flight = append(w.flight, packet{due, to, s.id, data.Bytes()})
	}
}

func (s *server) read() (round uint64) {
	round = s.core.Read()
	s.reads[round] = s.w.committed
	return round
}

func (s *server) mustRead() ReadResult {
	s.w.t.Helper()
	round := s.read()
	s.w.until("a read is answered", func() bool { return s.lastRead.Round >= round })
	return s.lastRead
}

func (s *server) takeSnapshot() {
	s.snapshot = s.applied
	if snap, ok := s.core.DescribeSnapshot(s.applied); ok && s.disk.SaveSnapshot(snap, s.save) == nil {
		s.core.SnapshotSaved(snap.Index)
	}
}

func (s *server) start() {
	w := s.w
	w.t.Helper()
	logger := slog.New(slog.NewTextHandler(&w.log, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration("at", w.now)
		}
		return a
	}}))
	s.applied, s.settled, s.digest, s.err, s.reads, s.lastRead = 0, 0, 0, nil, map[uint64]uint64{}, ReadResult{}
	var err error
	s.core, s.disk, err = Open(CoreConfig{
		ID: s.id, Seeds: w.seeds, FS: s.fs, Witness: s.witness, Record: s.record, Nonce: w.rand.Uint64() | 1,
		Version: func() uint8 { return w.version }, Proposer: s, Limits: w.limits, Logger: logger.With("server", s.id),
	})
	if errors.Is(err, syscall.EIO) && s.syncFails {
		s.syncFails = false
		s.fs.Restart()
		s.start()
		return
	}
	w.must(err)
	s.core.upgrading = w.upgrading
}

// vanish ends the process without closing its connections.
func (s *server) vanish() {
	s.core, s.write, s.fetch, s.apply, s.paused = nil, nil, nil, nil, false
	s.fs.Restart()
	s.witness.Restart()
}

func (s *server) kill() {
	s.vanish()
	for _, to := range s.w.all() {
		if to != s && !s.cut && !s.mute {
			s.w.flight = append(s.w.flight, packet{due: s.w.now + s.delay + to.delay, to: to.id, from: s.id})
		}
	}
}

func (s *server) losePower() {
	s.vanish()
	s.fs.Crash()
	if record, ok := s.record.(*disk.Mem); ok {
		record.Crash()
	}
	s.witness = disk.NewMem(s.w.rand)
}

func (s *server) wipe() { s.fs = disk.NewMem(s.w.rand) }

// damageEntry flips bytes in the entry that was proposed for an index.
func (s *server) damageEntry(index uint64) {
	s.w.t.Helper()
	for _, name := range s.fs.Files() {
		data, err := disk.ReadFile(s.fs, name)
		s.w.must(err)
		if at := bytes.LastIndex(data, entryLabel(index)); at >= 0 && strings.HasSuffix(name, ".seg") {
			s.w.must(s.fs.Corrupt(name, int64(at), 4))
			return
		}
	}
	s.w.t.Fatalf("server %d has no entry %d on its disk", s.id, index)
}

func (s *server) damageSnapshot() {
	s.w.t.Helper()
	files := s.fs.Files()
	s.w.must(s.fs.Corrupt(files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, ".snap") })], 20, 4))
}

func (s *server) expectProblem(want string) {
	s.w.t.Helper()
	if got := s.core.Status().Problem; !strings.Contains(got, want) {
		s.w.t.Fatalf("server %d says %q, not %q", s.id, got, want)
	}
}

func entryLabel(index uint64) []byte { return fmt.Appendf(nil, "<entry %d>", index) }

func (s *server) Propose(uint64, clock.Instant, time.Duration) (entries [][]byte) {
	// Clients wait for their answers, so a leader that commits nothing is offered little.
	for last := s.core.log.last().index; s.wanted > 0 && last < s.core.state.Commit+500; s.wanted-- {
		last++
		data := binary.AppendUvarint(entryLabel(last), s.w.rand.Uint64())
		entries = append(entries, append(data, make([]byte, s.w.entryBytes)...))
	}
	return entries
}

func (s *server) BeginEpoch(h *pb.History) [][]byte {
	return [][]byte{[]byte("version"), fmt.Append(nil, "epoch ", chainOf(h).ID())}
}

func (s *server) Epochs() (epoch.Chain, string) {
	if s.w.haltAt != 0 && s.applied >= s.w.haltAt {
		return s.epochs, "a node knows better"
	}
	return s.epochs, s.halt
}

func (s *server) NeededAfter() uint64 { return s.firstNeeded - 1 }

func (s *server) Changed(v View) {
	if other := s.w.leaders[v.Term]; v.Leading && other != 0 && other != s.id {
		s.w.t.Fatalf("servers %d and %d both lead in term %d", other, s.id, v.Term)
	} else if v.Leading {
		s.w.leaders[v.Term] = s.id
	}
}

func (s *server) Apply(entries []Entry) {
	for _, e := range entries {
		if e.Index != s.applied+1 {
			s.w.t.Fatalf("server %d got entry %d after %d", s.id, e.Index, s.applied)
		}
		s.applied, s.digest = e.Index, crc32.Update(s.digest+uint32(e.Term), castagnoli, e.Data)
		s.checkHistory()
	}
}

func (s *server) checkHistory() {
	w := s.w
	if s.ownHistory {
		return
	}
	if digest, known := w.history[s.applied]; known && digest != s.digest {
		w.t.Fatalf("server %d has another history at entry %d", s.id, s.applied)
	}
	if w.history[s.applied] = s.digest; s.applied > w.committed {
		w.committed, w.longestGap, w.committedAt = s.applied, max(w.longestGap, w.now-w.committedAt), w.now
	}
}

func (s *server) save(to io.Writer) error { return binary.Write(to, le, s.digest) }

func (s *server) Settled(index uint64) {
	if index < s.settled {
		s.w.t.Fatalf("server %d had settled entry %d, and now only %d", s.id, s.settled, index)
	}
	s.settled = index
}

func (s *server) Restore(index uint64, state io.Reader) error {
	if index < s.applied {
		s.w.t.Fatalf("server %d went back from entry %d to %d", s.id, s.applied, index)
	}
	if err := binary.Read(state, le, &s.digest); err != nil {
		return err
	}
	s.applied, s.snapshot = index, index
	s.checkHistory()
	return nil
}

// sendSnapshot copies what OpenSnapshot gives.
func (d *Disk) sendSnapshot(to io.Writer, atLeast uint64) error {
	bytes, file, err := d.OpenSnapshot(atLeast)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, bytes)
	return errors.Join(err, file.Close())
}
