package conformance

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
)

func (w *world) pool(shards, block int) {
	w.must(w.client.Admin().PutPool(w.ctx, driftproof.Pool{Name: "scans", Shards: shards, Block: block}))
}

func (d *driver) stopWork(working call) {
	d.world.Helper()
	d.do(command{Op: "stop"})
	working.succeeds()
}

// awaitProgress returns once the driver's handlers have been told of new events in so many shards.
func (d *driver) awaitProgress(shards int) {
	d.world.Helper()
	before := len(d.confirmations())
	d.world.await(fmt.Sprint("a worker stores to ", shards, " shards"), func() bool {
		seen := map[string]bool{}
		for _, r := range d.confirmations()[before:] {
			seen[r.Stored] = true
		}
		return len(seen) >= shards
	})
}

func aFailingHandlerIsRunAgain(w *world) {
	w.pool(1, 1)
	d := w.driver(longLease)
	d.start(command{Op: "work", Pool: "missing"}).fails("not_found")
	working := d.start(command{Op: "work", Pool: "scans", Items: 2, Fail: 3})
	w.await("the items are stored", func() bool { return len(d.confirmations()) > 0 })
	d.stopWork(working)
	w.equal("held after the stop", w.describe("scans/0").Held, false)
	w.equal("the stream", w.text("scans/0"), "[scan 1 scan 2]")
}

func aBlockIsHandedOverWithNoRevoke(w *world) {
	const block = 4096
	w.pool(2*block, block)
	ada, bo := w.driver(longLease/3), w.driver(longLease/3)
	ada.delay.Store(int64(5 * time.Millisecond)) // so a call for each release would take two leases
	work := command{Op: "work", Pool: "scans", Items: 1}
	working := ada.start(work)
	w.await("the first worker has stored to every shard", func() bool { return len(ada.confirmations()) == 2*block })
	work.Items = 2
	bo.start(work)
	w.await("the second has one block", func() bool { return len(bo.confirmations()) == block })
	ada.stopWork(working)
	w.await("the second has both", func() bool { return len(bo.confirmations()) == 2*block })

	resp, err := http.Get("http://" + w.cluster.Leader() + "/metrics")
	w.must(err)
	defer resp.Body.Close()
	metrics, err := io.ReadAll(resp.Body)
	w.must(err)
	w.equal("revokes", string(regexp.MustCompile(`(?m)^driftproof_revokes_total .*`).Find(metrics)), "driftproof_revokes_total 0")
}

func workStoresEachItemOnceThroughFaults(w *world) {
	const shards = 8
	w.pool(shards, 1)
	work := command{Op: "work", Pool: "scans", Items: math.MaxInt32}
	ada, bo, cy := w.driver(shortLease), w.driver(shortLease), w.driver(shortLease)
	adaWorks := ada.start(work)
	ada.awaitProgress(shards)
	bo.start(work)
	bo.awaitProgress(shards / 2)

	for range 3 {
		ada.hold(replies)
		w.await("a reply is kept back", func() bool { return ada.withholds(replies) })
		ada.reset()
		ada.awaitProgress(shards / 2)
	}
	w.must(ada.Signal(syscall.SIGSTOP))
	bo.awaitProgress(shards)
	leader := w.cluster.Leader()
	w.cluster.Stop(leader)
	bo.awaitProgress(shards)
	w.cluster.Start(leader)
	w.must(ada.Signal(syscall.SIGCONT))
	bo.Kill()
	ada.awaitProgress(shards)
	ada.stepClock(-shortLease)
	cyWorks := cy.start(work)
	cy.awaitProgress(shards / 2)
	ada.stopWork(adaWorks)
	cy.awaitProgress(shards)
	cy.stopWork(cyWorks)

	streams := map[string][]driftproof.Event{}
	for i := range shards {
		shard := fmt.Sprint("scans/", i)
		streams[shard] = w.events(shard)
		var token driftproof.Token
		for _, e := range streams[shard] {
			if string(e.Data) != fmt.Sprint("scan ", e.Seq) || e.Token < token {
				w.Fatalf("%s holds %q as number %d, under token %d after %d", shard, e.Data, e.Seq, e.Token, token)
			}
			token = e.Token
		}
	}
	for _, d := range []*driver{ada, bo, cy} {
		for _, r := range d.confirmations() {
			if events := streams[r.Stored]; int(r.Next) > len(events)+1 || events[r.Next-2].Token != r.Token {
				w.Fatalf("token %d of %s was told that number %d is its own and is stored, and it is not", r.Token, r.Stored, r.Next-1)
			}
		}
	}
}
