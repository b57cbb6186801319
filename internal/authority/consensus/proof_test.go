package consensus

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func each(servers []*server, do ...func(*server)) {
	for _, f := range do {
		for _, s := range servers {
			f(s)
		}
	}
}

// images returns a call that puts a server's disk back to what it is now.
func (w *world) images() func(*server) {
	old := map[*server]*disk.Mem{}
	each(w.all(), func(s *server) { old[s] = s.fs.Clone() })
	return func(s *server) { s.fs = old[s].Clone() }
}

// blackout also drops the messages that are on their way.
func (w *world) blackout() {
	each(w.all(), (*server).losePower)
	w.run(10 * ms)
}

// enlist adds a voter, and puts it in the config of each server that starts from now on.
func (w *world) enlist() *server {
	s := w.newServer()
	w.seeds = append(slices.Clone(w.seeds), member(s.id))
	s.start()
	w.until("a server is added", func() bool {
		done, err := w.leader().core.AddMember(member(s.id))
		w.must(err)
		return done
	})
	w.settle()
	return s
}

func (w *world) discharge(s *server) {
	s.kill()
	w.until("a server is removed", func() (done bool) {
		if leader := w.leader(); leader != nil {
			done, _ = leader.core.RemoveMember(s.id)
		}
		return done
	})
}

func (w *world) configure(servers ...*server) {
	w.seeds = nil
	each(servers, func(s *server) { w.seeds = append(w.seeds, member(s.id)) })
}

// leaveBehind stops the third server, and has the others commit more.
func (w *world) leaveBehind() (ahead []*server, behind *server) {
	behind = w.servers[3]
	behind.kill()
	w.settle()
	w.run(100 * ms)
	return w.all()[:2], behind
}

func TestMostDisksEmptyWaitForTheRightOne(t *testing.T) {
	w := newWorld(t, 3, 1)
	ahead, _ := w.leaveBehind()
	w.blackout()
	right := w.images()
	each(ahead, (*server).wipe)
	each(w.all(), (*server).start)
	w.expectNoLeader(3 * time.Second)
	each(w.all(), func(s *server) { s.expectProblem("writes were lost on server 1 and server 2") })
	each(ahead[:1], (*server).kill, right, (*server).start)
	w.settle()
}

func TestOneWitnessHoldsBackEveryServer(t *testing.T) {
	w := newWorld(t, 3, 2)
	old := w.images()
	ahead, behind := w.leaveBehind()
	ahead[0].kill()
	ahead[1].losePower()
	behind.losePower()
	w.run(10 * ms)
	each(ahead, old)
	each(w.all(), (*server).start)
	w.expectNoLeader(3 * time.Second)
	behind.expectProblem("server 1 knows that entry")
}

func TestLongTailDoesNotPassForACommit(t *testing.T) {
	w := newWorld(t, 3, 3)
	deposed, others := w.leader(), w.followers()
	old := w.images()
	deposed.cut, w.load = true, 5
	w.run(100 * ms)
	deposed.kill()
	deposed.cut, w.load = false, 1
	w.settle()
	w.run(20 * ms)
	others[0].kill()
	others[1].losePower()
	w.run(10 * ms)
	each(others, old)
	each(w.all(), (*server).start)
	if last := deposed.core.log.last().index; last <= w.committed {
		t.Fatalf("the tail ends at %d, before the commit at %d", last, w.committed)
	}
	w.expectNoLeader(3 * time.Second)
	others[0].expectProblem("was committed")
}

func TestWitnessRevealsADiskThatWasOnlyFounded(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.servers[1]
	refound := func() {
		s.kill()
		s.wipe()
		w.must(Found(s.fs, s.witness, w.seeds, 1, (&server{}).save))
		w.history, w.leaders, w.committed = map[uint64]uint32{1: 0}, map[uint64]uint64{}, 0
	}
	refound() // the witness of an earlier cluster does not count
	founded := w.images()
	s.start()
	w.settle()
	each(w.all(), (*server).losePower, (*server).start)
	w.settle()
	each(w.all(), (*server).kill, founded, (*server).start)
	w.expectNoLeader(time.Second)
	s.expectProblem("was committed")
}

