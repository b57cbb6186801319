package nodesim

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func (w *world) vouch(n *node, o driftproof.VouchOptions) error {
	ctx, cancel := clock.WithTimeout(context.Background(), w.observer, 10*time.Second)
	defer cancel()
	return w.cluster.connectTo(n).Admin().VouchWith(ctx, n.id, o)
}

func TestTheLatestOptionsOfEachVouchAreThoseOfTheRecovery(t *testing.T) { correctVouches(t, false) }

func TestARestartBringsNoCorrectedOptionOfAVouchBack(t *testing.T) { correctVouches(t, true) }

func correctVouches(t *testing.T, restarts bool) {
	tell(t, func(w *world, d dice) {
		putBack, servers := w.imageServers(false), w.cluster.serversNow()
		w.sleep(time.Second)
		w.locked(putBack)
		w.sleep(time.Second)
		d.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
		early, last := servers[:len(servers)/2], servers[len(servers)/2]
		wrong, right := driftproof.VouchOptions{Above: 1 << 52, KeepRetention: true}, driftproof.VouchOptions{Above: 1, LongestLease: new(time.Duration)}
		for _, n := range early {
			w.must(w.vouch(n, wrong), "the first vouch")
		}
		for i, n := range early {
			w.assert(errors.Is(w.vouch(last, right), driftproof.ErrRefused), "a vouch with other options than %v has was taken", n)
			err := w.vouch(n, right)
			w.assert((err == nil) == (i == len(early)-1), "correcting the vouch for %v gave %v", n, err)
			if restarts {
				w.locked(func() { n.kill(false) })
			}
			w.sleep(time.Second)
		}
		if restarts { // which have ended those vouches
			for _, n := range early {
				w.must(w.vouch(n, right), "the vouch after a restart")
			}
		}
		w.must(w.vouch(last, right), "the last vouch")
		token := w.nextHolder(time.Minute, 1).Token()
		w.assert(token < wrong.Above, "the token %d shows that a corrected option counted", token)
		w.assert(errors.Is(w.vouch(last, driftproof.VouchOptions{Above: 1}), driftproof.ErrRefused), "other options were taken after the recovery")
	})
}

func TestAServerThatIsCutOffTakesNoVouch(t *testing.T) {
	tell(t, func(w *world, _ dice) {
		servers := w.cluster.serversNow()
		for _, other := range servers[1:] {
			w.cutBothWays(servers[0].host, []*host{other.host})
		}
		w.locked(func() { servers[0].kill(true) })
		w.sleep(time.Second)
		err := w.vouch(servers[0], keepAll)
		w.assert(err != nil && strings.Contains(err.Error(), "the others may have a leader"), "the vouch gave %v", err)
	})
}

func TestARecoveryHeedsTheRecordOfAServerWithNoData(t *testing.T) {
	tellWith(t, func(s *setup) { s.Servers, s.Gateways = 5, 0 }, func(w *world, _ dice) {
		s := w.cluster.serversNow()
		stop := func(nodes []*node) {
			for _, n := range nodes {
				n.keptDown = true
				n.kill(false)
			}
		}
		_, err := w.newSession(w.cluster.connectTo(s[4]), driftproof.SessionConfig{Lease: time.Second})
		w.must(err, "opening a session that every witness knows of")
		w.sleep(time.Second)
		w.locked(func() { stop(s[:2]) })
		w.nextHolder(2*time.Minute, 1)
		w.sleep(time.Second)
		w.locked(func() {
			stop(s[2:])
			earlier, _ := disk.ReadFile(s[0].witness, "recovery")
			for _, n := range s[2:] {
				n.data = newDrive(n.dice)
				err = errors.Join(err, disk.Replace(n.witness, "recovery", func(to io.Writer) error { _, err := to.Write(earlier); return err }))
			}
			for _, n := range []*node{s[2], s[4]} { // so that only one record knows the lease, and its server gets no vouch
				err = errors.Join(err, n.record.Remove("recovery"))
			}
			for _, n := range s {
				n.keptDown = false
			}
		})
		w.must(err, "taking the long lease out of the witnesses")
		w.sleep(time.Second)
		for _, n := range s[:3] {
			w.must(w.vouch(n, keepAll), "a vouch")
		}
		w.awaitStatus("opens no session for another 2m")
	})
}

func TestARecoveryWaitsForALeaseThatNoServerRemembers(t *testing.T) {
	tellWith(t, func(s *setup) { s.Servers, s.Gateways = 3, 0 }, func(w *world, _ dice) {
		putBack, s := w.imageServers(true), w.cluster.serversNow()
		w.nextHolder(10*time.Minute, 1)
		w.locked(func() { w.powerOff(s[2]); putBack() })
		w.sleep(time.Second)
		for _, n := range s[:2] {
			w.must(w.vouch(n, keepAll), "a vouch")
		}
		w.awaitStatus("opens no session for another 1h")
	})
}

