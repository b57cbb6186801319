package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

// A sixth of the datagrams are lost each way, and a third are held for up to 3 s. A client that stayed with them would wait for most of its appends.
func TestAppendsLeaveBadUDPAndReturnOnceItIsGood(t *testing.T) {
	const appends, gap, prompt = 200, 100 * time.Millisecond, 20 * time.Millisecond
	tellWith(t, func(s *setup) { s.PathTrouble = 0 }, func(w *world, _ dice) {
		h := w.nextHolder(time.Minute, 1)
		next := h.Next()
		write := func(n int) (late, datagrams int) {
			w.locked(func() { w.pathDatagrams = 0 })
			for range n {
				began := w.now()
				seq, err := h.Append(nil, []byte("small enough for a datagram"))
				w.assert(err == nil && seq == next, "event %d got the number %d: %v", next, seq, err)
				if next++; w.now()-began > prompt {
					late++
				}
				w.sleep(gap)
			}
			w.locked(func() { datagrams = w.pathDatagrams })
			return late, datagrams
		}
		_, datagrams := write(10)
		w.assert(datagrams >= 10, "10 appends on a good network took %d datagrams", datagrams)
		w.locked(func() { w.setup.PathTrouble = 1 })
		late, _ := write(appends)
		w.assert(late <= appends/8, "%d of %d appends were late", late, appends)

		w.locked(func() { w.setup.PathTrouble = 0 })
		w.within("appends by datagram", func() {
			for datagrams := 0; datagrams < 20; w.sleep(time.Second) {
				_, datagrams = write(10)
			}
		})
	})
}

func TestAWorkerThatRenewsBesideItsAppendsStaysFitForItsPool(t *testing.T) {
	tellWith(t, func(s *setup) { s.PathTrouble = 0 }, func(w *world, _ dice) {
		_, c := w.newClient("worker")
		ctx := context.Background()
		w.must(c.Admin().PutPool(ctx, driftproof.Pool{Name: "fit", Shards: 1}), "creating the pool")
		s, err := c.NewSession(ctx, driftproof.SessionConfig{Lease: 6 * time.Second, Hooks: driftproof.Hooks{Granted: func(*driftproof.Lease) {}}})
		w.must(err, "opening a session")
		w.must(s.Join(ctx, "fit"), "joining")
		l, err := s.Acquire(ctx, probeShard)
		w.must(err, "acquiring")
		for i := range 60 {
			_, err := l.Append(nil, []byte("small enough for a datagram"))
			w.must(err, "appending")
			info, err := c.Admin().Pool(ctx, "fit")
			w.assert(err == nil && (i < 5 || info.MostPerWorker == 1), "after %d appends no fit worker has the shard: %v", i, err)
			w.sleep(200 * time.Millisecond)
		}
	})
}
