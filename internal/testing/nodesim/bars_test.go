package nodesim

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func tellWithTLS(t *testing.T, story func(w *world, d dice)) {
	tellWith(t, func(s *setup) { s.TLS = true }, story)
}

// assertBarred shows the certificate of a node that is down to every server and storage node that is up. All must agree.
func (w *world) assertBarred(holder *node, barred bool) {
	network := transport.New(transport.Config{Cluster: w.cluster.id, Self: holder.id, TLS: holder.certificate(w.observer), Clock: w.observer, Sockets: w.observer})
	defer network.Close()
	var up []*node
	w.locked(func() { up = w.cluster.nodesThat(func(n *node) bool { return n.id != 0 && !n.keptDown }) })
	for _, n := range up {
		_, err := network.Dial(context.Background(), &pb.Member{Id: n.id, PeerAddr: n.addr(peerPort)}, transport.Bundles)
		w.assert(barred == (pb.CodeOf(err) == pb.Code_CODE_UNAUTHENTICATED) && barred == (err != nil), "%v answers the certificate of %v with %v", n, holder, err)
	}
}

// swap returns as soon as a set no longer lists the old node.
func (w *world) swap(c *driftproof.Client, old, fresh *node) {
	ctx := context.Background()
	_, err := c.Admin().ReplaceStorageNode(ctx, old.id, fresh.asStorageNode())
	w.must(err, "replacing a node")
	w.within("the replacement to end", func() {
		for s, err := c.Admin().Status(ctx); err != nil || setLists(s.Sets[old.set.id], old); s, err = c.Admin().Status(ctx) {
			w.sleep(100 * time.Millisecond)
		}
	})
}

func TestAStorageNodeIsBarredThoughAllServersRestartAsItLeaves(t *testing.T) {
	tellWithTLS(t, func(w *world, d dice) {
		c := w.cluster.connectTo(w.leader())
		operator{w: w, p: w.observer, c: c, dice: d}.addSet(3)
		old := w.cluster.nodesOf(w.cluster.sets[0])[0]
		fresh := w.cluster.newStorageNode(old.set)
		w.sleep(time.Second)
		w.swap(c, old, fresh)
		w.keepDown(true, old)
		w.locked(func() {
			for _, n := range w.cluster.servers() {
				n.kill(false)
			}
		})
		w.leader()
		w.sleep(6 * time.Second)
		w.assertBarred(old, true)
	})
}

func TestAStorageNodeLearnsThatTheLastBarWasLiftedWhileItWasDown(t *testing.T) {
	tellWithTLS(t, func(w *world, d dice) {
		c := w.cluster.connectTo(w.leader())
		o := operator{w: w, p: w.observer, c: c, dice: d}
		o.addSet(3)
		nodes := w.cluster.nodesOf(w.cluster.sets[0])
		second := &set{size: 3}
		wanted := w.cluster.newStorageNode(second)
		w.must(c.Admin().RevokeCertificate(context.Background(), certificateOf(c, wanted.id)), "barring a certificate")
		others := []driftproof.StorageNode{w.cluster.newStorageNode(second).asStorageNode(), w.cluster.newStorageNode(second).asStorageNode()}
		w.sleep(2 * time.Second)
		w.keepDown(true, nodes[0])
		_, err := c.Admin().AddSet(context.Background(), append(others, wanted.asStorageNode())...)
		w.must(err, "adding a set")
		w.sleep(6 * time.Second)
		w.keepDown(false, nodes[0])
		w.leader()
		w.keepDown(true, wanted)
		w.sleep(6 * time.Second)
		w.assertBarred(wanted, false)
	})
}

