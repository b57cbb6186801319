// A worker reads an empty inbox of one partition, which is then deleted and created again with two. In the control it has one again.
package main

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	const events = 20
	startCluster(0)
	cli("inbox", "create", "arrivals", "--partitions", "1")
	cli("pool", "create", "parcels", "--shards", "4", "--partitions", "1")
	client := dial(driftproof.Config{})
	var read atomic.Int64
	granted := make(chan struct{})
	go func() {
		need(client.WorkBlocks(bg, "parcels", func(b *driftproof.Block) error {
			granted <- struct{}{}
			err := b.ReadInbox("arrivals", func(driftproof.Event) ([]driftproof.Item, error) {
				read.Add(1)
				return nil, nil
			})
			exit(0, "ok: the reader stopped with: %v", err)
			return err
		}), "the worker")
	}()
	<-granted
	time.Sleep(2 * time.Second) // for the reader's check of the inbox
	partitions := "2"
	if control {
		partitions = "1"
	}
	need(client.Admin().DeletePool(bg, "arrivals"), "deleting the inbox")
	cli("inbox", "create", "arrivals", "--partitions", partitions)
	producer := must(client.NewProducer(bg, "arrivals", driftproof.ProducerOptions{}))
	for i := range events {
		need(producer.Publish(bg, driftproof.Message{Subject: fmt.Sprint("parcel-", i), Data: random(10)}), "a publish")
	}
	if !until(35*time.Second, func() bool { return read.Load() == events }) { // longer than one waiting read lasts
		exit(1, "BUG: the reader has no error, and only %d of %d events", read.Load(), events)
	}
	exit(0, "ok: the reader has every event")
}
