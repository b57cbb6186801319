package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

func noGateway(s *setup) { s.Gateways = 0 }

func (w *world) vouchForEach(servers ...*node) {
	for _, n := range servers {
		w.must(w.vouch(n, w.knowingVouch()), "a vouch")
	}
}

func (w *world) wantACommit() {
	w.within("a command", func() { w.must(w.putPool("new"), "making a pool") })
}

// wantNoCommitFor gives its command up afterward.
func (w *world) wantNoCommitFor(wait time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		err := w.cluster.connectTo(w.cluster.serversNow()[0]).Admin().PutPool(ctx, driftproof.Pool{Name: "on-old-disks", Shards: 1})
		w.assert(err != nil, "a command was committed on the old disks")
	}()
	w.sleep(wait)
}

func TestASetThatBootsMinutesLateIsStillHeard(t *testing.T) {
	tellWith(t, noGateway, func(w *world, d dice) {
		nodes, putBack := w.withAnIdleSet(d), w.imageServers(true)
		w.must(w.putPool("lost"), "making a pool")
		w.sleep(2 * time.Second)
		var start func()
		w.locked(func() { start = w.powerOff(nodes...); putBack() })
		w.wantNoCommitFor(150 * time.Second)
		start()
		w.awaitStatus(halted)
	})
}

// The vouch may have lost what the set knows, so it must begin an epoch. Each server can be the first to get it.
func TestAVouchEndsTheWaitForSetsThatAreGone(t *testing.T) {
	tellWith(t, noGateway, func(w *world, d dice) {
		ctx := context.Background()
		w.withASet(d)
		nodes, c := w.cluster.nodesOf(w.cluster.sets[0]), w.cluster.connectTo(w.leader())
		first, err := c.Acquire(ctx, "s")
		w.must(err, "a grant")
		_, err = first.Append(nil, []byte("kept"))
		w.must(err, "appending")
		w.sleep(time.Second)
		putBack := w.imageServers(true)
		_, err = first.Append(nil, []byte("lost"))
		w.must(err, "appending")
		w.sleep(2 * time.Second)
		var start func()
		w.locked(func() { start = w.powerOff(nodes...); putBack() })
		w.wantNoCommitFor(10 * time.Second)
		w.awaitStatus("If every set is gone for good, vouch for a majority")

		servers := w.cluster.serversNow()
		lead, asked := int(w.statusAfter(0).Leader-1), len(servers)/2+1
		for i := range asked {
			w.vouchForEach(servers[(lead+int(w.seed/2)+i)%len(servers)])
		}
		w.wantACommit()
		start()
		w.within("a stream that goes on from the fork", func() {
			second, err := c.Acquire(ctx, "s")
			w.must(err, "a grant after the recovery")
			w.assert(second.Token() > first.Token()+1, "the token went from %d to %d", first.Token(), second.Token())
			_, err = second.Append(nil, []byte("new"))
			w.must(err, "appending after the recovery")
			var got string
			for e, err := range c.Read(ctx, "s", driftproof.ReadOptions{}) {
				w.must(err, "reading")
				got += string(e.Data) + " "
			}
			w.assert(got == "kept new ", "the stream has %q", got)
		})
		w.leader()
		w.assert(!w.forkIsGuess(), "the fork is a guess")
	})
}

func TestANeedlessVouchAfterARebootBeginsNoRecovery(t *testing.T) {
	tellWith(t, noGateway, func(w *world, d dice) {
		w.withAnIdleSet(d)
		h := w.nextHolder(time.Minute, 1)
		w.locked(w.imageServers(true))
		w.sleep(3 * time.Second)
		w.vouchForEach(w.cluster.serversNow()...)
		w.store(d, h.Lease)
	})
}
