package operations

import (
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

func TestReadsAndTheFeedGoOnWhileEachStorageNodeIsPaused(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 1})
	shard := spreadShards(t, c.client(), 2)[1]
	c.addSet(c.Storage)
	c.healthy()
	busy, client := c.load(4, shard), c.clientAt(c.Servers[0])
	feed := &feedReader{cluster: c, next: map[string]driftproof.Seq{}}
	for _, n := range c.Storage {
		check(t, n.Signal(syscall.SIGSTOP))
		var longest, total time.Duration
		for range 12 {
			busy.advance(4)
			tail, began := driftproof.Seq(busy.confirmed[0].Load()), time.Now()
			for e, err := range client.Read(deadline(t), shard, driftproof.ReadOptions{From: tail}) {
				if check(t, err); e.Seq != tail || string(e.Data) != string(payload(shard, tail)) {
					t.Fatalf("a read gave event %d in the place of %d", e.Seq, tail)
				}
				break
			}
			feed.reaches(c.Servers[0], map[string]driftproof.Seq{shard: tail})
			longest, total = max(longest, time.Since(began)), total+time.Since(began)
		}
		t.Logf("with %s paused, a read and the feed took at most %v, and %v in all", n.Name, longest, total)
		check(t, n.Signal(syscall.SIGCONT))
		c.healthy()
	}
}
