package nodesim

import (
	"context"
	"testing"
	"time"
)

func TestTheStatusNamesARecordThatHasLostAFile(t *testing.T) {
	tell(t, func(w *world, _ dice) {
		n := w.leader()
		_, err := w.cluster.connectTo(n).Acquire(context.Background(), "held")
		w.must(err, "a grant")
		for _, name := range []string{"members", "acknowledged", "recovery"} {
			w.sleep(2 * time.Second)
			w.must(n.record.Remove(name), "deleting a file of the record")
			w.awaitStatus("is gone")
			w.must(w.putPool(name), "making a pool")
			w.locked(func() { n.kill(false) })
			w.sleep(time.Second)
			w.leader()
			_, err := n.record.Open(name)
			w.must(err, "opening that file after a restart")
		}
	})
}

func TestTheStatusNamesEachFileOfTheRecordThatCannotBeWritten(t *testing.T) {
	tellWithTLS(t, func(w *world, _ dice) {
		n := w.leader()
		w.locked(func() { n.record.refuses = "barred" })
		c, stranger := w.cluster.connectTo(n), w.cluster.storageMachine(new(set))
		w.must(c.Admin().RevokeCertificate(context.Background(), certificateOf(c, stranger.id)), "barring a certificate")
		w.awaitStatus("its record of barred certificates")
		w.locked(func() { n.record.refuses = "" })
		w.leader()

		w.locked(func() { n.record.refuses = "recovery" })
		_, err := c.Acquire(context.Background(), "held")
		w.must(err, "a grant")
		w.awaitStatus("its record of tokens and leases")
		w.locked(func() { n.record.refuses = "" })
		w.leader()
	})
}

func TestBarsThatCouldNotBeReadAtTheStartAreHeededLater(t *testing.T) {
	tellWithTLS(t, func(w *world, _ dice) {
		c, stranger, putBack := w.cluster.connectTo(w.leader()), w.cluster.storageMachine(new(set)), w.imageServers(false)
		w.must(c.Admin().RevokeCertificate(context.Background(), certificateOf(c, stranger.id)), "barring a certificate")
		w.sleep(time.Second)
		servers := w.cluster.serversNow()
		refuse := func(name string) {
			for _, n := range servers {
				n.record.refuses = name
			}
		}
		w.locked(func() { putBack(); refuse("barred") })
		w.sleep(time.Second)
		for _, n := range servers {
			w.must(w.vouch(n, w.knowingVouch()), "a vouch")
		}
		w.locked(func() { refuse("") })
		w.sleep(2 * time.Second)
		w.assertBarred(stranger, true)
	})
}

func TestAServerStopsWhileItsRecordHangs(t *testing.T) {
	tell(t, func(w *world, _ dice) {
		n := w.leader()
		w.locked(func() { n.record.hung = true })
		w.must(w.putPool("new"), "making a pool")
		w.awaitStatus("cannot write its record")
		var stop func() error
		w.locked(func() { stop, n.stop = n.stop, nil })
		w.within("the server to stop", func() { w.must(stop(), "stopping") })
		w.locked(func() { n.record.hung = false; n.kill(false) })
	})
}
