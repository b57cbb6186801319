//go:build integration

package main

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/driftproof/driftproof/examples/internal/sourcetest"
)

func TestMain(m *testing.M) { sourcetest.Main(m, run) }

// broker is kfake, which speaks Kafka's protocol on loopback.
type broker struct {
	t        *testing.T
	cluster  *kfake.Cluster
	producer *kgo.Client
}

func startKafka(t *testing.T, options ...kgo.Opt) *broker { return startKafkaAs(t, nil, options...) }

func startKafkaAs(t *testing.T, settings []kfake.Opt, options ...kgo.Opt) *broker {
	t.Parallel()
	cluster, err := kfake.NewCluster(append(settings, kfake.SeedTopics(sourcetest.Partitions, topic))...)
	sourcetest.Check(t, err)
	t.Cleanup(cluster.Close)
	k := &broker{t: t, cluster: cluster}
	k.connect(options...)
	return k
}

func (k *broker) connect(options ...kgo.Opt) {
	var err error
	k.producer, err = kgo.NewClient(append(options, kgo.SeedBrokers(k.cluster.ListenAddrs()...), kgo.DefaultProduceTopic(topic),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0))...)
	sourcetest.Check(k.t, err)
	k.t.Cleanup(k.producer.Close)
}

func (k *broker) env() string { return "KAFKA_BROKERS=" + strings.Join(k.cluster.ListenAddrs(), ",") }

func (k *broker) publish(partition int, parcel string, scan []byte) error {
	return k.producer.ProduceSync(k.t.Context(), &kgo.Record{Partition: int32(partition), Key: []byte(parcel), Value: scan}).FirstErr()
}

func (k *broker) request(request kmsg.Request) {
	_, err := k.producer.Request(k.t.Context(), request)
	sourcetest.Check(k.t, err)
}

func (k *broker) dropBefore(offset int64) {
	k.request(&kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{{Topic: topic, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: offset}}}}})
}

func (k *broker) recreate() {
	k.request(&kmsg.DeleteTopicsRequest{TopicNames: []string{topic}, Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: kmsg.StringPtr(topic)}}})
	k.request(&kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{{Topic: topic, NumPartitions: 1, ReplicationFactor: 1}}})
	k.connect()
}

func TestEachScanIsStoredOnceAndInOrder(t *testing.T) {
	k := startKafka(t)
	sourcetest.Run(t, k.env(), k.publish)
}

func TestACursorThatIsOnlyAnOffsetStillWorks(t *testing.T) {
	k := startKafka(t)
	sourcetest.NewStory(t, k.env(), k.publish).ResumeFromACount()
}

func TestScansThatKafkaHasDroppedAreNotSkipped(t *testing.T) {
	k := startKafka(t)
	s := sourcetest.NewStory(t, k.env(), k.publish)
	s.StoreAndStop("a")
	s.Publish("bc")
	k.dropBefore(2)
	s.StartWorker()
	s.AwaitRefusal("dropped the items 1 to 1", "a")
}

func TestCompactedScansAreNotSkipped(t *testing.T) {
	k := startKafka(t)
	k.request(&kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic,
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "cleanup.policy", Value: kmsg.StringPtr("compact")}},
	}}})
	s := sourcetest.NewStory(t, k.env(), k.publish)
	sourcetest.Check(t, k.publish(0, "another parcel", []byte("a")))
	s.StartWorker()
	s.AwaitStored("a")
	s.StopWorker()
	s.Publish("bcdef")
	k.cluster.Compact()
	s.StartWorker()
	s.AwaitRefusal("dropped the items 1 to", "a")
}

func TestARecreatedTopicIsRefused(t *testing.T) {
	k := startKafka(t)
	s := sourcetest.NewStory(t, k.env(), k.publish)
	s.Publish("abc")
	s.StartWorker()
	s.AwaitStored("abc")
	k.recreate()
	s.Publish("vwxyz")
	s.AwaitRefusal("created again", "abc")
}

func TestABrokerThatCannotTellOfARecreatedTopicIsRefused(t *testing.T) {
	k := startKafkaAs(t, []kfake.Opt{kfake.MaxVersions(kversion.V3_0_0())})
	s := sourcetest.NewStory(t, k.env(), k.publish)
	s.Publish("abc")
	s.StartWorker()
	s.AwaitRefusal("needs Kafka 3.1", "")
}

func TestTransactionsLeaveNoGapThatStopsThePartition(t *testing.T) {
	k := startKafka(t, kgo.TransactionalID("scanner"))
	s := sourcetest.NewStory(t, k.env(), k.publish)
	transact := func(scans string, end kgo.TransactionEndTry) {
		sourcetest.Check(t, k.producer.BeginTransaction())
		s.Publish(scans)
		sourcetest.Check(t, k.producer.EndTransaction(t.Context(), end))
	}
	transact("ab", kgo.TryCommit) // the offsets 0 and 1, and its marker at 2
	transact("xy", kgo.TryAbort)
	transact("c", kgo.TryCommit) // its marker is at 7
	s.StartWorker()
	s.AwaitCursor(8)
	s.StopWorker()
	k.dropBefore(8)
	transact("z", kgo.TryAbort)
	transact("d", kgo.TryCommit)
	s.StartWorker()
	s.AwaitStored("abcd")
}

func TestAWorkerThatCannotReachKafkaGivesUpItsBlocks(t *testing.T) {
	k := startKafka(t)
	sourcetest.CutOffWorker(t, k.env(), "KAFKA_BROKERS="+sourcetest.SilentAddress(t), k.publish)
}
