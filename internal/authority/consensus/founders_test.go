package consensus

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestRemedyKeepsTheFounderThatLedAlone(t *testing.T) {
	w := newWorld(t, 1, 1)
	alone, other := w.servers[1], w.newServer()
	w.configure(alone, other)
	w.must(Found(other.fs, other.witness, w.seeds, 1, other.save))
	other.start()
	for from, to := range map[*server]*server{alone: other, other: alone} {
		hello := from.core.foundingInfo().hello(to.id)
		hello.From, hello.Members = from.id, []*pb.Member{member(from.id)}
		to.core.Step(hello, to.now())
		to.expectProblem("keep the folder of server 1,")
	}
}

func TestLoneFounderStopsLeadingOnceItMeetsAnother(t *testing.T) {
	w := newWorld(t, 1, 1)
	alone, other := w.servers[1], w.newServer()
	w.configure(alone, other)
	w.must(Found(other.fs, other.witness, w.seeds, 1, other.save))
	greet := func() {
		other.start()
		hello := other.core.foundingInfo().hello(alone.id)
		hello.From, hello.Members = other.id, []*pb.Member{member(other.id)}
		alone.core.Step(hello, alone.now())
		other.kill()
	}
	greet()
	w.expectNoLeader(2 * reportOddFor)
	alone.expectProblem("founded differently")
	other.wipe()
	greet()
	w.until("it leads again", func() bool { return w.leader() == alone })
}

func TestAKeyThatARecoveryLostIsNoOtherFounding(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.settings = Settings{DriftPPM: 1, Keys: 1}
	w.blackout()
	each(w.all()[:2], (*server).start, (*server).vouch)
	w.settle()
	s := w.servers[1]
	lost := s.core.foundingInfo() // the other history has used this index and term too
	lost.Keys++
	hello := lost.hello(s.id)
	hello.From = 3
	if s.core.Step(hello, s.now()); s.core.problem() != "" {
		t.Error(s.core.problem())
	}
}