func TestOldDisksDoNotBringBackOldMembers(t *testing.T) {
	for _, name := range []string{"the configs name the new servers", "the new servers speak up"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 5)
			old := w.images()
			ahead, behind := w.leaveBehind()
			added := []*server{w.enlist(), w.enlist()}
			w.blackout()
			each(ahead, old)
			if name == "the new servers speak up" {
				each(added, (*server).start)
				w.configure(w.all()[:3]...)
				each(w.all()[:3], (*server).start, func(s *server) { s.core.noteAddresses([]*pb.Member{member(4), member(5)}) }) // as a connection does
			} else {
				each(append([]*server{behind}, ahead...), (*server).start)
				w.expectNoLeader(2 * time.Second)
				behind.expectProblem("waits for server 4 and server 5")
				each(added, (*server).start)
			}
			w.settle()
		})
	}
}

// Only the server with the old disk has a config that names the present members.
func TestReplacedServersDoNotFormTheOldCluster(t *testing.T) {
	w := newWorld(t, 3, 6)
	old := w.images()
	ahead, behind := w.leaveBehind()
	added := []*server{w.enlist(), w.enlist()}
	w.discharge(behind)
	w.discharge(ahead[1])
	w.blackout()
	old(ahead[0])
	ahead[1].wipe()
	w.configure(w.all()[:3]...)
	each(w.all()[1:3], (*server).start)
	w.configure(ahead[0], added[0], added[1])
	ahead[0].start()
	w.expectNoLeader(2 * time.Second)
	each(added, (*server).start)
	w.settle()
}

func TestDiskFromTheTimeOfOneServerDoesNotLeadAlone(t *testing.T) {
	w := newWorld(t, 1, 7)
	old := w.images()
	added := []*server{w.enlist(), w.enlist()}
	w.blackout()
	each(w.all()[:1], old, (*server).start)
	w.expectNoLeader(2 * time.Second)
	each(added, (*server).start)
	w.settle()
}

func TestRecoveryDoesWithoutARemovedServerThatConfigsList(t *testing.T) {
	w := newWorld(t, 5, 8)
	w.snapshotEvery = 100
	gone := w.followers()[0]
	w.discharge(gone)
	rest := slices.DeleteFunc(slices.Clone(w.all()), func(s *server) bool { return s == gone })
	w.until("no log names the removed server", func() bool {
		return !slices.ContainsFunc(rest, func(s *server) bool { return len(s.core.log.memberships) > 1 })
	})
	w.run(100 * ms)
	w.blackout()
	rest[0].wipe()
	each(rest, (*server).start)
	w.settle()
}

// A disk from after the removal would not wait for that server.
func TestRemovedIDIsNotAddedAgain(t *testing.T) {
	w := newWorld(t, 3, 15)
	gone := w.followers()[0]
	w.discharge(gone)
	for range 2 {
		if err := w.add(member(gone.id)); pb.CodeOf(err) != pb.Code_CODE_INVALID {
			t.Fatalf("adding a removed server gave %v", err)
		}
		w.blackout()
		each(slices.DeleteFunc(slices.Clone(w.all()), func(s *server) bool { return s == gone }), (*server).start)
		w.settle()
	}
}

// A server that is vouched for enters itself in the roster, even if its addition never committed.
func TestIDThatWasNeverAMemberIsNotRetired(t *testing.T) {
	w := newWorld(t, 3, 17)
	for _, s := range w.all() {
		s.core.incarnations.enter(s.core, 4, 1, ownSerial)
	}
	each([]*server{w.leader()}, (*server).kill, (*server).start) // for a new term
	w.settle()
	if err := w.add(member(4)); err != nil {
		t.Fatal(err)
	}
}

