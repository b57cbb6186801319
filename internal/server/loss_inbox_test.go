package server_test

import (
	"errors"
	"testing"

	"github.com/driftproof/driftproof"
)

func TestLostEventsThatArePublishedAgainDoNotPassForRepeats(t *testing.T) {
	c := startRoomyCluster(t)
	c.useStorageNodes()
	c.check(c.client.Admin().PutInbox(c.ctx, driftproof.Inbox{Name: "in", Partitions: 1}))
	publish := func(options driftproof.ProducerOptions) error {
		producer, err := c.client.NewProducer(c.ctx, "in", options)
		if err != nil {
			return err
		}
		return producer.Publish(c.ctx, driftproof.Message{Data: []byte("line")})
	}
	c.check(publish(driftproof.ProducerOptions{ID: "log"}))
	c.loseFolders("bundles", "runs")
	c.until("the loss is accepted", func() bool {
		_, err := c.acceptLoss()
		return err == nil
	})
	c.awaitHealth()
	if err := publish(driftproof.ProducerOptions{ID: "log"}); !errors.Is(err, driftproof.ErrConflict) {
		t.Errorf("the lost event was published again, which gave %v", err)
	}
	c.check(publish(driftproof.ProducerOptions{ID: "log", Resume: true}))
	partition, err := c.client.Describe(c.ctx, "in/0")
	if err != nil || partition.First != 2 || partition.Next != 3 {
		t.Errorf("the partition is %+v (%v)", partition, err)
	}
}
