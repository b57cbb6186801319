//go:build integration

package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/driftproof/driftproof/examples/internal/sourcetest"
)

func TestMain(m *testing.M) { sourcetest.Main(m, run) }

// startKafka runs kfake, which speaks Kafka's protocol on loopback, and returns a producer.
func startKafka(t *testing.T) *kgo.Client {
	cluster, err := kfake.NewCluster(kfake.SeedTopics(sourcetest.Partitions, "scans"))
	sourcetest.Check(t, err)
	t.Cleanup(cluster.Close)
	t.Setenv("KAFKA_BROKERS", strings.Join(cluster.ListenAddrs(), ","))
	producer, err := kgo.NewClient(kgo.SeedBrokers(cluster.ListenAddrs()...), kgo.DefaultProduceTopic("scans"),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0))
	sourcetest.Check(t, err)
	t.Cleanup(producer.Close)
	return producer
}

func TestEachScanIsStoredOnceAndInOrder(t *testing.T) {
	producer := startKafka(t)
	sourcetest.Run(t, func(partition int, parcel string, scan []byte) error {
		return producer.ProduceSync(t.Context(), &kgo.Record{Partition: int32(partition), Key: []byte(parcel), Value: scan}).FirstErr()
	})
}

func TestScansThatKafkaHasDroppedAreNotSkipped(t *testing.T) {
	producer := startKafka(t)
	for range 3 {
		sourcetest.Check(t, producer.ProduceSync(t.Context(), &kgo.Record{}).FirstErr())
	}
	drop := kmsg.NewPtrDeleteRecordsRequest()
	drop.Topics = []kmsg.DeleteRecordsRequestTopic{{Topic: "scans", Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: 2}}}}
	_, err := drop.RequestWith(t.Context(), producer)
	sourcetest.Check(t, err)
	err = readFrom(t.Context(), 0, []byte("1"), func(_ []byte, r *kgo.Record) error { return fmt.Errorf("got offset %d", r.Offset) })
	if !errors.Is(err, kerr.OffsetOutOfRange) {
		t.Fatal(err)
	}
}