// An earlier release retires no id, and so may have added a removed server again.
func TestRecoveryWaitsForAServerThatAnEarlierReleaseRemoved(t *testing.T) {
	w := newWorld(t, 3, 16)
	first, rebuilt := w.leader(), w.followers()
	each(rebuilt, func(s *server) { w.must(w.remove(s.id)) }, (*server).losePower, (*server).wipe)
	w.run(10 * ms)
	each([]*server{first}, (*server).kill, (*server).start) // for a new term
	w.settle()
	first.losePower()
	first.start()
	l := &first.core.incarnations // as that release leaves it
	l.Known = slices.DeleteFunc(slices.Clone(l.Known), func(in Incarnation) bool { return in.Server >= dummyID })
	w.expectNoLeader(2 * time.Second)
	first.expectProblem("waits for " + servers([]uint64{rebuilt[0].id, rebuilt[1].id}))
}

func TestLoneServerNoticesThatItsLogEndsEarly(t *testing.T) {
	w := newWorld(t, 1, 9)
	s := w.servers[1]
	w.run(10 * ms)
	s.losePower()
	for _, name := range s.fs.Files() {
		data, err := disk.ReadFile(s.fs, name)
		w.must(err)
		if at := bytes.LastIndex(data, entryLabel(w.committed)); at >= 0 && strings.HasSuffix(name, ".seg") {
			at -= at % disk.SectorSize
			file, err := s.fs.Open(name)
			w.must(err)
			_, err = file.WriteAt(make([]byte, len(data)-at), int64(at))
			w.must(err)
			w.must(file.Close())
		}
	}
	s.start()
	w.expectNoLeader(time.Second)
	s.expectProblem("writes were lost on server 1")
}

func TestRightDisksServeAfterAStartOnOldOnes(t *testing.T) {
	w := newWorld(t, 3, 10)
	old := w.images()
	w.run(100 * ms)
	each(w.all(), (*server).kill)
	right := w.images()
	w.run(10 * ms)
	each(w.all(), old, (*server).start)
	w.expectNoLeader(time.Second)
	each(w.all(), (*server).kill, right, (*server).start)
	w.settle()
}

func TestDisksAheadOfTheirWitnessesHaveLostNothing(t *testing.T) {
	w := newWorld(t, 3, 11)
	first := map[*server]*disk.Mem{}
	each(w.all(), (*server).kill, func(s *server) { first[s], s.witness = s.witness, disk.NewMem(w.rand) }, (*server).start)
	w.settle()
	each(w.all(), (*server).kill, func(s *server) { s.witness = first[s] }, (*server).start)
	w.settle()
}

func TestServersOutliveTheirWitnessFolders(t *testing.T) {
	w := newWorld(t, 3, 12)
	each(w.all(), func(s *server) {
		folder := t.TempDir() + "/witness"
		s.kill()
		var err error
		s.core, s.disk, err = Open(CoreConfig{ID: s.id, Seeds: w.seeds, FS: s.fs, Witness: disk.Dir(folder), Nonce: w.rand.Uint64() | 1, Proposer: s, Limits: w.limits})
		w.must(err)
		s.applied, s.settled = 0, 0
		t.Cleanup(func() { _ = s.disk.witness.close() })
		w.must(os.RemoveAll(folder))
	})
	w.settle()
	w.leader().kill()
	w.settle()
}

// An earlier release writes only the first line.
func TestWitnessOfAnEarlierReleaseHasNoExtent(t *testing.T) {
	w := newWorld(t, 1, 13)
	s := w.servers[1]
	before, err := disk.ReadFile(s.witness, witnessName)
	w.must(err)
	w.run(10 * ms)
	after, err := disk.ReadFile(s.witness, witnessName)
	w.must(err)
	whole, mixed := parseWitness(after), parseWitness(append(after[:firstLineSize:firstLineSize], before[firstLineSize:]...))
	if want := (witnessRecord{Mark: whole.Mark, extent: extent{commit: position{index: whole.commit.index}}}); *mixed != want || whole.last.term == 0 {
		t.Errorf("%+v with an older second line is read as %+v", *whole, *mixed)
	}
}

