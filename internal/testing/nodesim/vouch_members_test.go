package nodesim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func threeWithRecords(s *setup) { s.Servers, s.Gateways, s.Unrecorded = 3, 0, false }

func (o operator) addVoter() *node {
	n := o.addServer(false)
	o.w.assert(o.w.vote(time.Minute, n), "%v does not vote", n)
	return n
}

// emptyData restarts a server with no data, and leaves its witness.
func (w *world) emptyData(n *node) {
	w.locked(func() { n.kill(false); n.data = newDrive(n.dice) })
}

func TestAMajorityOfTheEarlierMembersTakesNoVouch(t *testing.T) {
	tellWith(t, threeWithRecords, func(w *world, _ dice) {
		first, listed, o := w.cluster.serversNow(), w.cluster.members(), w.newOperator("operator")
		behind, emptied := first[0], first[1]
		w.sleep(time.Second)
		w.locked(func() { behind.keptDown, behind.listed, emptied.listed = true, listed, listed; behind.kill(false) })
		others := []*host{first[2].host, o.addVoter().host, o.addVoter().host}
		w.sleep(time.Second)
		w.cutBothWays(behind.host, others)
		w.cutBothWays(emptied.host, others)
		w.emptyData(emptied)
		w.locked(func() { behind.keptDown = false })
		w.sleep(2 * time.Second)
		err := w.vouch(emptied, keepAll)
		w.assert(err != nil && strings.Contains(err.Error(), "2 of the 5 voters"), "the vouch gave %v", err)
	})
}

func TestAVouchCountsAServerThatOnlyAReportNames(t *testing.T) {
	tellWith(t, threeWithRecords, func(w *world, _ dice) {
		first, listed, o := w.cluster.serversNow(), w.cluster.members(), w.newOperator("operator")
		gone, emptied := first[0], first[1]
		admin := w.cluster.connectTo(o.addVoter()).Admin()
		w.locked(func() { first[2].mayExit, first[2].leaving = true, true })
		o.insist("remove a server", func(ctx context.Context) error { return o.c.Admin().AnyZone().RemoveMember(ctx, first[2].id) }, driftproof.ErrRefused)
		first[2].retire()
		w.sleep(time.Second)
		w.locked(func() {
			w.powerOff(gone)
			emptied.kill(false)
			emptied.listed, emptied.record = listed, newDrive(emptied.dice)
		})
		w.emptyData(emptied)
		w.sleep(5 * time.Second)
		ctx, cancel := clock.WithTimeout(context.Background(), w.observer, 10*time.Second)
		defer cancel()
		w.must(admin.VouchWith(ctx, emptied.id, keepAll), "the vouch")
		w.awaitStatus("opens no session for another")
	})
}