func TestAVouchNeedsATokenUnlessEveryServerAnswersWithItsWitness(t *testing.T) {
	tellWith(t, func(s *setup) { s.Servers, s.Gateways = 3, 0 }, func(w *world, _ dice) {
		servers, noToken := w.cluster.serversNow(), driftproof.VouchOptions{KeepAllKeys: true, LongestLease: new(time.Duration)}
		refused := func(when string) {
			w.sleep(time.Second)
			err := w.vouch(servers[0], noToken)
			w.assert(errors.Is(err, driftproof.ErrInvalid) && strings.Contains(err.Error(), "--above"), "%s, a vouch with no token gave %v", when, err)
		}
		w.sleep(time.Second)
		var old []*drive
		w.locked(func() {
			for _, n := range servers {
				old = append(old, &drive{Mem: n.data.Clone()})
			}
		})
		w.must(w.putPool("lost"), "making a pool")
		w.must(w.putPool("lost-too"), "making a pool")
		start := stopProcess(w, servers[2])
		w.locked(func() {
			for i, n := range servers {
				n.kill(false)
				n.data = old[i]
			}
		})
		refused("with a server down")
		start()
		w.sleep(time.Second)
		for _, n := range servers {
			w.must(w.vouch(n, noToken), "a vouch beside all the witnesses")
		}
		w.leader()

		putBack := w.imageServers(false)
		w.must(w.putPool("lost"), "making a pool")
		w.must(w.putPool("lost-too"), "making a pool")
		w.locked(putBack)
		refused("after a reboot")
	})
}

func TestTheWitnessesKeepTokensRisingIfTheRecordsAndTheClocksGoBack(t *testing.T) {
	tellWith(t, func(s *setup) { s.Gateways = 0 }, func(w *world, _ dice) {
		servers := w.cluster.serversNow()
		var highest driftproof.Token
		for i, putBack := range []func(){w.imageServers(true), w.imageServers(true)} {
			w.sleep(time.Second)
			w.restartWithWitnesses(putBack)
			w.sleep(time.Second)
			for _, n := range servers {
				w.locked(func() { n.wallError = -time.Duration(i) * time.Hour })
			}
			for _, n := range servers {
				w.must(w.vouch(n, driftproof.VouchOptions{Above: 1, LongestLease: new(time.Duration)}), "a vouch")
			}
			c := w.cluster.connectTo(w.leader())
			l, err := c.Acquire(context.Background(), "fenced")
			w.must(err, "acquiring")
			w.assert(l.Token() > highest, "token %d came after token %d", l.Token(), highest)
			highest = l.Token()
			w.must(c.Close(), "closing")
		}
	})
}

func TestARecoveryDoesNotWaitForAnHourThatReopenHasEnded(t *testing.T) {
	recoverAfterReopen(t, 2*time.Minute, "2m")
}

func TestAReplayedReopenEndsNoWaitForALaterLeaseOfAnHour(t *testing.T) {
	recoverAfterReopen(t, time.Hour, "1h")
}

// recoverAfterReopen ends a wait of an hour, grants a lease, and then recovers from disks that lack the grant.
func recoverAfterReopen(t *testing.T, lease time.Duration, wait string) {
	tellWith(t, func(s *setup) { s.Servers, s.Gateways = 3, 0 }, func(w *world, _ dice) {
		servers := w.cluster.serversNow()
		recoverAndExpect := func(wait string) {
			w.sleep(time.Second)
			for _, n := range servers {
				w.must(w.vouch(n, keepAll), "a vouch")
			}
			w.sleep(time.Second)
			w.awaitStatus("opens no session for another " + wait)
		}
		putBack := w.imageServers(false)
		w.must(w.putPool("lost"), "making a pool")
		w.sleep(time.Second)
		w.locked(putBack)
		recoverAndExpect("1h")
		w.restartWithWitnesses(func() {})
		w.sleep(time.Second)
		w.must(w.cluster.connectTo(servers[0]).Admin().Reopen(context.Background(), 0), "reopening")
		w.sleep(time.Second)
		putBack = w.imageServers(false)
		w.nextHolder(lease, 1)
		w.sleep(time.Second)
		w.restartWithWitnesses(putBack)
		recoverAndExpect(wait)
	})
}

func TestAHungRecordKeepsNoLeaseOutOfTheWitness(t *testing.T) {
	tellWith(t, func(s *setup) { s.Servers, s.Gateways = 3, 0 }, func(w *world, _ dice) {
		c, servers, putBack := w.cluster.connectTo(w.leader()), w.cluster.serversNow(), w.imageServers(true)
		for _, n := range servers {
			w.locked(func() { n.record.stalls = "recovery" })
		}
		for _, lease := range []time.Duration{time.Minute, 2 * time.Minute} {
			_, err := w.newSession(c, driftproof.SessionConfig{Lease: lease})
			w.must(err, "opening a session")
			w.sleep(time.Second)
		}
		w.restartWithWitnesses(putBack)
		w.sleep(time.Second)
		for _, n := range servers {
			w.must(w.vouch(n, keepAll), "a vouch")
		}
		w.awaitStatus("opens no session for another 2m")
	})
}

// restartWithWitnesses stops the servers for a change of their disks, which leaves their witnesses as they are.
func (w *world) restartWithWitnesses(change func()) {
	w.locked(func() {
		witnesses := map[*node]*drive{}
		for _, n := range w.cluster.servers() {
			n.kill(false)
			witnesses[n] = n.witness
		}
		change()
		for n, witness := range witnesses {
			n.witness = witness
		}
	})
}