func TestWitnessKeepsATermThatTheDiskLost(t *testing.T) {
	w := newWorld(t, 3, 14)
	s := w.followers()[0]
	s.cut = true
	term := s.core.state.Term + 5
	s.core.adoptTerm(term)
	w.run(10 * ms)
	each([]*server{s}, (*server).kill, (*server).wipe, (*server).start)
	if s.core.state.Term != term {
		t.Errorf("it was in term %d, and starts in term %d", term, s.core.state.Term)
	}
}

// An earlier release removed two servers and added them again. A later leader began to retire ids.
func TestOldDiskRetiresNobodyFromItsOwnLog(t *testing.T) {
	w := newWorld(t, 3, 18)
	first, returned := w.leader(), w.followers()
	each(returned, func(s *server) { w.must(w.remove(s.id)) })
	first.losePower()
	first.start()
	l := &first.core.incarnations // as that release leaves it
	l.Known = slices.DeleteFunc(slices.Clone(l.Known), func(in Incarnation) bool { return in.Server >= dummyID })
	each(returned, (*server).losePower)
	w.run(10 * ms)
	mark := Incarnation{Server: removalOf(noServer), Serial: first.core.log.last().index + 100, Name: 1}
	first.core.Step(Message{Kind: KindHello, From: returned[0].id, To: first.id, Roster: Roster{Self: l.of(returned[0].id).Name, Known: []Incarnation{mark}}}, first.now())
	w.expectNoLeader(2 * time.Second)
	first.expectProblem("waits for " + servers([]uint64{returned[0].id, returned[1].id}))
}

// A leader of an earlier release may add a retired id again.
func TestRecoveryHearsARetiredServerThatHasAFresherLog(t *testing.T) {
	w := newWorld(t, 2, 19)
	first, returned := w.leader(), w.followers()[0]
	w.must(w.remove(returned.id))
	w.run(10 * ms)
	old := w.images()
	first.core.proposeMembers(union(first.core.members.Members, []*pb.Member{{Id: returned.id, PeerAddr: member(returned.id).PeerAddr, Learner: true}}))
	w.until("it votes again", func() bool {
		return len(votersOf(returned.core.members.Members)) == 2 && returned.applied > first.core.members.Index+100
	})
	first.losePower()
	w.run(time.Second)
	each([]*server{first}, old, (*server).start)
	w.settle()
}

// The leader and one follower commit an entry as their last act. One is emptied and keeps its witness, and the other goes back.
func TestOneWitnessProtectsTheLastCommit(t *testing.T) {
	for i, name := range []string{"the leader's", "the follower's"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 20)
			pair, behind := []*server{w.leader(), w.followers()[0]}, w.followers()[1]
			w.load = 0
			w.run(100 * ms)
			old, before := w.images(), w.committed
			behind.kill()
			w.load = 1
			w.step()
			w.load = 0
			w.until("the entry is committed", func() bool { return w.committed > before })
			emptied, rolledBack := pair[i], pair[1-i]
			emptied.kill()
			rolledBack.losePower()
			w.run(10 * ms)
			right := w.images()
			emptied.wipe()
			old(rolledBack)
			each(w.all(), (*server).start)
			w.expectNoLeader(3 * time.Second)
			rolledBack.expectProblem(fmt.Sprint("entry ", w.committed))
			each([]*server{rolledBack}, (*server).kill, right, (*server).start)
			w.load = 1
			w.settle()
		})
	}
}

func TestRecoveryDoesWithoutWhatALeaderNeverCommitted(t *testing.T) {
	w := newWorld(t, 3, 21)
	leader, others := w.leader(), w.followers()
	leader.cut = true
	w.run(100 * ms)
	leader.kill()
	each(others, (*server).losePower)
	w.run(10 * ms)
	leader.cut = false
	leader.wipe()
	each(w.all(), (*server).start)
	w.settle()
}
