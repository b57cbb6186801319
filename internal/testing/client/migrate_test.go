package client_test

import (
	"context"
	"fmt"
	"iter"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

// History is an old table with this many rows in each shard. A row's key is "row <number>".
type History int

func (h History) After(_ string, key []byte) iter.Seq2[[]byte, [][]byte] {
	return func(yield func([]byte, [][]byte) bool) {
		var last int
		_, _ = fmt.Sscanf(string(key), "row %d", &last)
		for id := last + 1; id <= int(h) && yield(fmt.Append(nil, "row ", id), [][]byte{event(id)}); id++ {
			continue
		}
	}
}

// importShard is the example in docs/guide/migrating.md, and setCursor is its step 6.
func importShard(ctx context.Context, client *driftproof.Client, old History, shard string) error {
	lease, err := client.Acquire(ctx, shard)
	if err != nil {
		return err
	}
	defer lease.StartRelease()
	for key, rows := range old.After(shard, lease.Cursor()) {
		if err := lease.Send(ctx, key, rows...); err != nil {
			return err
		}
	}
	return lease.Release(ctx)
}

func setCursor(ctx context.Context, client *driftproof.Client, shard string, position []byte) error {
	lease, err := client.Acquire(ctx, shard)
	if err != nil {
		return err
	}
	defer lease.StartRelease()
	if _, err := lease.Append(position); err != nil {
		return err
	}
	return lease.Release(ctx)
}

// The steps are those of docs/guide/migrating.md. The live source has events 1 to 150, at the offsets 1,001 to 1,150.
func TestMigrating(t *testing.T) {
	for _, adopt := range []bool{false, true} {
		t.Run(fmt.Sprint("adopt=", adopt), func(t *testing.T) {
			ctx, cluster := start(t, oneServer)
			client := cluster.Client(longLease)
			pool := driftproof.Pool{Name: "scans", Shards: 8, Block: 2, StartPaused: true}
			eachShard := func(do func(shard string) error) {
				var all sync.WaitGroup
				for i := range pool.Shards {
					all.Go(func() {
						if err := do(fmt.Sprint("scans/", i)); err != nil {
							t.Error(err)
						}
					})
				}
				all.Wait()
			}
			compare := func(rows int) {
				for i := range pool.Shards {
					wantStream(ctx, t, client, fmt.Sprint("scans/", i), driftproof.ReadOptions{}, events(1, rows))
				}
			}
			if pool.Adopt = adopt; adopt { // some streams were imported before there was a pool
				for _, shard := range []string{"scans/5", "scans/2", "scans/3"} {
					check(t, importShard(ctx, client, 10, shard))
				}
				wantError(t, client.Admin().PutPool(ctx, driftproof.Pool{Name: "scans", Shards: 8}), driftproof.ErrExists)
				wantError(t, client.Admin().PutPool(ctx, driftproof.Pool{Name: "scans", Shards: 5, Adopt: true}), driftproof.ErrInvalid)
			}

			// 1. Create the pool paused, and start the new workers.
			check(t, client.Admin().PutPool(ctx, pool))
			inBackground(ctx, t, func(ctx context.Context) error {
				return client.Work(ctx, "scans", func(l *driftproof.Lease) error {
					offset, err := strconv.Atoi(string(l.Cursor()))
					for ; err == nil && offset < 1150; offset++ {
						err = l.Send(ctx, fmt.Append(nil, offset+1), event(offset+1-1000))
					}
					if err != nil {
						t.Error(err)
					}
					return holdUntilDrained(l)
				})
			})
			// 2. Copy. The first importer is cut off with a shard in hand.
			var network driftprooftest.Network
			cutOff := cluster.Client(quiet, network.Attach, func(c *driftproof.Config) { c.Lease = 3 * time.Second })
			must(must(cutOff.Acquire(ctx, "scans/0"))(t).Append([]byte("row 1"), event(1)))(t)
			network.Cut()
			defer network.Heal()
			for _, rows := range []History{40, 40, 90} {
				eachShard(func(shard string) error { return importShard(ctx, client, rows, shard) })
			}
			// 3. Compare. 4. The old writers stop at row 100. 5. Import the rest, and compare again.
			compare(90)
			eachShard(func(shard string) error { return importShard(ctx, client, 100, shard) })
			compare(100)
			// 6. Set the last cursor. 7. Resume the pool.
			eachShard(func(shard string) error { return setCursor(ctx, client, shard, []byte("1100")) })
			compare(100)
			check(t, client.Admin().ResumePool(ctx, "scans"))
			for i := range pool.Shards {
				eventually(t, "the live events are in", func() bool { return must(client.Describe(ctx, fmt.Sprint("scans/", i)))(t).Next > 150 })
			}
			compare(150)
		})
	}
}
