package stormsim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

// A model of consensus.Node, which runs a Core's jobs and carries its messages. It leaves out the record, restarts and
// the copying of snapshots. Taking a snapshot is free, and only bounds the simulation's memory.

const snapshotBytes = 16 << 20

type server struct {
	*process
	replica
	id    uint64
	core  *consensus.Core
	disk  *consensus.Disk
	peers map[uint64][2]*pipe // for entries, and for all else
	alarm clock.Timer

	job      *consensus.Apply // or nil
	toApply  fifo[consensus.Entry]
	barriers []barrier

	logged     int // since the last snapshot
	snapshot   *state.Snapshot
	snapshotAt uint64
	settled    uint64
}

// A barrier waits for a round of reads, and then for that round's index to be applied.
type barrier struct {
	round, index uint64
	passed       func()
}

func (w *world) newServer(id uint64, members []*pb.Member, on *machine) (*server, error) {
	s := &server{process: on.newProcess(ServerCPU), id: id, peers: map[uint64][2]*pipe{}}
	random := rand.New(rand.NewPCG(w.rand.Uint64(), id))
	fs, first := disk.NewMem(random), state.New(&pb.Genesis{})
	first.BeginAt(cmp.Or(w.config.Version, version.Newest))
	if err := consensus.Found(fs, nil, members, state.Origin, writerOf(first.BeginSnapshot())); err != nil {
		return nil, err
	}
	var err error
	s.core, s.disk, err = consensus.Open(consensus.CoreConfig{ID: id, Seeds: members, FS: fs, Witness: disk.NewMem(random),
		Nonce: random.Uint64() | 1, Proposer: s, Logger: w.logger.With("server", id),
		Limits: consensus.Limits{SegmentBytes: 4 << 20, KeepBytes: 256 << 20}})
	return s, err
}

func writerOf(snapshot *state.Snapshot) func(io.Writer) error {
	return func(w io.Writer) (err error) {
		var chunk []byte
		for done := false; !done && err == nil; {
			chunk, done = snapshot.Next(chunk)
			_, err = w.Write(chunk)
		}
		return err
	}
}

func (s *server) start() {
	for _, peer := range s.servers {
		if peer != s {
			ended := func() { peer.run(func(clock.Instant) { peer.core.Disconnected(s.id) }) }
			s.peers[peer.id] = [2]*pipe{newPipe(s.process, peer.process, nil), newPipe(s.process, peer.process, ended)}
			s.core.SetDistance(peer.id, 2*oneWay)
		}
	}
	s.alarm = &timer{plan: s.wakeAfter, fire: func() { s.run(func(clock.Instant) {}) }}
	s.alarm.Reset(0)
	s.every(consensus.TickEvery, func() { s.run(s.core.Tick) })
	s.every(beat, s.onBeat)
}

// run gives the core an input, and sets its output going.
func (s *server) run(input func(now clock.Instant)) {
	now := s.Now()
	input(now)
	out := s.core.Advance(now)
	for _, m := range out.Messages {
		s.send(m)
	}
	if out.AdvanceIn > 0 {
		s.alarm.Reset(out.AdvanceIn)
	}
	if job := out.Write; job != nil {
		s.resume(func() { s.write(job) })
	}
	if job := out.Apply; job != nil {
		s.resume(func() { s.beginApply(job) })
	}
	for _, result := range out.Reads {
		s.takeRead(result)
	}
	if out.Fetch != nil {
		s.must(errors.New("it has fallen behind the others' logs, which is not simulated"))
	}
	s.must(out.Err)
}

func (s *server) must(err error) {
	if err != nil {
		s.violate("server %d has failed: %v", s.id, err)
	}
}

func (s *server) send(m consensus.Message) {
	peer, way, bytes := s.servers[m.To-1], 1, 0
	if peer.dead || s.disk.Load(&m) != nil {
		return
	}
	for _, e := range m.Entries {
		bytes += len(e.Data)
	}
	if m.Bulk() {
		way = 0
	}
	s.peers[m.To][way].send(bytes, func() { peer.run(func(now clock.Instant) { peer.core.Step(m, now) }) })
}

func (s *server) write(job *consensus.Write) {
	s.charge(s.costs.LogWrite)
	err := s.disk.Write(job)
	if s.disk.NeedsMaintenance() {
		s.must(s.disk.Maintain())
	}
	s.spawnAfter(s.around(s.costs.Sync), func() { s.run(func(clock.Instant) { s.core.Written(job, err) }) })
}

func (s *server) beginApply(job *consensus.Apply) {
	s.charge(s.costs.ApplyJob)
	s.must(s.disk.Apply(job, s))
	s.job = job
	s.applySome()
}

// Apply implements consensus.Applier. It only queues the entries, so that a long job can be interrupted.
func (s *server) Apply(entries []consensus.Entry) { s.toApply.push(entries...) }

// Settled implements consensus.Applier.
func (s *server) Settled(index uint64) { s.settled = index }

func (s *server) applySome() {
	for s.toApply.len() > 0 && s.spent < longTask {
		e := s.toApply.pop()
		s.charge(s.costs.ofBytes(len(e.Data)))
		s.logged += len(e.Data)
		s.applyEntry(e)
	}
	if s.toApply.len() > 0 {
		s.resume(s.applySome)
		return
	}
	job := s.job
	s.job = nil
	s.run(func(clock.Instant) { s.core.Applied(job, nil) })
	s.passBarriers()
	s.takeSnapshot()
}

func (s *server) takeSnapshot() {
	switch {
	case s.snapshot == nil && s.logged >= snapshotBytes:
		s.snapshot, s.snapshotAt, s.logged = s.state.BeginSnapshot(), s.applied, 0
	case s.snapshot != nil && s.settled >= s.snapshotAt:
		described, wanted := s.core.DescribeSnapshot(s.snapshotAt)
		if !wanted {
			s.must(fmt.Errorf("a snapshot at entry %d is not wanted", s.snapshotAt))
		}
		s.must(s.disk.SaveSnapshot(described, writerOf(s.snapshot)))
		s.snapshot = nil
		s.run(func(clock.Instant) { s.core.SnapshotSaved(s.snapshotAt) })
	}
}

// afterBarrier calls passed once the state has all that was committed before now, unless the server cannot find out.
func (s *server) afterBarrier(passed func()) {
	s.run(func(clock.Instant) { s.barriers = append(s.barriers, barrier{round: s.core.Read(), passed: passed}) })
}

func (s *server) takeRead(result consensus.ReadResult) {
	answered := func(b barrier) bool { return b.index == 0 && b.round <= result.Round }
	if result.Err != nil {
		s.barriers = slices.DeleteFunc(s.barriers, answered)
	}
	for i, b := range s.barriers {
		if answered(b) {
			s.barriers[i].index = result.Index
		}
	}
	s.spawn(s.passBarriers)
}

func (s *server) passBarriers() {
	for len(s.barriers) > 0 && s.barriers[0].index != 0 && s.barriers[0].index <= s.applied {
		s.spawn(s.barriers[0].passed)
		s.barriers = s.barriers[1:]
	}
}
