package client_test

import (
	"context"
	"strconv"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func TestAdoptedBlocksAreNotDealtUntilTheyHaveCursors(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	client := cluster.Client(quiet)
	old := must(client.Acquire(ctx, "scans/0"))(t)
	must(old.Append([]byte("2"), event(1), event(2)))(t)
	check(t, old.Release(ctx))

	pool := driftproof.Pool{Name: "scans", Shards: 2, Partitions: 2, Adopt: true}
	wantError(t, client.Admin().PutPool(ctx, pool), driftproof.ErrRefused)
	pool.StartPaused = true
	check(t, client.Admin().PutPool(ctx, pool))
	wantError(t, client.Admin().ResumePool(ctx, "scans"), driftproof.ErrRefused)
	block := must(client.AcquireBlock(ctx, "scans", 0))(t) // the other block adopted no cursor, and needs none
	check(t, block.Append([]byte("2")))
	check(t, block.Release(ctx))
	check(t, client.Admin().ResumePool(ctx, "scans"))

	inBackground(ctx, t, func(ctx context.Context) error {
		return client.WorkBlocks(ctx, "scans", func(b *driftproof.Block) (err error) {
			from, _ := strconv.Atoi(string(b.Cursor()))
			for n := from + 1; n <= 3 && b.Index() == 0 && err == nil; n++ {
				err = b.Append([]byte(strconv.Itoa(n)), driftproof.Item{Shard: 0, Data: event(n)})
			}
			<-b.Draining().Done()
			return err
		})
	})
	eventually(t, "the block has stored the rest", func() bool { return string(must(client.Describe(ctx, "scans/0"))(t).Cursor) == "3" })
	wantStream(ctx, t, client, "scans/0", driftproof.ReadOptions{}, events(1, 3))
}

func TestGrantThatIsFetchedAfterAdoptionAnswersItsAcquire(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	var network driftprooftest.Network
	admin, importer := cluster.Client(quiet), cluster.Client(quiet, longLease, network.Attach)
	first := must(admin.Acquire(ctx, "scans/0"))(t)
	acquired := make(chan error, 1)
	go func() {
		_, err := importer.Acquire(ctx, "scans/0")
		acquired <- err
	}()
	eventually(t, "it queues", func() bool { return must(admin.Describe(ctx, "scans/0"))(t).Waiters == 1 })
	network.Cut()
	check(t, first.Release(ctx))
	check(t, admin.Admin().PutPool(ctx, driftproof.Pool{Name: "scans", Shards: 1, Adopt: true}))
	network.Heal()
	check(t, receive(ctx, t, acquired))
}
