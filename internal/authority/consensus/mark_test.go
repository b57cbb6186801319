package consensus

import (
	"testing"
	"time"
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
