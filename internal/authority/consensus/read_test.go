package consensus

import (
	"testing"
	"time"
)

func TestAFarFollowersReadTakesOneRoundTrip(t *testing.T) {
	const oneWay = 40 * time.Millisecond
	w := newWorld(t, 3, 1)
	for _, s := range w.all() {
		s.delay = oneWay / 2
	}
	s := w.followers()[0]
	s.read()
	w.run(oneWay) // so that another round is under way
	began := w.now
	if result := s.mustRead(); result.Err != nil || w.now-began > 2*oneWay+TickEvery {
		t.Errorf("the read took %v: %v", w.now-began, result.Err)
	}
}

func TestADeposedLeaderAnswersNoReadOnOneWord(t *testing.T) {
	for _, size := range []int{3, 5} {
		w := newWorld(t, size, 1)
		c, asker := w.leader().core, w.followers()[0].core
		answers := func(term, nonce uint64) bool {
			c.Step(Message{Kind: KindRead, From: asker.id, To: c.id, Roster: asker.incarnations.Roster, LogTerm: term, Nonce: nonce, Echo: 1, Round: 1}, w.leader().now())
			sent := c.Advance(w.leader().now()).Messages
			return len(sent) > 0 && sent[0].Kind == KindReadReply
		}
		term := c.state.Term
		if answers(term, 0) != (size == 3) || answers(term+1, 0) || answers(0, 0) || answers(term, 7) {
			t.Errorf("with %d servers, the leader answers at once without a sure majority in its term, or not with one", size)
		}
	}
}