// The second set's nodes have barred the first's, and are no longer listed.
func TestASetGetsItsEventsBackAfterARecoveryHasLostItsRemoval(t *testing.T) {
	tellWithTLS(t, func(w *world, d dice) {
		ctx, c := context.Background(), w.cluster.connectTo(w.leader())
		o := operator{w: w, p: w.observer, c: c, dice: d}
		o.addSet(3)
		o.drain(0)
		l := w.acquire(c, probeShard, time.Second)
		w.store(d, l)
		w.must(errors.Join(l.Release(ctx), c.Admin().Erase(ctx)), "sealing the events")
		w.sleep(time.Second)
		putBack := w.imageServers(false)
		o.addSet(3)
		o.drain(1)
		w.must(c.Admin().RemoveSetInto(ctx, 1, 2), "removing the first set")
		w.sleep(7 * time.Second)
		var start func()
		w.locked(func() {
			start = w.powerOff(w.cluster.nodesThat(func(n *node) bool { return n.set == w.cluster.sets[1] })...)
			for _, n := range w.cluster.nodesThat(func(n *node) bool { return n.set == w.cluster.sets[0] }) {
				n.kill(true)
				n.data = newDrive(n.dice)
			}
			for _, n := range w.cluster.nodesThat(func(n *node) bool { return n.id != 0 }) {
				n.data.sound = false // as in loseLogs, since its latest runs are of the lost history
			}
			putBack()
		})
		w.sleep(time.Second)
		for _, n := range w.cluster.serversNow() {
			w.must(w.vouch(n, w.knowingVouch()), "a vouch")
		}
		start()
		w.sleep(3 * time.Second)
		loss, err := c.Admin().FindLoss(ctx)
		w.assert(err == nil && len(loss.Lost)+len(loss.Trimmed) == 0, "the search found the loss %+v: %v", loss, err)
	})
}

func TestARecoveryAdmitsNoRevokedCertificateAgain(t *testing.T) {
	tellWithTLS(t, func(w *world, _ dice) {
		c, stranger, putBack := w.cluster.connectTo(w.leader()), w.cluster.storageMachine(new(set)), w.imageServers(false)
		w.must(c.Admin().RevokeCertificate(context.Background(), certificateOf(c, stranger.id)), "barring a certificate")
		w.sleep(time.Second)
		w.locked(putBack)
		w.sleep(time.Second)
		for _, n := range w.cluster.serversNow() {
			w.must(w.vouch(n, w.knowingVouch()), "a vouch")
		}
		w.sleep(time.Second)
		w.assertBarred(stranger, true)
	})
}

// The leader is cut off a little later each time, until the command succeeds.
func TestAConfirmedBarOutlivesItsLeader(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	tellWith(t, func(s *setup) { s.TLS, s.RoundTrip = true, roundTrip }, func(w *world, _ dice) {
		for delay := roundTrip; ; delay += roundTrip / 2 {
			leader, stranger := w.leader(), w.cluster.storageMachine(new(set))
			w.locked(func() { w.observer.host.zone = leader.zone })
			c, answer := w.cluster.connectTo(leader), make(chan error, 1)
			go func() {
				ctx, cancel := clock.WithTimeout(context.Background(), w.observer, 5*time.Second)
				defer cancel()
				answer <- c.Admin().RevokeCertificate(ctx, certificateOf(c, stranger.id))
			}()
			w.sleep(delay)
			var heals []func()
			for _, n := range w.cluster.serversNow() {
				if n != leader {
					heals = append(heals, w.sever(leader.host, n.host))
				}
			}
			if <-answer == nil {
				w.keepDown(true, leader)
				w.sleep(5 * time.Second)
				w.assertBarred(stranger, true)
				return
			}
			_ = c.Close()
			all(heals...)()
		}
	})
}

func certificateOf(c *driftproof.Client, id uint64) *x509.Certificate {
	return &x509.Certificate{URIs: []*url.URL{{Scheme: "driftproof", Host: "server", Path: fmt.Sprintf("/%d/%s", id, c.Cluster())}}}
}

func TestARecoveryHeedsABarThatOnlyAFollowersRecordHas(t *testing.T) {
	tellWithTLS(t, func(w *world, d dice) {
		c, stranger, putBack := w.cluster.connectTo(w.leader()), w.cluster.storageMachine(new(set)), w.imageServers(false)
		w.must(c.Admin().RevokeCertificate(context.Background(), certificateOf(c, stranger.id)), "barring a certificate")
		w.sleep(time.Second)
		servers := w.cluster.serversNow()
		knowing := pick(d, servers...)
		var err error
		w.locked(func() {
			putBack()
			for _, n := range servers {
				if n != knowing {
					err = errors.Join(err, n.record.Remove("barred"))
				}
			}
		})
		w.must(err, "taking the bar out of the other records")
		w.sleep(time.Second)
		for _, n := range servers {
			w.must(w.vouch(n, w.knowingVouch()), "a vouch")
		}
		w.sleep(time.Second)
		w.assertBarred(stranger, true)
	})
}
