package server_test

import (
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

func TestKnownBugLostEventsThatArePublishedAgainPassForRepeats(t *testing.T) {
	c := startRoomyCluster(t)
	c.useStorageNodes()
	c.check(c.client.Admin().PutInbox(c.ctx, driftproof.Inbox{Name: "in", Partitions: 1}))
	publish := func() error {
		producer, err := c.client.NewProducer(c.ctx, "in", driftproof.ProducerOptions{ID: "log"})
		if err != nil {
			return err
		}
		return producer.Publish(c.ctx, driftproof.Message{Data: []byte("line")})
	}
	c.check(publish())
	c.loseFolders("bundles", "runs")
	c.until("the loss is accepted", func() bool {
		_, err := c.acceptLoss()
		return err == nil
	})
	c.awaitHealth()
	confirmed := publish() == nil
	partition, err := c.client.Describe(c.ctx, "in/0")
	c.check(err)
	knownbug.Expect(t, confirmed && partition.First == 2 && partition.Next == 2, "a lost event that is published again is confirmed, and not stored")
}
