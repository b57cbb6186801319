// A block has read 3 events of one inbox, and has the cursor that a worker of 0.5.0 leaves. It is redeployed to read another,
// with a key that does not reach the first. In the control its key reaches both.
package main

import (
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(0)
	cli("pool", "create", "depot/parcels", "--shards", "1", "--partitions", "1")
	client := dial(driftproof.Config{})
	for _, inbox := range []string{"first", "depot/other"} {
		cli("inbox", "create", inbox, "--partitions", "1")
		producer := must(client.NewProducer(bg, inbox, driftproof.ProducerOptions{}))
		for range 5 {
			need(producer.Publish(bg, driftproof.Message{Data: random(10)}), "a publish")
		}
	}
	cli("pool", "seek", "depot/parcels/block/0", "--cursor", "3") // which stores the same bytes as that worker
	narrow := driftproof.Key{Name: "worker", Role: driftproof.RoleWrite, Prefix: "depot/"}
	if control {
		narrow.Prefix = ""
	}
	_, secret, err := client.Admin().CreateKey(bg, narrow)
	need(err, "creating the key")
	err = dial(driftproof.Config{Key: secret}).WorkBlocks(within(20*time.Second), "depot/parcels", func(b *driftproof.Block) error {
		err := b.ReadInbox("depot/other", func(e driftproof.Event) ([]driftproof.Item, error) {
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
