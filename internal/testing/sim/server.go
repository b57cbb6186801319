package sim

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/consensus"
	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/state"
)

const foundingIndex = 1

// server does what a consensus.Node does, with events in place of goroutines.
type server struct {
	process
	id    uint64
	seeds []*pb.Member

	disk, memory *disk.Mem // the data folder and the witness's
	events       *events   // the part of the data folder that the storage node has
	backups      []*disk.Mem
	oldEvents    []*events // as of each backup
	harm         *harm
	robbed       []robbery
	// hungUntil delays the disk's jobs, and slowUntil the application's.
	hungUntil, slowUntil time.Duration
	// doom, if set, is how the process ends once its disk has stopped.
	doom func()

	core *consensus.Core
	jobs *consensus.Disk
	node *storageNode
	replica
}

func member(id uint64) *pb.Member { return &pb.Member{Id: id, PeerAddr: fmt.Sprint("server-", id)} }

func (w *world) newDisk() *disk.Mem { return disk.NewMem(rand.New(rand.NewPCG(w.rand.Uint64(), 0))) }

// addServer makes a machine with an empty disk.
func (w *world) addServer(seeds []*pb.Member) *server {
	id := uint64(len(w.servers) + 1)
	s := &server{process: w.newProcess(fmt.Sprint("server ", id)), id: id, seeds: seeds, disk: w.newDisk(), memory: w.newDisk(), events: newEvents()}
	w.servers = append(w.servers, s)
	return s
}

func (w *world) found() {
	var members []*pb.Member
	for id := range uint64(w.setup.servers) {
		members = append(members, member(id+1))
	}
	genesis := readSnapshot(state.New(&pb.Genesis{}).BeginSnapshot())
	for range members {
		s := w.addServer(members)
		w.check(consensus.Found(s.disk, members, foundingIndex, writing(genesis)), "founding")
		s.start()
	}
}

// leader returns the server that leads in the highest term, or nil.
func (w *world) leader() (leader *server) {
	for _, s := range w.servers {
		if s.up && s.view.Leading && (leader == nil || s.view.Term > leader.view.Term) {
			leader = s
		}
	}
	return leader
}

func (s *server) start() {
	if s.up {
		return
	}
	w := s.w
	s.setUp(true)
	s.replica = replica{server: s}
	s.startStorage()
	var err error
	s.core, s.jobs, err = consensus.Open(consensus.CoreConfig{
		ID: s.id, Seeds: s.seeds, FS: s.disk, Witness: witnessFS{s.memory, s.disk}, Nonce: w.rand.Uint64() | 1,
		Proposer: &s.replica, Logger: s.logger(), Limits: w.setup.limits,
	})
	if s.died() {
		return
	}
	if err != nil {
		s.exit(err)
		return
	}
	s.harm.started(w)
	if len(s.jobs.Damage()) > 0 {
		w.note("starts damaged", s)
	}
	w.tracef("%v: starts: %+v", s, s.core.Status())
	s.advance()
	s.tick()
}

func (s *server) logger() *slog.Logger {
	if s.w.trace == nil {
		return nil
	}
	return slog.New(slog.NewTextHandler(logWriter{s}, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return a
	}}))
}

type logWriter struct{ *server }

func (l logWriter) Write(p []byte) (int, error) {
	l.w.tracef("%v: %s", l.server, bytes.TrimSpace(p))
	return len(p), nil
}

// kill ends the process. The machine closes its connections, and keeps its memory and unsynced data.
func (s *server) kill() {
	if s.up {
		for _, peer := range s.w.servers {
			s.w.send(&s.process, &peer.process, func() { peer.disconnected(s) })
		}
	}
	s.setUp(false)
	s.disk.Restart()
	s.doom = nil
}

func (s *server) disconnected(from *server) {
	s.core.Disconnected(from.id)
	s.advance()
}

func (s *server) losePower() {
	s.setUp(false)
	s.disk.Crash()
	s.memory, s.doom = s.w.newDisk(), nil
}

// died ends the process if it has stopped in the middle of a job on the disk.
func (s *server) died() bool {
	if s.doom == nil || !s.disk.Stopped() {
		return false
	}
	s.w.note("dies in a write", s)
	s.doom()
	return true
}

// exit is a server that stops by itself, which only a failing disk excuses. A supervisor starts it again.
func (s *server) exit(err error) {
	says := func(cause error) bool { return strings.Contains(err.Error(), cause.Error()) }
	misses := func(r robbery) bool {
		return r.life == s.life && strings.Contains(err.Error(), " "+r.file+": "+fs.ErrNotExist.Error())
	}
	if !says(syscall.EIO) && !says(syscall.ENOSPC) && !slices.ContainsFunc(s.robbed, misses) {
		s.w.failf("%v stops: %v", s, err)
	}
	s.w.note("exits", s)
	s.kill()
	s.w.after(s.w.between(100*time.Millisecond, time.Second), s.start)
}

