package nodesim

import (
	"testing"
	"time"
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
