package nodesim

import (
	"context"
	"io"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sets"
)

// leaderWatch learns of an election from the story, which is sooner than a status could.
type leaderWatch struct {
	io.Writer
	leader atomic.Int32
}

var newLeader = regexp.MustCompile(`"there is a new leader" leader=(\d)`)

func (l *leaderWatch) Write(line []byte) (int, error) {
	if match := newLeader.FindSubmatch(line); match != nil {
		l.leader.Store(int32(match[1][0] - '0'))
	}
	return l.Writer.Write(line)
}

func TestTheNextLeaderTakesUpAnUnfinishedInquiry(t *testing.T) {
	tellOfAHalt(t, func(w *world, firstLeader *node) {
		servers := w.cluster.serversNow()
		w.sleep(100 * time.Millisecond)
		w.locked(func() {
			for _, n := range servers {
				if n == firstLeader || w.seed >= 2 { // these keep their witnesses
					n.kill(false)
				}
			}
		})
		w.sleep(600 * time.Millisecond)
	})
}

// Handshakes with a node on another continent take that long.
func TestAnInquiryOutlastsAFirstPollThatTimesOut(t *testing.T) {
	tellOfAHalt(t, func(w *world, _ *node) { w.sleep(sets.ReportTimeout + 200*time.Millisecond) })
}

// tellOfAHalt has all servers go back. Only the storage nodes know, and they are silent until meanwhile has returned.
func tellOfAHalt(t *testing.T, meanwhile func(w *world, firstLeader *node)) {
	tell(t, func(w *world, d dice) {
		nodes, servers, h := w.withASet(d), w.cluster.serversNow(), w.nextHolder(time.Minute, 1)
		w.locked(func() {
			for _, n := range servers {
				n.oldCopies = []*drive{{Mem: n.data.Clone()}}
			}
		})
		w.store(d, h.Lease)
		w.sleep(2 * time.Second)

		var heals []func()
		for _, n := range servers {
			heals = append(heals, w.sever(n.host, nodes...))
		}
		w.story.Lock()
		watch := &leaderWatch{Writer: w.story.out}
		w.story.out = watch
		w.story.Unlock()
		w.locked(func() {
			h.p.kill(true)
			for _, n := range w.cluster.nodes[:len(servers)+1] { // the gateway too
				n.kill(true)
			}
			for _, n := range servers {
				rollBack(n)
			}
		})
		for watch.leader.Load() == 0 {
			w.sleep(10 * time.Millisecond)
		}
		first := int(watch.leader.Load())
		go func() {
			err := w.cluster.connectTo(servers[first%len(servers)]).Admin().PutPool(context.Background(), driftproof.Pool{Name: "new", Shards: 1})
			w.assert(err != nil, "a command was confirmed on the old disks")
		}()
		meanwhile(w, servers[first-1])
		all(heals...)()
		w.within("a halt", func() {
			for !strings.Contains(w.cluster.lastStatus(), "has seen a commit") {
				w.sleep(100 * time.Millisecond)
			}
		})
	})
}
