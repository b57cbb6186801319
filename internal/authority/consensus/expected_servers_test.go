package consensus

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// During an upgrade, a leader of this release retires an id, and one of the earlier release adds it again.
func TestOldDiskWaitsForAServerThatWasRetiredDuringAnUpgrade(t *testing.T) {
	w := foundWorld(t, 2, 19)
	each(w.all(), func(s *server) { s.core.upgrading = true })
	w.settle()
	first, returned := w.leader(), w.followers()[0]
	w.must(w.remove(returned.id))
	w.run(100 * ms)
	old := w.images()
	first.core.proposeMembers(union(first.core.members.Members, []*pb.Member{{Id: returned.id, PeerAddr: member(returned.id).PeerAddr, Learner: true}}))
	w.until("it votes again", func() bool {
		return len(votersOf(returned.core.members.Members)) == 2 && returned.applied > first.core.members.Index+100
	})
	first.core.upgrading = false
	w.run(100 * ms)
	mark := first.core.incarnations.of(removalOf(earlierLeaders))
	if mark.Serial < first.core.members.Index {
		t.Fatalf("the end of the upgrade is marked with %+v", mark)
	}
	w.blackout()
	each([]*server{first}, old, (*server).start)
	first.core.incarnations.put(mark) // as if some server had told it that the upgrade has been finished since
	w.expectNoLeader(2 * time.Second)
	first.expectProblem("waits for " + servers([]uint64{returned.id}))
	returned.start()
	w.settle()
}
