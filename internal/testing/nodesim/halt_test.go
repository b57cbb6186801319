package nodesim

import (
	"context"
	"io"
	"regexp"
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

func (w *world) watchLeaders() *leaderWatch {
	w.story.Lock()
	defer w.story.Unlock()
	watch := &leaderWatch{Writer: w.story.out}
	w.story.out = watch
	return watch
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

func callsOnOldDisks(shard string) map[string]func(*driftproof.Client) error {
	ctx := context.Background()
	return map[string]func(*driftproof.Client) error{
		"a command": func(c *driftproof.Client) error {
			return c.Admin().PutPool(ctx, driftproof.Pool{Name: "new", Shards: 1})
		},
		"a describe": func(c *driftproof.Client) error {
			_, err := c.Describe(ctx, shard)
			return err
		},
		"a read": func(c *driftproof.Client) error {
			for _, err := range c.Read(ctx, "in/0", driftproof.ReadOptions{}) {
				return err
			}
			return nil
		},
		"a producer's look-up": func(c *driftproof.Client) error {
			_, err := c.NewProducer(ctx, "in", driftproof.ProducerOptions{ID: "log", Resume: true})
			return err
		},
	}
}

// tellOfAHalt has all servers go back. Only the storage nodes know, and they are silent until meanwhile has returned.
func tellOfAHalt(t *testing.T, meanwhile func(w *world, firstLeader *node)) {
	tell(t, func(w *world, d dice) {
		nodes, servers, h := w.withASet(d), w.cluster.serversNow(), w.nextHolder(time.Minute, 1)
		w.must(w.cluster.connectTo(servers[0]).Admin().PutInbox(context.Background(), driftproof.Inbox{Name: "in", Partitions: 1}), "making an inbox")
		putBack := w.imageServers(true)
		w.store(d, h.Lease)
		w.sleep(2 * time.Second)

		var heals []func()
		for _, n := range servers {
			heals = append(heals, w.sever(n.host, nodes...))
		}
		watch := w.watchLeaders()
		w.locked(func() {
			h.p.kill(true)
			for _, n := range w.cluster.nodes[:len(servers)+1] { // the gateway too
				n.kill(true)
			}
			putBack()
		})
		for watch.leader.Load() == 0 {
			w.sleep(10 * time.Millisecond)
		}
		first := int(watch.leader.Load())
		for _, door := range []*node{servers[first-1], servers[first%len(servers)]} {
			go w.cluster.connect(context.Background(), w.observer, // it fails if the key is refused
				driftproof.Config{Addrs: []string{door.addr(doorPort)}, NoDiscovery: true, Key: "one-that-the-lost-entries-made"})
			for what, call := range callsOnOldDisks(h.Shard()) {
				go func() { w.assert(call(w.cluster.connectTo(door)) != nil, "%s was answered from the old disks", what) }()
			}
		}
		meanwhile(w, servers[first-1])
		all(heals...)()
		w.awaitStatus(halted)
	})
}
