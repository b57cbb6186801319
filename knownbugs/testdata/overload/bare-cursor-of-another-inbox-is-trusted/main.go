// A block has the cursor 3, as a worker of 0.5.0 leaves it, and is redeployed to read another inbox. In the control it has no cursor.
package main

import (
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(0)
	cli("inbox", "create", "other", "--partitions", "1")
	cli("pool", "create", "parcels", "--shards", "1", "--partitions", "1")
	client := dial(driftproof.Config{})
	producer := must(client.NewProducer(bg, "other", driftproof.ProducerOptions{}))
	for range 5 {
		need(producer.Publish(bg, driftproof.Message{Data: random(10)}), "a publish")
	}
	if !control {
		cli("pool", "seek", "parcels/block/0", "--cursor", "3") // which stores the same bytes as that worker
	}
	err := client.WorkBlocks(within(20*time.Second), "parcels", func(b *driftproof.Block) error {
		err := b.ReadInbox("other", func(e driftproof.Event) ([]driftproof.Item, error) {
			if e.Seq > 1 {
				exit(1, "BUG: the reader skipped to event %d", e.Seq)
			}
			exit(0, "ok: the reader began with the first event")
			return nil, nil
		})
		exit(0, "ok: the reader stopped with: %v", err)
		return err
	})
	exit(2, "set-up failed: the block was not granted: %v", err)
}
