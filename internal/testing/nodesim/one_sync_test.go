package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The ledger checks that each append is stored once. A server that took a cut for lost writes would wait for a vouch.
func TestPowerCutsBetweenTheTwoDisksNeedNoOperator(t *testing.T) {
	tellWith(t, noGateway, func(w *world, d dice) {
		servers := w.cluster.serversNow()
		l := w.acquire(w.cluster.connectTo(w.leader()), probeShard, 10*time.Minute)
		for cut := range 4 {
			slowDown := func(delay time.Duration) {
				for _, n := range servers {
					[]*drive{n.data, n.record}[cut%2].syncDelay = delay
				}
			}
			w.store(d, l)
			w.locked(func() { slowDown(100 * time.Millisecond) })
			w.send(d, l)
			w.sleep(d.upTo(200 * time.Millisecond))
			var start func()
			w.locked(func() { start = w.powerOff(servers...); slowDown(0) })
			start()
			w.leader()
		}
		w.store(d, l)
	})
}

func TestACommitWaitsForBothDisksAtOnce(t *testing.T) {
	const sync = 40 * time.Millisecond
	tellWith(t, noGateway, func(w *world, d dice) {
		l := w.acquire(w.cluster.connectTo(w.leader()), probeShard, time.Minute)
		for _, n := range w.cluster.serversNow() {
			w.locked(func() { n.data.syncDelay, n.record.syncDelay = sync, sync })
		}
		quickest := time.Hour
		for range 20 {
			w.sleep(77 * time.Millisecond)
			began := w.observer.Now()
			w.must(w.appendSome(d, l), "appending")
			quickest = min(quickest, w.observer.Now().Sub(began))
		}
		w.assert(sync <= quickest && quickest < 2*sync, "the quickest commit took %v", quickest)
	})
}

func TestDisksThatGoBackByOneAppendGetItFromTheRecords(t *testing.T) {
	tellWith(t, noGateway, func(w *world, d dice) {
		c := w.cluster.connectTo(w.leader())
		l := w.acquire(c, probeShard, time.Minute)
		w.sleep(1020 * time.Millisecond)
		putBack := w.imageServers(false)
		b := w.send(d, l)
		_, err := l.Flush(context.Background())
		w.ledger.answered(b, err)
		w.must(err, "appending")
		w.locked(putBack)
		ctx, cancel := clock.WithTimeout(context.Background(), w.observer, 20*time.Second)
		defer cancel()
		if info, err := c.Describe(ctx, probeShard); err == nil {
			w.assert(info.Next == l.Next(), "the confirmed append is gone: %+v", info)
		} else { // a tick made a second write
			w.awaitStatus(lostWrites)
		}
	})
}
