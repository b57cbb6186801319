package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// absences are the ways in which a server misses an election. Each returns what brings it back.
var absences = map[string]func(*server) (back func()){
	"killed":   func(s *server) func() { s.kill(); return s.start },
	"rebooted": func(s *server) func() { s.losePower(); return s.start },
	"cut off": func(s *server) func() {
		s.cut = true
		s.w.run(11 * time.Second)
		return func() { s.cut = false }
	},
}

// The vouch is needed when it is given. Its server goes away before an election, and two others return instead.
func TestTheVouchOfAnAbsentServerStartsNoLaterRecovery(t *testing.T) {
	for name, goAway := range absences {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 5, 34)
			vouched, others := w.servers[1], w.all()[1:]
			each(w.all(), (*server).kill)
			each(w.all()[:2], (*server).losePower)
			each(w.all()[:3], (*server).start)
			vouched.vouch()
			w.until("the vouch takes effect", vouched.core.sure)
			back := goAway(vouched)
			each(w.all()[3:], (*server).start)
			w.until("the others go on", w.servers[2].core.sure)
			each(others, (*server).losePower)
			w.run(10 * ms)
			back()
			each(others, (*server).start)
			if w.settle(); len(w.epochs()) > 0 {
				t.Error("a power cut with five sound disks has begun a recovery")
			}
		})
	}
}

// Only the vouched server knows that all disks went back, and it must not forget that together with its vouch.
func TestALapsedVouchHidesNoLoss(t *testing.T) {
	for name, goAway := range absences {
		t.Run(name, func(t *testing.T) {
			w := recordingWorld(t, 3)
			w.load = 0
			w.run(100 * ms)
			vouched, old, parted := w.servers[1], w.images(), w.committed
			w.load = 1
			w.run(100 * ms)
			w.blackout()
			each(w.all()[1:], func(s *server) { s.record = nil })
			each(w.all(), old)
			each(w.all()[:2], (*server).start)
			vouched.vouch()
			w.until("the vouch takes effect", vouched.core.sure)
			back := goAway(vouched)
			w.run(10 * ms)
			back()
			w.servers[3].start()
			w.expectNoLeader(3 * time.Second)
			w.servers[3].expectProblem("server 1 knows that entry")

			w.giveUpHistory(parted)
			vouched.vouch()
			if w.settle(); len(w.epochs()) != 1 {
				t.Errorf("the second vouch led to the epochs %v", w.epochs())
			}
		})
	}
}

func TestAVouchLastsWhileAMajorityWaitsForTheNext(t *testing.T) {
	w := newWorld(t, 3, 35)
	w.blackout()
	each(w.all()[:2], (*server).start)
	w.servers[1].vouch()
	w.run(30 * time.Second)
	w.servers[2].vouch()
	w.settle()
}

// Two of the first three servers hear each other, and have only a log from before there were five.
func TestAVouchLapsesWithoutAMajorityOfTheRecordsVoters(t *testing.T) {
	w := recordingWorld(t, 3)
	behind, emptied := w.followers()[0], w.followers()[1]
	behind.kill()
	w.enlist()
	w.enlist()
	w.run(100 * ms)
	each(w.all(), (*server).kill)
	w.route = func(_ *server, m *Message) *server { // so that no election comes first
		if m.Kind == KindVote {
			return nil
		}
		return w.servers[m.To]
	}
	emptied.wipe()
	each([]*server{behind, emptied}, (*server).start)
	emptied.vouch()
	if w.run(11 * time.Second); emptied.core.Vouched() != nil {
		t.Error("the vouch lasts, though three of the five voters may have a leader")
	}
}

// stopAtAnOpenEntry kills the servers once all have synced an entry that none has saved as committed, and returns its index.
func (w *world) stopAtAnOpenEntry(servers []*server) uint64 {
	each(servers, func(s *server) { s.delay = 20 * ms })
	w.run(200 * ms)
	last := w.leader().core.writer.synced + 1
	w.until("they have such an entry", func() bool {
		return !slices.ContainsFunc(servers, func(s *server) bool { return s.core.writer.synced < last || s.core.writer.saved.Commit >= last })
	})
	each(servers, (*server).kill)
	return last
}

func TestAVouchLastsBesideADamagedServer(t *testing.T) {
	w := newWorld(t, 3, 7)
	left := []*server{w.leader(), w.followers()[0]}
	last := w.stopAtAnOpenEntry(w.all())
	each(left, func(s *server) { s.damageEntry(last) }, (*server).start)
	w.expectNoLeader(3 * time.Second)
	for _, s := range left {
		w.giveUpHistory(min(w.committed, s.core.repair.damage[0].First-1))
	}
	left[0].vouch()
	w.expectNoLeader(12 * time.Second)
	if left[0].core.Vouched() == nil {
		t.Error("the vouch has lapsed")
	}
}

func TestADamagedServerKeepsNoOptionThatWasCorrected(t *testing.T) {
	w := newWorld(t, 3, 7)
	damaged, emptied, behind := w.leader(), w.followers()[0], w.followers()[1]
	behind.kill()
	last := w.stopAtAnOpenEntry([]*server{damaged, emptied})
	damaged.damageEntry(last)
	emptied.wipe()
	each([]*server{damaged, emptied}, (*server).start)
	w.run(time.Second)
	w.giveUpHistory(min(w.committed, damaged.core.repair.damage[0].First-1))
	for _, keep := range []bool{true, false} {
		w.must(emptied.core.Vouch(&pb.Recovery{KeepRetention: keep}))
		w.run(3 * time.Second)
	}
	w.route = func(_ *server, m *Message) *server { // so that no election comes first
		if m.Kind == KindPreVote {
			return nil
		}
		return w.servers[m.To]
	}
	behind.start()
	w.until("the damaged entries are dropped", func() bool { return damaged.core.Vouched() != nil })
	if damaged.core.Vouched().GetKeepRetention() {
		t.Error("the first vouch's option lives on")
	}
}

func TestAWitnessOfTheEarlierReleaseProvesNoMemory(t *testing.T) {
	for _, earlier := range []bool{false, true} {
		w := newWorld(t, 1, 8)
		s := w.servers[1]
		s.kill()
		if s.wipe(); earlier {
			old, _, err := openWitness(s.witness)
			w.must(err)
			w.must(old.write(make([]byte, epochLineSize), epochLineAt))
		}
		if s.start(); Unwitnessed(s.witness) != earlier {
			t.Errorf("with the earlier release's witness: %v, the server counts as unwitnessed: %v", earlier, !earlier)
		}
	}
}