func (s *server) tick() {
	d := longestSleep
	if s.rate > 0 {
		d = min(d, time.Duration(float64(consensus.TickEvery)/s.rate))
	}
	s.after(d, func() {
		if s.rate > 0 {
			s.core.Tick(s.clock())
			s.advance()
		}
		s.tick()
	})
}

// advance does what the core's inputs call for.
func (s *server) advance() {
	out := s.core.Advance(s.clock())
	damaged := false
	for _, m := range out.Messages {
		if s.jobs.Load(&m) != nil {
			damaged = true
			continue
		}
		to := s.w.servers[m.To-1]
		s.w.send(&s.process, &to.process, func() {
			if s.w.traceMessages { // saves boxing the message
				s.w.traceMessage(to, "gets", m)
			}
			to.core.Step(m, to.clock())
			to.advance()
		})
	}
	if out.Write != nil {
		s.write(out.Write)
	}
	if job := out.Apply; job != nil {
		s.after(max(s.slowUntil-s.w.now, 0)+s.w.skewed(time.Millisecond), func() {
			s.core.Applied(job, s.jobs.Apply(job, &s.replica))
			s.answerQueries()
			s.advance()
		})
	}
	if out.Fetch != nil {
		s.fetch(out.Fetch)
	}
	for _, result := range out.Reads {
		s.readIndexed(result)
	}
	switch {
	case errors.Is(out.Err, disk.ErrStopped) && s.died(): // it was writing its witness
	case out.Err != nil:
		s.exit(out.Err)
	case damaged:
		s.reportDamage()
	}
}

func (s *server) reportDamage() {
	s.after(time.Millisecond, func() {
		if damage := s.jobs.Damage(); len(damage) > 0 {
			s.core.Damaged(damage)
			s.advance()
		}
	})
}

// onDisk runs a job after the time that the disk takes, and then, if the process has lived through it, done.
func (s *server) onDisk(job func() error, done func(error)) {
	s.after(max(s.hungUntil-s.w.now, 0)+s.w.between(s.w.setup.sync/2, s.w.setup.sync), func() {
		if err := job(); !s.died() {
			done(err)
			s.advance()
		}
	})
}

func (s *server) write(job *consensus.Write) {
	s.onDisk(func() error { return s.jobs.Write(job) }, func(err error) {
		s.core.Written(job, err)
		if s.jobs.NeedsMaintenance() && s.w.chance(0.3) {
			s.onDisk(s.jobs.Maintain, func(error) {})
		}
	})
}

func (s *server) fetch(job *consensus.Fetch) {
	w, from, life, over := s.w, s.w.servers[job.From.GetId()-1], s.life, false
	receive := func(file io.Reader) {
		if !over && s.life == life {
			over = true
			s.onDisk(func() error { return s.jobs.ReceiveSnapshot(job, file) }, func(err error) {
				s.after(w.skewed(300*time.Millisecond), func() { // for the history
					if err == nil && w.chance(w.net.lose) {
						err = errors.New("the history did not arrive")
					}
					s.core.Fetched(job, err)
					s.advance()
				})
			})
		}
	}
	s.after(time.Second, func() { receive(strings.NewReader("")) })
	w.send(&s.process, &from.process, func() {
		var file bytes.Buffer
		if from.jobs.SendSnapshot(&file, job.AtLeast) != nil {
			from.reportDamage()
		}
		w.send(&from.process, &s.process, func() { receive(bytes.NewReader(file.Bytes())) })
	})
}

func (s *server) isVoterIn(members []*pb.Member) bool {
	return slices.ContainsFunc(members, func(m *pb.Member) bool { return m.GetId() == s.id && !m.GetLearner() })
}

func (w *world) describeServers() string {
	var b strings.Builder
	for _, s := range w.servers {
		if fmt.Fprintf(&b, "%v: ", s); !s.up {
			b.WriteString("down\n")
			continue
		}
		st := s.core.Status()
		fmt.Fprintf(&b, "%s in term %d, last %d, commit %d, applied %d; %s\n", st.Role, st.Term, st.Last, st.Commit, st.Applied, st.Problem)
	}
	return b.String()
}

// witnessFS keeps a process that has stopped on its disk from going on to write its witness.
type witnessFS struct {
	disk.FS
	data *disk.Mem
}

type witnessFile struct {
	disk.File
	data *disk.Mem
}

func (w witnessFS) Open(name string) (disk.File, error) {
	f, err := w.FS.Open(name)
	return witnessFile{f, w.data}, err
}

func (w witnessFS) Create(name string) (disk.File, error) {
	f, err := w.FS.Create(name)
	return witnessFile{f, w.data}, err
}

func (f witnessFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.data.Stopped() {
		return 0, disk.ErrStopped
	}
	return f.File.WriteAt(p, offset)
}
